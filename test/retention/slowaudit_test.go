package retention

import (
	"context"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	vaultrole "github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// The accord asks for more samples than these honest vaults can open.
func TestLinksServeBesideAnAuditThatIsTooSlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := startWithAnswers(t, "--vaults=3", "--samples=12")
		slow := vaultrole.Options{Reveal: func(ctx context.Context, ch vaultrole.Challenge, o *link.Opening) *link.Opening {
			sleep.For(ctx, time.Duration(ch.Index)*time.Second)
			return o
		}}
		for _, name := range c.Names("vault") {
			c.Wrap(name, func(daemon.Role) daemon.Role {
				return func(ctx context.Context, self *node.Self) error { return vaultrole.Run(ctx, self, slow) }
			})
		}
		c.Restart("vault", "office")
		time.Sleep(9 * time.Second)
		knownbug.Shows(t, c.Ready("replica-0"), "are overdue")
	})
}
