package retention

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	role "github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestVaultsThatLosePowerOnReusedFilesRevealAllAndEndWithNoSpares(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--taps=1", "--vaults=5", "--epoch=2s", "--samples=12", "--policy=probe=1000h")
		for _, name := range c.Names("vault") {
			c.Wrap(name, func(daemon.Role) daemon.Role {
				return func(ctx context.Context, self *node.Self) error {
					return role.Run(ctx, self, role.Options{ReuseSmallFiles: true})
				}
			})
		}
		has := func(part string) bool {
			for name := range c.Files("vault-0") {
				if strings.Contains(name, part) {
					return true
				}
			}
			return false
		}
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		stop := c.StartReferenceLoad(load.Config{Rate: 20, Seed: 1})
		for range 3 {
			time.Sleep(4 * time.Second)
			bubble.Eventually(t, "a file to be reused", func() bool { return has("-reused") })
			c.Crash("vault")
			c.Restart("vault")
			c.WaitReady(c.Names()...)
		}
		stop()
		c.WantClean()
		bubble.Eventually(t, "the spares to be freed", func() bool { return !has(".spare") })
	})
}
