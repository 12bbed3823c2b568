package checkers

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
)

// longGrace makes the grace period an hour, so no epoch is frozen before all three checkers have voted. A verdict that
// a test sees therefore cannot have waited for an absent checker's grace period to end.
const longGrace = "--policy=grace=1h"

// A testCluster is a cluster on the fake clock, with a client of its ledger.
type testCluster struct {
	*bubble.Cluster
	*observer
}

func start(t *testing.T, flags ...string) *testCluster {
	t.Helper()
	c := bubble.Start(t, append([]string{longGrace}, flags...)...)
	return &testCluster{c, &observer{t, c.Ledger()}}
}

// load sends the reference load until stop is called.
func (c *testCluster) load(model string, rate float64) (stop func() *load.Result) {
	return c.StartReferenceLoad(load.Config{Model: model, Rate: rate, Seed: rand.Uint64(), Unstreamed: 0.2})
}

// nodes is what a cluster can do, whether it is on the fake clock or of real processes.
type nodes interface {
	Kill(names ...string)
	Restart(names ...string)
	Metric(node, name string) float64
}

// An observer reads the ledger of either kind of cluster, as the office.
type observer struct {
	t      *testing.T
	ledger *ledger.Client
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// ask repeats a question until the ledger answers it.
func ask[T any](c *observer, question func(context.Context) (T, error)) (answer T) {
	c.t.Helper()
	harness.Eventually(c.t, "an answer from the ledger", func() bool {
		var err error
		if answer, err = question(c.t.Context()); err != nil {
			c.t.Log(err)
		}
		return err == nil
	})
	return answer
}

func (c *observer) status() quorum.Status { return ask(c, c.ledger.Status) }

// await waits until the ledger's status satisfies done, and returns that status.
func (c *observer) await(what string, done func(quorum.Status) bool) (s quorum.Status) {
	c.t.Helper()
	harness.Eventually(c.t, what, func() bool { s = c.status(); return done(s) })
	return s
}

func (c *observer) summaries(from, to uint64) []evidence.Summary {
	return ask(c, func(ctx context.Context) ([]evidence.Summary, error) {
		return c.ledger.Epochs(ctx, from, int(to-from+1))
	})
}

func (c *observer) bundle(epoch uint64) *evidence.Bundle {
	return ask(c, func(ctx context.Context) (*evidence.Bundle, error) { return c.ledger.Bundle(ctx, epoch) })
}

// voteCounts are sums over a range of epochs. The arrays are indexed by the checker's number.
type voteCounts struct {
	challenges, reveals, match, pending int
	votes, dissents                     [wire.Checkers]int
}

// countVotes adds up the epochs from and to, inclusive.
func (c *observer) countVotes(from, to uint64) (sum voteCounts) {
	for _, e := range c.summaries(from, to) {
		v := e.Verdicts()
		sum.challenges += int(v.Challenges)
		sum.reveals += int(e.Reveals)
		sum.match += int(v.Match)
		sum.pending += int(v.Pending())
		for i, t := range e.Participation {
			sum.votes[i] += int(t.Votes)
			sum.dissents[i] += int(t.Dissents)
		}
	}
	return sum
}

// waitVotes waits until the given checkers have voted on every challenge up to an epoch.
func (c *observer) waitVotes(epoch uint64, checkers ...int) (sum voteCounts) {
	c.t.Helper()
	c.await("the draw", func(s quorum.Status) bool { return s.Drawn >= epoch })
	harness.Eventually(c.t, fmt.Sprint("the votes of checkers ", checkers), func() bool {
		sum = c.countVotes(1, epoch)
		return !slices.ContainsFunc(checkers, func(i int) bool { return sum.votes[i] < sum.challenges })
	})
	return c.countVotes(1, epoch) // A reading waits for the verdicts only of the votes that came before it.
}

// verdictDelays follows n epochs that are yet to be published. It returns, in ascending order, the time from each epoch's
// publication to its last verdict.
func (c *observer) verdictDelays(n int) (delays []time.Duration) {
	c.t.Helper()
	for range n {
		epoch := c.status().Published + 1
		ctx, cancel := context.WithTimeout(c.t.Context(), harness.Timeout)
		must(c.ledger.Await(ctx, func(s quorum.Status) bool { return s.Published >= epoch }))
		published := time.Now()
		for !c.summaries(epoch, epoch)[0].Closed() {
			time.Sleep(10 * time.Millisecond)
			if ctx.Err() != nil {
				c.t.Fatalf("epoch %d never closed", epoch)
			}
		}
		cancel()
		delays = append(delays, time.Since(published).Round(time.Millisecond))
	}
	slices.Sort(delays)
	return delays
}

// watchVerdicts keeps reading every challenge, and fails the test if a vote or a verdict that it saw ever changes.
func (c *observer) watchVerdicts() (stop func()) {
	seen := map[string]evidence.Reason{}
	sweep := func(from uint64) (next uint64) {
		status, err := c.ledger.Status(c.t.Context())
		for epoch := from; err == nil && epoch <= status.Drawn; epoch++ {
			var b *evidence.Bundle
			if b, err = c.ledger.Bundle(c.t.Context(), epoch); err != nil {
				return from
			}
			for i, ch := range b.Challenges {
				now := map[string]evidence.Reason{"verdict": ch.Verdict(), "checker-0": 0, "checker-1": 0, "checker-2": 0}
				for _, v := range ch.Votes {
					now[v.Signer] = v.Reason
				}
				for who, reason := range now {
					key := fmt.Sprintf("%s on %d/%d", who, epoch, i)
					if seen[key] != evidence.Undecided && seen[key] != reason {
						c.t.Errorf("%s was %q, and is now %q", key, seen[key], reason)
					}
					seen[key] = reason
				}
			}
		}
		return max(from, status.Frozen)
	}
	from := uint64(1)
	halt := c.repeat(func() { from = sweep(from); time.Sleep(300 * time.Millisecond) })
	return func() { halt(); sweep(1) }
}

// repeat calls f over and over, until stop is called or the test ends.
func (c *observer) repeat(f func()) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var wg sync.WaitGroup
	wg.Go(func() {
		for ctx.Err() == nil {
			f()
		}
	})
	c.t.Cleanup(wg.Wait)
	return func() { cancel(); wg.Wait() }
}

// dissenters returns the checkers that a dissent finding names.
func (c *testCluster) dissenters() (names []string) {
	for _, f := range c.Findings() {
		if f.Kind() == "lazy" || f.Kind() == "dissent" && !slices.Contains(names, f.Subject) {
			names = append(names, f.Subject)
		}
	}
	return names
}
