package standing

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/office/archive"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
)

var oneLink = []string{"--taps=1", "--vaults=3", "--gateways=1", "--models=nano", "--samples=6"}

func TestTheOfficeKeepsTheEvidenceOfEachViolationWithNoArchive(t *testing.T) {
	dir := t.TempDir()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, append(oneLink, "--cheat=other-model")...)
		c.Chat(20)
		c.Settle()
		c.Kill("tap-0")
		stop := c.ServeBare("tap-0")
		bubble.Eventually(t, "the bypass", func() bool { return c.Standing().Claims.Coverage.State == "violated" })
		stop()
		time.Sleep(15 * time.Second)
		violations := c.Reading().Violations()
		c.Wipe("replica")
		for path, data := range c.Files("office-0") {
			if name, ok := strings.CutPrefix(path, archive.ViolationsFolder+"/"); ok {
				if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
					t.Fatal(err)
				}
			}
		}
		if proved := archive.CountProved(c.Accord(), disk.Folder(dir)); proved != violations {
			t.Errorf("the office's files prove %d of %d violations", proved, violations)
		}
	})
	for _, kind := range []string{"*.bundle", "*.finding"} {
		files, _ := filepath.Glob(filepath.Join(dir, kind))
		if len(files) == 0 {
			t.Fatalf("the office has kept no %s", kind)
		}
		if result := harness.Run(t, "verify", "--accord", filepath.Join(dir, "accord.toml"), files[0]); !strings.HasPrefix(result.Stdout, "VIOLATION") {
			t.Errorf("%s: %+v", files[0], result)
		}
	}
}

func TestVerifyDoesNotPassAnEpochThatIsOverABudget(t *testing.T) {
	accordFile, bundleFile := filepath.Join(t.TempDir(), "accord.toml"), filepath.Join(t.TempDir(), "bundle")
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, append(oneLink, "--epoch=30s")...)
		c.WaitSealed(1)
		for range c.Accord().Latest().Policy.RestartBudget + 2 {
			c.Restart("tap-0")
			c.WaitAnswer("tap-0", bubble.Request("up", 2, false))
		}
		c.Settle()
		for _, e := range c.Epochs() {
			if len(e.Findings) > 0 {
				if err := errors.Join(config.UpdateAccord(accordFile, c.Accord()), os.WriteFile(bundleFile, wire.Marshal(c.Bundle(e.Epoch)), 0o600)); err != nil {
					t.Fatal(err)
				}
			}
		}
	})
	result := harness.Run(t, "verify", "--accord", accordFile, bundleFile)
	if result.Exit != 3 || !strings.HasPrefix(result.Stdout, "UNCONFIRMED") || !strings.Contains(result.Stdout, "budget for restarts") {
		t.Errorf("%+v", result)
	}
}

func TestVerifyDoesNotPassAnEpochWhoseGapsAreOverBudget(t *testing.T) {
	for away, want := range map[time.Duration]int{3 * time.Second: 0, 14 * time.Second: 3} {
		t.Run(away.String(), func(t *testing.T) {
			accordFile, bundleFile := filepath.Join(t.TempDir(), "accord.toml"), filepath.Join(t.TempDir(), "bundle")
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, append(oneLink, "--epoch=30s", "--policy=gap_budget=8s")...)
				c.WaitSealed(1)
				c.Kill("tap-0")
				time.Sleep(away)
				c.Restart("tap-0")
				c.WaitAnswer("tap-0", bubble.Request("up", 2, false))
				c.WaitClosed(3)
				if err := errors.Join(config.UpdateAccord(accordFile, c.Accord()), os.WriteFile(bundleFile, wire.Marshal(c.Bundle(2)), 0o600)); err != nil {
					t.Fatal(err)
				}
			})
			result := harness.Run(t, "verify", "--accord", accordFile, bundleFile)
			if result.Exit != want || strings.Contains(result.Stdout, "The gaps of tap-0 lasted longer") != (want != 0) {
				t.Errorf("away for %v: %+v", away, result)
			}
		})
	}
}
