package console

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

func TestTheBulletinIsTheSameWhateverProbesFindShortOfAViolation(t *testing.T) {
	const early, late = 2 * time.Hour, time.Hour + 2*time.Minute // before the last seal but one
	told := func(lane uint64, find func(*world)) []wire.FindingCount {
		w := newWorld(5)
		w.links[1].Lane = lane
		find(w)
		c := w.console(t, Options{})
		return bulletinOf(c.self.Accord(), c.snapshot.Load().Reading, w.read).Findings
	}
	one := func(kind string) []wire.FindingCount {
		return []wire.FindingCount{{Kind: kind, Subject: "tap-1", Count: 1}}
	}
	for name, c := range map[string]struct {
		lane   uint64 // the tap's latest
		causes []evidence.Cause
		want   []wire.FindingCount
	}{
		"an unproven bypass":                {1, []evidence.Cause{evidence.BypassUnproven}, nil},
		"an unproven receipt":               {1, []evidence.Cause{evidence.ReceiptUnproven}, nil},
		"a tap that is away":                {1, []evidence.Cause{evidence.TapSilent}, one("unexplained-gap")},
		"a short gap":                       {2, []evidence.Cause{evidence.TapReturned}, one("outage")},
		"a long gap":                        {2, []evidence.Cause{evidence.TapSilent, evidence.TapReturned}, one("outage")},
		"a gap while the probes fail":       {2, []evidence.Cause{evidence.TapSilent}, one("outage")},
		"a gap in which probes were served": {2, []evidence.Cause{evidence.TapSilent, evidence.BypassUnproven}, one("outage")},
		"a proven bypass":                   {1, []evidence.Cause{evidence.Bypassed}, one("concealment")},
	} {
		got := told(c.lane, func(w *world) {
			for _, cause := range c.causes {
				w.find(cause, "tap-1", 1, early)
			}
		})
		if !slices.Equal(got, c.want) {
			t.Errorf("after %s, the operator is told %v", name, got)
		}
	}
	// An outage is found a little later than a gap that stays unexplained, and so perhaps in the next epoch.
	got := told(2, func(w *world) { w.find(evidence.TapReturned, "tap-1", 1, late); w.findings[0].Epoch++ })
	if !slices.Equal(got, one("outage")) {
		t.Errorf("after a gap at the end of an epoch, the operator is told %v", got)
	}
	if got := told(2, func(w *world) { w.find(evidence.Bypassed, "tap-1", 1, time.Hour) }); got != nil {
		t.Errorf("the operator is told %v of the last epoch", got)
	}
}
