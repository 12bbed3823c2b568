package recount

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestAReplicaCannotReplaceAnObservationWithAnOlderVersion(t *testing.T) {
	listed := func(version uint32) []*listing {
		return []*listing{{observations: ledger.Observations{Reports: []*evidence.ProbeReport{{Epoch: 1, Version: version}}}}}
	}
	var o Observed
	o.merge(listed(1))
	earlier := o
	o.merge(listed(60))
	o.merge(listed(2))
	if len(o.Reports) != 1 || o.Reports[0].Version != 60 || earlier.Reports[0].Version != 1 {
		t.Errorf("%+v, and before that %+v", o.Reports, earlier.Reports)
	}
}

// observedUntil returns a reading at the given time, of an open epoch that the replicas' clocks date so much later.
func observedUntil(read time.Time, skew time.Duration, gaps evidence.Gaps) *Reading {
	open := &evidence.Timesheet{Epoch: 1, Start: read.Add(skew - gaps.Length), End: read.Add(skew), Gaps: gaps}
	return &Reading{Read: read, Complete: read, Observed: Observed{At: read, Timeline: standing.Timeline{open}}}
}

func TestASkewedClockIsToldFromAnOutage(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	for _, skew := range []time.Duration{0, 4 * time.Second, -4 * time.Second, time.Hour, -time.Hour} {
		for _, outage := range []time.Duration{0, 4 * time.Minute} {
			r := observedUntil(time.Now(), skew, evidence.Gaps{Length: time.Minute + outage,
				Down: evidence.Stretches{}.With(time.Minute, time.Minute+outage)})
			if got := r.Standing(a, time.Now().Add(-time.Minute),
				"").Claims.Coverage; got.UnrecordedSeconds != outage.Seconds() {
				t.Errorf("with a skew of %v, an outage of %v shows as %v s", skew, outage, got.UnrecordedSeconds)
			}
		}
	}
}

func TestAClockThatIsAFewSecondsFastDoesNotShortenAPeriod(t *testing.T) {
	a, now := nodetest.New(t, nil).Accord, time.Now()
	for _, fast := range []time.Duration{-3 * time.Second, time.Second, 4 * time.Second, time.Minute} {
		r := &Reading{Read: now, Complete: now, Observed: Observed{At: now}}
		for i := range time.Duration(20) {
			end := now.Add((i-19)*time.Second - fast)
			sheet := &evidence.Timesheet{Epoch: uint64(i + 1), Start: end.Add(-time.Second), End: end,
				Gaps: evidence.Gaps{Length: time.Second}}
			r.Observed.Timeline = append(r.Observed.Timeline, sheet)
		}
		if first := r.Standing(a, now.Add(-10*time.Second), "").Range.First; first != 11 {
			t.Errorf("with a clock that is %v fast, the last ten seconds begin with epoch %d", fast, first)
		}
	}
}

// Replicas that are back from an outage list epochs before they watch the links. Only their watches show that outage.
func TestNoClaimHoldsWithoutAMajoritysWordOnTheOpenEpoch(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		for i, f := range serve(t, c, nil) {
			w := &evidence.Watch{Epoch: 1, Date: time.Now(), Gaps: evidence.Gaps{Length: time.Minute}}
			c.Sign(w, c.Accord.Replicas()[i])
			f.watches = [][]byte{wire.Marshal(w)}
			r, err := NewReader(c.Self("office-0"), "").Next(t.Context(), new(Reading))
			if err != nil {
				t.Fatal(err)
			}
			if doubt := r.Doubt(time.Now()); (doubt == "") != (i+1 == c.Accord.Majority()) {
				t.Errorf("with %d of 3 replicas watching, the doubt is %q", i+1, doubt)
			}
		}
	})
}

// A reader is given watches of only so many epochs that have no timesheet. After those, its timeline stands still.
func TestConcealmentIsListedHoweverLongTimesheetsHaveBeenHeldUp(t *testing.T) {
	topic, now := evidence.Topic{Cause: evidence.Bypassed, Subject: "tap-0", Number: 1}, time.Now()
	var in *evidence.Incident
	for _, name := range []string{"replica-0", "replica-1"} {
		m := &evidence.Measurement{Topic: topic, Epoch: 30, Time: now, Signed: wire.Signed{Signer: name}}
		in = in.With(evidence.IncidentOf(m))
	}
	r := observedUntil(now, -29*time.Hour, evidence.Gaps{Length: time.Hour})
	r.Range.Skip, r.Epochs = 28, []*evidence.Summary{{Epoch: 29}}
	r.deriveFindings(new(Reading), []*listing{{incidents: []wire.Fact{in, &evidence.Exhibit{Topic: topic}}}}, 1)
	if s := r.Standing(nodetest.New(t, nil).Accord, time.Time{}, ""); s.Overall != standing.NotCompliant {
		t.Errorf("the standing is %s: %s", s.Overall, s.Because)
	}
}

// Two replicas saw the proof just before the seal of epoch 2, and two just after. So each set of their measurements may
// give another epoch, until a certificate has chosen one.
func TestUndatedConcealmentNeverMovesBetweenPastPeriods(t *testing.T) {
	a, now := nodetest.New(t, nodetest.Counts{wire.Replica: 4}).Accord, time.Now()
	hour := func(h float64) time.Time { return now.Add(time.Duration((h - 5) * float64(time.Hour))) }
	topic := evidence.Topic{Cause: evidence.Bypassed, Subject: "tap-0", Number: 1}
	measured := func(replicas ...int) (in *evidence.Incident) {
		for _, i := range replicas {
			m := &evidence.Measurement{Topic: topic, Epoch: uint64(2 + i/2), Time: hour(1.9985 + float64(i)/1000)}
			m.Signer = a.Replicas()[i]
			in = in.With(evidence.IncidentOf(m))
		}
		return in
	}
	timing := evidence.Timing{Dated: []evidence.Incident{*measured(0, 2, 3)}}
	dating := &evidence.Certificate{Slot: evidence.Slot{Matter: evidence.Time}, Value: timing.Marshal(), Cosigned: true}
	r := &Reading{Read: now, Complete: now, Observed: Observed{At: now}}
	for i := range 5 {
		sheet := &evidence.Timesheet{Epoch: uint64(i + 1), Start: hour(float64(i)), End: hour(float64(i + 1))}
		sheet.Length, sheet.Certified, r.Observed.Timeline = time.Hour, i < 4, append(r.Observed.Timeline, sheet)
	}
	for step, fact := range []wire.Fact{measured(1, 2, 3), measured(0, 1), dating} {
		r.deriveFindings(new(*r), []*listing{{incidents: []wire.Fact{fact, &evidence.Exhibit{Topic: topic}}}}, 1)
		if s := r.StandingBetween(a, hour(1.5), time.Time{}, ""); s.Overall != standing.NotCompliant || len(r.Findings) != 1 {
			t.Fatalf("step %d: with %d findings, the standing is %s", step, len(r.Findings), s.Overall)
		}
		for epoch := 2.0; epoch <= 4; epoch++ {
			c, dated := r.StandingBetween(a, hour(epoch-0.75), hour(epoch-0.25), "").Claims.Coverage, fact == dating
			if (c.State == standing.Violated) != (dated && epoch == 3) || strings.Contains(c.Because, "new finding") == dated {
				t.Errorf("step %d: epoch %v is %s: %s", step, epoch, c.State, c.Because)
			}
		}
	}
}
