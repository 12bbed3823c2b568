package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/canon"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/sim"
)

// slowOnChapters makes a service take so long over each call for old epochs' facts.
func slowOnChapters(delay time.Duration) func(*grpc.ServiceDesc) *grpc.ServiceDesc {
	return func(service *grpc.ServiceDesc) *grpc.ServiceDesc {
		slow := *service
		slow.Methods = slices.Clone(service.Methods)
		for i, m := range service.Methods {
			slow.Methods[i].Handler = func(
				impl any, ctx context.Context, read func(any) error, next grpc.UnaryServerInterceptor,
			) (any, error) {
				return m.Handler(impl, ctx, func(request any) error {
					err := read(request)
					if cursor, _ := request.(*pb.Cursor); m.MethodName == "Saved" && cursor.GetThrough() > 0 {
						sleep.For(ctx, delay)
					}
					return err
				}, next)
			}
		}
		return &slow
	}
}

func TestASlowReplicaDoesNotHoldUpTheMendingOfAChapter(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 48, func(p *Past) { p.ChapterEpochs = 24 })
		c.stops["replica-3"]()
		c.hooks.Service = slowOnChapters(rpc.AnswerTimeout - 100*time.Millisecond)
		c.start("replica-3")
		c.awaitReady()
		must(t, c.drive("replica-0").Remove(c.chapterFiles("replica-0", 1)[0]))
		began := time.Now()
		c.eventually("it is mended", func() bool { return c.hasChapters("replica-0", 24) })
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("that took %v", took)
		}
	})
}

// The only replica that can read the chapter is the one that was away when the report came.
func TestReadErrorsThatPassLoseNoReportOfAnOldEpoch(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past := agedCluster(t, 24)
		c.stops["replica-3"]()
		late, holders := past.Report("checker-0", 5, 1), c.Accord.Replicas()[:3]
		must(t, c.client("checker-0").Save(c.ctx, late))
		for _, name := range holders {
			c.eventually(name+" has filed it", func() bool { return !c.replicas[name].local().HasSaved(late.Key()) })
		}
		for _, name := range holders {
			c.drive(name).FailReads("history/0000000001", syscall.EIO)
		}
		c.start("replica-3")
		sleep.For(c.ctx, 5*time.Second)
		for _, name := range holders {
			c.drive(name).FailReads("", nil)
		}
		c.awaitReady()
		c.pass(2 * time.Second)
		for name := range c.replicas {
			c.wantWhole(name, 24, 73)
		}
	})
}

// unfiledCluster returns four replicas with 12 closed epochs, which are too few for them to file any unasked.
func unfiledCluster(t *testing.T) (*cluster, rules.ChapterID) {
	c, _ := agedCluster(t, 12)
	return c, rules.ChapterID{First: 1, Last: shortChapter}
}

func TestAChapterIsNotedOnTheDiskBeforeItsBlobsGo(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, first := unfiledCluster(t)
		r := c.replicas["replica-0"]
		must(t, r.history.fileChapter(first, nil))
		must(t, r.history.fill(c.ctx, first, nil))
		if r.hasBlobOf(r.local().Archive(1)) || (rules.State{View: r.store.Synced()}).LastFiled() != first.Last {
			t.Error("the blobs are still there, or nothing durable says where they went")
		}
	})
}

func TestAPowerCutOfAllReplicasWhileTheyFileLosesNothing(t *testing.T) {
	t.Parallel()
	const last = 50
	for _, step := range []int{2, 4, 14, 26, last} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c, first := unfiledCluster(t)
				names := c.Accord.Replicas()
				for _, name := range names {
					r := c.replicas[name]
					c.drive(name).FailAfter(step, true)
					if (r.history.fileChapter(first, nil) != nil || r.history.fill(c.ctx, first, nil) != nil) && step == last {
						t.Error("filing has more steps")
					}
				}
				for _, name := range names {
					c.stops[name]()
					c.drive(name).LosePower(rand.New(rand.NewPCG(uint64(step), 0)))
					c.drive(name).FailAfter(-1, false)
				}
				for _, name := range names {
					c.start(name)
				}
				c.awaitReady()
				c.pass(2 * time.Second)
				c.wantWhole("replica-0", 12, 36)
			})
		})
	}
}

// The other replicas must fetch each new version of a chapter before they answer anybody.
func TestACheckerCannotKeepAChapterChanging(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past := agedCluster(t, 16)
		checker, versions := c.client("checker-0"), map[string]bool{}
		for report, end := past.Report("checker-0", 5, 1), time.Now().Add(8*time.Second); time.Now().Before(end); {
			report.Version++
			past.Sign(report, "checker-0")
			must(t, checker.Save(c.ctx, report))
			sleep.For(c.ctx, time.Second)
			versions[c.chapterFiles("replica-0", 5)[0]] = true
		}
		if len(versions) > 1 {
			t.Errorf("the chapter was written %d times", len(versions))
		}
	})
}

func TestAPageOfKnownReportsCostsOneReadForEachEpoch(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past := agedCluster(t, 16)
		r, reads := c.replicas["replica-0"], 0
		state, news := r.local(), wire.Marshal(past.Report("checker-0", 1, 1))
		page, _, err := state.ClosingPage(1, shortChapter, 0, 0, -1)
		must(t, err)
		state.ReadChapter = func(id rules.ChapterID, epoch uint64) (rules.Closing, error) {
			reads++
			return r.chapters.read(id, epoch)
		}
		left := state.WithoutFiled(slices.Insert(page, 3, news))
		if reads != shortChapter || len(left) != 2*shortChapter+1 || !slices.Equal(left[2], news) {
			t.Errorf("%d reads left %d facts, and not the certificates and the new report", reads, len(left))
		}
	})
}

func TestAnEmptyReplicaJoinsAfterEveryOtherHasLostAChaptersFacts(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 16)
		for name := range c.replicas {
			must(t, c.drive(name).Remove(c.chapterFiles(name, 1)[0]))
		}
		c.stops["replica-2"]()
		c.start("replica-2")
		c.awaitReady()
		c.stops["replica-3"]()
		c.Wipe("replica-3")
		c.start("replica-3")
		c.pass(10 * time.Second)
		must(t, c.replicas["replica-3"].self.Ready())
	})
}

// hasEpoch reports whether a replica's disk has an old epoch's facts and bundle.
func (c *cluster) hasEpoch(name string, epoch uint64) bool {
	r := c.replicas[name]
	ch, filed := r.local().Chapter(epoch)
	if !filed {
		return false
	}
	_, inFacts := r.chapters.facts(ch.ChapterID).Get(epoch)
	_, inBundles := r.chapters.bundles(ch.ChapterID).Get(epoch)
	return inFacts == nil && inBundles == nil
}

// Epoch 11 is lost, and a finding was dated just before its timesheet. At the end, a backup of the chapter turns up.
func TestReplacingEveryDiskLosesNothingBesideALostEpoch(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const lost = 11
		c, past := agedCluster(t, 32)
		names, path := c.Accord.Replicas(), c.chapterFiles("replica-0", lost)[0]
		backup := c.file("replica-0", path)
		dating := past.certify(evidence.Slot{Matter: evidence.Time, Epoch: lost}, new(evidence.Timing).Marshal())
		for _, name := range names {
			c.replicas[name].change(func(rules.State) kv.Txn {
				return kv.Txn{Put: []kv.Entry{{Key: dating.Key(), Value: wire.Marshal(dating)}}}
			})
			c.drive(name).Flip(path, 8*20*(lost-shortChapter-1)) // in its slot
		}
		for _, name := range names {
			c.stops[name]()
			c.Wipe(name)
			c.start(name)
			c.awaitReady(name)
		}
		c.pass(3 * time.Second)
		for name, r := range c.replicas {
			for epoch := uint64(1); epoch <= 24; epoch++ {
				if c.hasEpoch(name, epoch) == (epoch == lost) || r.losses.has(epoch) != (epoch == lost) {
					t.Errorf("%s is wrong about epoch %d", name, epoch)
				}
			}
			if !r.local().HasSaved(dating.Key()) {
				t.Errorf("%s lacks the finding's date", name)
			}
			r.change(func(rules.State) kv.Txn { return kv.Txn{DeletePrefix: []string{dating.Key()}} }) // It dates nothing.
		}
		if _, err := c.office.Epochs(c.ctx, lost, 1); err == nil {
			t.Error("the lost epoch is not refused")
		}
		s, _, err := recount.NewReader(c.office.Self, "").Judge(c.ctx, past.End(27), past.End(30))
		if err != nil || s.Claims.Coverage.State != standing.Holds {
			t.Errorf("a later period: %s: %v", s.Claims.Coverage.Because, err)
		}

		must(t, disk.Replace(c.drive("replica-2"), path, backup))
		for name, r := range c.replicas {
			c.eventually(name+" is mended", func() bool { return c.hasEpoch(name, lost) && !r.losses.has(lost) })
		}
	})
}

// listAnotherChapter makes a replica list a first chapter that no other has, and of which it has no file.
func (c *cluster) listAnotherChapter(name string) {
	c.replicas[name].change(func(state rules.State) kv.Txn {
		ch, _ := state.Chapter(1)
		ch.Reports[0]++
		return state.File(ch, state)
	})
}

// That is how it looks if only one had filed a late report before the loss.
func TestReplicasWhoseLostChaptersDifferStillCopyFromEachOther(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 16)
		for name := range c.replicas {
			must(t, c.drive(name).Remove(c.chapterFiles(name, 1)[0]))
		}
		c.listAnotherChapter("replica-1")
		c.pass(3 * time.Second)
		_, err := c.replicas["replica-0"].copier.copyPeer(c.ctx, "replica-1", 0)
		must(t, err)
	})
}

// The liar is the second to be asked for a lost chapter's note. Whichever name that gives, a backup must be read.
func TestALiarCannotNameALostChaptersFile(t *testing.T) {
	for name, differ := range map[string]bool{"the others agree": false, "the others differ": true} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c, _ := agedCluster(t, 16)
				path := c.chapterFiles("replica-0", 1)[0]
				backup := c.file("replica-0", path)
				for name := range c.replicas {
					must(t, c.drive(name).Remove(path))
				}
				c.listAnotherChapter("replica-1")
				if differ {
					c.listAnotherChapter("replica-1")
					c.listAnotherChapter("replica-2") // as if it alone had filed a late report
				}
				c.stops["replica-3"]()
				c.Wipe("replica-3")
				c.start("replica-3")
				c.awaitReady("replica-3")
				lie, _ := c.replicas["replica-1"].local().Chapter(1)
				if ch, _ := c.replicas["replica-3"].local().Chapter(1); ch.ChapterID == lie.ChapterID && !differ {
					t.Error("it took the liar's name")
				}
				must(t, disk.Replace(c.drive("replica-3"), path, backup))
				c.eventually("the backup is read", func() bool { return c.hasEpoch("replica-3", 1) })
			})
		})
	}
}

func TestAFalseClaimToHaveLostAChapterIsCheckedOnceASecond(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 16)
		r := c.replicas["replica-0"]
		for _, first := range []uint64{1, 9, 17} { // filed, in the store, and yet to come
			id, liar := rules.ChapterID{First: first, Last: first + shortChapter - 1}, r.copier.source(liarName)
			checked := r.copier.passLoss(c.ctx, liar, id)
			again := r.copier.passLoss(c.ctx, liar, id)
			if checked == nil || again == nil || again.Error() == checked.Error() || r.losses.first(0) > 0 {
				t.Errorf("from epoch %d: %v, and then %v", first, checked, again)
			}
			sleep.For(c.ctx, 2*time.Second)
		}
	})
}

// No replica has an epoch 0, so that claim is true in any cluster.
func TestATrueClaimOfLossThatBringsNothingIsCheckedOnceASecond(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 16)
		for name := range c.replicas {
			must(t, c.drive(name).Remove(c.chapterFiles(name, 1)[0]))
		}
		r := c.replicas["replica-1"].copier
		for _, id := range []rules.ChapterID{{}, {First: 1, Last: shortChapter}} {
			must(t, r.passLoss(c.ctx, r.source(liarName), id))
			if r.passLoss(c.ctx, r.source(liarName), id) == nil {
				t.Errorf("the claim from epoch %d is checked twice", id.First)
			}
			sleep.For(c.ctx, 2*time.Second)
		}
	})
}

func TestALaneThatALostEpochClosedStaysClosedAndAccusesNobody(t *testing.T) {
	lane := wire.LaneID{Tap: "tap-0", Number: 1}
	state := rules.State{View: kv.Empty()}
	state.View.Apply(state.FileRemains(rules.Chapter{ChapterID: rules.ChapterID{First: 1, Last: shortChapter}}, nil))
	state.View.Apply(state.Save(&wire.LaneClaim{Lane: lane}))
	state.View.Apply(state.Save(&wire.Published{Seal: wire.Seal{Epoch: shortChapter + 1, Latest: []wire.LaneID{lane}}}))
	state.View.Apply(rules.Forget(shortChapter))
	if at := state.Locate(lane, 7, state.Seal); state.IsOpen(lane) || !at.Expired {
		t.Errorf("the lane is open, or a receipt's record is at %+v", at)
	}
	if _, closed := state.Closed(lane); !closed {
		t.Error("the lane passes for one whose number was skipped")
	}
}

// Otherwise it would go on calling a receipt expired that is beyond the lane's end.
func TestAReplicaThatGetsALostEpochBackLearnsWhereItsLanesEnded(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past := agedCluster(t, 16)
		seals, end := past.seals(nil, 2), wire.Head{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Size: 3}
		seals[2].Cut = []wire.Entry{{Head: end, Closed: true}}
		var closing rules.Closing
		_, facts := past.close(t, seals[1], seals[2])
		for _, f := range facts {
			closing.Add(2, f)
		}
		r := c.replicas["replica-0"]
		ch, _ := r.local().Chapter(2)
		for _, name := range r.others() {
			must(t, c.replicas[name].chapters.facts(ch.ChapterID).Put(2, canon.Encode(closing.Code)))
		}
		must(t, c.drive("replica-0").Remove(c.chapterFiles("replica-0", 2)[0]))
		c.eventually("it is mended", func() bool { return c.hasEpoch("replica-0", 2) })
		if closed, _ := r.local().Closed(end.Lane); closed.Size != end.Size || closed.Epoch != 2 {
			t.Errorf("the lane ended at %+v", closed)
		}
	})
}

func TestACopyThatIsUnderWayDoesNotUndoCopyingAgain(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past := agedCluster(t, 4)
		r, missed := c.replicas["replica-0"], past.Report("checker-0", 2, 0).Key()
		c.pass(2 * time.Second)
		r.change(func(rules.State) kv.Txn { return kv.Txn{DeletePrefix: []string{missed}} })
		for _, name := range r.others() {
			r.copier.source(name).saving.Lock()
			c.replicas[name].save(past.Report("checker-0", 3, 1))
		}
		sleep.For(c.ctx, 1500*time.Millisecond)
		r.copier.copyAgain()
		for _, name := range r.others() {
			r.copier.source(name).saving.Unlock()
		}
		c.pass(3 * time.Second)
		if !r.local().HasSaved(missed) {
			t.Error("the fact was not copied again")
		}
	})
}

// The console and the register hold such a reading.
func TestAReadingOfTheWholeLifeDoesNotKeepEveryEpoch(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 40)
		reading, err := recount.NewReader(c.office.Self, "").Next(c.ctx, new(recount.Reading))
		must(t, err)
		if len(reading.Epochs) == 40 {
			err = errors.New("every epoch is in memory")
		}
		knownbug.Shows(t, err, "in memory")
	})
}
