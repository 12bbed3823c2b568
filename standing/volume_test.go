package standing_test

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// volumeAccord has three links, and declares 200 samples for 10,000 requests and 10 MB an hour, with a ceiling of 2,000.
func volumeAccord(t *testing.T) *wire.Accord {
	return nodetest.New(t, map[wire.Role]int{wire.Tap: 3}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(time.Hour, 200, 10*time.Minute)
		terms.Policy.VolumeRequests, terms.Policy.VolumeBytes, terms.Policy.MaxSamples = 1e4, 1e7, 2000
	}).Accord
}

func entry(tap string, c wire.Counters) wire.Entry {
	return wire.Entry{Head: wire.Head{Lane: wire.LaneID{Tap: tap, Number: 1}, Counters: c}}
}

func totals(requests, bytes uint64) wire.Counters {
	return wire.Counters{Totals: wire.Totals{Exchanges: requests, Bytes: bytes}}
}

func TestSamplesGrowWithTheTrafficUpToTheCeiling(t *testing.T) {
	declared, undeclared := volumeAccord(t), hourlyAccord(t)
	for name, c := range map[string]struct {
		requests, bytes uint64
		hours           time.Duration
		want            int
		diluted         bool
	}{
		"little traffic":            {1, 32, 1, 200, false},
		"exactly the volume":        {1e4, 1e7, 1, 200, false},
		"many tiny answers":         {5e4, 2e6, 1, 1000, false},
		"a few huge answers":        {10, 3e7, 1, 600, false},
		"all the ceiling covers":    {1e5, 1e8, 1, 2000, false},
		"more than that":            {2e5, 1e7, 1, 4000, false},
		"more than the headroom":    {9e5, 1e7, 1, 16000, true},
		"the same, in a long epoch": {9e5, 1e7, 2, 18000, false},
		"a long, quiet epoch":       {1, 32, 3, 600, false},
		"absurd totals":             {math.MaxInt64, math.MaxInt64, 1, 16000, true},
	} {
		p := wire.Published{Seal: wire.Seal{Epoch: 1, Length: c.hours * time.Hour, Cut: []wire.Entry{entry("tap-0", totals(c.requests, c.bytes))}}}
		if n, diluted := p.Seal.SampleCount(declared), evidence.SummaryOf(&p).Diluted(declared); n != c.want || diluted != c.diluted {
			t.Errorf("%s: %d samples, diluted %v; want %d, %v", name, n, diluted, c.want, c.diluted)
		}
		if n := p.Seal.SampleCount(undeclared); n != 200*int(c.hours) {
			t.Errorf("%s: %d samples with no volume declared", name, n)
		}
	}
}

// Whatever filler is added, of whatever sizes, a clean epoch allows no more bad answers or bytes than at the declared
// volume. The 1% allows for rounding the count, and for the bound of a large sample being slightly above that of a small one.
func TestFillerNeverRaisesTheAmountThatCanPass(t *testing.T) {
	a, random := volumeAccord(t), rand.New(rand.NewPCG(1, 2))
	limit := 3.68 / 100 * 1.01 // of the volume, which has 100 samples of each kind; a clean record allows 3.68 failures
	for range 1000 {
		p := wire.Published{Seal: wire.Seal{Epoch: 1, Cut: []wire.Entry{entry("tap-0", totals(1+random.Uint64N(1e5), 1+random.Uint64N(1e8)))}}}
		s, n := evidence.SummaryOf(&p), uint32(p.Seal.SampleCount(a))
		s.ByRequest, s.ByByte = evidence.Verdicts{Challenges: n - n/2, Match: n - n/2}, evidence.Verdicts{Challenges: n / 2, Match: n / 2}
		if b := standing.Bound(standing.StandingConfidence, s); float64(b.Requests.Amount) > limit*1e4 || float64(b.Bytes.Amount) > limit*1e7 {
			t.Fatalf("with the traffic %+v, the bound is %+v", s.Totals, b)
		}
	}
}

func TestTheLinksQuotasAddUpAndFollowTheTraffic(t *testing.T) {
	a := volumeAccord(t)
	uneven := &wire.Seal{Cut: []wire.Entry{entry("retired", totals(500, 500)), entry("tap-0", totals(900, 0)), entry("tap-1", totals(100, 64))}}
	for name, c := range map[string]struct {
		last *wire.Seal
		by   wire.Basis
		want [3]float64
	}{
		"no seal":    {nil, wire.ByRequest, [3]float64{1e5 / 3, 1e5 / 3, 1e5 / 3}},
		"no traffic": {new(wire.Seal), wire.ByByte, [3]float64{1e8 / 3, 1e8 / 3, 1e8 / 3}},
		"requests":   {uneven, wire.ByRequest, [3]float64{1e5/6 + 45e3, 1e5/6 + 5e3, 1e5 / 6}},
		"bytes":      {uneven, wire.ByByte, [3]float64{1e8 / 6, 1e8/6 + 5e7, 1e8 / 6}},
	} {
		for i, tap := range a.Own().Names(wire.Tap) {
			if got := a.LinkQuota(a.VolumePolicy(c.by, c.last), tap, c.by, c.last); math.Abs(got-c.want[i]) > 0.01 {
				t.Errorf("%s: %s may add %v, want %v", name, tap, got, c.want[i])
			}
		}
	}
}

func TestTheStandingSaysWhenFillerCouldDiluteTheDraw(t *testing.T) {
	const warning = "declares no volume"
	e := cleanEvidence()
	if c := standing.Assess(hourlyAccord(t), e).Claims.Answers; c.State != standing.Holds || !strings.Contains(c.Because, warning) {
		t.Errorf("with no volume: %+v", c)
	}
	if c := standing.Assess(volumeAccord(t), e).Claims.Answers; c.State != standing.Holds || strings.Contains(c.Because, warning) {
		t.Errorf("within the volume: %+v", c)
	}
	e.Epochs[4].Totals.Bytes = 9e8
	if c := standing.Assess(volumeAccord(t), e).Claims.Answers; c.State != standing.Unconfirmed || !strings.Contains(c.Because, "Epoch 5") {
		t.Errorf("beyond the ceiling: %+v", c)
	}
}

func TestAnswersThatCannotBeDrawnCountAsBad(t *testing.T) {
	a, e := hourlyAccord(t), cleanEvidence()
	clean := standing.Assess(a, e).Claims.Answers
	begun := wire.Counters{Totals: wire.Totals{Exchanges: 10}, Begun: 610}
	seal := wire.Seal{Cut: []wire.Entry{entry("tap-0", begun), entry("tap-1", wire.Counters{Begun: 7})}}
	seal.Cut[0].Closed = true
	e.Epochs[3].Unfinished = evidence.UnfinishedAt(&seal) // its 7 open answers are in the draw of a later epoch
	e.Epochs[9].Unfinished = evidence.UnfinishedAt(&seal)
	got := standing.Assess(a, e).Claims.Answers
	if got.Unended != 1207 || got.BadRequests != clean.BadRequests+1207 || got.Requests != clean.Requests+1207 || got.BadShare < 0.012 {
		t.Errorf("got %+v, against %+v", got, clean)
	}
}

func TestPaddingCannotLowerTheShare(t *testing.T) {
	a, e := hourlyAccord(t), cleanEvidence()
	before := standing.Assess(a, e).Claims.Answers
	for _, epoch := range e.Epochs {
		epoch.Totals.Bytes *= 32 // a frame for each byte
	}
	if got := standing.Assess(a, e).Claims.Answers; before.BadShare > 0.004 || got.BadShare < 30*before.BadShare {
		t.Errorf("the share went from %v to %v, though 32 times as many bytes could be bad", before.BadShare, got.BadShare)
	}
}

func TestAnEpochsServiceIsWhatItAddsToTheCounters(t *testing.T) {
	counters := func(n uint64) wire.Counters {
		return wire.Counters{
			Delivered: n << 10, Refused: [wire.Parties]uint64{wire.ByInput: n}, CutShort: [wire.Parties]uint64{wire.ByClient: 2 * n},
			OverAge: 3 * n, TurnedAway: [wire.Parties]uint64{wire.ByOperator: 4 * n}, Unserved: time.Duration(n) * time.Second,
		}
	}
	prev := &wire.Seal{Cut: []wire.Entry{entry("tap-0", counters(5))}}
	next := &wire.Seal{Cut: []wire.Entry{entry("tap-0", counters(7)), entry("tap-1", counters(1))}}
	e := cleanEvidence()
	e.Epochs[0].Service = evidence.ServiceOf(next, prev)
	got := standing.Assess(hourlyAccord(t), e).Claims.Answers
	if got.State != standing.Holds || got.DeliveredBytes != 9e7+3<<10 || got.Refused != (standing.EndedBy{Input: 3}) || got.CutShort != (standing.EndedBy{Client: 6}) {
		t.Errorf("got %+v", got)
	}
	if got.OverAge != 9 || got.TurnedAway != (standing.EndedBy{Operator: 12}) || got.UnservedSeconds != 3 {
		t.Errorf("got %+v", got)
	}
}

func TestOneDensityIsNeverThinnerAtAnySite(t *testing.T) {
	a := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(time.Hour, 200, 10*time.Minute)
		terms.Policy.VolumeSamples, terms.Policy.VolumeRequests, terms.Policy.VolumeBytes = 3000, 144e6, 150e9
	}).Accord
	for name, c := range map[string]struct {
		wire.Totals
		each, byWork, byCredit int
	}{
		"one request":          {wire.Totals{Exchanges: 1, Bytes: 32}, 1, 0, 0},
		"exactly one share":    {wire.Totals{Exchanges: 96000, Bytes: 1e8}, 1, 0, 0},
		"one request more":     {wire.Totals{Exchanges: 96001, Bytes: 1e8}, 2, 0, 0},
		"padded with bytes":    {wire.Totals{Exchanges: 96000, Bytes: 4e8}, 4, 0, 0},
		"padded with prompts":  {wire.Totals{Exchanges: 960000, Bytes: 1e8, Work: 1e12}, 10, 6400, 0},
		"some long prompts":    {wire.Totals{Exchanges: 960000, Bytes: 1e8, Work: 9 * 8 * 96000}, 10, 9, 0},
		"credit has its floor": {wire.Totals{Exchanges: 1, Bytes: 32, Credit: 1}, 1, 0, 200},
	} {
		seal := wire.Seal{Epoch: 1, Length: time.Hour, Cut: []wire.Entry{entry("tap-0", wire.Counters{Totals: c.Totals})}}
		n := map[wire.Basis]int{}
		for _, by := range seal.Bases(a, nil) {
			n[by]++
		}
		if n[wire.ByRequest] != c.each || n[wire.ByByte] != c.each || n[wire.ByWork] != c.byWork ||
			n[wire.ByCredit] != c.byCredit {
			t.Errorf("%s: the samples are %v", name, n)
		}
	}
}
