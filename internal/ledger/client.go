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
	"sync"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
)

// A Client calls the replicas on behalf of one node. It is safe for concurrent use.
type Client struct{ *quorum.Client }

// New returns a client that calls the replicas as self: see [quorum.New].
func New(self *node.Self) *Client { return &Client{quorum.New(self)} }

// NewWary is like [New], but the client does not stay with a slow replica. It is for a checker, which one replica could
// otherwise make late.
func NewWary(self *node.Self) *Client {
	c := New(self)
	c.Wary = true
	return c
}

// Pinned returns a client that asks only the named replica, and only once for each call.
func (c *Client) Pinned(replica string) *Client { return &Client{c.Client.Pinned(replica)} }

// VerifyingOnce returns a client that verifies each distinct fact only once, even if it is pinned to several
// replicas that all list that fact. It remembers every fact that it sees, so use it for one task and then drop it.
func (c *Client) VerifyingOnce() *Client {
	once := &quorum.Client{Self: c.Self, Replicas: c.Replicas, Uploads: c.Uploads, Checked: new(sync.Map)}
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
