package retention

import (
	"crypto/rand"
	"slices"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAFrameDoesNotWaitForRequestsThatComeWhileItIsCompressed(t *testing.T) {
	c := &Client{ctx: t.Context(), self: nodetest.New(t, nil).Self("gateway-0")}
	c.refusal.Store(new(error))
	c.ring.Store(&ring{accord: c.self.Accord(), codes: shard.CodesFor(1, false), vaults: []*vaultQueue{{client: c, ctx: t.Context()}}})
	w := c.Writer(link.ConnID{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Conn: 1})
	defer w.Close()
	request := func(number uint64) {
		w.Request(&link.Exchange{Number: number})
		w.CompressRequests()
	}
	unconfirmed := func() []*Confirmation {
		w.sequence.mu.Lock()
		defer w.sequence.mu.Unlock()
		return slices.Clone(w.sequence.waiting)
	}
	request(1)

	// A block of requests is flushed just as the frame asks for its compressor.
	var late *Confirmation
	usual := fastEncoders
	fastEncoders = &sync.Pool{New: func() any {
		fastEncoders = usual
		request(2)
		request(1 << 20) // beyond the limit of its segment
		late = unconfirmed()[len(unconfirmed())-1]
		return usual.Get()
	}}
	piece := link.Piece{Exchange: 1, Text: []byte("hi"), Finish: wire.Length}
	frame := w.Frame(&link.Frame{Number: 1, Pieces: []link.Piece{piece}})
	if late == nil || late == frame {
		t.Fatal("no block of requests was flushed")
	}

	for _, conf := range unconfirmed() {
		if conf != late { // which missed the frame's flush
			conf.resolve(nil)
		}
	}
	select {
	case <-frame.Done():
	default:
		t.Error("the frame waits for a block that it does not need")
	}
}

func TestRequestsAreRefusedWhileTheVaultsAreFarBehind(t *testing.T) {
	c := &Client{ctx: t.Context(), self: nodetest.New(t, nil).Self("gateway-0")}
	c.refusal.Store(new(error))
	slow := &vaultQueue{client: c, ctx: t.Context()}
	c.ring.Store(&ring{accord: c.self.Accord(), codes: shard.CodesFor(1, false), vaults: []*vaultQueue{slow}})
	w := c.Writer(link.ConnID{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Conn: 1})
	defer w.Close()
	noise := make([]byte, 8<<20)
	rand.Read(noise)
	var number uint64
	refused := func() bool {
		number++
		retained := w.Request(&link.Exchange{Number: number, Request: link.Request{Prompt: noise}})
		select {
		case <-retained.Done():
			return retained.err == ErrBacklog
		default:
			return false
		}
	}
	for !refused() {
		if number > maxUnconfirmed/uint64(len(noise))+1 {
			t.Fatalf("%d requests are waiting", number)
		}
	}
	nodetest.Eventually(t, "the vault to catch up", func() bool {
		slow.mu.Lock()
		defer slow.mu.Unlock()
		for _, queued := range slow.queued {
			queued.stripe.resolve(nil)
		}
		return c.unconfirmedBytes.Load() == 0
	})
	if refused() {
		t.Error("requests are still refused")
	}
}
