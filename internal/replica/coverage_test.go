package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
)

// A sampler feeds a watcher with one tap's lane, four times a second.
type sampler struct {
	watcher
	next sample
	lane laneSize
}

func newSampler(t *testing.T) *sampler {
	return &sampler{next: sample{wall: time.Unix(1e9, 0), epoch: 1, terms: newWorld(t, 1).Accord}, lane: laneSize{1, 1}}
}

// run lets time pass, with the ledger advancing or not, and the tap appending or not.
func (s *sampler) run(d time.Duration, ticking, appending bool) {
	for range d / sampleEvery {
		s.next.uptime, s.next.wall = s.next.uptime+sampleEvery, s.next.wall.Add(sampleEvery)
		if ticking {
			s.next.ledger += sampleEvery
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
		event           func(*sampler)
		watches         int
		silent, covered time.Duration // covered is on top of the 20 s before and after the event
	}{
		"nothing happens":        {func(s *sampler) { s.run(10*second, true, true) }, 1, 0, 10 * second},
		"the tap is away":        {func(s *sampler) { s.run(10*second, true, false) }, 3, 10 * second, 10 * second},
		"the tap soon restarts":  {func(s *sampler) { s.run(second, true, false); s.lane = laneSize{2, 0} }, 3, second, second},
		"an election":            {func(s *sampler) { s.run(second, false, true) }, 1, 0, second},
		"the ledger stalls":      {func(s *sampler) { s.run(10*second, false, true) }, 2, 0, 0},
		"the machine is asleep":  {func(s *sampler) { s.next.wall = s.next.wall.Add(time.Hour) }, 2, 0, 0},
		"the clock is set back":  {func(s *sampler) { s.next.wall = s.next.wall.Add(-time.Hour) }, 1, 0, 0},
		"more than an hour runs": {func(s *sampler) { s.run(90*time.Minute, true, true) }, 2, 0, 90 * time.Minute},
		"the clock keeps jumping": {func(s *sampler) {
			for range 30 {
				s.next.wall = s.next.wall.Add(time.Hour)
				s.run(second, true, true)
			}
		}, 2, 0, 30 * second},
	} {
		s := newSampler(t)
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
		if len(s.unsaved) != c.watches || (silent-c.silent).Abs() > sampleEvery || (covered-20*second-c.covered).Abs() > 2*sampleEvery {
			t.Errorf("%s: %d watches cover %v, with the tap silent for %v", name, len(s.unsaved), covered, silent)
		}
	}
}

func TestAWatchEndsAtEachSeal(t *testing.T) {
	s := newSampler(t)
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
	early, late := newSampler(t), newSampler(t)
	early.run(10*time.Second, true, true)
	early.run(time.Minute, false, true)
	early.run(10*time.Second, true, true)
	late.run(10*time.Second-sampleEvery, true, true)
	late.run(time.Minute, false, true)
	late.run(10*time.Second+sampleEvery, true, true)

	end := early.next.wall
	watches := []*audit.Watch{{
		Epoch: 1, To: early.next.ledger, Length: early.next.ledger, Start: end.Add(-early.next.ledger), End: end,
		Signed: audit.Signed{Signer: "replica-2"},
	}}
	for signer, s := range map[string]*sampler{"replica-0": early, "replica-1": late} {
		for _, w := range s.unsaved {
			w.Signer = signer
			watches = append(watches, w)
		}
	}
	if c := audit.AssessCoverage(early.next.terms, audit.CoverageEvidence{Now: end, Watches: watches}); c.UnrecordedSeconds < 60 {
		t.Errorf("an outage of a minute shows as %v s", c.UnrecordedSeconds)
	}
}

func TestATapThatNeverAppendsIsNeverRecording(t *testing.T) {
	s := newSampler(t)
	s.run(10*time.Second, true, false)
	if len(s.unsaved) != 1 || !slices.Equal(s.unsaved[0].Silent, []string{"tap-0"}) {
		t.Errorf("the watches are %+v", s.unsaved)
	}
}

func TestAProbeReportIsReplacedOnlyByALaterVersionAndFewAreKept(t *testing.T) {
	w := newWorld(t, 1)
	offer := func(epoch, run uint64, version uint32) error {
		return w.offer(&audit.ProbeReport{Epoch: epoch, Run: run, Version: version, Links: make([]audit.LinkProbes, 1)}, "checker-0", nil)
	}
	must(t, errors.Join(offer(1, 7, 1), offer(1, 7, 3), offer(1, 7, 3)))
	if err := offer(1, 7, 2); !errors.Is(err, ledger.ErrConflict) {
		t.Errorf("an older version gives %v", err)
	}
	if offer(2, 7, 1) == nil {
		t.Error("a report on an epoch that has not begun was taken")
	}
	for run := range uint64(2 * maxReports) {
		offer(1, 100-run, 1)
	}
	if n := w.book().Count("probes/"); n != maxReports {
		t.Errorf("the ledger holds %d reports", n)
	}
	must(t, offer(1, 90, 2))
	if latest := parse[audit.ProbeReport](w.book().latestReports()[0]); latest.Run != 90 {
		t.Errorf("the latest report is %+v", latest)
	}
}

func TestAGapStaysUnexplainedWhileTwoCheckersGetNoReceipts(t *testing.T) {
	w, _ := crashed(t)
	report := func(checker string, version uint32, ongoing bool) {
		failures := []audit.LinkFailure{{Tap: "tap-0", Length: time.Minute, Ongoing: ongoing}}
		must(t, w.offer(&audit.ProbeReport{Epoch: 1, Version: version, Links: make([]audit.LinkProbes, 1), Failures: failures}, checker, nil))
	}
	report("checker-0", 1, true)
	report("checker-1", 1, true)
	w.pass(400 * time.Millisecond)
	w.open("tap-0")
	w.pass(10 * time.Second)
	w.wantFindings(audit.TapSilent)
	report("checker-1", 2, false)
	w.pass(time.Second)
	if f := w.wantFindings(audit.TapSilent, audit.TapReturned)[1]; f.Count != 0 {
		t.Error(f.Detail())
	}
}
