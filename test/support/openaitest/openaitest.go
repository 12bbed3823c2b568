// Package openaitest runs a link's HTTP server for a test, on a backend that the test writes.
package openaitest

import (
	"context"
	"net"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A Backend turns a Start function into an [api.Backend] that serves the model nano, with
// every feature, and the model example/plain-1.5B, with none.
type Backend func(*api.Call) (func(audit.FinishReason), error)

var models = []*audit.Model{{Name: "nano", Profile: audit.Profile{Accepts: audit.Features}}, {Name: "example/plain-1.5B"}}

func (Backend) Models() []*audit.Model                                { return models }
func (b Backend) Start(c *api.Call) (func(audit.FinishReason), error) { return b(c) }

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

// Receipt makes up a validly signed receipt from the named tap, for a request and the answer so far. The
// receipt puts that answer in the second of a frame's three pieces.
func Receipt(c *nodetest.Cluster, tap string, salt audit.Salt, q *link.Request, answer *link.Piece) []byte {
	r := audit.Receipt{Leaf: 1, Salt: salt, Metadata: audit.Hash{2}, Finish: answer.Finish, Usage: answer.Usage}
	digest := audit.Digest(link.TextHash(c.Accord, &r, q, answer.Text), r.Metadata)
	frame := audit.FrameTree(audit.Nonce{3}, []audit.Leaf{{Size: 7}, {Digest: digest, Size: 1}, {Size: 9}}, audit.Tree{})
	r.Release = audit.Release{Lane: audit.LaneID{Tap: tap, Number: 1}, Pieces: 3, Root: frame.Root()}
	r.Path = frame.AppendPath(nil, int(r.Leaf))
	c.Sign(&r.Release, tap)
	return r.Append(nil)
}
