package standing

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/harness"
)

func TestAPeriodIsVerifiedAfterItsClusterHasGone(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--cheat=other-model=1")
	c.Chat(10)
	c.Settle()
	dossier, report := filepath.Join(t.TempDir(), "period"), filepath.Join(t.TempDir(), "report.html")
	if r := c.Run("export", "--out", dossier); r.Exit != 2 || !strings.Contains(r.Stderr, "--last") {
		t.Errorf("with no period: %+v", r)
	}
	c.Must("export", "--last", "1h", "--out", dossier)
	c.Down()
	if r := c.Run("export", "--last", "1h", "--out", dossier); r.Exit != 2 { // That must not spoil the first.
		t.Errorf("with no cluster: %+v", r)
	}

	verify := func(exit int, first string, flags ...string) {
		t.Helper()
		r := harness.Run(t, append([]string{"verify", "--accord", filepath.Join(c.Dir, "accord.toml"), dossier}, flags...)...)
		if r.Exit != exit || !strings.HasPrefix(r.Stdout, first) {
			t.Errorf("%v should exit with %d and begin with %q: %+v", flags, exit, first, r)
		}
	}
	verify(2, "", "--report", dossier)
	verify(1, `{"standing":"not-compliant"`, "--json")
	verify(1, "COMPLETE", "--report", report)
	if page, _ := os.ReadFile(report); !strings.Contains(string(page), "did not match the declared model") {
		t.Errorf("the report shows no violation: %s", page)
	}
	data, _ := os.ReadFile(dossier)
	for _, damaged := range [][]byte{data[:len(data)-1], append(data, 0)} {
		if err := os.WriteFile(dossier, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		verify(1, "UNSOUND")
	}
}

func TestTheCommandsGiveNoSureBoundForAChosenStart(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--taps=1", "--vaults=3")
	c.WaitClosed(2)
	chosen := time.Now().UTC().Format(time.RFC3339Nano)
	c.Chat(10)
	c.WaitClosed(c.Settle().Epoch)
	dossier := filepath.Join(t.TempDir(), "period")
	for from, sure := range map[string]bool{"2001-01-02": true, chosen: false} {
		c.Must("export", "--from", from, "--out", dossier)
		for name, r := range map[string]harness.Result{
			"standing": c.Run("standing", "--from", from),
			"verify":   harness.Run(t, "verify", "--accord", filepath.Join(c.Dir, "accord.toml"), dossier),
		} {
			if strings.Contains(r.Stdout, "95% confidence") != sure || strings.Contains(r.Stdout, "no sure bound") == sure {
				t.Errorf("%s, from %s: %+v", name, from, r)
			}
		}
	}
	if r := c.Run("assurance", "--from=2"); !strings.Contains(r.Stderr, "no sure bounds") {
		t.Errorf("assurance: %+v", r)
	}
}
