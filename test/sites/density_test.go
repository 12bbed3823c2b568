package sites

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/promises/verify"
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
