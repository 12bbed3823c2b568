// Package openaitest runs a link's HTTP server for a test, on a backend that the test writes.
package openaitest

import (
	"context"
	"crypto/sha256"
	"net"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/tap/answer"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A Backend turns a Start function into an [api.Backend] that serves the model nano, with
// every feature, and the model example/plain-1.5B, with none.
type Backend func(*api.Call) (func(wire.FinishReason), error)

var models = []*wire.Model{
	{Name: "nano", Profile: wire.Profile{Accepts: wire.Features, Context: wire.MaxTokens}},
	{Name: "example/plain-1.5B", Profile: wire.Profile{Context: 8192}},
}

func (Backend) Models() []*wire.Model { return models }

func (b Backend) Start(c *api.Call) (func(wire.FinishReason), error) {
	answer.New(c)
	return b(c)
}

// To returns the writer of the response to a call that a Backend has started.
func To(c *api.Call) *answer.Writer { return c.Source.(*answer.Writer) }

// SoFar is an [answer.Receipts] that always gives the same line.
type SoFar string

func (s SoFar) ReceiptSoFar() []byte { return []byte(s) }
func (SoFar) Forget()                {}

// Serve serves a backend until the test ends, and returns its address.
func Serve(t testing.TB, b Backend, o api.Options) string {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- api.Serve(ctx, l, b, o) }()
	t.Cleanup(func() {
		stop()
		if <-done != nil {
			t.Error("the server failed")
		}
	})
	return l.Addr().String()
}

// A Tap makes up validly signed receipts for one call.
type Tap struct {
	cluster  *nodetest.Cluster
	name     string
	call     *api.Call
	preamble wire.Preamble
}

// Bind has the named tap give a call's receipts. Call it from the backend's Start.
func Bind(c *nodetest.Cluster, tap string, call *api.Call) *Tap {
	if call.WantsLeases {
		call.Leases = Leases(c, tap, time.Now(), time.Now(), time.Now()).Header()
	}
	return &Tap{c, tap, call, To(call).Bind(call, c.Accord)}
}

// Leases returns leases of the key with which the named tap signs. Each replica in turn gives one, with the next date.
func Leases(c *nodetest.Cluster, tap string, dates ...time.Time) (leases wire.Leases) {
	for i, replica := range c.Accord.Replicas()[:len(dates)] {
		lease := wire.Lease{Tap: tap, TapKey: c.Secrets[tap].Public(), Date: uint64(dates[i].Unix())}
		c.Sign(&lease, replica)
		leases = append(leases, lease)
	}
	return leases
}

// Encode encodes the next piece, and returns what [answer.Writer.Send] needs.
func (t *Tap) Encode(p *link.Piece) (*answer.Part, *wire.Receipt) {
	part := new(answer.Part)
	To(t.call).Encode(nil, part, p, nil)
	leaf := new(To(t.call).Leaf(part, &wire.Hash{2}))
	return part, sign(t.cluster, t.name, &wire.Receipt{Preamble: t.preamble, Coverage: part.Coverage}, *leaf)
}

// Release sends the next piece with its receipt, which it returns.
func (t *Tap) Release(p *link.Piece) []byte {
	part, r := t.Encode(p)
	line := r.Append(nil)
	To(t.call).Send(part, p, line, nil)
	t.call.Flush()
	return line
}

// Receipt makes up the named tap's receipt for a complete answer. closing is what follows the receipt, in a stream.
func Receipt(c *nodetest.Cluster, tap string, request []byte, response, closing string) string {
	sent := link.NewSent(request)
	sent.Add([]byte(response))
	r := &wire.Receipt{
		Preamble: wire.Preamble{Salt: wire.Salt{1}, Endpoint: "/v1/chat/completions"},
		Coverage: wire.Coverage{Finish: wire.Stop, Closing: sha256.Sum256([]byte(closing)), Length: sent.Length},
	}
	return string(sign(c, tap, r, sent.Leaf(new(r.Digest(c.Accord)), &r.Coverage)).Append(nil))
}

// sign gives a receipt a release and vouchers, for a tree in which its leaf is the second of three.
func sign(c *nodetest.Cluster, tap string, r *wire.Receipt, leaf wire.Hash) *wire.Receipt {
	tree := wire.NewTree([]wire.Hash{{7}, leaf, {9}})
	r.Release = wire.Release{Lane: wire.LaneID{Tap: tap, Number: 1}, Tag: wire.LaneTag{4}, Pieces: 3, Root: tree.Root()}
	r.Leaf, r.Path = 1, tree.AppendPath(nil, 1)
	c.Sign(&r.Release, tap)
	for _, replica := range c.Accord.Replicas()[:wire.Vouchers] {
		v := wire.Voucher{Lane: r.Release.Lane, Tag: r.Release.Tag}
		c.Sign(&v, replica)
		r.Vouchers = append(r.Vouchers, v.Signed)
	}
	return r
}
