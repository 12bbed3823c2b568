package restarts

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
)

// withdrawOwn has checker-2 pass on a withdrawal of a node's key, which is signed with the key of by, under the name of as.
func withdrawOwn(t *testing.T, c *bubble.Cluster, name, as, by string) error {
	w := &evidence.Withdrawal{Node: name, NodeKey: c.Node(name).Key}
	wire.Sign(c.Accord(), w, as, c.Secrets(by).SigningKey())
	return ledger.New(c.As("checker-2")).Save(t.Context(), w)
}

// heardBy counts the other replicas that let a key do its role's work: fetch the openings to vote on, or copy facts.
func heardBy(t *testing.T, c *bubble.Cluster, thief *node.Self) (n int) {
	for _, name := range slices.DeleteFunc(c.Names("replica"), func(name string) bool { return name == thief.Name }) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		replica := replicapb.NewReplicaClient(thief.RPC.Dial(name))
		call := replica.Unvoted
		if thief.Node().Role == wire.Replica {
			call = replica.Saved
		}
		if _, err := call(ctx, new(replicapb.Cursor)); err == nil {
			n++
		}
		cancel()
	}
	return n
}

func TestAStolenKeyCanBeWithdrawnThoughBothPartiesRefuse(t *testing.T) {
	longUnderRace(t)
	for _, name := range []string{"checker-0", "replica-0"} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=2s")
				thief := c.As(name)
				for _, other := range []string{"office-0", evidence.Operator, "checker-1", "replica-1"} {
					if withdrawOwn(t, c, name, other, other) == nil || withdrawOwn(t, c, name, name, other) == nil {
						t.Fatalf("%s withdrew another's key", other)
					}
				}
				if withdrawOwn(t, c, "office-0", "office-0", "office-0") == nil || heardBy(t, c, thief) < 3 {
					t.Fatal("an office's key was withdrawn, or the thief was never heard")
				}
				if err := withdrawOwn(t, c, name, name, name); err != nil {
					t.Fatal(err)
				}
				time.Sleep(3 * time.Second)
				c.Crash("replica-1")
				c.Restart("replica-1")
				c.WaitReady("replica-1")
				time.Sleep(3 * time.Second)
				if n := heardBy(t, c, thief); n > 0 {
					t.Errorf("%d replicas still work with the key", n)
				}
				saysSo := func(l health.Line) bool { return l.Name == name && strings.Contains(l.Detail, "withdrawn") }
				if lines := c.Status(); !slices.ContainsFunc(lines, saysSo) {
					t.Errorf("the status is %v", lines)
				}
				c.WaitAnswer("tap-0", short)
				c.Chat(8)
				c.WantClean()

				if _, err := c.ForceAmend(c.NewKey(name)); err != nil {
					t.Fatal(err)
				}
				c.WaitReady(name)
				if n := heardBy(t, c, c.As(name)); n < 3 || slices.ContainsFunc(c.Status(), saysSo) {
					t.Errorf("only %d replicas work with the new key, or the status still names the old", n)
				}
			})
		})
	}
}

// Without a majority, no amendment could ever replace a key.
func TestWithdrawalsLeaveAMajorityThatCanReplaceTheKeys(t *testing.T) {
	longUnderRace(t)
	for _, second := range []string{"is withdrawn", "is lost with its key"} {
		t.Run("a second replica "+second, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=2s")
				err := withdrawOwn(t, c, "replica-2", "replica-2", "replica-2")
				time.Sleep(3 * time.Second)
				if second == "is withdrawn" {
					err = errors.Join(err, withdrawOwn(t, c, "replica-1", "replica-1", "replica-1"))
				} else {
					c.Kill("replica-1")
				}
				if err != nil {
					t.Fatal(err)
				}
				time.Sleep(3 * time.Second)
				for _, name := range []string{"replica-1", "replica-2"} {
					c.WaitSealed(c.Progress().Sealed + 1)
					if _, err := c.ForceAmend(c.NewKey(name)); err != nil {
						t.Fatal(err)
					}
					c.Restart(name)
					c.WaitReady(name)
				}
				c.WaitAnswer("tap-0", short)
				c.WantClean()
			})
		})
	}
}
