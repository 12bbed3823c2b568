package link

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// This file tests that a gateway cannot have the tap refuse or cancel requests for it without that being counted (P10).

// status sends a request that the tap is expected to refuse, and returns the status of the response.
func (r *rig) status() int {
	r.t.Helper()
	client := http.Client{Timeout: timeout, Transport: r.http.Transport}
	resp, err := client.Post(r.url, "application/json", strings.NewReader(`{"model":"nano","messages":[{"role":"user","content":"hi"}]}`))
	if err != nil {
		r.t.Fatal(err)
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body)
	return resp.StatusCode
}

// flood sends requests until n of them have been refused as overloaded.
func (r *rig) flood(n int) {
	r.t.Helper()
	for range n {
		nodetest.Eventually(r.t, "a refusal", func() bool { return r.status() == http.StatusTooManyRequests })
	}
}

// reconnect makes the tap drop the gateway's connection, and has the gateway announce a capacity on the next.
func (r *rig) reconnect(capacity uint32) {
	c, x := r.ask(false)
	r.capacity.Store(capacity)
	_ = x.conn.send([]byte("not a frame"))
	c.rest()
}

func TestRequestsThatTheTapTurnsAwayAreCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const refusals = 300
		began := time.Now()
		r := newRig(t)

		// A gateway cannot become full by saying so, but only by having as many exchanges open as it first offered.
		r.reconnect(2)
		_, first := r.ask(true)
		r.capacity.Store(0)
		_ = first.conn.send(nil)
		first.answer("heard", wire.Open)
		r.sealedHead(func(c wire.Counters) bool { return c.Bytes > 0 })
		r.ask(true)
		r.flood(refusals)
		full := r.sealedHead(func(c wire.Counters) bool { return c.TurnedAway[wire.ByInput] >= refusals }).Counters
		if full.TurnedAway[wire.ByInput] != refusals {
			t.Errorf("after %d refusals by a full gateway, the counters are %+v", refusals, full)
		}

		// One that offers nothing is charged for the time, however many requests come.
		_ = first.conn.send([]byte("not a frame"))
		r.sealedCounters(3)
		r.flood(refusals)
		head := r.sealedHead(func(c wire.Counters) bool {
			return c.TurnedAway[wire.ByOperator] >= full.TurnedAway[wire.ByOperator]+refusals
		})
		elapsed := time.Since(began)
		if got := head.Counters.Unserved; got <= full.Unserved || got > elapsed {
			t.Errorf("the unserved time went from %v to %v, within %v", full.Unserved, got, elapsed)
		}
		if heartbeats := uint64(elapsed / (250 * time.Millisecond)); head.Size > heartbeats+10 {
			t.Errorf("the lane has %d records after %v: refusals must not make any", head.Size, elapsed)
		}
	})
}

// A vault that starts confirms nothing until it has heard from a tap. So a tap that starts with it meets a gateway that refuses.
func TestAGatewayThatIsNotReadyForANewLaneIsChargedOnlyAfterAMoment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.refusing.Store(true)
		began := time.Now()
		_, x := r.ask(false)
		x.answer("", wire.Unavailable)
		if spared := time.Since(began); spared < 2*time.Second || spared > 3*time.Second {
			t.Errorf("the operator was first charged after %v", spared)
		}
		if got := r.sealedCounters(1); got.Refused[wire.ByOperator] != 1 || got.TurnedAway[wire.ByOperator] != 0 {
			t.Errorf("counters %+v", got)
		}
	})
}

// A gateway refuses when its vaults are nearly full, and a client can fill both them and the gateway.
func TestAFloodOnAFullGatewayIsNotTheOperatorsEvenWhileItRefuses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const refusals = 50
		r := newRig(t)
		r.reconnect(2)
		r.ask(true)
		_, x := r.ask(true)
		r.refusing.Store(true)
		x.answer("heard", wire.Open)
		before := r.sealedHead(func(c wire.Counters) bool { return c.Bytes > 0 }).Counters.TurnedAway
		r.flood(refusals)
		got := r.sealedHead(func(c wire.Counters) bool {
			return c.TurnedAway[wire.ByInput]+c.TurnedAway[wire.ByOperator] >= before[wire.ByInput]+before[wire.ByOperator]+refusals
		}).Counters.TurnedAway
		if got[wire.ByOperator] != before[wire.ByOperator] {
			t.Errorf("the refusals went from %v to %v", before, got)
		}
	})
}

// Clients can make an answer wait in a queue, and can ask for one whose tokens add no text, as when each might begin a
// stop string.
func TestAStreamThatGoesSilentIsCountedAndAccusesNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const maxAge = 2 * time.Second
		r := newRig(t, func(terms *wire.Terms) { terms.Policy.MaxAge.Duration = maxAge })
		c, x := r.ask(true)
		x.answer("begun", wire.Open)
		c.await(t, "begun")
		<-r.cancelled
		x.answer("", wire.Cancelled)
		if _, body := c.rest(); !strings.Contains(body, `"over_age"`) {
			t.Fatalf("the stream ended with %q", body)
		}
		_, queued := r.ask(true)
		<-r.cancelled
		queued.answer("", wire.Cancelled)
		got := r.sealedCounters(2)
		if got.CutShort != [wire.Parties]uint64{wire.ByTap: 1} || got.Refused != [wire.Parties]uint64{wire.ByTap: 1} || got.OverAge != 2 {
			t.Errorf("counters %+v", got)
		}
	})
}

// Only text that went to a client counts as delivered.
func TestOnlyReleasedTextIsDelivered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		text := strings.Repeat("x", 2*wire.DeliveredUnit)
		c, x := r.askFor(len(text), false)
		c.hangUp()
		<-r.cancelled
		x.answer(text, wire.Stop)
		c, x = r.askFor(len(text), false)
		x.answer(text, wire.Stop)
		c.rest()
		if got := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == 2 && c.Delivered > 0 }).Counters; got.Delivered != 2*wire.DeliveredUnit {
			t.Errorf("counters %+v", got)
		}
	})
}
