package retention

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The tap pads 65 tokens to 128, which takes a minute. Its repeats, and at last its record, are drawn long after the
// answer's own frames have been pruned.
func TestPaddingDoesNotHoldUpPruning(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=4s", "--samples=4", "--pace=1", "--policy=probe=1000h")
		c.Post("tap-0", longRequest(65, true))
		for range 7 {
			c.Post("tap-0", bubble.Request(noise(100_000), 1, false))
			time.Sleep(5 * time.Second)
		}
		held, written := total(c, "vault", "vault_bytes"), total(c, "gateway", "retention_shard_bytes_total")
		if held > written*4/5 {
			t.Errorf("the vaults hold %.0f bytes of the %.0f that were written", held, written)
		}
		time.Sleep(25 * time.Second)
		var answers uint64
		for _, e := range c.WaitClosed(c.WantClean().Epoch) {
			answers += e.Totals.Exchanges
		}
		if answers != 8 {
			t.Errorf("%d answers have their records", answers)
		}
	})
}
