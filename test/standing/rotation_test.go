package standing

import (
	"context"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/bubble"
)

// A liar signs a measurement of an epoch that is far ahead, and the honest replicas save it. The parties then replace the liar's
// key, after which that measurement no longer verifies. It must not spoil the listings that it is in (P9).
func TestReplacingALiarsKeyHidesNoConcealment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const liar = "replica-0"
		c := bubble.New(t, "--replicas=4", "--taps=1", "--vaults=3", "--policy=probe=100ms", "--cheat=split=0.5")
		ahead := &audit.Measurement{Topic: audit.Topic{Cause: audit.SealOverdue, Subject: "replicas", Number: 1e6}, Epoch: 1e6, Time: time.Now()}
		c.As(liar).Sign(ahead)
		lying := replica.Options{Invent: func(rules.State) []audit.Fact { return []audit.Fact{ahead} }}
		c.Wrap(liar, func(daemon.Role) daemon.Role {
			return func(ctx context.Context, self *node.Self) error { return lying.Run(ctx, self) }
		})
		c.Restart(c.Names()...)
		awaitFinding(t, c, audit.Bypassed, "tap-0")

		c.Wrap(liar, func(usual daemon.Role) daemon.Role { return usual })
		c.WaitSealed(c.Amend(c.NewKey(liar)))
		if s := c.Standing(); s.Claims.Coverage.State != audit.Violated {
			t.Errorf("the coverage is %s: %s", s.Claims.Coverage.State, s.Because)
		}
	})
}
