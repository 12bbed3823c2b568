package ledger

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// WaitingOrders returns the orders that any of a majority of the replicas says wait for a seal, oldest epoch first.
// A liar can add only what the office once signed.
func (c *Client) WaitingOrders(ctx context.Context) ([]wire.Order, error) {
	lists, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]wire.Order, error) {
		p, err := quorum.Fetch[wire.Order](ctx, replica.Client, replicapb.ReplicaClient.Orders, 0)
		return p.Facts, err
	})
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(o, p wire.Order) int { return strings.Compare(o.Key(), p.Key()) })
	return slices.CompactFunc(all, func(o, p wire.Order) bool { return o.Key() == p.Key() }), err
}

// Drawn returns the verified seal and draw of an epoch that is held. A draw normally follows its seal at once, and a
// replica could hide it. So Drawn asks each replica twice, with pauses, before it returns ErrNotYet.
func (c *Client) Drawn(ctx context.Context, epoch uint64) (*wire.Seal, *wire.Draw, error) {
	for range 2 * len(c.Replicas) {
		reply, p, err := c.SealReply(ctx, epoch)
		if err != nil {
			return nil, nil, err
		}
		d := new(wire.Draw)
		err = wire.Unmarshal(reply.Facts[len(reply.Facts)-1], d)
		if err == nil && d.Root == p.Seal.Root() && d.Verify(c.Self.Accord()) == nil {
			return &p.Seal, d, nil
		}
		c.AskAnother()
		sleep.For(ctx, quorum.PollHold/4)
	}
	return nil, nil, quorum.ErrNotYet
}

// BookOrders returns those of some orders' keys that have a place in a quota. Only those orders may be submitted. An
// order that reaches even one replica spreads, and could take the place of one that was confirmed.
//
// It tells a majority which places it wants, and then asks a majority which are wanted. Of any callers that succeed,
// the last to tell has thus seen all the others, so together they keep within the quota. One that sees too many gives
// its places up, and tries again.
//
// Call release once the replicas have taken or refused each order, and not while that is unknown.
func (c *Client) BookOrders(ctx context.Context, keys []string, quota int) (_ []string, release func(), _ error) {
	const tries = 8
	id, version := rand.Uint64(), uint32(0)
	hold := func(keys []string) error {
		version++
		_, err := c.book(ctx, &replicapb.Booking{Id: id, Version: version, Keys: keys})
		return err
	}
	release = func() {
		if version > 0 {
			_ = hold(nil) // Otherwise the booking expires.
		}
	}
	for try := range tries {
		taken, err := c.book(ctx, new(replicapb.Booking))
		var wanted []string
		for _, key := range keys {
			if err == nil && (taken[key] || len(taken) < quota) {
				wanted, taken[key] = append(wanted, key), true
			}
		}
		if len(wanted) == 0 {
			return nil, release, err
		}
		if err = hold(wanted); err == nil {
			taken, err = c.book(ctx, new(replicapb.Booking))
		}
		if err == nil && len(taken) <= quota {
			return wanted, release, nil
		}
		if err = cmp.Or(err, hold(nil)); err != nil {
			return nil, release, err
		}
		sleep.For(ctx, rand.N(sleep.Backoff(quorum.RetryDelay, quorum.PollHold, try)))
	}
	return nil, release, nil
}

// book sends a booking to a majority, and returns the keys that as many have as two majorities share. So a liar cannot
// use up the quota.
func (c *Client) book(ctx context.Context, b *replicapb.Booking) (map[string]bool, error) {
	ask := func(ctx context.Context, r replicapb.ReplicaClient) (*replicapb.Booked, error) { return r.Book(ctx, b) }
	replies, err := quorum.CallMajority(ctx, c.Client, ask)
	taken, holders := map[string]bool{}, map[string]int{}
	for _, reply := range replies {
		slices.Sort(reply.Keys)
		for _, key := range slices.Compact(reply.Keys) {
			holders[key]++
			if holders[key] >= c.Self.Accord().Overlap() {
				taken[key] = true
			}
		}
	}
	return taken, err
}
