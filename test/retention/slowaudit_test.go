package retention

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	vaultrole "github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/test/bubble"
)

// The accord asks for more samples than these honest vaults can open. A cheat that drips its openings looks the same.
func TestVaultsThatAreTooSlowLoseTheirServiceUntilTheyCatchUp(t *testing.T) {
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
		if err := c.Ready("replica-0"); !strings.Contains(fmt.Sprint(err), "are overdue") || c.Post("tap-0", greeting).Whole() {
			t.Errorf("the link serves, and a replica says %v", err)
		}
		c.WaitAnswer("tap-0", greeting)
	})
}

// After a power cut the seal waits for a checker, which is an excuse. It excuses nothing else.
func TestAnAbsentCheckerDoesNotExcuseWithheldOpenings(t *testing.T) {
	for name, withheld := range map[string]bool{"withheld": true, "handed in": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, answers := startWithAnswers(t)
				c.Kill(c.Names()...)
				c.Restart("replica", "tap", "gateway", "vault", "replayer", "checker-0", "checker-1")
				time.Sleep(3 * time.Second)
				if withheld {
					failReads(c, syscall.EIO, "vault")
				}
				c.Restart("office")
				time.Sleep(6 * deadline)
				if c.Post("tap-0", greeting).Whole() {
					t.Error("the link serves during the wait")
				}
				c.Restart("checker-2")
				time.Sleep(6 * deadline)
				if c.Post("tap-0", greeting).Whole() == withheld {
					t.Errorf("a replica says %v", c.Ready("replica-0"))
				}
				failReads(c, nil, "vault")
				answers = append(answers, c.WaitAnswer("tap-0", greeting))
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}
