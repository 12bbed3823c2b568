// Package overload tests what whole clusters refuse when they are asked for too much, and what they must not.
package overload

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/operator/gateway"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// A slowEngine takes some time over each prompt.
type slowEngine struct {
	inference.Engine
	prefill func() time.Duration
	reading atomic.Int64
}

func (e *slowEngine) Start(x *link.Exchange, emit func(*link.Piece)) func() {
	e.reading.Add(1)
	time.AfterFunc(e.prefill(), func() {
		e.reading.Add(-1)
		e.Engine.Start(x, emit)
	})
	return func() {}
}

// start returns two links on one gateway. If oneSlot is set, its engine reads one prompt at a time.
func start(t *testing.T, prefill time.Duration, oneSlot bool, flags ...string) *bubble.Cluster {
	return startVarying(t, func() time.Duration { return prefill }, oneSlot, flags...)
}

func startVarying(t *testing.T, prefill func() time.Duration, oneSlot bool, flags ...string) *bubble.Cluster {
	return startWith(t, model.Options{}, func(standIn *model.Engine) gateway.Engines {
		e := &slowEngine{Engine: standIn, prefill: prefill}
		return gateway.Engines{Requests: e, Crowded: func() bool { return oneSlot && e.reading.Load() > 0 }}
	}, flags...)
}

func startWith(t *testing.T, o model.Options, engines func(*model.Engine) gateway.Engines, flags ...string) *bubble.Cluster {
	c := bubble.Start(t, append(flags, "--taps=2", "--gateways=1")...)
	c.Stop("gateway-0")
	c.Wrap("gateway-0", func(daemon.Role) daemon.Role {
		return func(ctx context.Context, self *node.Self) error {
			standIn := model.NewEngine(o)
			defer standIn.Close()
			return gateway.Run(ctx, self, engines(standIn), standIn.Capacity())
		}
	})
	c.Restart("gateway-0")
	for _, tap := range c.Names("tap") {
		c.WaitAnswer(tap, bubble.Request("hello", 2, true))
	}
	return c
}

// A result has how long the answers and the refusals took, in rising order.
type result struct{ answers, refusals []time.Duration }

func send(t *testing.T, c *bubble.Cluster, tap string, rate, seconds int, stream bool) result {
	return sendBody(t, c, tap, rate, seconds, bubble.Request("hello", 2, stream))
}

func sendBody(t *testing.T, c *bubble.Cluster, tap string, rate, seconds int, body string) (r result) {
	var mu sync.Mutex
	var clients sync.WaitGroup
	for range rate * seconds {
		clients.Go(func() {
			began := time.Now()
			a := c.Post(tap, body)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case a.Whole():
				r.answers = append(r.answers, time.Since(began))
			case a.Status == http.StatusTooManyRequests:
				r.refusals = append(r.refusals, time.Since(began))
			default:
				t.Errorf("a request failed: %+v", a)
			}
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	clients.Wait()
	slices.Sort(r.answers)
	slices.Sort(r.refusals)
	return r
}

func p99(sorted []time.Duration) time.Duration { return sorted[len(sorted)*99/100] }

const limit = 200 // requests a second

func TestASurgeIsRefusedAtOnceAndSparesTheOtherLink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const seconds = 2
		// Probes come at random, and each takes the one slot for 5 ms. That would be put down to the surge.
		c := start(t, time.Second/limit, true, "--policy=probe=1000h")
		calm := send(t, c, "tap-1", 23, seconds, true)
		onset := send(t, c, "tap-0", 3*limit, 1, true)
		others := make(chan result)
		go func() { others <- send(t, c, "tap-1", 23, seconds, true) }()
		surge, other := send(t, c, "tap-0", 3*limit, seconds, false), <-others
		if n := len(surge.answers) + len(other.answers); n < limit*seconds*9/10 || p99(surge.answers) > time.Second/4 {
			t.Fatalf("%d were answered, in %v", n, p99(surge.answers))
		}
		if took := slices.Max(surge.refusals); took > 20*time.Millisecond {
			t.Errorf("a refusal took %v", took)
		}
		if added := p99(other.answers) - p99(calm.answers); added > 10*time.Millisecond || len(other.refusals) > 0 {
			t.Errorf("the other link was slower by %v, and had %d refused", added, len(other.refusals))
		}
		time.Sleep(time.Second)
		c.WantClean()
		if got, want := c.Standing().Claims.Answers.Shed, len(onset.refusals)+len(surge.refusals); got < uint64(want) {
			t.Errorf("the standing counts %d of %d refusals", got, want)
		}
	})
}

func TestASurgesFirstAnswersDoNotWaitLongEither(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, time.Second/limit, true)
		for _, times := range []int{3, 10} {
			r := send(t, c, "tap-0", times*limit, 1, true)
			if len(r.answers) < limit*9/10 || p99(r.answers) > time.Second/4 {
				t.Errorf("at %d times the limit, %d were answered, in %v", times, len(r.answers), p99(r.answers))
			}
			time.Sleep(2 * time.Second)
		}
		c.WantClean()
	})
}

func TestPausesHaveNothingRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, time.Second/limit, true)
		done := make(chan result)
		go func() { done <- send(t, c, "tap-0", limit*8/10, 8, true) }()
		for _, role := range []string{"gateway", "tap", "vault", "replica"} {
			time.Sleep(1500 * time.Millisecond)
			c.Pause(role)
			time.Sleep(300 * time.Millisecond)
			c.Resume(role)
		}
		if r := <-done; len(r.refusals) > 0 || p99(r.answers) < time.Second/4 {
			t.Errorf("%d were refused, and answers took %v", len(r.refusals), p99(r.answers))
		}
	})
}

func TestAGatewayThatLosesMostOfASecondHasNoMoreRefusedThanItLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var slower atomic.Int64
		c := startVarying(t, func() time.Duration { return time.Duration(1+slower.Load()) * time.Second / limit }, true)
		done := make(chan result)
		go func() { done <- send(t, c, "tap-0", limit*7/10, 5, true) }()
		time.Sleep(3 * time.Second)
		slower.Store(4)
		time.Sleep(time.Second)
		slower.Store(0)
		const lost = limit*7/10 - limit/5 // what came in that second, less what it served
		if r := <-done; len(r.refusals) > lost || p99(r.answers) < time.Second/8 || p99(r.answers) > time.Second {
			t.Errorf("%d were refused, and answers took %v", len(r.refusals), p99(r.answers))
		}
	})
}

func TestAnEnginesSlowPrefillIsNoOverload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, 3*time.Second, false)
		done := make(chan result)
		go func() { done <- send(t, c, "tap-0", 10, 8, false) }()
		time.Sleep(4 * time.Second)
		if rise, steady := send(t, c, "tap-0", 100, 3, true), <-done; len(rise.refusals)+len(steady.refusals) > 0 {
			t.Errorf("%d and %d were refused", len(rise.refusals), len(steady.refusals))
		}
	})
}

// Each round takes a fifth of a second, as if the tokens of the open streams needed that.
func TestAGatewayThatIsBehindBeginsFewAndItsTapRefusesTheRest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var behind atomic.Bool
		c := startWith(t, model.Options{Pace: 50}, func(standIn *model.Engine) gateway.Engines {
			return gateway.Engines{Requests: standIn, Read: func() {
				if behind.Load() {
					time.Sleep(time.Second / 5)
				}
			}}
		})
		behind.Store(true)
		long := bubble.Request("hello", 25, true)
		var onset result
		var clients sync.WaitGroup
		clients.Go(func() { onset = sendBody(t, c, "tap-0", 100, 3, long) })
		time.Sleep(3 * time.Second)
		var other result
		clients.Go(func() { other = send(t, c, "tap-1", 3, 3, true) })
		surge := sendBody(t, c, "tap-0", 100, 3, long)
		clients.Wait()
		if len(onset.refusals) == 0 || len(surge.refusals) < 200 || len(surge.answers) == 0 || p99(surge.refusals) > 20*time.Millisecond {
			t.Fatalf("%d were answered, and the refusals took %v", len(surge.answers), surge.refusals)
		}
		if len(surge.answers) < 30 {
			knownbug.MayShow(t, fmt.Errorf("too few were answered: %d", len(surge.answers)), "too few were answered")
		}
		if len(other.refusals) > 0 || p99(other.answers) > time.Second {
			t.Errorf("the other link had %d refused, and its answers took %v", len(other.refusals), other.answers)
		}
		behind.Store(false)
		time.Sleep(time.Second)
		if after := send(t, c, "tap-0", 100, 1, true); len(after.refusals) > 0 {
			t.Errorf("%d were refused afterwards", len(after.refusals))
		}
		c.WantClean()
	})
}
