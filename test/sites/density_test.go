package sites

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/promises/verify"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestASiteCanTakeUpTheSharedDensityAndTheSecondVerifierAgrees(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=4", "--volume-requests=100", "--volume-bytes=1000000",
			"--max-samples=500")
		from := c.Amend(c.SetPolicy("volume_samples=2", "volume_requests=3"))
		c.WaitSealed(from)
		c.Chat(20)
		for range 4 { // Each is due two thirds of a sample.
			c.WaitAnswer("tap-0", bubble.Request(strings.Repeat("word ", 8000), 2, false))
		}
		c.WantClean()
		second, byWork := must(verify.ParseAccord(must(accord.Encode(c.Accord())))), uint32(0)
		for _, e := range c.Epochs()[from-1:] {
			if !e.Closed() {
				continue
			}
			byWork += e.ByWork.Challenges
			if each := (e.Totals.Exchanges + 2) / 3; uint64(e.ByByte.Challenges) != each ||
				e.ByRequest.Challenges-e.ByByte.Challenges > 1 ||
				uint64(e.ByRequest.Challenges+e.ByWork.Challenges) != each+(e.Totals.Work/8+2)/3 {
				t.Errorf("%d requests got %d samples", e.Totals.Exchanges, e.ByRequest.Challenges)
			}
			if _, err := second.Bundle(wire.Marshal(c.Bundle(e.Epoch))); err != nil {
				t.Errorf("epoch %d: %v", e.Epoch, err)
			}
		}
		if byWork == 0 {
			t.Error("nothing was drawn by work")
		}
	})
}

func TestLongPromptsAreDrawnByWorkAtASmallSiteToo(t *testing.T) {
	a := nodetest.New(t, nil, func(terms *wire.Terms) {
		p := &terms.Policy
		p.Samples, p.MaxSamples, p.Headroom = 10, 100, 8
		p.VolumeSamples, p.VolumeRequests, p.VolumeBytes = 2, 96_000, 1e8
	}).Accord
	const trials, perSample = 2000, 8 * 96_000
	for name, traffic := range map[string]wire.Totals{
		"a small site":         {Exchanges: 90_000, Bytes: 9e7, Work: 900_000},
		"sixteen of them":      {Exchanges: 16 * 90_000, Bytes: 16 * 9e7, Work: 16 * 900_000},
		"only long prompts":    {Exchanges: 90_000, Bytes: 9e7, Work: 256 * 90_000},
		"a lone one":           {Exchanges: 90_000, Bytes: 9e7, Work: 2048}, // which must seldom be opened
		"half a sample's work": {Exchanges: 200, Bytes: 2e5, Work: perSample / 2},
		"a flood":              {Exchanges: 90_000, Bytes: 9e7, Work: 1 << 40},
	} {
		seal := wire.Seal{Epoch: 1, Cut: make([]wire.Entry, 1)}
		seal.Cut[0].Head.Counters.Totals = traffic
		var mean [wire.BasisCount]float64
		for trial := range trials {
			for _, by := range seal.Bases(a, fmt.Append(nil, trial)) {
				mean[by] += 1.0 / trials
			}
		}
		if want := min(float64(traffic.Work)/perSample, 100); math.Abs(mean[wire.ByWork]-want) > 0.04 {
			t.Errorf("%s: %.2f samples by work, want %.2f", name, mean[wire.ByWork], want)
		}
		if min(mean[wire.ByRequest], mean[wire.ByByte]) < float64(traffic.Exchanges)/96_001 {
			t.Errorf("%s: long prompts thinned the other samples: %v", name, mean)
		}
	}
}
