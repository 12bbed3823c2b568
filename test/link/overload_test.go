package link

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/tap"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
)

// wantRefusedUnread sends the head of a request and none of its body, and expects to be told that the link is overloaded.
func (r *rig) wantRefusedUnread() {
	r.t.Helper()
	link, _ := url.Parse(r.url)
	conn, err := rpc.DialFunc(r.Machine("client"))(r.t.Context(), "tcp", link.Host)
	if err != nil {
		r.t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "POST "+link.Path+" HTTP/1.1\r\nHost: tap\r\n"+
		"Authorization: Bearer token\r\nContent-Length: 1000\r\n\r\n")
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		r.t.Fatal(err)
	}
	if resp.StatusCode != http.StatusTooManyRequests {
		r.t.Fatalf("the status is %d, want 429", resp.StatusCode)
	}
}

// Answers that are slow to come are no queue of the tap's, once the gateway has begun them.
func TestASlowGatewayHasNothingRefusedUntilItIsFull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.begins.Store(true)
		c, x := r.ask(true)
		x.answer("quick", wire.Stop)
		c.rest()
		before := r.sealedCounters(1).TurnedAway

		var waiting []exchange
		for i := range r.capacity.Load() {
			_, x := r.ask(i%2 == 0)
			waiting = append(waiting, x)
			time.Sleep(20 * time.Millisecond)
		}
		r.wantRefusedUnread()
		waiting[0].answer("slow", wire.Stop)
		r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == 2 })
		_, x = r.ask(true)
		x.answer("there was room again", wire.Stop)

		want := before
		want[wire.ByInput]++
		got := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == 3 }).Counters.TurnedAway
		if got != want {
			t.Errorf("the refusals went from %v to %v, want %v", before, got, want)
		}
	})
}

func TestALinkGetsItsRateAndTheRestIsRefusedUnread(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const rate, burst, seconds = 8, 3, 2
		r := newRig(t)
		r.begins.Store(true)
		r.stopTap()
		r.run("tap-0", func(ctx context.Context, self *node.Self) error {
			return tap.Run(ctx, self, tap.Options{MaxRate: rate})
		})
		r.ask(true)
		time.Sleep(time.Minute) // A link cannot save up more than its burst.

		began := time.Now()
		for range burst {
			r.ask(true)
		}
		r.wantRefusedUnread()
		for range rate * seconds {
			r.ask(false) // which tries again until it is admitted
		}
		if took := time.Since(began); (took - seconds*time.Second).Abs() > time.Second/rate {
			t.Errorf("%d requests were admitted in %v", burst+rate*seconds, took)
		}
		r.sealedHead(func(c wire.Counters) bool { return c.TurnedAway[wire.ByClient] > 0 })
	})
}

func TestAGatewayCannotPileUpLargeFramesThatWaitForTheReplicas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const frames, size = 24, 4 << 20
		r := newRig(t)
		var open []exchange
		for range frames {
			_, x := r.askFor(32768, true)
			open = append(open, x)
		}
		for _, stop := range r.stopReplicas {
			stop()
		}
		go func() {
			for _, x := range open {
				p := x.piece("x", wire.Open)
				p.Text = bytes.Repeat(p.Text, size)
				_ = x.conn.send(x.conn.frame(p))
			}
		}()
		time.Sleep(time.Second)
		var metrics strings.Builder
		var waiting int
		r.nodes["tap-0"].Metrics.Write(&metrics)
		_, gauge, _ := strings.Cut(metrics.String(), "\ntapseal_tap_committing_frames ")
		_, _ = fmt.Sscan(gauge, &waiting)
		if waiting < 8 || waiting*size > 64<<20 {
			t.Errorf("%v frames of 4 MiB are waiting", waiting)
		}
	})
}

// The gateway answers ten requests a second, and is asked for twenty. Clients give up after two seconds, so it never fills.
func TestWithNoRateSetAnOverloadIsRefusedBeforeClientsTimeOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		_, x := r.ask(false)
		x.answer("ready", wire.Stop)
		queue := make(chan exchange, 1000)
		go func() {
			for {
				select {
				case x := <-r.started:
					queue <- x
				case <-r.cancelled:
				case <-t.Context().Done():
					return
				}
			}
		}()
		var clients sync.WaitGroup
		var timedOut atomic.Int64
		for i := range 120 {
			clients.Go(func() {
				client := &http.Client{Transport: r.http.Transport, Timeout: 2 * time.Second}
				response, err := client.Post(r.url, "application/json", strings.NewReader(`{"model":"nano","messages":[{"role":"user","content":"hi"}]}`))
				if err != nil {
					timedOut.Add(1)
					return
				}
				response.Body.Close()
			})
			time.Sleep(50 * time.Millisecond)
			if i%2 == 0 && len(queue) > 0 {
				(<-queue).answer("hello", wire.Stop)
			}
		}
		for len(queue) > 0 {
			time.Sleep(100 * time.Millisecond)
			(<-queue).answer("hello", wire.Stop)
		}
		clients.Wait()
		if n := timedOut.Load(); n > 0 {
			t.Errorf("%d of 120 requests timed out", n)
		}
	})
}

// The operator might have caused a refusal, so it still waits for a tick, and is counted.
func TestUnderAScheduleAnOverloadIsRefusedUnreadAtATickAndCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withSchedule)
		r.begins.Store(true)
		for range r.capacity.Load() {
			r.ask(true)
		}
		before := r.sealedHead(func(c wire.Counters) bool { return c.Admitted >= uint64(r.capacity.Load()) }).Counters.Choices.Errors
		var last time.Time
		for i := range 3 {
			time.Sleep(time.Duration(1+i) * tick / 7)
			r.wantRefusedUnread()
			if off := (time.Since(last) + tick/2) % tick; i > 0 && (off-tick/2).Abs() > tick/20 {
				t.Errorf("two refusals came %v apart", time.Since(last))
			}
			last = time.Now()
		}
		r.sealedHead(func(c wire.Counters) bool { return c.Choices.Errors >= before+3 })
	})
}
