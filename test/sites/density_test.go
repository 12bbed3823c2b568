package sites

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/promises/verify"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestASiteCanTakeUpTheSharedDensityAndTheSecondVerifierAgrees(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=4", "--volume-requests=100", "--volume-bytes=1000000",
			"--max-samples=500")
		from := c.Amend(c.SetPolicy("volume_samples=2", "volume_requests=3"))
		c.WaitSealed(from)
		c.Chat(20)
		c.WaitAnswer("tap-0", bubble.Request(strings.Repeat("word ", 8000), 2, false))
		c.WantClean()
		second, byWork := must(verify.ParseAccord(must(accord.Encode(c.Accord())))), uint32(0)
		for _, e := range c.Epochs()[from-1:] {
			if !e.Closed() {
				continue
			}
			byWork += e.ByWork.Challenges
			if uint64(e.ByRequest.Challenges) != (e.Totals.Exchanges+2)/3 {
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
	p := wire.Policy{VolumeSamples: 2, VolumeRequests: 96_000, VolumeBytes: 1e8}
	byWork := func(sites uint64) uint64 {
		traffic := wire.Totals{Exchanges: sites * 90_000, Bytes: sites * 9e7, Work: sites * 900_000}
		return traffic.WorkSamples(uint32(p.ForVolume(traffic)))
	}
	var broken error
	if apart, together := 16*byWork(1), byWork(16); apart < together {
		broken = fmt.Errorf("sixteen sites draw %d samples by work, and one draw over them all %d", apart, together)
	}
	knownbug.Shows(t, broken, "draw 0 samples by work")
}
