package bubble_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// These tests show that each fault and each amendment does what its method says.

var hello = bubble.Request("Hello", 20, true)

func TestAnHonestClusterIsCompliant(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t)
		answers := c.Chat(40)
		c.WantClean()
		c.WantSealed(answers...)
		for _, line := range c.Status() {
			if line.State != health.OK {
				t.Errorf("status: %+v", line)
			}
		}
		if s, findings := c.Standing(), c.Findings(); s.Overall == standing.NotCompliant || len(findings) > 0 {
			t.Errorf("%s: %s; findings: %v", s.Overall, s.Because, findings)
		}
		if n := len(c.Names("replica")); n != 4 || c.Metric("replica-0", "ready") != 1 || !strings.Contains(c.Log("tap"), "starting") {
			t.Errorf("%d replicas, or no metrics, or no log", n)
		}
		if response, err := c.HTTP.Get(c.Node("office-0").Public); err != nil || response.StatusCode != 200 {
			t.Errorf("the console: %v, %v", response, err)
		}
	})
}

func TestACheatIsCaught(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--cheat=other-model")
		c.Chat(10)
		if sum := c.Settle(); sum.Mismatch == 0 || c.Standing().Overall != standing.NotCompliant {
			t.Errorf("%+v, and the standing is %s", sum, c.Standing().Overall)
		}
	})
}

func TestEachFaultStopsServiceUntilItIsUndone(t *testing.T) {
	two := []string{"replica-0", "replica-1"}
	for name, fault := range map[string]func(c *bubble.Cluster) (undo func()){
		"stop":  func(c *bubble.Cluster) func() { c.Stop(two...); return func() { c.Restart(two...) } },
		"kill":  func(c *bubble.Cluster) func() { c.Kill("gateway"); return func() { c.Restart("gateway") } },
		"crash": func(c *bubble.Cluster) func() { c.Crash(c.Names()...); return func() { c.Restart(c.Names()...) } },
		"pause": func(c *bubble.Cluster) func() { c.Pause(two...); return func() { c.Resume(two...) } },
		"pause the operator": func(c *bubble.Cluster) func() {
			c.Pause("vault", "gateway")
			return func() { c.Resume("vault", "gateway") }
		},
		"hang replicas": func(c *bubble.Cluster) func() { c.HangDisk(two...); return func() { c.MendDisk(two...) } },
		"hang vaults":   func(c *bubble.Cluster) func() { c.HangDisk("vault"); return func() { c.MendDisk("vault") } },
		"fill":          func(c *bubble.Cluster) func() { c.FillDisk("vault"); return func() { c.MendDisk("vault") } },
		"isolate":       func(c *bubble.Cluster) func() { return c.Isolate(two...) },
		"partition":     func(c *bubble.Cluster) func() { return c.Partition([]string{"tap"}, two) },
		"one way":       func(c *bubble.Cluster) func() { return c.Cut("replica", "tap-0") },
		"port":          func(c *bubble.Cluster) func() { return c.CutPort(c.Node("tap-0").Public, "client") },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--vaults=3")
				answers := c.Chat(8)
				undo := fault(c)
				stop := c.StartLoad(bubble.Load{Timeout: 2 * time.Second})
				time.Sleep(time.Second)
				if whole := stop().Whole(); len(whole) > 0 {
					t.Errorf("%d requests were answered", len(whole))
				}
				undo()
				answers = append(answers, c.WaitAnswer("tap-0", hello))
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}

func TestOldAndEmptyDisksCatchUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t)
		restore := c.Backup("replica-1")
		stop := c.StartLoad(bubble.Load{})
		time.Sleep(2 * time.Second)
		restore()
		c.Wipe("vault-2")
		if files, _ := c.Disk("vault-2").List(); len(files) > 0 {
			t.Errorf("a wiped disk has %v", files)
		}
		c.Restart("replica-1", "vault-2")
		c.WaitReady()
		history := stop()
		c.WantClean()
		c.WantSealed(history...)
	})
}

// A killed role's goroutines run on for a while, and can still write the caches that are real files.
func TestADeadProcessCannotWriteToTheDiskThatReplacedItsOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3")
		wrote := make(chan error, 1)
		c.Wrap("gateway-0", func(daemon.Role) daemon.Role {
			return func(ctx context.Context, self *node.Self) error {
				<-ctx.Done()
				time.Sleep(time.Second)
				wrote <- errors.Join(os.MkdirAll(self.Dir, 0o700), os.WriteFile(filepath.Join(self.Dir, "late"), nil, 0o600))
				return nil
			}
		})
		c.Restart("gateway-0")
		c.Wipe("gateway-0")
		c.Wrap("gateway-0", nil)
		c.Restart("gateway-0")
		if err := <-wrote; err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(filepath.Join(c.Self("gateway-0").Dir, "late")); err == nil {
			t.Error("the new disk has a file that the old process wrote")
		}
	})
}

func TestASkewedClockDatesTheSeals(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--vaults=3")
		c.Skew("replica", time.Hour)
		c.Restart(c.Names()...)
		if ahead := time.Until(c.WaitClosed(1)[0].Time); ahead < 59*time.Minute {
			t.Errorf("the first seal is dated %v ahead", ahead)
		}
	})
}

func TestEachKindOfAmendmentIsTakenUp(t *testing.T) {
	for name, changes := range map[string]func(c *bubble.Cluster) []bubble.Change{
		"keys": func(c *bubble.Cluster) []bubble.Change {
			return []bubble.Change{c.NewKey("operator", "tap-0", "gateway-0", "vault-0", "replica-0", "office-0"), c.NewOpeningKey()}
		},
		"addresses": func(c *bubble.Cluster) []bubble.Change {
			return []bubble.Change{c.Move("gateway-1", "vault-1", "replica-1", "checker-1"), c.MovePublic("tap-0", "office-0")}
		},
		"nodes": func(c *bubble.Cluster) []bubble.Change {
			return []bubble.Change{c.Add("vault-5"), c.Retire("vault-1"), c.Add("gateway-2"), c.Retire("gateway-0"), c.Add("tap-1")}
		},
		"terms": func(c *bubble.Cluster) []bubble.Change {
			return []bubble.Change{c.SetPolicy("samples=6"), c.SetModels("nano", "small")}
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--vaults=5", "--models=nano")
				answers := c.Chat(8)
				from := c.Amend(changes(c)...)
				for _, name := range c.Names() {
					bubble.Eventually(t, name+" to hear of the amendment", func() bool {
						self := c.Self(name)
						return self != nil && len(self.Accord().Amendments()) == 1 && self.Ready() == nil && self.Current().Err() == nil
					})
				}
				c.WaitSealed(from)
				for _, tap := range c.Names("tap") {
					answers = append(answers, c.WaitAnswer(tap, hello))
				}
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}
