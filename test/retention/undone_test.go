package retention

import (
	"context"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	vaultrole "github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestVaultsRevealAgainWhatRestoredReplicasHaveLost(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=12", "--epoch=10s", "--policy=probe=1000h")
		c.Chat(12)
		c.Stop("vault")
		c.WaitSealed(1)
		restore := backUp(c, c.Names("replica")...)
		restored := make(chan struct{})
		for _, name := range c.Names("vault") {
			c.Wrap(name, func(daemon.Role) daemon.Role {
				return func(ctx context.Context, self *node.Self) error {
					holdFirst := func(_ context.Context, ch vaultrole.Challenge, o *link.Opening) *link.Opening {
						if ch.Index == 0 {
							select {
							case <-restored:
							case <-ctx.Done():
							}
						}
						return o
					}
					return vaultrole.Run(ctx, self, vaultrole.Options{Reveal: holdFirst})
				}
			})
		}
		c.Restart("vault")
		bubble.Eventually(t, "a reveal", func() bool { return c.Epochs()[0].Reveals > 0 })
		time.Sleep(time.Second) // in which the vaults hear of it
		restore()
		c.Restart("replica")
		close(restored)
		c.WaitClosed(1)
		if sum := c.Settle(); sum.Match != sum.Challenges {
			t.Errorf("the verdicts are %+v", sum)
		}
	})
}
