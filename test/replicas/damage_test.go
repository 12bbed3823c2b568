package replicas

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
)

// Damage that passed for a crash on every replica would lose confirmed records unnoticed (P1).
func TestDamageToEveryJournalIsALossAndNotACrash(t *testing.T) {
	for what, damage := range map[string]func([]byte) []byte{
		"cut short":  func(data []byte) []byte { return data[:512] },
		"left blank": func(data []byte) []byte { return make([]byte, len(data)) },
	} {
		t.Run(what, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3")
				c.AllowHalt()
				c.Chat(3)
				c.Kill("replica", "tap")
				for _, name := range c.Names("replica") {
					for _, file := range []string{"lanes/journal.0", "lanes/journal.1"} {
						c.must(disk.Replace(c.Disk(name), file, damage(c.Files(name)[file])))
					}
					if c.fsck(name) == nil {
						t.Errorf("fsck passes %s", name)
					}
				}
				c.Restart("replica")
				c.waitReason("replica-0", "empty or damaged")
				if len(c.Files("replica-0")["lanes/snapshot"+disk.Damaged]) == 0 {
					t.Error("the damaged files are not kept")
				}
			})
		})
	}
}

// removePacks deletes an epoch's blobs from every replica.
func (c *testCluster) removePacks(prefix string) {
	for _, name := range c.Names("replica") {
		for file := range c.Files(name) {
			if strings.HasPrefix(file, "lanes/"+prefix) {
				c.must(c.Disk(name).Remove(file))
			}
		}
	}
}

func (c *testCluster) reportsLostEvidence() bool {
	return slices.ContainsFunc(c.Status(), func(l health.Line) bool { return l.Name == "evidence" && l.State == health.Lost })
}

func TestABlobThatIsGoneFromEveryReplicaIsReported(t *testing.T) {
	for what, prefix := range map[string]string{"a bundle": "0000000000.", "an opening": "0000000001."} {
		t.Run(what, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=5s")
				c.AllowHalt()
				c.Chat(3)
				if what == "an opening" {
					c.Kill("checker-1", "checker-2")
				}
				bubble.Eventually(t, "the blobs", func() bool { p := c.Progress(); return p.Frozen >= 1 || what == "an opening" && p.Settled >= 1 })
				time.Sleep(2 * time.Second)
				if c.reportsLostEvidence() {
					t.Fatal("nothing is lost yet")
				}
				c.Kill("replica")
				c.removePacks(prefix)
				if err := c.fsck("replica-0"); what == "a bundle" && err == nil {
					t.Error("fsck passes a folder that has lost its bundles")
				}
				c.Restart("replica")
				if !bubble.Within(20*time.Second, c.reportsLostEvidence) {
					t.Errorf("the status is %v", c.Status())
				}
			})
		})
	}
}

func TestOneRestartedReplicaGivesTheEvidenceOfAnEpochUnderReview(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=3s", "--policy=grace=10m")
		c.Chat(3)
		c.Kill("checker-2")
		c.WaitClosed(1)
		time.Sleep(2 * time.Second)
		c.Kill("replica")
		c.Restart("replica-0")
		time.Sleep(time.Second)
		bundle, err := ledger.New(c.As("office-0")).SavedBundle(t.Context(), 1)
		if err != nil || len(bundle.Challenges) == 0 || bundle.Verify(c.Accord()) != nil {
			t.Errorf("the export failed: %v", err)
		}
	})
}

// unwatched starts a cluster that is going to lose data, so that its roots are not watched.
func unwatched(t *testing.T, flags ...string) *testCluster {
	return &testCluster{bubble.Start(t, flags...), &rootWatch{t: t}}
}
