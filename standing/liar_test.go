package standing_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// The last moment of a timeline is usually covered by a bare majority, even if every replica is running.
func TestOneReplicaCannotStretchRecordedTime(t *testing.T) {
	in := newInspection(t, 3)
	in.run(100)
	in.down(329)
	in.run(100)
	in.away["replica-2"] = true
	in.run(1)
	in.Watches[len(in.Watches)-1].Length = 365 * 24 * time.Hour
	in.From = in.Now.Add(-time.Hour)

	got := in.coverage()
	if got.State != standing.Unconfirmed || math.Abs(got.UnrecordedSeconds-329) > 0.01 || got.Links[0].Share > 0.38 {
		t.Errorf("%s, with %v s unrecorded and a share of %v", got.State, got.UnrecordedSeconds, got.Links[0].Share)
	}
}

// The liar makes the seal, and signs one of its reports. The honest replicas' clocks are an hour apart.
func TestOneReplicaCannotDateASealBeyondTheHonestClocks(t *testing.T) {
	const earliest, hour, year = 1e12, 3600_000, 365 * 24 * 3600_000 // in milliseconds
	for _, replicas := range []int{4, 5, 6} {
		c := nodetest.New(t, nodetest.Counts{wire.Replica: replicas})
		for _, lie := range []uint64{0, earliest - year, earliest + year, math.MaxUint64} {
			for reports := 1; reports <= replicas; reports++ {
				seal := wire.Seal{Epoch: 1, Previous: c.Accord.ID(), Version: c.Accord.Version()}
				var latest uint64 // of the honest reports
				for i, name := range c.Accord.Replicas()[:reports] {
					report := wire.HeadReport{Epoch: 1, Previous: seal.Previous, UnixMilli: lie}
					if i > 0 {
						latest = earliest + uint64(i-1)*hour
						report.UnixMilli = latest
					}
					c.Sign(&report, name)
					seal.Reports = append(seal.Reports, report)
				}
				evidence.DeriveSeal(&seal, nil)
				c.Sign(&seal, "replica-0")
				valid, honest := seal.Verify(c.Accord) == nil, earliest <= seal.UnixMilli && seal.UnixMilli <= latest
				if valid != (reports >= c.Accord.Majority()) || valid && !honest {
					t.Errorf("%d reports of %d, with the lie %d: the date is %d, and the seal is valid: %v", reports, replicas, lie, seal.UnixMilli, valid)
				}

				seal.UnixMilli = lie
				c.Sign(&seal, "replica-0")
				if seal.Verify(c.Accord) == nil {
					t.Errorf("%d reports of %d: a seal with the date %d is valid", reports, replicas, lie)
				}
			}
		}
	}
}

// A seal's date and length are medians, which a liar can still move with the help of a wrong clock.
func TestBackdatedSealsCannotMoveAMismatchOutOfThePeriod(t *testing.T) {
	for _, c := range []struct {
		period time.Duration // 0 for the whole life
		want   standing.Compliance
	}{{0, standing.NotCompliant}, {time.Hour, standing.NotCompliant}, {55 * time.Second, standing.NotCompliant}, {35 * time.Second, standing.ComplianceAnswersOnly}} {
		in := newInspection(t, 3)
		for range 10 {
			in.run(10)
		}
		for i, e := range in.Epochs {
			half := evidence.Verdicts{Challenges: 100, Match: 100}
			e.Totals, e.Drawn, e.ByRequest, e.ByByte = wire.Totals{Exchanges: 1e4, Bytes: 1e7}, true, half, half
			if i < 6 {
				e.Time, e.Length = time.Time{}.AddDate(-1, 0, 0), 0
			}
		}
		in.Epochs[5].ByByte = evidence.Verdicts{Challenges: 100, Mismatch: 100} // it ended 40 s ago
		for _, w := range in.Watches {
			if w.Signer == "replica-0" {
				w.Length, w.Date = 0, time.Time{}
			}
		}
		s := in.standing(time.Time{}, time.Time{})
		if c.period > 0 {
			s = in.latest(c.period)
		}
		if s.Overall != c.want {
			t.Errorf("over %v the standing is %s, want %s: %s", c.period, s.Overall, c.want, s.Because)
		}
	}
}

// A liar can keep its watches from the others, and leave one other replica's out of a timesheet.
func TestMissingWatchesCannotMoveAMismatchIntoALaterPeriod(t *testing.T) {
	for _, missing := range []string{"replica-0", "replica-1"} {
		in := newInspection(t, 4)
		in.serve(2)
		ownPeriod := in.Now.Add(5 * time.Second)
		in.mismatch()
		in.away[missing] = true
		in.serve(4)
		laterPeriod := in.Now.Add(5 * time.Second)
		in.serve(5)
		if s := in.standing(laterPeriod, time.Time{}); !s.Overall.InOrder() {
			t.Errorf("without the watches of %s, a later period is %s: %s", missing, s.Overall, s.Because)
		}
		if s := in.standing(ownPeriod, ownPeriod.Add(time.Second)); s.Overall != standing.NotCompliant {
			t.Errorf("without the watches of %s, the mismatch's own period is %s: %s", missing, s.Overall, s.Because)
		}
		in.Watches = slices.DeleteFunc(in.Watches, func(w *evidence.Watch) bool { return w.Epoch >= 4 })
		if s := in.standing(laterPeriod, time.Time{}); s.Overall != standing.ComplianceUnconfirmed {
			t.Errorf("without any watches, a later period is %s: %s", s.Overall, s.Because)
		}
	}
}

func TestAStretchWithoutProbesDoesNotVanishInALongPeriod(t *testing.T) {
	for name, c := range map[string]struct {
		away   []string
		epochs int
		want   standing.ClaimState
	}{
		"all checkers, for ten minutes": {[]string{"checker-0", "checker-1", "checker-2"}, 60, standing.Unconfirmed},
		"two checkers, for ten minutes": {[]string{"checker-0", "checker-1"}, 60, standing.Unconfirmed},
		"one checker, for ten minutes":  {[]string{"checker-0"}, 60, standing.Holds},
		"all checkers, for a restart":   {[]string{"checker-0", "checker-1", "checker-2"}, 2, standing.Holds},
	} {
		in := newInspection(t, 3)
		for i := range 360 {
			for _, checker := range in.accord.Checkers() {
				in.away[checker] = i >= 100 && i < 100+c.epochs && slices.Contains(c.away, checker)
			}
			in.run(10)
		}
		got := in.coverage()
		if got.State != c.want || c.want == standing.Unconfirmed && !strings.Contains(got.Because, "For 10 minutes") {
			t.Errorf("%s: %s: %s", name, got.State, got.Because)
		}
		in.From = in.Now.Add(-10 * time.Minute)
		if got := in.coverage(); got.State != standing.Holds {
			t.Errorf("%s, before the period: %s: %s", name, got.State, got.Because)
		}
	}
}

func TestAConcealmentCannotBeDatedBeforeTheInspectionBegan(t *testing.T) {
	in := newInspection(t, 3)
	in.run(100)
	in.find(evidence.Bypassed)
	in.Findings[0].Epoch, in.Findings[0].Time = 0, time.Time{}
	for _, in.From = range []time.Time{{}, in.Now.Add(-time.Hour)} {
		if got := in.coverage(); got.State != standing.Violated {
			t.Errorf("since %v: %s: %s", in.From, got.State, got.Because)
		}
	}
}
