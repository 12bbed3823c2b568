package replicas

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/followup"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

func (c *testCluster) wantNoRecordsLost(why string) {
	c.t.Helper()
	c.wantNoFinding(why, func(f *evidence.Finding) bool { return f.Cause == evidence.RecordsLost })
}

// No probe or complaint shows the loss. The disks are just what a power cut two seconds earlier would have left.
func TestRestoringEveryReplicaAndTapByTwoSecondsGivesAFinding(t *testing.T) {
	longUnderRace(t)
	for name, test := range map[string]struct {
		restarted, restored []string // besides the replicas and the taps
		newLane             bool     // in the lost time
	}{
		"the others keep running":       {},
		"only one checker's disk does":  {restarted: []string{"checker-2"}, restored: []string{"office", "checker-0", "checker-1"}},
		"a lane's number is used again": {newLane: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=12s", "--policy=probe=1000h")
				time.Sleep(2 * time.Second)
				restored := append(test.restored, "replica", "tap")
				restore := c.backUpAll(restored...)
				if test.newLane {
					c.Restart("tap")
				}
				c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
				time.Sleep(2 * time.Second)
				restore()
				for _, name := range test.restarted {
					c.Crash(name)
				}
				c.Restart(append(restored, test.restarted...)...)
				c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
				c.WaitClosed(1)
				if !slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Cause == evidence.RecordsLost && f.Epoch == 1 }) {
					t.Error("epoch 1 has no finding that records are lost")
				}
				if s := c.Standing(); s.Claims.Coverage.State != standing.Unconfirmed {
					t.Errorf("coverage is %s: %s", s.Claims.Coverage.State, s.Because)
				}
				c.wantNoFinding("the operator is honest", func(f *evidence.Finding) bool { return f.Kind() == "concealment" })
			})
		})
	}
}

// The replicas' disks are slow, so that much is written and not yet synced whenever the power goes.
func TestAPowerCutNeverLooksLikeARestore(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=1m", "--policy=probe=1000h")
		c.SlowDisk(30*time.Millisecond, "replica", "tap")
		stop := c.StartLoad(bubble.Load{Rate: 20})
		for i := range 8 {
			c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
			time.Sleep(time.Until(time.Now().Add(1200*time.Millisecond).Truncate(time.Second)) + time.Duration(i)*15*time.Millisecond)
			c.Crash("replica", "tap") // while the bookmarks are being made
			c.Restart("replica", "tap")
			if i%2 == 1 { // and again, as the nodes hand theirs back
				time.Sleep(time.Duration(i) * 150 * time.Millisecond)
				c.Crash("replica")
				c.Restart("replica")
			}
		}
		stop()
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		time.Sleep(3 * time.Second)
		c.wantNoRecordsLost("no disk went back")
		if strings.Contains(c.Log("replica"), "older than a bookmark") {
			t.Error("a replica has taken its disk for an old one")
		}
	})
}

// The tap's disk is slower than the replicas', so they hold records that it has not synced, and that no client has got.
func TestRecordsThatATapNeverReleasedAreNotReportedAsLost(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=12s", "--policy=probe=1000h")
		time.Sleep(2 * time.Second)
		restore := c.backUpAll("replica")
		answers := c.Chat(2)
		time.Sleep(time.Second)
		c.HangDisk("tap-0")
		time.Sleep(300 * time.Millisecond) // for a heartbeat
		c.Crash("tap-0")
		c.MendDisk("tap-0")
		time.Sleep(2 * time.Second)
		restore()
		c.Restart("replica", "tap-0")
		c.WaitClosed(1)
		c.WantSealed(answers...)
		c.wantNoRecordsLost("every released record came back")
	})
}

// A tap does not wait for a disk that is failing. An operator who has made it fail must not get rid of answers in that way.
// The tap's disk has all that the last ordinary bookmark names, and the replicas' power is cut before the next.
func TestAnswersThatATapGaveWithoutItsDiskAreNeverLostInSilence(t *testing.T) {
	longUnderRace(t)
	for name, test := range map[string]struct {
		hung                   bool // and not just slow
		tapStops, replicasLose bool
	}{
		"a slow disk loses power":      {tapStops: true, replicasLose: true},
		"a hung disk loses power":      {hung: true, tapStops: true, replicasLose: true},
		"the tap keeps running":        {hung: true, replicasLose: true},
		"the replicas only lose power": {hung: true, tapStops: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=15s", "--policy=probe=1000h")
				time.Sleep(2 * time.Second)
				restore := c.backUpAll("replica")
				time.Sleep(time.Until(time.Now().Add(2*time.Second).Truncate(time.Second)) + 50*time.Millisecond)
				c.SlowDisk(200*time.Millisecond, "tap-0")
				if test.hung {
					c.HangDisk("tap-0")
				}
				answers := c.Chat(1)
				time.Sleep(400 * time.Millisecond)
				answers = append(answers, c.Chat(1)...)
				if last := answers[1]; last.Ended.Sub(last.Sent) > 100*time.Millisecond {
					t.Errorf("an answer took %v", last.Ended.Sub(last.Sent))
				}
				stopped := []string{"replica"}
				if test.tapStops {
					stopped = append(stopped, "tap-0")
				}
				c.Crash(stopped...)
				if test.replicasLose {
					restore()
				}
				c.Restart(stopped...)
				c.MendDisk("tap-0")
				c.WaitClosed(1)
				if test.tapStops && test.replicasLose {
					c.waitRecordsLost("tap-0")
					return
				}
				c.WantSealed(answers...)
				c.wantNoRecordsLost("every record is there")
			})
		})
	}
}

// The replicas are restored in the very moment of the confirmation, and one node alone has a current disk.
func TestNoRestoreLosesAConfirmedOrderOrNote(t *testing.T) {
	longUnderRace(t)
	for _, keeper := range []string{"office-0", "checker-1"} {
		t.Run(keeper, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=8s", "--policy=hold=1", "--policy=probe=1000h")
				c.Chat(4)
				c.WaitClosed(1)
				time.Sleep(time.Second)
				inspection := c.Names("replica", "office", "checker")
				restore := c.backUpAll(slices.DeleteFunc(slices.Clone(inspection), func(name string) bool { return name == keeper })...)
				c.SlowDisk(100*time.Millisecond, keeper)
				note := &evidence.Note{Ciphertext: []byte("a note")}
				c.As("office-0").Sign(note)
				_, err := followup.NewDesk(c.Ledger()).Open(t.Context(), "tap-0", 1)
				c.must(err)
				c.must(c.Ledger().Save(t.Context(), note))
				c.Crash(inspection...)
				restore()
				c.Restart(inspection...)
				c.WaitSealed(2)
				p, err := c.Ledger().Seal(t.Context(), 2)
				c.must(err)
				notes, _ := quorum.Fetch[evidence.Note](t.Context(), c.Ledger().Client, pb.ReplicaClient.Notes, 0)
				if len(p.Seal.Orders) != 1 || len(notes.Facts) != 1 {
					t.Errorf("there are %d orders and %d notes", len(p.Seal.Orders), len(notes.Facts))
				}
			})
		})
	}
}

func TestNoRestoreLosesAnExhibitThatAReaderWasShown(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=1m", "--policy=probe=1000h")
		forged := c.forge()
		time.Sleep(2 * time.Second)
		restore := c.backUpAll("replica")
		c.SlowDisk(300*time.Millisecond, "office", "checker")
		hasExhibit := func() bool {
			facts, _, _ := c.Ledger().Incidents(t.Context(), 0)
			return slices.ContainsFunc(facts, func(f wire.Fact) bool { _, is := f.(*evidence.Exhibit); return is })
		}
		_, err := c.Ledger().Complain(t.Context(), forged)
		c.must(err)
		bubble.Eventually(t, "the exhibit", hasExhibit)
		c.Crash("replica", "office", "checker")
		restore()
		c.Restart("replica", "office", "checker")
		c.WaitReady("replica")
		if !bubble.Within(5*time.Second, hasExhibit) {
			t.Error("it is gone")
		}
	})
}

func TestANoteIsConfirmedBesideHungDisksAndNotWithoutAnyCopy(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--epoch=1m", "--policy=probe=1000h")
		write := func(text string) error {
			note := &evidence.Note{Ciphertext: []byte(text)}
			c.As("office-0").Sign(note)
			return c.Ledger().Save(t.Context(), note)
		}
		time.Sleep(time.Second)
		c.HangDisk("office", "checker-0")
		c.Kill("checker-1")
		began := time.Now()
		if err := write("one"); err != nil || time.Since(began) > 3*time.Second {
			t.Errorf("with one sound checker, it gives %v after %v", err, time.Since(began))
		}
		c.Kill("checker-2")
		if err := write("two"); err == nil || !strings.Contains(err.Error(), "not confirmed until an office or a checker has a copy") {
			t.Errorf("with none, it gives %v", err)
		}
	})
}

// An amendment stands for any slot. The fourth replica is dead, and may have the only certificate.
func TestThreeReplicasOnCopiesOfTheirLastSecondsDecideNoSlotAgain(t *testing.T) {
	longUnderRace(t)
	for name, cutOff := range map[string]bool{"the other nodes are in touch": false, "they are cut off": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--epoch=1h", "--policy=probe=1000h")
				three := c.Names("replica")[:3]
				time.Sleep(3 * time.Second)
				if cutOff {
					c.Isolate("replica")
				}
				restoreDisks, restoreAccord := c.backUpAll(three...), c.BackupAccord()
				_, first := c.ForceAmend(c.SetPolicy("samples=5"))
				c.Kill("replica")
				restoreDisks()
				restoreAccord(three...)
				c.Heal()
				c.Restart(three...)
				time.Sleep(12 * time.Second)
				if _, second := c.ForceAmend(c.SetPolicy("samples=7")); first == nil && second == nil {
					t.Fatal("two amendments have the number 1")
				}
				c.Restart("replica-3")
				c.WaitReady("replica")
			})
		})
	}
}

// startThreeAfterAPowerCut leaves the fourth replica dead, and returns once the others are waiting for it.
func (c *testCluster) startThreeAfterAPowerCut() {
	c.Restart(c.allBut("replica-3")...)
	c.refuseFor(8 * time.Second)
	c.waitReason("replica-0", "waiting to hear from replica-3:")
}

func TestThreeSoundReplicasNeitherServeNorDecideAfterAPowerCutWithoutTheFourth(t *testing.T) {
	longUnderRace(t)
	for name, end := range map[string]func(*testCluster){
		"it returns":                 func(*testCluster) {},
		"it starts on an empty disk": func(c *testCluster) { c.Wipe("replica-3") },
		"its key is replaced": func(c *testCluster) {
			c.Wipe("replica-3")
			if _, err := c.ForceAmend(c.SetPolicy("samples=5")); err == nil {
				c.t.Fatal("another amendment is decided")
			}
			_, err := c.ForceAmend(c.NewKey("replica-3"))
			c.must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=6s", "--policy=overdue=2m", "--policy=probe=1000h")
				answers := c.Chat(2)
				time.Sleep(2 * time.Second)
				c.Crash(c.Names()...)
				c.startThreeAfterAPowerCut()
				for _, name := range c.Names("replica")[:3] { // The wait must outlast the processes that first noted it.
					c.Restart(name)
					c.waitReason(name, "waiting to hear from replica-3:")
				}
				c.refuseFor(8 * time.Second)
				if sealed := c.Progress().Sealed; sealed > 0 {
					t.Fatalf("epoch %d is sealed", sealed)
				}
				end(c)
				c.Restart("replica-3")
				answers = append(answers, c.wantServiceSoon())
				c.WaitSealed(1)
				c.WantClean()
				c.WantSealed(answers...)
				c.wantNoRecordsLost("no disk went back")
			})
		})
	}
}

// Bookmarks could not do this: the dead checker might hold the only one of a cosignature.
func TestTwoCleanRestartsBesideADeadReplicaAndADeadCheckerHoldUpNoSeal(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=2s", "--policy=probe=1000h")
		c.WaitSealed(1)
		c.Kill("replica-3", "checker-2")
		c.Stop("replica-0", "replica-1")
		c.Restart("replica-0", "replica-1")
		c.WaitReady("replica-0", "replica-1")
		c.WaitSealed(c.Progress().Sealed + 2)
	})
}

// The tap is away when the epoch is sealed, and might yet bring the records. So the finding comes in a later epoch.
func TestAnEpochThatHasLostRecordsNeverPassesThoughItsTapReturnsLater(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--samples=2", "--epoch=12s", "--policy=probe=1s", "--policy=gap_budget=1h")
		time.Sleep(4 * time.Second)
		restore := c.backUpAll("replica", "tap-0")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		time.Sleep(2 * time.Second)
		restore()
		c.Restart("replica")
		c.WaitClosed(1)
		wantUnconfirmed := func(when string) {
			sheet := c.Bundle(1).Timing.Timesheet()
			if s := c.StandingBetween(sheet.Start, sheet.Start.Add(time.Second)); s.Claims.Coverage.State != standing.Unconfirmed {
				t.Errorf("%s, the first epoch's coverage is %s", when, s.Claims.Coverage.State)
			}
		}
		bubble.Eventually(t, "its bundle", func() bool { return c.Progress().Frozen >= 1 })
		wantUnconfirmed("while the tap is away")
		c.Restart("tap-0")
		c.waitRecordsLost("tap-0")
		c.WaitClosed(2)
		wantUnconfirmed("once it is back")
	})
}

func TestAWithdrawalIsNotConfirmedWithoutAnyCopy(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--epoch=1m", "--policy=probe=1000h")
		time.Sleep(time.Second)
		c.Kill("office", "checker")
		w := c.withdrawalOf("checker-0")
		if err := ledger.New(c.As("checker-1")).Save(t.Context(), w); !strings.Contains(fmt.Sprint(err), "not confirmed until") {
			t.Errorf("it gives %v", err)
		}
		c.Restart("checker-1")
		c.must(ledger.New(c.As("checker-1")).Save(t.Context(), w))
	})
}

// The replicas no longer hear such a checker, and only an amendment could replace it.
func TestNoSealWaitsForACheckerThatHasWithdrawnItsKey(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=2s", "--policy=probe=1000h")
		c.WaitSealed(1)
		c.must(c.Ledger().Save(t.Context(), c.withdrawalOf("checker-0")))
		c.Crash(c.Names()...)
		c.Restart(c.Names()...)
		c.WaitReady("replica")
		c.WaitSealed(c.Progress().Sealed + 1)
	})
}

// withdrawalOf returns a node's withdrawal of its own key.
func (c *testCluster) withdrawalOf(name string) *evidence.Withdrawal {
	w := &evidence.Withdrawal{Node: name, NodeKey: c.Node(name).Key}
	c.As(name).Sign(w)
	return w
}

// The replicas have noticed that they lack records, and are waiting for the tap, when their own notes of that are lost.
func TestRecordsStayOwedThoughTheReplicasDisksChangeAgain(t *testing.T) {
	longUnderRace(t)
	for name, change := range map[string]func(c *testCluster, restore func()){
		"the restore is repeated": func(c *testCluster, restore func()) {
			restore()
			c.Restart("replica")
		},
		"each gets a new disk": func(c *testCluster, _ func()) {
			for _, name := range c.Names("replica") {
				c.Wipe(name)
				c.Restart(name)
				c.waitAnswering(name)
				time.Sleep(2 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=1m", "--policy=probe=1000h")
				time.Sleep(2 * time.Second)
				restore := c.backUpAll("replica", "tap")
				time.Sleep(3 * time.Second)
				restore()
				c.Restart("replica")
				c.waitAnswering()
				change(c, restore)
				c.Restart("tap")
				c.waitRecordsLost("tap-0")
			})
		})
	}
}

func TestRetiringARestoredTapHidesNoLostRecords(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--samples=2", "--epoch=8s", "--policy=probe=1s", "--policy=gap_budget=1h")
		time.Sleep(2 * time.Second)
		restore := c.backUpAll("replica", "tap-1")
		time.Sleep(2 * time.Second)
		restore()
		c.Restart("replica")
		c.WaitReady("replica")
		from := c.Amend(c.Retire("tap-1"))
		c.waitRecordsLost("tap-1")
		c.WaitClosed(from)
		if s := c.Standing(); !strings.Contains(s.Claims.Coverage.Because, "may have lost answers") {
			t.Errorf("coverage is %s: %s", s.Claims.Coverage.State, s.Claims.Coverage.Because)
		}
	})
}

// The tap's disk had failed, but the tap kept running, and has sent everything again. The site then restarts before the
// replicas' next tick.
func TestARestartForgetsNoLaneThatARunningTapHasSentAgain(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=15s", "--policy=probe=1000h")
		time.Sleep(2 * time.Second)
		restore := c.backUpAll("replica")
		time.Sleep(2 * time.Second)
		c.HangDisk("tap-0")
		answers := c.Chat(1)
		time.Sleep(400 * time.Millisecond)
		answers = append(answers, c.Chat(1)...)
		restore()
		c.MendDisk("tap-0")
		c.Restart("replica")
		waits := func(name string) bool { return c.Ready(name) != nil }
		for i := 0; i < 1000 && slices.ContainsFunc(c.Names("replica"), waits); i++ {
			time.Sleep(5 * time.Millisecond)
		}
		c.Restart("replica", "tap")
		c.WaitClosed(1)
		c.WantSealed(answers...)
		c.wantNoRecordsLost("every record is there")
	})
}
