package checkers

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/checker"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// These tests are about models that the checkers cannot replay, at all or for some inputs. Such a model must neither
// stop the verdicts on others, nor go on being served unchecked.

// A faultyEngine replays a stand-in, but fails on the exchanges that a test chooses.
type faultyEngine struct {
	inference.Replayer
	fails engineFault
}

func (e faultyEngine) Replay(ctx context.Context, x *link.Exchange, metadata []byte, emit func(*link.Piece) bool) (wire.Hash, error) {
	if e.fails(ctx, x) {
		return wire.Hash{}, errors.New("the engine crashed")
	}
	return e.Replayer.Replay(ctx, x, metadata, emit)
}

// replaceReplayer restarts a replayer with a faulty engine.
func (c *testCluster) replaceReplayer(n int, fails func(*link.Exchange) bool) {
	c.replaceEngine(n, func(_ context.Context, x *link.Exchange) bool { return fails(x) })
}

// replaceEngine is replaceReplayer for a fault that takes time.
func (c *testCluster) replaceEngine(n int, fails engineFault) {
	name := fmt.Sprint("replayer-", n)
	c.Wrap(name, func(daemon.Role) daemon.Role {
		return func(ctx context.Context, self *node.Self) error {
			return checker.RunReplayer(ctx, self, func(m *wire.Model) []inference.Replayer {
				return []inference.Replayer{faultyEngine{model.Replayer(m), fails}}
			}, idle.CPU{})
		}
	})
	c.Restart(name)
}

func askFor(name string) string {
	return strings.Replace(bubble.Request("Hello", 20, false), "nano", name, 1)
}

// The poisoned epochs have more challenges than a checker takes on at once, so if it retried them in place, it would never
// reach the later ones.
func TestReplaysThatKeepFailingHoldUpNoOthersAndStopNoModel(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--vaults=3", "--samples=1100", "--policy=probe=1000h", "--policy=overdue=10s")
		var mended atomic.Bool
		for n := range wire.Checkers {
			c.replaceReplayer(n, func(x *link.Exchange) bool { return !mended.Load() && bytes.Contains(x.Prompt, []byte("poison")) })
		}
		bubble.Eventually(t, "more challenges to be set aside than fit in a checker's window", func() bool {
			c.WaitAnswer("tap-0", bubble.Request("poison", 20, false))
			return c.Metric("checker-0", "checker_challenges_set_aside") > 2048
		})

		poisoned := c.status().Sealed + 1
		bubble.Eventually(t, "a later epoch to get all its verdicts", func() bool {
			c.WaitAnswer("tap-0", bubble.Request("Hello", 20, false))
			return slices.ContainsFunc(c.Epochs(), func(e *evidence.Summary) bool {
				v := e.Verdicts()
				return e.Epoch > poisoned && v.Match > 0 && v.Match == v.Challenges
			})
		})
		bubble.Eventually(t, "the challenges that are set aside to count as bad", func() bool {
			answers := c.Standing().Claims.Answers
			return answers.State == standing.Unconfirmed && answers.BadShare > 0.05
		})

		mended.Store(true)
		c.WantClean()
	})
}

func TestAModelIsStoppedOnlyWhileTwoCheckersCannotReplayIt(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--vaults=3", "--policy=overdue=10s", "--policy=patience=1s")
		var broken [2]atomic.Bool
		for n := range broken {
			c.replaceReplayer(n, func(x *link.Exchange) bool { return broken[n].Load() && x.Model == "small" })
		}
		status := func(name string) int { return c.Post("tap-0", askFor(name)).Status }

		var known atomic.Pointer[wire.Attestations]
		go c.ledger.FollowAttestations(t.Context(), func(ts wire.Attestations) { known.Store(&ts) })
		_, small := c.As("office-0").Accord().Model("small")
		broken[0].Store(true)
		bubble.Eventually(t, "checker-0 to say that it cannot replay small", func() bool {
			status("small")
			return known.Load() != nil && known.Load().Latest(small, "checker-0").Version > 1
		})
		for range 20 {
			c.WaitAnswer("tap-0", askFor("small"))
		}

		broken[1].Store(true)
		bubble.Eventually(t, "small to be refused", func() bool {
			return strings.Contains(string(c.Post("tap-0", askFor("small")).Response), "model_not_attested")
		})
		c.WaitAnswer("tap-0", askFor("nano"))
		c.WaitReady("tap-0")

		broken[1].Store(false)
		c.WaitAnswer("tap-0", askFor("small"))
		c.WantClean()
	})
}

func TestCheckersWithdrawAttestationsByThePolicyInForce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--vaults=3", "--samples=4", "--epoch=3s", "--policy=overdue=10s", "--policy=patience=1s")
		c.AmendLater(c.SetPolicy("overdue=3h", "patience=3h"))
		var broken atomic.Bool
		for n := range 2 {
			c.replaceReplayer(n, func(x *link.Exchange) bool { return broken.Load() && x.Model == "small" })
		}
		c.WaitReady("checker")
		broken.Store(true)
		bubble.Eventually(t, "small to be refused", func() bool {
			time.Sleep(time.Second)
			return strings.Contains(string(c.Post("tap-0", askFor("small")).Response), "model_not_attested")
		})
	})
}

func TestACheckerNeedsAnEngineForAModelUntilItsWithdrawalApplies(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--vaults=3", "--samples=4", "--epoch=20s", "--policy=overdue=4s", "--policy=probe=1000h")
		var dead atomic.Bool
		c.replaceReplayer(0, func(x *link.Exchange) bool { return dead.Load() && x.Model == "small" })
		c.WaitReady("checker")
		from := c.Amend(func(terms *wire.Terms) { terms.Models = terms.Models[:1] })
		dead.Store(true)
		time.Sleep(5 * time.Second)
		if sealed := c.status().Sealed; sealed+1 >= from {
			t.Fatalf("epoch %d is sealed, and the amendment applies from %d", sealed, from)
		}
		if err := c.Ready("checker-0"); !strings.Contains(fmt.Sprint(err), "known answers of small") {
			t.Errorf("while the model is served, the checker says %v", err)
		}
		c.WaitSealed(from - 1)
		c.WaitReady("checker")
	})
}
