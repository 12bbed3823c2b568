package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// A feeder feeds a watcher with one tap's lane, four times a second.
type feeder struct {
	watcher
	next snapshot
	lane laneSize
}

func newFeeder(t *testing.T) *feeder {
	return &feeder{next: snapshot{wall: time.Unix(1e9, 0), epoch: 1, terms: rulestest.New(t, 1).Accord}, lane: laneSize{1, 1}}
}

// run lets time pass, with the ledger advancing or not, and the tap appending or not.
func (s *feeder) run(d time.Duration, ticking, appending bool) {
	for range d / snapshotEvery {
		s.next.uptime, s.next.wall = s.next.uptime+snapshotEvery, s.next.wall.Add(snapshotEvery)
		if ticking {
			s.next.ledger += snapshotEvery
		}
		if appending {
			s.lane.size++
		}
		s.next.lanes = map[string]laneSize{"tap-0": s.lane}
		s.observe(s.next)
	}
}

func TestAWatchCoversOnlyWhatTheReplicaSaw(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		event           func(*feeder)
		watches         int
		silent, covered time.Duration // covered is on top of the 20 s before and after the event
	}{
		"nothing happens":        {func(s *feeder) { s.run(10*second, true, true) }, 1, 0, 10 * second},
		"the tap is away":        {func(s *feeder) { s.run(10*second, true, false) }, 3, 10 * second, 10 * second},
		"the tap soon restarts":  {func(s *feeder) { s.run(second, true, false); s.lane = laneSize{2, 0} }, 3, second, second},
		"an election":            {func(s *feeder) { s.run(second, false, true) }, 1, 0, second},
		"the ledger stalls":      {func(s *feeder) { s.run(10*second, false, true) }, 2, 0, 0},
		"the machine is asleep":  {func(s *feeder) { s.next.wall = s.next.wall.Add(time.Hour) }, 2, 0, 0},
		"the clock is set back":  {func(s *feeder) { s.next.wall = s.next.wall.Add(-time.Hour) }, 1, 0, 0},
		"more than an hour runs": {func(s *feeder) { s.run(90*time.Minute, true, true) }, 2, 0, 90 * time.Minute},
		"a short sleep, and soon a long one": {func(s *feeder) {
			s.next.wall = s.next.wall.Add(3 * time.Second)
			s.run(second, true, true)
			s.next.wall = s.next.wall.Add(time.Hour)
		}, 3, 0, second - snapshotEvery},
		"the clock keeps jumping": {func(s *feeder) {
			for range 30 {
				s.next.wall = s.next.wall.Add(time.Hour)
				s.run(second, true, true)
			}
		}, 2, 0, 30 * second},
	} {
		s := newFeeder(t)
		s.run(10*second, true, true)
		c.event(s)
		s.run(10*second, true, true)
		var silent, covered time.Duration
		for _, w := range s.unsaved {
			covered += w.Length
			if len(w.Silent) > 0 {
				silent += w.Length
			}
		}
		if len(s.unsaved) != c.watches || silent < c.silent || silent > c.silent+2*snapshotEvery || (covered-20*second-c.covered).Abs() > 2*snapshotEvery {
			t.Errorf("%s: %d watches cover %v, with the tap silent for %v", name, len(s.unsaved), covered, silent)
		}
	}
}

// A replica sees a lane only at its snapshots, which come unevenly on a busy machine.
func TestAGapIsNeverShownShorterThanItWas(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		within := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		slowest := snapshotEvery + within(time.Second)
		stopped := 5*time.Second + within(time.Second)
		gap := within(8 * time.Second)

		// The tap appends every millisecond, and comes back with a new lane.
		s := newFeeder(t)
		for s.next.uptime < 25*time.Second {
			step := snapshotEvery + within(slowest-snapshotEvery+1)
			s.next.uptime, s.next.ledger, s.next.wall = s.next.uptime+step, s.next.ledger+step, s.next.wall.Add(step)
			lane := laneSize{1, uint64(min(s.next.uptime, stopped).Milliseconds())}
			if back := s.next.uptime - stopped - gap; back > 0 {
				lane = laneSize{2, 1 + uint64(back.Milliseconds())}
			}
			s.next.lanes = map[string]laneSize{"tap-0": lane}
			s.observe(s.next)
		}
		var shown time.Duration
		for _, w := range s.unsaved {
			if len(w.Silent) > 0 {
				shown += w.Length
			}
		}
		if shown < gap || shown > gap+3*slowest {
			t.Fatalf("seed %d: with snapshots up to %v apart, a gap of %v shows as %v", seed, slowest, gap, shown)
		}
	}
}

func TestAWatchEndsAtEachSeal(t *testing.T) {
	s := newFeeder(t)
	s.run(10*time.Second, true, true)
	s.next.epoch++
	s.run(10*time.Second, true, true)
	if w := s.unsaved; len(w) != 2 || w[0].Epoch != 1 || w[1].Epoch != 2 || w[0].To != w[1].From {
		t.Errorf("the watches are %+v", w)
	}
}

// Of two honest replicas, one sees the last tick before an outage, and the other sees it only afterwards.
// If their watches did not leave a common hole, the third could make a majority with each in turn.
func TestOneReplicaCannotBridgeAnOutageThatTheOthersSawAtDifferentTicks(t *testing.T) {
	early, late := newFeeder(t), newFeeder(t)
	early.run(10*time.Second, true, true)
	early.run(time.Minute, false, true)
	early.run(10*time.Second, true, true)
	late.run(10*time.Second-snapshotEvery, true, true)
	late.run(time.Minute, false, true)
	late.run(10*time.Second+snapshotEvery, true, true)

	end := early.next.wall
	watches := []*evidence.Watch{{
		Epoch: 1, To: early.next.ledger, Length: early.next.ledger, Start: end.Add(-early.next.ledger), End: end,
		Signed: wire.Signed{Signer: "replica-2"},
	}}
	for signer, s := range map[string]*feeder{"replica-0": early, "replica-1": late} {
		for _, w := range s.unsaved {
			w.Signer = signer
			watches = append(watches, w)
		}
	}
	if c := standing.AssessCoverage(early.next.terms, standing.CoverageEvidence{Now: end, Watches: watches}); c.UnrecordedSeconds < 60 {
		t.Errorf("an outage of a minute shows as %v s", c.UnrecordedSeconds)
	}
}

func TestWallClocksThatLoseTimeDoNotShortenAnOutage(t *testing.T) {
	var watches []*evidence.Watch
	var s *feeder
	for i, signer := range []string{"replica-0", "replica-1", "replica-2"} {
		s = newFeeder(t)
		s.run(10*time.Second, true, true)
		s.run(time.Minute, false, true)
		if i < 2 {
			s.next.wall = s.next.wall.Add(-time.Minute)
		}
		s.run(10*time.Second, true, true)
		for _, w := range s.unsaved {
			w.Signer = signer
			watches = append(watches, w)
		}
	}
	_, now := standing.LastWatched(s.next.terms, watches)
	if c := standing.AssessCoverage(s.next.terms, standing.CoverageEvidence{Now: now, Watches: watches}); c.UnrecordedSeconds < 60 {
		t.Errorf("an outage of a minute shows as %v s", c.UnrecordedSeconds)
	}
}

func TestATapThatNeverAppendsIsNeverRecording(t *testing.T) {
	s := newFeeder(t)
	s.run(10*time.Second, true, false)
	if len(s.unsaved) != 1 || !slices.Equal(s.unsaved[0].Silent, []string{"tap-0"}) {
		t.Errorf("the watches are %+v", s.unsaved)
	}
}
