package replica

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

const shortChapter = 8

// agedCluster returns four replicas that have closed some epochs of an hour, and are ready.
func agedCluster(t *testing.T, epochs uint64, edits ...func(*Past)) (*cluster, *Past) {
	c := uncreated(t, nodetest.New(t, nodetest.Counts{wire.Replica: 4}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(time.Hour, 20, time.Minute)
	}))
	c.options.ChapterEpochs = shortChapter
	past := &Past{Cluster: c.Cluster, Epochs: epochs, ChapterEpochs: shortChapter, Ended: time.Now()}
	for _, edit := range edits {
		edit(past)
	}
	c.hooks = past.Hooks
	var replicas []*node.Self
	for _, name := range c.Accord.Replicas() {
		replicas = append(replicas, c.Self(name))
		must(t, Create(replicas[len(replicas)-1]))
	}
	past.Write(t, replicas...)
	from := nodedisk.Of(replicas[0], historyFolder)
	must(t, disk.Make(from))
	files, err := from.List()
	must(t, err)
	for _, file := range files {
		data, err := disk.ReadFile(from, file)
		must(t, err)
		for _, self := range replicas[1:] {
			must(t, disk.Replace(nodedisk.Of(self, historyFolder), file, data))
		}
	}
	for _, self := range replicas {
		c.start(self.Name)
	}
	c.awaitReady()
	return c, past
}

// hasChapters reports whether a replica's disk has the facts and the bundles of the epochs up to the given one. It
// leaves damage for the replica to find.
func (c *cluster) hasChapters(name string, through uint64) bool {
	for epoch := uint64(1); epoch <= through; epoch++ {
		if !c.hasEpoch(name, epoch) {
			return false
		}
	}
	return true
}

// chapterFiles returns the paths on a replica's drive of the facts and the bundles of an epoch's chapter.
func (c *cluster) chapterFiles(name string, epoch uint64) []string {
	r := c.replicas[name]
	ch, _ := r.local().Chapter(epoch)
	return []string{"history/" + r.chapters.facts(ch.ChapterID).Name, "history/" + r.chapters.bundles(ch.ChapterID).Name}
}

// wantWhole checks that a replica alone gives a reader every epoch, and so many probe reports.
func (c *cluster) wantWhole(name string, epochs, reports int) {
	c.t.Helper()
	reading, err := recount.NewReader(c.office.Self, "").Pinned(name).Next(c.ctx, new(recount.Reading))
	must(c.t, err)
	if len(reading.Epochs) != epochs || len(reading.Observed.Reports) != reports || reading.Trouble != nil {
		c.t.Errorf("%s gives %d epochs and %d reports: %v", name, len(reading.Epochs), len(reading.Observed.Reports),
			reading.Trouble)
	}
}

func TestNothingThatAReplicaHoldsOrAShortPeriodNeedsGrowsWithTheEpochs(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		var counts []string
		for _, epochs := range []uint64{80, 240} {
			c, past := agedCluster(t, epochs)
			r, reader := c.replicas["replica-1"], recount.NewReader(c.office.Self, "")
			s, reading, err := reader.Judge(c.ctx, past.End(20), past.End(23))
			must(t, err)
			whole, err := reader.Next(c.ctx, new(recount.Reading))
			must(t, err)
			if want := whole.StandingBetween(c.Accord, past.End(20), past.End(23), ""); !reflect.DeepEqual(s, want) {
				t.Errorf("the period is %+v, and by the whole history %+v", s, want)
			}
			if s.Claims.Coverage.State != standing.Holds {
				t.Error(s.Claims.Coverage.Because)
			}
			for _, to := range []time.Time{{}, past.End(30), past.End(epochs - 1)} {
				if s := reading.StandingBetween(c.Accord, past.End(20), to, ""); s.UnreadThrough == 0 {
					t.Errorf("the reading passes for one until %v", to)
				}
			}

			var file bytes.Buffer
			_, err = reader.WriteDossier(c.ctx, &file, recount.Span{From: past.End(20), To: past.End(23)})
			must(t, err)
			dossier, err := recount.ReadDossier(c.Accord, &file)
			must(t, err)
			if !reflect.DeepEqual(s, dossier.Standing()) {
				t.Errorf("the dossier gives %+v, and not %+v", dossier.Standing(), s)
			}

			view := r.store.View()
			counts = append(counts, fmt.Sprintln(view.Count("archive/"), view.Count("timesheet/"), view.Count("probes/"),
				len(r.lanes.ListBlobs(lanes.Permanent)), len(reading.Epochs), len(reading.Observed.Timeline),
				len(reading.Observed.Reports), len(dossier.Reading.Observed.Reports)))
			for _, stop := range c.stops {
				stop()
			}
		}
		if counts[0] != counts[1] {
			t.Errorf("three times the epochs changed the counts: %q", counts)
		}
	})
}

func TestAPeriodWhoseDatesCameAgainMuchLaterIsUnconfirmed(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past := agedCluster(t, 80, func(p *Past) { p.Ahead = map[uint64]time.Duration{45: 34 * time.Hour} })
		s, _, err := recount.NewReader(c.office.Self, "").Judge(c.ctx, past.End(9), past.End(12))
		if err != nil || !strings.Contains(s.Because, "was set back") {
			t.Errorf("%s: %v", s.Because, err)
		}
	})
}

func TestNoTestimonyOmitsAnEpochOfItsPeriod(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past := agedCluster(t, 40)
		omitted := evidence.Omission{First: 11, Last: 30, AfterMicro: past.End(10).Add(time.Minute).UnixMicro()}
		_, err := c.office.Testify(c.ctx, evidence.Scope{Through: 10, Omitted: omitted})
		want(t, err, quorum.ErrRejected)
	})
}

// Each disk is emptied the moment that the last replica is ready, and so before that can copy in the background.
func TestReplacingEveryDiskInTurnLosesNoOldEpoch(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 40)
		for _, name := range c.Accord.Replicas() {
			c.stops[name]()
			c.Wipe(name)
			c.start(name)
			for c.replicas[name].guard.checkReady() != nil && sleep.For(c.ctx, time.Millisecond) {
			}
		}
		c.awaitReady()
		for name, r := range c.replicas {
			c.eventually(name+" has its chapters", func() bool { return c.hasChapters(name, 32) })
			c.pass(2 * time.Second)
			c.wantWhole(name, 40, 120)
			if n := r.store.View().Count("archive/"); n != shortChapter {
				t.Errorf("%s keeps %d archives in memory", name, n)
			}
		}
	})
}

func TestRotInOldEpochsIsFoundAndMendedUnasked(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 40)
		for i, name := range c.Accord.Replicas() {
			for _, file := range c.chapterFiles(name, 1) { // No replica has a sound copy of this chapter.
				c.drive(name).Flip(file, 8*len(c.file(name, file))*(i+1)/5)
			}
		}
		for _, file := range c.chapterFiles("replica-1", 20) {
			must(t, c.drive("replica-1").Remove(file))
			must(t, disk.Replace(c.drive("replica-2"), file, c.file("replica-2", file)[:3000]))
		}
		for name := range c.replicas {
			if c.hasChapters(name, 32) {
				t.Fatal(name, "is not damaged")
			}
		}
		for name := range c.replicas {
			c.eventually(name+" is mended", func() bool { return c.hasChapters(name, 32) })
			c.wantWhole(name, 40, 120)
		}
	})
}

func TestAnOldEpochThatCannotBeReadIsRefusedAndNotLeftOut(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 40)
		for name := range c.replicas {
			c.drive(name).FailReads("history/0000000009", syscall.EIO)
		}
		c.pass(5 * time.Second)
		if _, err := c.office.Pinned("replica-0").Epochs(c.ctx, 1, 20); err == nil {
			t.Error("the epochs are listed without it")
		}
		// A listing of observations goes on past it, but must lack its timesheets, by which readers know.
		o, _, err := c.office.Pinned("replica-0").Observations(c.ctx, ledger.EpochRange{Through: 20}, 0)
		must(t, err)
		reading, err := recount.NewReader(c.office.Self, "").Next(c.ctx, new(recount.Reading))
		must(t, err)
		holes := reading.Holes()
		if len(o.Timesheets) != 20-shortChapter || len(holes) != shortChapter || holes[0] != 9 || reading.Lacks() == nil {
			t.Errorf("%d timesheets are listed, and a reader finds the holes %v", len(o.Timesheets), holes)
		}
		for name := range c.replicas {
			c.drive(name).FailReads("", nil)
			c.wantWhole(name, 40, 120)
		}
	})
}

func TestAnOldBundleThatIsGoneEverywhereIsReportedAndStopsNoReplica(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 40)
		for name := range c.replicas {
			must(t, c.drive(name).Remove(c.chapterFiles(name, 9)[1]))
		}
		c.stops["replica-3"]()
		c.Wipe("replica-3")
		c.start("replica-3")
		c.awaitReady()
		for name, r := range c.replicas {
			c.eventually(name+" reports the loss", func() bool { return r.losses.reported() == shortChapter })
		}
	})
}

// The others have filed the report by the time that the fourth is back, so no ordinary page has it.
func TestALateReportOnAnOldEpochReachesAReplicaThatWasAway(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past := agedCluster(t, 40)
		c.stops["replica-3"]()
		late := past.Report("checker-0", 5, 1)
		must(t, c.client("checker-0").Save(c.ctx, late))
		for name, r := range c.replicas {
			c.eventually(name+" has filed it", func() bool { return !r.local().HasSaved(late.Key()) })
		}
		c.start("replica-3")
		c.awaitReady()
		c.pass(2 * time.Second)
		for name := range c.replicas {
			c.wantWhole(name, 40, 121)
			if got, want := c.chapterFiles(name, 5), c.chapterFiles("replica-0", 5); !slices.Equal(got, want) {
				t.Errorf("%s has %v, and not %v", name, got, want)
			}
		}
	})
}

func TestEveryPageSizeListsTheSameOldFacts(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 40)
		state := c.replicas["replica-0"].local()
		for want, list := range map[int]func(cursor uint64, limit int) ([][]byte, uint64, error){
			4 * 33: func(at uint64, n int) ([][]byte, uint64, error) { return state.ObservationsPage(3, 35, at, n) },
			5 * 8:  func(at uint64, n int) ([][]byte, uint64, error) { return state.ClosingPage(9, 16, 0, at, n) },
		} {
			whole, _, err := list(0, -1)
			must(t, err)
			for limit := 1; limit < 42; limit++ {
				var all, page [][]byte
				for cursor := uint64(0); all == nil || len(page) == limit; all = append(all, page...) {
					page, cursor, err = list(cursor, limit)
					must(t, err)
				}
				if len(all) != want || !reflect.DeepEqual(all, whole) {
					t.Fatalf("pages of %d give %d facts, and not the %d", limit, len(all), want)
				}
			}
		}
	})
}
