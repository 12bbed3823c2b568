package cheats

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestIdleWorkGoesOnInVaultsThatClientsHaveFilled(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
	for name, free := range map[string]float64{"requests are refused": 0.18, "answers are ended": 0.12} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--taps=1", "--accelerators=1", "--epoch=2s", "--samples=4", "--policy=hold=12")
				noise := make([]byte, 500_000)
				for range 8 {
					rand.Read(noise)
					c.Post("tap-0", chatOf(fmt.Sprintf("%x", noise)))
				}
				for _, name := range c.Names("vault") {
					c.RestartWith(name, fmt.Sprintf("--capacity=%.0f", c.Metric(name, "vault_bytes")/(1-free)))
				}
				epoch := c.Progress().Sealed + 3
				if earned := c.WaitClosed(epoch)[epoch-1].Service.IdleCredit; earned < 1_800_000 {
					t.Errorf("idle work earned %d µs in an epoch of 2 s", earned)
				}
				if status := c.Post("tap-0", chatOf("Hello")).Status; status != http.StatusTooManyRequests {
					t.Errorf("the vaults are not full: a request got %d", status)
				}
			})
		})
	}
}

func chatOf(text string) string {
	return fmt.Sprintf(`{"model":"nano","max_tokens":1,"messages":[{"role":"user","content":%q}]}`, text)
}
