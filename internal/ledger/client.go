// Package ledger is the client of the replicas for every node but the taps: vaults, checkers, the office and the command
// line. It adds their calls to those of package quorum, which has the failover and the calls that a tap needs.
//
// The calls that a lying replica must not be able to decide ask several: see majority.go.
//
// The operator's nodes cannot reach the replicas. Their client asks the taps instead, and has only the calls that a
// tap passes on, and those in relay.go.
package ledger

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
)

// A Client calls the replicas on behalf of one node. It is safe for concurrent use.
type Client struct{ *quorum.Client }

// New returns a client that calls the replicas as self: see [quorum.New].
func New(self *node.Self) *Client { return &Client{quorum.New(self)} }

// NewWary is like [New], but the client does not stay with a slow replica. It is for a checker, which one replica could
// otherwise make late.
func NewWary(self *node.Self) *Client {
	c := New(self)
	c.Wary = c.failoverAfter
	return c
}

// failoverAfter returns how long one replica may keep a wary client from asking another. That is a small part of the
// policy's grace, after which a checker is called absent, but longer than an honest replica holds a poll.
func (c *Client) failoverAfter() time.Duration {
	return min(quorum.StuckAfter, max(c.Self.Policy().Grace.Duration/4, quorum.PollHold+quorum.PollHold/4))
}

// OpenLane is like [quorum.Client.ClaimLane], for a drill or a test that plays a tap.
func (c *Client) OpenLane(ctx context.Context) (wire.LaneID, error) {
	claim, err := c.ClaimLane(ctx)
	return claim.Lane, err
}

// Pinned returns a client that asks only the named replica, and only once for each call.
func (c *Client) Pinned(replica string) *Client { return &Client{c.Client.Pinned(replica)} }

// VerifyingOnce returns a client that verifies each distinct fact only once, even if it is pinned to several
// replicas that all list that fact. It remembers every fact that it sees, so use it for one task and then drop it.
func (c *Client) VerifyingOnce() *Client {
	once := &quorum.Client{Self: c.Self, Replicas: c.Replicas, Uploads: c.Uploads}
	type inputs struct {
		fact   wire.Hash
		accord *wire.Accord
	}
	var results sync.Map
	once.Cached = func(a *wire.Accord, data []byte, check func(*wire.Accord) error) error {
		result, _ := results.LoadOrStore(inputs{sha256.Sum256(data), a}, sync.OnceValue(func() error { return check(a) }))
		return result.(func() error)()
	}
	once.Preferred.Store(c.Preferred.Load())
	return &Client{once}
}

// call is [quorum.Call] for this package's client.
func call[T any](ctx context.Context, c *Client, try func(context.Context, replicapb.ReplicaClient) (T, error)) (T, error) {
	return quorum.Call(ctx, c.Client, try)
}

// fromMajority is [quorum.FromMajority] for this package's client.
func fromMajority[T any](ctx context.Context, c *Client, ask func(context.Context, *Client) (T, error)) ([]T, error) {
	return quorum.FromMajority(ctx, c.Client, func(ctx context.Context, replica *quorum.Client) (T, error) { return ask(ctx, &Client{replica}) })
}
