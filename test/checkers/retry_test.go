package checkers

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/bubble"
)

// An engineFault reports whether a replay fails. It may take its time over that.
type engineFault = func(context.Context, *link.Exchange) bool

func asks(x *link.Exchange, word string) bool { return bytes.Contains(x.Prompt, []byte(word)) }

// failsOnce fails the first replay of a prompt with the given word.
func failsOnce(word string) engineFault {
	var failed atomic.Bool
	return func(_ context.Context, x *link.Exchange) bool { return asks(x, word) && !failed.Swap(true) }
}

// diesOnce fails everything, the known answers included, for three seconds from the first replay of a prompt with the given word.
func diesOnce(word string) engineFault {
	var back atomic.Pointer[time.Time]
	return func(_ context.Context, x *link.Exchange) bool {
		if asks(x, word) {
			back.CompareAndSwap(nil, new(time.Now().Add(3*time.Second)))
		}
		return back.Load() != nil && time.Now().Before(*back.Load())
	}
}

func alwaysFails(word string) engineFault {
	return func(_ context.Context, x *link.Exchange) bool { return asks(x, word) }
}

// drawAlone sends one request, and returns the epoch whose samples all fall on it.
func (c *testCluster) drawAlone(prompt string) (epoch uint64) {
	before := c.status().Sealed
	c.WaitAnswer("tap-0", bubble.Request(prompt, 20, false))
	c.await("the draw", func(s quorum.Status) bool {
		for _, e := range c.summaries(before+1, max(s.Drawn, before+1)) {
			if epoch == 0 && e.Epoch <= s.Drawn && e.Verdicts().Challenges > 0 {
				epoch = e.Epoch
			}
		}
		return epoch > 0
	})
	return epoch
}

// wantVotes fails the test unless all three checkers vote on all of an epoch's challenges in time, and returns the verdicts.
func (c *testCluster) wantVotes(epoch uint64, limit time.Duration) (v evidence.Verdicts) {
	c.t.Helper()
	var sum voteCounts
	if !bubble.Within(limit, func() bool { sum = c.countVotes(epoch, epoch); return slices.Min(sum.votes[:]) == sum.challenges }) {
		c.t.Fatalf("%v after its draw, the %d challenges of epoch %d have %v votes", limit, sum.challenges, epoch, sum.votes)
	}
	return c.summaries(epoch, epoch)[0].Verdicts()
}

// The operator cheats on every answer, so each vote needs a second replay and the known answers around it.
func TestAFailedReplayDelaysNoLaterMismatch(t *testing.T) {
	for _, test := range []struct {
		name    string
		fault   func(word string) engineFault
		passing bool
	}{{"fails once", failsOnce, true}, {"dies once", diesOnce, true}, {"always fails", alwaysFails, false}} {
		for _, engines := range []int{1, wire.Checkers} {
			t.Run(fmt.Sprint(test.name, " on ", engines), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					c := start(t, "--vaults=3", "--samples=4", "--policy=probe=1000h", "--cheat=other-model=1")
					for n := range engines {
						c.replaceEngine(n, test.fault("poison"))
					}
					poisoned := c.drawAlone("poison")
					caught := func(epoch uint64) {
						if v := c.wantVotes(epoch, 5*time.Second); v.Mismatch != v.Challenges {
							t.Errorf("epoch %d has the verdicts %+v", epoch, v)
						}
					}
					for range 3 {
						caught(c.drawAlone("Hello"))
					}
					if test.passing {
						caught(poisoned)
					} else if sum := c.countVotes(poisoned, poisoned); sum.votes[0] != 0 {
						t.Errorf("a checker whose replay fails has cast %d votes", sum.votes[0])
					}
				})
			})
		}
	}
}

// An input on which an engine hangs fails only after the engine's timeout, and does so at every retry.
func TestReplaysThatKeepHangingDelayNeitherNewOnesNorOtherRetries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const poisons, engineTimeout = 16, 10 * time.Second
		c := start(t, "--vaults=3", "--samples=4", "--policy=probe=1000h")
		var timeouts [poisons]atomic.Int64
		glitch := failsOnce("glitch")
		c.replaceEngine(0, func(ctx context.Context, x *link.Exchange) bool {
			for i := range poisons {
				if asks(x, fmt.Sprintf("poison %d.", i)) {
					sleep.For(ctx, engineTimeout)
					timeouts[i].Add(1)
					return true
				}
			}
			return glitch(ctx, x)
		})
		for i := range poisons {
			c.drawAlone(fmt.Sprintf("poison %d.", i))
		}
		for i := range poisons {
			bubble.Eventually(t, "each to have been retried", func() bool { return timeouts[i].Load() >= 2 })
		}
		c.wantVotes(c.drawAlone("Hello"), 2*time.Second)
		c.wantVotes(c.drawAlone("glitch"), 2*time.Second)
	})
}

// drawTogether sends the requests in one epoch, and returns that epoch once it has been drawn.
func (c *testCluster) drawTogether(prompts ...string) (epoch uint64) {
	before := c.status().Sealed
	epoch = before + 2
	c.await("a new epoch", func(s quorum.Status) bool { return s.Sealed > before })
	for _, prompt := range prompts {
		c.WaitAnswer("tap-0", bubble.Request(prompt, 20, false))
	}
	if sealed := c.status().Sealed; sealed != epoch-1 {
		c.t.Fatalf("the requests crossed a seal: epoch %d is sealed", sealed)
	}
	c.await("the draw", func(s quorum.Status) bool { return s.Drawn >= epoch })
	return epoch
}

// killedBy is an engine that dies of a prompt with the word fatal, and is back after a second. A replay of a prompt with the word
// long takes five seconds, and fails if the engine dies meanwhile.
func killedBy(fatal, long string) engineFault {
	var died atomic.Pointer[time.Time]
	died.Store(new(time.Time))
	return func(ctx context.Context, x *link.Exchange) bool {
		began := time.Now()
		dead := func() bool { return began.Sub(*died.Load()) < time.Second }
		if asks(x, fatal) {
			sleep.For(ctx, 50*time.Millisecond)
			died.Store(new(time.Now()))
		}
		for asks(x, long) && time.Since(began) < 5*time.Second && !dead() && sleep.For(ctx, time.Second/4) {
		}
		return dead()
	}
}

func TestARequestThatKillsEnginesKeepsNoOtherFromItsMismatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--vaults=3", "--samples=20", "--epoch=4s", "--policy=probe=1000h", "--cheat=other-model=1")
		for n := range wire.Checkers {
			c.replaceEngine(n, killedBy("poison", "story"))
		}
		epoch := c.drawTogether("story", "poison")
		if !bubble.Within(time.Minute, func() bool { return c.summaries(epoch, epoch)[0].Verdicts().Mismatch > 0 }) {
			t.Error("the false answer has no verdict")
		}
	})
}

// A request that holds an engine up may take longer on a checker's than the operator's timeout allowed on its own.
func TestAReplayThatTimesOutGetsLongerUntilItEnds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const engineTimeout, needed = time.Second, 10 * time.Second
		c := start(t, "--vaults=3", "--samples=4", "--policy=probe=1000h")
		for n := range wire.Checkers {
			c.replaceEngine(n, func(ctx context.Context, x *link.Exchange) bool {
				allowed := engineTimeout * time.Duration(inference.TimeoutFactor(ctx))
				return asks(x, "slow") && (!sleep.For(ctx, min(allowed, needed)) || allowed < needed)
			})
		}
		if v := c.wantVotes(c.drawAlone("slow"), time.Minute); v.Match != v.Challenges {
			t.Errorf("the verdicts are %+v", v)
		}
	})
}

func TestChallengesWhoseKeyACheckerLacksHoldUpNoOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=4", "--policy=probe=1000h", "--policy=grace=1h")
		c.Kill("checker-2")
		c.Chat(4)
		from, err := c.ForceAmend(c.NewOpeningKey())
		if err != nil {
			t.Fatal(err)
		}
		c.WaitSealed(from)
		c.ForgetEarlierKeys("checker-2")
		c.Restart("checker-2")
		bubble.Eventually(t, "the old challenges to leave the window", func() bool {
			return c.Ready("checker-2") == nil && c.Metric("checker-2", "checker_challenges_set_aside") > 0 && c.Metric("checker-2", "checker_challenges") == 0
		})
	})
}

func TestACheckerThatHasOnlyThePendingOpeningKeyIsNotReady(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=4", "--epoch=1h")
		c.Kill("checker-2")
		if _, err := c.ForceAmend(c.NewOpeningKey()); err != nil {
			t.Fatal(err)
		}
		c.ForgetEarlierKeys("checker-2")
		c.Restart("checker-2")
		bubble.Eventually(t, "the checker to say what it lacks", func() bool {
			return strings.Contains(fmt.Sprint(c.Ready("checker-2")), "lacks an earlier opening key")
		})
		c.WaitReady("checker-0", "checker-1")
	})
}

func TestACheckerThatLacksTheNewOpeningKeyIsNotReady(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=4")
		c.WaitReady("checker")
		_, err := c.ForceAmend(func(terms *wire.Terms) { _, terms.OpeningKey, terms.CheckersDrawKey = accord.NewOpeningKey() })
		if err != nil {
			t.Fatal(err)
		}
		bubble.Eventually(t, "the checker to say what it lacks", func() bool {
			return strings.Contains(fmt.Sprint(c.Ready("checker-0")), "lacks the accord's opening key")
		})
	})
}
