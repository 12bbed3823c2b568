package wire_test

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestFillerDoesNotThinTheSamplesByWork(t *testing.T) {
	a := nodetest.New(t, nil, func(terms *wire.Terms) {
		p := &terms.Policy
		p.Samples, p.MaxSamples, p.VolumeRequests, p.VolumeBytes = 300, 9600, 1000, 1e6
	}).Accord
	seal := func(rules wire.RuleSet, work uint64) *wire.Published {
		p := &wire.Published{Seal: wire.Seal{Epoch: 1, Rules: rules, Cut: make([]wire.Entry, 1)}}
		p.Seal.Cut[0].Head.Counters.Totals = wire.Totals{Exchanges: 1000, Bytes: 1e6, Work: work}
		return p
	}
	for _, c := range []struct {
		rules wire.RuleSet
		work  uint64
		want  [wire.BasisCount]int
	}{
		{wire.CurrentRules, 0, [...]int{150, 150, 0, 0}},
		{wire.CurrentRules, 1000, [...]int{150, 150, 0, 50}},
		{wire.CurrentRules, 1_200_000, [...]int{150, 150, 0, 7500}},
		{wire.Format4Rules, 1_200_000, [...]int{101, 100, 0, 99}},
	} {
		var got [wire.BasisCount]int
		for _, by := range seal(c.rules, c.work).Seal.Bases(a, nil) {
			got[by]++
		}
		if got != c.want || evidence.SummaryOf(seal(c.rules, c.work)).Diluted(a) {
			t.Errorf("under rules %d, with %d of work, the samples are %v", c.rules, c.work, got)
		}
	}
	for _, rules := range []wire.RuleSet{wire.CurrentRules, wire.Format4Rules} {
		if diluted := evidence.SummaryOf(seal(rules, 1<<40)).Diluted(a); diluted != (rules == wire.CurrentRules) {
			t.Errorf("under rules %d, with work beyond the ceiling, diluted is %v", rules, diluted)
		}
	}
}

func TestAHundredTimesTheWorkIsSampledAsDenselyOrLeftUnconfirmed(t *testing.T) {
	for ceiling, diluted := range map[uint32]bool{60_000: false, 1000: true} {
		a := nodetest.New(t, nil, func(terms *wire.Terms) {
			p := &terms.Policy
			p.Samples, p.MaxSamples, p.VolumeRequests, p.VolumeBytes = 200, ceiling, 1000, 1e6
		}).Accord
		p := &wire.Published{Seal: wire.Seal{Epoch: 1, Rules: wire.CurrentRules, Cut: make([]wire.Entry, 1)}}
		density := func(work uint64) (samples float64) {
			p.Seal.Cut[0].Head.Counters.Totals = wire.Totals{Exchanges: 1000, Bytes: 1e6, Work: work}
			for _, by := range p.Seal.Bases(a, nil) {
				if by == wire.ByWork {
					samples++
				}
			}
			return samples / float64(work)
		}
		if thinner := density(1e5) / density(1e7); thinner > 2 != diluted || evidence.SummaryOf(p).Diluted(a) != diluted {
			t.Errorf("under a ceiling of %d, the samples are %.1f times thinner", ceiling, thinner)
		}
	}
}
