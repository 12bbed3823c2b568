package replicas

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Their keys are gone with them, so they cannot be started on empty folders.
func TestAnAmendmentEndsTheWaitForNodesThatAreGoneForGood(t *testing.T) {
	longUnderRace(t)
	for name, test := range map[string]struct {
		taps              int
		retired, replaced []string
	}{
		"one of each":  {2, []string{"tap-1", "office-1"}, []string{"checker-2", "vault-2"}},
		"the only tap": {1, nil, []string{"tap-0"}},
		"most vaults":  {1, nil, []string{"vault-1", "vault-2"}},
	} {
		t.Run(name, func(t *testing.T) {
			if test.taps == 1 {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, fmt.Sprint("--taps=", test.taps), "--vaults=3", "--offices=2", "--samples=2", "--epoch=2s",
					"--policy=probe=1000h")
				answers, gone := c.Chat(2), slices.Concat(test.retired, test.replaced)
				c.WantClean()
				time.Sleep(3 * time.Second)
				c.Kill(c.Names()...)
				c.Wipe(gone...)
				c.Restart(slices.DeleteFunc(c.Names(), func(name string) bool { return slices.Contains(gone, name) })...)
				time.Sleep(25 * time.Second)
				if err := c.Ready("replica-0"); err == nil || !strings.Contains(err.Error(), gone[0]) {
					t.Fatalf("a replica says %v", err)
				}
				sealed := c.Progress().Sealed
				for _, name := range gone {
					change := c.NewKey(name)
					if slices.Contains(test.retired, name) {
						change = c.Retire(name)
					}
					_, err := c.ForceAmend(change)
					c.must(err)
				}
				c.Restart(test.replaced...)
				c.WaitSealed(sealed + 1)
				answers = append(answers, c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)))
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}

func TestLinksServeWithoutOneVaultAfterEveryNodeHasRestarted(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=5", "--policy=overdue=4s", "--policy=probe=1000h")
		time.Sleep(3 * time.Second)
		c.Kill(c.Names()...)
		c.Restart(slices.DeleteFunc(c.Names(), func(name string) bool { return name == "vault-4" })...)
		time.Sleep(15 * time.Second)
		knownbug.Shows(t, c.Ready("replica-0"), "until they have heard from vault-4")
	})
}

func TestThreeSoundReplicasStartThoughEveryLaneWasFenced(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--epoch=1m", "--policy=silence=2s", "--policy=probe=1000h")
		time.Sleep(2 * time.Second)
		heal := c.Isolate("tap-0")
		time.Sleep(4 * time.Second)
		c.Kill("replica")
		heal()
		c.Restart("replica-0", "replica-1", "replica-2")
		time.Sleep(15 * time.Second)
		knownbug.Shows(t, c.Ready("replica-0"), "waiting for all other replicas")
	})
}
