package overload

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/modelserver"
	"github.com/tapseal/tapseal/test/bubble"
)

// In these tests the bottleneck is a server behind the engine adapter, which keeps its own queue.

// oneAtATime is a server that gives limit answers of two tokens in a second.
var oneAtATime = modelserver.Options{Pace: 2 * limit, Batch: 1}

// startBehind returns two links on one gateway, which has one server behind the engine adapter.
func startBehind(t *testing.T, server modelserver.Options, flags ...string) *bubble.Cluster {
	c := bubble.StartBehind(t, 1, server, append(flags, "--taps=2", "--gateways=1")...)
	for _, tap := range c.Names("tap") {
		c.WaitAnswer(tap, bubble.Request("hello", 2, true))
	}
	return c
}

func TestASurgeOnAServerIsRefusedAtOnceAndItsWaitSettles(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const seconds, rate = 3, 50
		c := startBehind(t, modelserver.Options{Pace: 2 * rate, Batch: 1}, "--policy=probe=1000h")
		var onset result
		var clients sync.WaitGroup
		clients.Go(func() { onset = send(t, c, "tap-0", 3*rate, 7, true) })
		time.Sleep(7 * time.Second)
		surge := send(t, c, "tap-0", 3*rate, seconds, true)
		clients.Wait()
		if len(surge.answers) < rate*seconds*9/10 || p99(onset.answers) > 5*time.Second || p99(surge.answers) > 3*time.Second/2 {
			t.Fatalf("%d were answered, in %v, and at first in %v", len(surge.answers), p99(surge.answers), p99(onset.answers))
		}
		if took := max(slices.Max(onset.refusals), slices.Max(surge.refusals)); took > 20*time.Millisecond {
			t.Errorf("a refusal took %v", took)
		}
		if after := send(t, c, "tap-0", rate/2, 1, true); len(after.refusals) > 0 {
			t.Errorf("%d were refused afterwards", len(after.refusals))
		}
		c.WantClean()
	})
}

func TestPausesHaveNothingRefusedBehindTheAdapter(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startBehind(t, oneAtATime)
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

func TestAServerThatLosesMostOfASecondHasNothingRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startBehind(t, oneAtATime)
		done := make(chan result)
		go func() { done <- send(t, c, "tap-0", limit*7/10, 5, true) }()
		time.Sleep(3 * time.Second)
		for range 40 { // Somebody else's requests take the server for 20 ms in every 25.
			go c.Post("http://"+bubble.EngineAddress(0), bubble.Request("hello", 8, true))
			time.Sleep(25 * time.Millisecond)
		}
		if r := <-done; len(r.refusals) > 0 || p99(r.answers) < time.Second/4 {
			t.Errorf("%d were refused, and answers took %v", len(r.refusals), p99(r.answers))
		}
	})
}

func TestAServersSlowReadingIsNoOverload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, long := startBehind(t, modelserver.Options{ReadTime: 3 * time.Second}), strings.Repeat("hello ", 6000)
		done := make(chan result)
		go func() { done <- sendBody(t, c, "tap-0", 10, 8, bubble.Request(long, 2, false)) }()
		time.Sleep(4 * time.Second)
		rise, steady := sendBody(t, c, "tap-0", 100, 3, bubble.Request(long, 2, true)), <-done
		if len(rise.refusals)+len(steady.refusals) > 0 || rise.answers[0] < 3*time.Second {
			t.Errorf("%d and %d were refused, and the first answer took %v", len(rise.refusals), len(steady.refusals), rise.answers[:min(1, len(rise.answers))])
		}
	})
}
