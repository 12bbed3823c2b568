package evidence_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestCreditIsNeverMoreThanTheWork(t *testing.T) {
	c := wire.Compute{Accelerators: 1, Rate: 1e9}
	nano := &wire.Profile{Context: 10_000, TokenWork: 1000, PromptWork: 10, MetadataPerToken: 2} // a token is a microsecond
	committing := func(tokens uint32) int { return wire.MaxMetadata(tokens, nano.MetadataPerToken) }
	for name, test := range map[string]struct{ got, want uint64 }{
		"whole microseconds":                       {c.Credit(3, 2000), 6},
		"a part of one":                            {c.Credit(3, 333), 0},
		"beyond 64 bits on the way":                {wire.Compute{Rate: 1e15}.Credit(1024, 1<<45), 1024 * (1 << 45) / 1_000_000_000},
		"beyond any honest exchange":               {c.Credit(math.MaxUint32, math.MaxUint64), 0},
		"no capacity declared":                     {wire.Compute{}.Credit(1, 1000), 0},
		"tokens are rounded down":                  {c.ServedCredit(nano, wire.Usage{Prompt: 99, Completion: 211}, committing(211)), 208},
		"the prompt counts":                        {c.ServedCredit(nano, wire.Usage{Prompt: 100, Completion: 211}, committing(211)), 212},
		"more than the context holds":              {c.ServedCredit(nano, wire.Usage{Prompt: math.MaxUint32, Completion: 8}, committing(8)), 0},
		"a profile without a nonce":                {c.ServedCredit(&wire.Profile{Context: 100, MetadataPerToken: 2}, wire.Usage{Completion: 8}, committing(8)), 0},
		"tokens without metadata":                  {c.ServedCredit(nano, wire.Usage{Completion: 400}, committing(8)+1), 8},
		"metadata without tokens":                  {c.ServedCredit(nano, wire.Usage{Completion: 8}, committing(400)), 8},
		"a prompt that reaches no committed token": {c.ServedCredit(nano, wire.Usage{Prompt: 9000, Completion: 400}, committing(0)), 0},
		"no metadata at all":                       {c.ServedCredit(nano, wire.Usage{Prompt: 9000, Completion: 400}, 0), 0},
	} {
		if test.got != test.want {
			t.Errorf("%s: %d, want %d", name, test.got, test.want)
		}
	}
}

func TestComputeIsDeclaredWholeOrNotAtAll(t *testing.T) {
	valid := *nodetest.New(t, nil, func(terms *wire.Terms) { terms.Policy.Compute = nodetest.Compute() }).Accord.Latest()
	for want, edit := range map[string]func(*wire.Compute){
		"accelerators":         func(c *wire.Compute) { c.Accelerators = 0 },
		"their rate":           func(c *wire.Compute) { c.Rate = 0 },
		"a multiple of 64":     func(c *wire.Compute) { c.Idle.Width = 65 },
		"divides its rows":     func(c *wire.Compute) { c.Idle.Bands = 128 },
		"not be negative":      func(c *wire.Compute) { c.Rates.FP8 = -1 },
		"whole table":          func(c *wire.Compute) { *c = wire.Compute{Rates: wire.Rates{FP8: 1}} },
		"expiry must":          func(c *wire.Compute) { c.Expiry.Duration = time.Hour },
		"a microsecond":        func(c *wire.Compute) { c.Rate = 1e15 },
		"less than the expiry": func(c *wire.Compute) { c.Expiry.Duration = time.Millisecond },
		"budget":               func(c *wire.Compute) { c.Budget = math.NaN() },
		"served_cap":           func(c *wire.Compute) { c.ServedCap = 1.1 },
	} {
		terms := valid
		edit(&terms.Policy.Compute)
		_, err := wire.NewAccord(terms)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %q", err, want)
		}
	}
}

func TestCreditHasItsOwnSamplesAndDoesNotDiluteTheAnswers(t *testing.T) {
	a := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy.Samples, terms.Policy.MaxSamples, terms.Policy.VolumeRequests, terms.Policy.VolumeBytes = 3000, 3000, 100, 10_000
	}).Accord
	draw := func(lanes ...wire.Totals) []wire.Sample {
		s := new(wire.Seal)
		for i, totals := range lanes {
			s.Cut = append(s.Cut, wire.Entry{Head: wire.Head{Lane: wire.LaneID{Number: uint64(i)}, Counters: wire.Counters{Totals: totals}}})
		}
		if (&evidence.Summary{Totals: s.Totals()}).Diluted(a) {
			t.Error("credit used up the volume")
		}
		return s.Pick([]byte("seed"), s.Bases(a, nil))
	}
	without := draw(wire.Totals{Exchanges: 100, Bytes: 10_000})
	with := draw(wire.Totals{Exchanges: 100, Bytes: 10_000, Credit: 1e12}, wire.Totals{Credit: 3e12})
	if len(with) != 6000 || !slices.Equal(with[:3000], without) {
		t.Fatalf("credit changed the samples of the answers, or there are %d in all", len(with))
	}
	inSecond := 0
	for _, s := range with[3000:] {
		if s.By != wire.ByCredit {
			t.Fatalf("sample %d is by %s", s.Index, s.By)
		}
		inSecond += int(s.Lane.Number)
	}
	if inSecond < 2250-100 || inSecond > 2250+100 {
		t.Errorf("a lane with three quarters of the credit got %d of its 3,000 samples", inSecond)
	}
	if idle := draw(wire.Totals{Credit: 1}); len(idle) != 3000 || idle[0].By != wire.ByCredit {
		t.Errorf("an epoch of idle work alone has %d samples, the first by %s", len(idle), idle[0].By)
	}
}
