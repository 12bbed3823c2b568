package replicas

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
)

// backUpAll copies the disks of some nodes. The result kills them, and puts the copies back.
func (c *testCluster) backUpAll(who ...string) (restore func()) {
	var restores []func()
	for _, name := range c.Names(who...) {
		restores = append(restores, c.Backup(name))
	}
	return func() {
		c.Kill(who...)
		for _, restore := range restores {
			restore()
		}
	}
}

// wantSilentUntilStopped fails the test if a replica answers, or a request is served, before the replicas have found out that their
// disks are old.
func (c *testCluster) wantSilentUntilStopped() {
	c.t.Helper()
	office, stopped := ledger.New(c.As("office-0")), 0
	bubble.Within(20*time.Second, func() bool {
		stopped = 0
		for _, name := range c.Names("replica") {
			if _, err := office.Pinned(name).Status(c.t.Context()); err == nil {
				c.t.Fatalf("%s answers from an old copy", name)
			} else if strings.Contains(err.Error(), "went back in time") {
				stopped++
			}
		}
		if c.Post("tap-0", bubble.Request("Hello", 5, false)).Whole() {
			c.t.Fatal("a request was served")
		}
		return stopped == len(c.Names("replica"))
	})
	if stopped < len(c.Names("replica")) {
		c.t.Fatalf("only %d replicas have stopped", stopped)
	}
}

// Whichever node still knows better must stop replicas on old copies, before they answer or serve (P1, P2).
func TestAnyNodeThatRemembersStopsReplicasOnOldCopies(t *testing.T) {
	for what, test := range map[string]struct {
		epoch        string
		wiped, rerun []string // The office is down unless it is rerun.
	}{
		"a tap that keeps running":        {"1s", []string{"office", "checker"}, []string{"office", "checker"}},
		"a tap that restarts":             {"1s", []string{"office", "checker"}, []string{"tap", "office", "checker"}},
		"the checkers, which restart too": {"1s", []string{"tap", "office"}, []string{"tap", "office", "checker"}},
	} {
		t.Run(what, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch="+test.epoch)
				c.AllowHalt()
				time.Sleep(2 * time.Second)
				restore := c.backUpAll("replica")
				c.Chat(3)
				time.Sleep(4 * time.Second)
				restore()
				c.Kill("office", "vault")
				if test.wiped != nil {
					c.Wipe(test.wiped...)
				}
				if test.rerun != nil {
					c.Crash(test.rerun...)
				}
				c.Restart(append(test.rerun, "replica")...)
				c.wantSilentUntilStopped()
			})
		})
	}
}

func TestReplicasThatStartLongBeforeTheOthersWaitForThem(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=1s")
		c.AllowHalt()
		time.Sleep(2 * time.Second)
		restore := c.backUpAll("replica")
		time.Sleep(4 * time.Second)
		restore()
		c.Kill("tap", "office", "checker")
		c.Restart("replica")
		c.waitReason("replica-0", "waiting to hear from")
		before := c.Metric("replica-0", "replica_published_epoch")
		for _, name := range c.Names("replica") { // One after another, so that none has a cold start again.
			time.Sleep(4 * time.Second)
			c.Restart(name)
		}
		time.Sleep(4 * time.Second)
		if now := c.Metric("replica-0", "replica_published_epoch"); now != before {
			t.Fatalf("epoch %v has a second root", now)
		}
		c.Restart("checker-0", "checker-1")
		c.wantSilentUntilStopped()
	})
}

func TestSoundReplicasGoOnAfterAColdStartOnceTheOfficeAndTheTapsAreBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 4, taps: 2}, "--vaults=3", "--samples=4", "--epoch=2s")
		answers := c.Chat(3)
		time.Sleep(2 * time.Second)
		c.Crash("replica", "tap", "office", "checker")
		c.Restart("replica", "tap-0", "checker")
		c.refuseFor(5 * time.Second)
		c.waitReason("replica-0", "waiting to hear from office-0, tap-1:")
		c.Restart("office", "tap-1")
		answers = append(answers, c.wantServiceSoon())
		c.WantClean()
		c.WantSealed(answers...)
	})
}

func TestATapsWordStopsNobodyOnceItHasWrittenAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--epoch=1h")
		c.Restart("replica")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		time.Sleep(time.Second)
		for _, name := range c.Names("replica") {
			_, err := quorum.New(c.As("tap-0")).Pinned(name).RemindOfLane(t.Context(), quorum.LaneSize{Lane: 9, Size: 9})
			c.must(err)
		}
		c.Chat(1)
	})
}

// If every disk goes back together, nobody can notice. A record that is lost in that way must not convict the operator (P7).
func TestARecordThatNobodyRemembersIsNoConcealment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=5s")
		restore := c.backUpAll(c.Names()...)
		lost, err := evidence.ParseReceipt(c.Chat(1)[0].Receipt)
		c.must(err)
		restore()
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		for _, name := range c.Names("replica") { // The doubt must outlast the disks that first noted it.
			c.Wipe(name)
			c.Restart(name)
			c.WaitReady(name)
		}
		_, err = c.Ledger().Complain(t.Context(), lost.Release)
		c.must(err)
		bubble.Eventually(t, "a finding about the receipt", func() (found bool) {
			for _, f := range c.Findings() {
				found = found || f.Cause == evidence.ReceiptUnproven || f.Cause == evidence.ReceiptMissing
			}
			return found
		})
		c.wantNoFinding("the operator is honest", func(f *evidence.Finding) bool { return f.Kind() == "concealment" })
	})
}

func TestEmptyingStoppedReplicasInTurnDoesNotStartThemAgain(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=2s")
		c.AllowHalt()
		restore := c.backUpAll("replica")
		c.WaitClosed(c.Progress().Sealed + 1)
		restore()
		c.Restart("replica")
		c.wantSilentUntilStopped()
		c.Wipe("tap", "office", "checker", "vault")
		c.Restart("tap", "office", "checker", "vault")
		for _, name := range c.Names("replica") {
			c.Wipe(name)
			c.Restart(name)
			time.Sleep(3 * time.Second)
		}
		c.wantSilentUntilStopped()
	})
}

// replica-3 keeps running, but has missed the last records. Two others start only once replica-0 has caught up.
func TestAReplicaThatAwaitsRemindersVouchesForNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--epoch=1h")
		c.AllowHalt()
		time.Sleep(time.Second)
		c.Isolate("replica-3")
		restore := c.backUpAll("replica-0", "replica-1", "replica-2")
		c.Chat(3)
		time.Sleep(2 * time.Second)
		c.Crash("tap", "replica-0", "replica-1", "replica-2") // so that nothing is still on its way to replica-3
		restore()
		c.Heal()
		late := []string{"replica-1", "replica-2"}
		for _, name := range late {
			c.CutPort(c.Node("replica-3").Addr, name) // They answer, but cannot catch up.
		}
		c.Restart("replica-0", "replica-1", "replica-2")
		c.waitReason("replica-0", "waiting to hear from")
		c.Kill(late...)
		c.Heal()
		c.Restart(late...)
		c.waitAnswering()
		for _, name := range late { // Only one that has had a cold start takes a tap's word.
			replica := quorum.New(c.As("tap-0")).Pinned(name)
			reply, err := replica.RemindOfLane(t.Context(), quorum.LaneSize{Lane: 1, Size: 1000})
			if !reply.GetLacksRecords() {
				t.Errorf("%s is sure of its old copy: %v", name, err)
			}
		}
		time.Sleep(time.Second) // They act on that word at their next tick, before the real tap can bring the records.
		c.Restart("tap")
		c.waitRecordsLost("tap-0")
	})
}

// The copies have the last seal, but not its audit, after which the vaults have pruned it.
func TestCheckersStopReplicasThatHaveForgottenAnAudit(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=10s")
		c.AllowHalt()
		c.Chat(3)
		c.Kill("office")
		c.WaitSealed(1)
		restore := c.backUpAll("replica")
		c.Restart("office")
		c.WaitClosed(1)
		time.Sleep(2 * time.Second)
		c.Wipe("tap")
		restore()
		c.Restart("replica", "tap", "checker")
		c.wantSilentUntilStopped()
	})
}

func TestATapWhoseOnlyLaneIsLostSendsItAgain(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := &testCluster{bubble.New(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=6s"), &rootWatch{t: t}}
		c.AllowHalt()
		c.Restart("replica", "vault", "gateway", "office", "checker", "replayer", "tap-1")
		c.WaitClosed(1)
		restore := c.backUpAll("replica")
		c.Restart("tap-0")
		first := c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		c.Wipe("tap-1")
		restore()
		c.Restart("replica")
		next := c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		c.WaitClosed(c.Progress().Sealed + 1)
		c.WantSealed(first, next)
	})
}

func TestACheckerAndATapThatWereOffBeforeTheCopiesEndNoWait(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=1s")
		c.WaitSealed(2)
		time.Sleep(time.Second)
		c.Kill("tap-1", "checker-2")
		time.Sleep(3 * time.Second)
		c.Kill("tap", "office", "checker", "replica")
		c.Restart("replica", "tap-1", "checker-2")
		time.Sleep(4 * time.Second)
		if err := c.Ready("replica-0"); err == nil || !strings.Contains(err.Error(), "office-0") {
			t.Errorf("replica-0 says %v", err)
		}
	})
}

// With no answer in them, the epochs that are sealed again settle at once, and the replicas soon pass the vaults' permit.
func TestASealThatOnlyTheVaultsHaveKeptStopsReplicasOnOldCopies(t *testing.T) {
	longUnderRace(t)
	for name, restarted := range map[string][]string{"they keep running": nil, "they restart": {"vault", "gateway"}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, _ := rollBackTheInspection(t)
				c.AllowHalt()
				c.Restart(append(restarted, "replica", "tap", "office", "checker")...)
				time.Sleep(20 * time.Second)
				c.Restart("tap")
				time.Sleep(5 * time.Second)
				if _, err := ledger.New(c.As("office-0")).Status(t.Context()); !errors.Is(err, quorum.ErrHistoryLost) {
					t.Errorf("the replicas say %v, so no loss can be declared", err)
				}
				if c.Post("tap-0", bubble.Request("Hello", 5, false)).Whole() {
					t.Error("the link serves")
				}
			})
		})
	}
}

// The restored accord knows neither the seal's version nor, perhaps, those who cosigned it.
func TestAnAmendmentThatOldCopiesLackDoesNotHideThem(t *testing.T) {
	longUnderRace(t)
	inspection := []string{"replica", "tap", "office", "checker"}
	policy := func(c *testCluster) { c.Amend(c.SetPolicy("samples=5")) }
	keys := func(c *testCluster) { // Every majority has one of them.
		for _, name := range []string{"replica-0", "replica-1"} {
			c.WaitClosed(c.Amend(c.NewKey(name)))
			c.WaitReady("replica")
		}
	}
	for name, test := range map[string]struct {
		amend    func(*testCluster)
		restored []string
		away     time.Duration // how long the vaults stay down
	}{
		"a policy":                    {policy, inspection, 0},
		"two replicas' keys":          {keys, inspection, 0},
		"the vaults come back late":   {policy, inspection, 40 * time.Second},
		"only the replicas went back": {keys, []string{"replica"}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=3s", "--policy=probe=1000h")
				c.AllowHalt()
				c.WaitClosed(1)
				restoreDisks, restoreAccord := c.backUpAll(test.restored...), c.BackupAccord()
				test.amend(c)
				c.WaitClosed(c.Accord().LastAmendment().From + 1)
				time.Sleep(2 * time.Second)
				c.Kill("tap") // which would know better by its lane
				restoreDisks()
				restoreAccord(test.restored...)
				if test.away > 0 {
					c.Kill("vault")
				}
				c.Restart(test.restored...)
				if test.away > 0 {
					time.Sleep(test.away)
					c.Restart("vault")
				}
				time.Sleep(10 * time.Second)
				if _, err := ledger.New(c.As("office-0")).Pinned("replica-3").Status(t.Context()); !errors.Is(err, quorum.ErrHistoryLost) {
					t.Errorf("the replicas say %v, so no loss can be declared", err)
				}
			})
		})
	}
}

// loseAnAmendment has the inspection go back to just before one, which no seal has named yet. Unless it is
// proved, the vaults have the amendment, but not yet the replicas' word for it.
func loseAnAmendment(t *testing.T, proved bool) (*testCluster, *wire.Amendment) {
	inspection := []string{"replica", "tap", "office", "checker"}
	c := unwatched(t, "--taps=1", "--vaults=3", "--epoch=1h", "--policy=probe=1000h")
	restoreDisks, restoreAccord := c.backUpAll(inspection...), c.BackupAccord()
	c.Amend(c.SetPolicy("samples=5"))
	lost := c.Accord().LastAmendment()
	time.Sleep(3 * time.Second)
	restoreDisks()
	restoreAccord(inspection...)
	if !proved {
		c.Kill("vault")
		for _, vault := range c.Names("vault") {
			c.must(c.Disk(vault).Remove(quorum.ReminderFile + node.StateSuffix))
		}
		c.Restart("vault")
	}
	c.Restart(inspection...)
	return c, lost
}

func TestVaultsReportAnAmendmentThatTheLedgerHasLostUntilItIsEnactedAgain(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c, lost := loseAnAmendment(t, false)
		c.waitReason("vault-0", "the ledger lacks an amendment")
		c.must(c.Ledger().Amend(t.Context(), lost))
		c.WaitReady("vault")
	})
}

func TestAnotherAmendmentWithItsNumberDoesNotHideALostOne(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c, _ := loseAnAmendment(t, false)
		c.WaitReady("replica")
		c.Amend(c.SetPolicy("samples=7"))
		time.Sleep(3 * time.Second)
		c.waitReason("vault-0", "the ledger lacks an amendment")
	})
}

// rollBackTheInspection kills it, and puts back its disks of three epochs ago. It returns an epoch that was published since.
func rollBackTheInspection(t *testing.T) (*testCluster, uint64) {
	c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=3s", "--policy=probe=1000h")
	c.WaitClosed(1)
	restore := c.backUpAll("replica", "tap", "office", "checker")
	c.Chat(3)
	lost := c.Progress().Sealed + 3
	c.WaitClosed(lost)
	time.Sleep(2 * time.Second)
	restore()
	return c, lost
}

// Only the vaults know that epoch 1 was audited, and they have pruned it. No deadline may run for it again (P7).
func TestAnEpochThatOnlyTheVaultsKnowToBeAuditedIsNeverMissed(t *testing.T) {
	longUnderRace(t)
	for name, vaults := range map[string]func(*testCluster){
		"they restart": func(*testCluster) {},
		"they restart, and two that have lost their disks give it up": func(c *testCluster) { c.Wipe("vault-1", "vault-2") },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=8", "--epoch=3s", "--deadline=2s", "--policy=overdue=6s")
				c.AllowHalt()
				c.Chat(20)
				inspection := []string{"replica", "tap", "office", "checker"}
				restore := c.backUpAll(inspection...)
				stop := c.StartLoad(bubble.Load{Rate: 30})
				c.WaitClosed(4)
				stop()
				time.Sleep(2 * time.Second)
				restore()
				c.Crash("vault")
				vaults(c)
				c.Restart("vault")
				c.Restart(inspection...)
				time.Sleep(30 * time.Second)
				for _, name := range c.Names("replica") {
					if drawn := c.Metric(name, "replica_drawn_epoch"); drawn > 0 {
						t.Errorf("%s has drawn epoch %v again", name, drawn)
					}
				}
				if err := c.Ready("tap-0"); err == nil || !strings.Contains(err.Error(), "went back in time") {
					t.Errorf("the tap says %v", err)
				}
			})
		})
	}
}

// The office is down, so the lost epochs were neither drawn nor settled.
func TestASealThatWasNeverDrawnStopsReplicasOnOldCopies(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=3s", "--policy=probe=1000h")
		c.AllowHalt()
		c.WaitClosed(1)
		c.Kill("office")
		time.Sleep(5 * time.Second) // for any draw that it had made to be settled
		inspection := []string{"replica", "tap", "office", "checker"}
		restore := c.backUpAll(inspection...)
		lost := c.Progress().Sealed + 3
		c.WaitSealed(lost)
		time.Sleep(2 * time.Second) // for the vaults to fetch it
		restore()
		c.Restart(inspection...)
		c.waitReason("replica-0", "went back in time")
		c.wantSilentUntilStopped()
	})
}

// The disks go back at once, so the vaults may have only the first of the two lost seals.
func TestEpochsThatWereNeverDrawnGetNoSecondRootsFromOldCopies(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=3s", "--policy=probe=1000h")
		c.AllowHalt()
		c.WaitClosed(1)
		c.Kill("office")
		time.Sleep(5 * time.Second) // for any draw that it had made to be settled
		inspection := []string{"replica", "tap", "office", "checker"}
		restore := c.backUpAll(inspection...)
		lost := c.Progress().Sealed + 2
		c.WaitSealed(lost)
		restore()
		c.Restart(inspection...)
		if bubble.Within(30*time.Second, func() bool { return c.Metric("replica-0", "replica_published_epoch") >= float64(lost) }) {
			t.Error("an epoch is published a second time")
		}
	})
}

// The same from the first epoch, with answers in the lost time.
func TestReplicasOnOldCopiesSealNoEpochAgainThatWasPublishedButNotSettled(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=3s", "--policy=probe=1000h")
		c.Kill("office")
		restore := c.backUpAll("replica", "tap", "office", "checker")
		c.Chat(3)
		self := c.As("checker-0")
		published := func() uint64 { status, _ := ledger.New(self).Status(t.Context()); return status.Published }
		lost := published() + 2
		bubble.Eventually(t, "two more seals", func() bool { return published() >= lost })
		restore()
		c.Restart("replica", "tap", "office", "checker")
		if bubble.Within(30*time.Second, func() bool { return published() >= lost }) {
			t.Error("an epoch is published a second time")
		}
	})
}
