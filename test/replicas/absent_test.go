package replicas

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/test/bubble"
)

// Every other node goes back, so that the three cannot tell it from a power cut.
func TestThreeRestoredReplicasTakeBackTheSealsOfALateFourth(t *testing.T) {
	longUnderRace(t)
	for name, test := range map[string]struct {
		restarts int    // of the tap, in the lost time, so that its next lane's number is taken
		cutOff   bool   // the tap keeps running, and misses the seal that closes its lane
		late     string // a node that keeps its disk, and starts during the wait
		together bool   // the three start again with the fourth
		amended  bool
		expired  bool // the receipts of the lost time
		waited   bool // the lost time had such a wait too
	}{
		"plainly":                               {},
		"with an amendment":                     {amended: true},
		"a late checker remembers too":          {late: "checker-1"},
		"all four restart":                      {together: true},
		"receipts have expired":                 {expired: true},
		"a sealed lane is opened again":         {restarts: 1},
		"an expired lane is opened again":       {restarts: 1, expired: true},
		"a closed lane is opened again":         {restarts: 2},
		"a closed lane is, and all four return": {restarts: 2, together: true},
		"a closed lane goes on":                 {cutOff: true},
		"the lost time had a wait":              {waited: true, restarts: 1},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				flags := []string{"--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=2m", "--policy=probe=1000h", "--policy=gap_budget=1h"}
				if test.expired {
					flags = append(flags, "--policy=receipt_window=12s")
				}
				c := unwatched(t, flags...)
				c.WaitSealed(1)
				time.Sleep(2 * time.Second)
				kept := []string{"replica-3", test.late}
				if test.cutOff {
					c.Isolate("tap-0")
					time.Sleep(time.Second)
					kept = append(kept, "tap-0")
				}
				restored := slices.DeleteFunc(c.Names(), func(name string) bool { return slices.Contains(kept, name) })
				restoreDisks, restoreAccord := c.backUpAll(restored...), c.BackupAccord()
				var sealed []bubble.Answer
				if test.waited {
					c.Crash(c.Names()...)
					c.startThreeAfterAPowerCut()
					c.Restart("replica-3")
					sealed = append(sealed, c.wantServiceSoon())
				}
				for range test.restarts {
					c.Restart("tap")
					sealed = append(sealed, c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)))
				}
				if test.amended {
					c.Amend(c.SetPolicy("samples=3"))
				}
				if !test.cutOff {
					sealed = append(sealed, c.Chat(2)...)
				}
				last := c.Progress().Sealed + 3
				if test.expired {
					last += 5
				}
				c.WaitClosed(last)
				before := c.Epochs()[:last]
				c.Kill("replica-3")
				if test.late != "" {
					c.Kill(test.late)
				}
				restoreDisks()
				restoreAccord(restored...)
				c.Heal()
				c.Restart(restored...)
				c.refuseFor(12 * time.Second)
				if test.late != "" {
					c.Restart(test.late)
				}
				if _, err := c.Ledger().Epochs(t.Context(), 1, 0); err == nil {
					t.Error("a reader is told of fewer verdicts than before")
				}
				if bubble.Within(8*time.Second, func() bool { return c.Progress().Published > 1 }) {
					t.Fatal("epoch 2 has a second root")
				}

				if test.together {
					c.Kill("replica")
					c.Restart("replica")
				} else {
					c.Restart("replica-3")
				}
				c.WaitReady("replica")
				time.Sleep(3 * time.Second)
				after := c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
				c.WaitClosed(c.Progress().Sealed + 2)
				for i, e := range c.Epochs()[:last] {
					if e.Root != before[i].Root {
						t.Errorf("epoch %d has another root", i+1)
					}
				}
				if strings.Contains(c.Log("replica"), "went back in time") {
					t.Error("a replica has stopped for good")
				}
				if strings.Contains(c.Log("tap"), "serving no more") {
					t.Error("the tap takes a forgotten seal for a lie")
				}
				c.WantSealed(after)
				if !test.expired && !test.cutOff {
					c.WantSealed(sealed...)
				}
				c.wantNoRecordsLost("no lane has two histories")
				c.WaitClosed(c.Progress().Sealed + 2)
				c.wantNoFinding("the operator is honest", func(f *evidence.Finding) bool {
					return f.Kind() == "concealment" || f.Kind() == "reveal-missed"
				})
			})
		})
	}
}

// The vaults alone remember the seals, and the tap would use a sealed lane's number again.
func TestThreeReplicasThatAVaultShowsToBeOldServeNothingUntilTheFourthReturns(t *testing.T) {
	longUnderRace(t)
	for name, vaultsAreLate := range map[string]bool{"at once": false, "the vaults start late": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=2m", "--policy=probe=1000h", "--policy=gap_budget=1h")
				time.Sleep(2 * time.Second)
				restored := slices.Concat(c.Names("replica")[:3], c.Names("tap", "office", "checker"))
				restore := c.backUpAll(restored...)
				c.Restart("tap")
				answers := []bubble.Answer{c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))}
				c.WaitClosed(2)
				c.Kill("replica-3", "vault")
				restore()
				stop := c.StartLoad(bubble.Load{Rate: 50})
				c.Restart(restored...)
				if vaultsAreLate {
					time.Sleep(10 * time.Second)
				}
				c.Restart("vault")
				time.Sleep(12 * time.Second)
				if served := len(stop().Whole()); served > 0 {
					t.Errorf("%d answers were served on disks that are known to be old", served)
				}
				c.Restart("replica-3")
				c.WaitReady("replica")
				answers = append(answers, c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)))
				c.WaitClosed(c.Progress().Sealed + 2)
				c.WantSealed(answers...)
				c.wantNoRecordsLost("nothing was served meanwhile")
			})
		})
	}
}

func TestStatusDoesNotCallTheLedgerDownWhileThreeReplicasWait(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=1m", "--policy=probe=1000h")
		time.Sleep(2 * time.Second)
		c.Crash(c.Names()...)
		c.startThreeAfterAPowerCut()
		if ledger := c.Status()[0]; ledger.State != health.Behind || !strings.Contains(ledger.Detail, "waits to hear from replica-3") {
			t.Errorf("it says %+v", ledger)
		}
	})
}
