package standing_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

// serve lets some epochs of 10 s pass, in which every challenge matches.
func (in *inspection) serve(epochs int, silent ...string) {
	for range epochs {
		in.run(10, silent...)
		e, half := in.Epochs[len(in.Epochs)-1], evidence.Verdicts{Challenges: 100, Match: 100}
		e.Totals, e.Service.Delivered = wire.Totals{Exchanges: 1e4 + e.Epoch, Bytes: 1e7}, 1e7
		e.Drawn, e.ByRequest, e.ByByte = true, half, half
	}
}

func (in *inspection) mismatch() {
	in.serve(1)
	in.Epochs[len(in.Epochs)-1].ByByte = evidence.Verdicts{Challenges: 100, Match: 99, Mismatch: 1}
}

func TestAPastPeriodIsJudgedAsItWasAtItsEnd(t *testing.T) {
	for name, afterwards := range map[string]func(*inspection){
		"nothing":              func(in *inspection) { in.serve(3) },
		"a mismatch":           func(in *inspection) { in.mismatch() },
		"a bypass":             func(in *inspection) { in.serve(1); in.find(evidence.Bypassed); in.serve(1) },
		"a much later receipt": func(in *inspection) { in.serve(800); in.find(evidence.ReceiptMissing) },
		"a dark link":          func(in *inspection) { in.serve(9, "tap-0") },
		"failing probes":       func(in *inspection) { in.fail(100, "checker-0", "checker-1") },
		"an outage, for ever":  func(in *inspection) { in.down(5000) },
		"verdicts are overdue": func(in *inspection) { in.run(10); in.serve(100) },
	} {
		in := newInspection(t, 4)
		in.serve(5)
		in.serve(1, "tap-0")
		in.serve(5)
		end, then := in.Now, in.standing(time.Time{}, time.Time{})
		afterwards(in)
		now := in.standing(time.Time{}, end)
		if !now.Overall.InOrder() || now.Claims.Answers != then.Claims.Answers || now.Claims.Coverage.Claim != then.Claims.Coverage.Claim ||
			!reflect.DeepEqual(now.Claims.Coverage.Links, then.Claims.Coverage.Links) {
			t.Errorf("after %s, the standing is\n%+v, and it was\n%+v", name, now, then)
		}
	}
}

func TestNoViolationOrGapFallsBetweenTwoPeriodsThatMeet(t *testing.T) {
	in := newInspection(t, 4)
	start := in.Now
	in.serve(2)
	in.mismatch() // from 20 s to 30 s
	in.serve(2, "tap-0")
	in.serve(2)
	for s := 1; s < 70; s++ {
		meet := start.Add(time.Duration(s) * time.Second)
		before, after := in.standing(time.Time{}, meet), in.standing(meet, time.Time{})
		if (before.Overall == standing.NotCompliant) != (s > 20) || (after.Overall == standing.NotCompliant) != (s < 30) {
			t.Errorf("split at %d s, the periods are %s and %s", s, before.Overall, after.Overall)
		}
		want := 20.0
		if 30 < s && s < 50 && s != 40 { // Both periods have the epoch in which they meet.
			want += 10
		}
		if sum := before.Claims.Coverage.UnrecordedSeconds + after.Claims.Coverage.UnrecordedSeconds; sum != want {
			t.Errorf("split at %d s, a gap of 20 s adds up to %v", s, sum)
		}
	}
}

func TestAnEndCannotBeUsedToPassAPeriod(t *testing.T) {
	for name, c := range map[string]struct {
		want    standing.Compliance
		because string
		story   func(*inspection) (end time.Time) // after 100 s in which all was well
	}{
		"a seal that is dated late": {standing.NotCompliant, "did not match", func(in *inspection) time.Time {
			in.Epochs[3].Time = in.Now.AddDate(1, 0, 0)
			in.mismatch()
			return in.Now.Add(-time.Second)
		}},
		"a gap that later turns out to be a bypass": {standing.ComplianceUnconfirmed, "went around tap-1", func(in *inspection) time.Time {
			in.find(evidence.TapSilent)
			in.serve(1, "tap-1")
			end := in.Now
			in.serve(1, "tap-1")
			in.find(evidence.Bypassed)
			in.find(evidence.TapReturned)
			return end
		}},
		"verdicts that never came": {standing.ComplianceUnconfirmed, "overdue", func(in *inspection) time.Time {
			in.run(10)
			return in.Now
		}},
		"verdicts that never came, under a seal that is dated late": {standing.ComplianceUnconfirmed, "overdue", func(in *inspection) time.Time {
			in.run(10)
			in.Epochs[10].Time = in.Now.AddDate(1, 0, 0)
			return in.Now
		}},
		"a receipt that is found missing only afterwards": {standing.ComplianceUnconfirmed, "may have been within it", func(in *inspection) time.Time {
			end := in.Now
			in.serve(2)
			in.find(evidence.ReceiptMissing)
			return end
		}},
		"an end during an outage": {standing.ComplianceUnconfirmed, "down for 10 minutes", func(in *inspection) time.Time {
			in.down(600)
			return in.Now.Add(-540 * time.Second)
		}},
		"an end before the inspection began": {standing.ComplianceUnconfirmed, "had not begun", func(in *inspection) time.Time {
			return in.Now.Add(-time.Hour)
		}},
	} {
		in := newInspection(t, 4)
		in.serve(10)
		end := c.story(in)
		in.serve(100)
		if s := in.standing(time.Time{}, end); s.Overall != c.want || !strings.Contains(s.Because, c.because) {
			t.Errorf("%s: %s. %s", name, s.Overall, s.Because)
		}
	}
}

// A lane gets only one finding of a bypass, however long that goes on.
func TestABypassThatMayStillGoOnKeepsLaterPeriodsFromHolding(t *testing.T) {
	for name, c := range map[string]struct {
		want      standing.Compliance
		failing   []string // checkers of whose probes of tap-1 one in five gets no receipt
		laterLane bool
	}{
		"every probe gets a receipt":        {standing.ComplianceAnswersOnly, nil, false},
		"one checker says otherwise":        {standing.ComplianceAnswersOnly, []string{"checker-0"}, false},
		"two checkers lack some":            {standing.ComplianceUnconfirmed, []string{"checker-0", "checker-2"}, false},
		"a bypass would have a new finding": {standing.ComplianceAnswersOnly, []string{"checker-0", "checker-2"}, true},
	} {
		in := newInspection(t, 4)
		in.find(evidence.Bypassed)
		if c.laterLane {
			in.find(evidence.TapReturned)
			in.Findings[1].Lane = 2
		}
		in.serve(3)
		from := in.Now
		in.serve(10)
		for _, r := range in.Reports {
			if slices.Contains(c.failing, r.Signer) {
				r.Links[1].Receipted--
			}
		}
		if s := in.standing(from, time.Time{}); s.Overall != c.want {
			t.Errorf("%s: %s. %s", name, s.Overall, s.Because)
		}
	}
}
