package quorum

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// A Link is what the replicas know of one tap.
type Link struct {
	Tap     string
	Lane    uint64        // the number of the tap's latest lane, or 0 if it has never opened one
	Gap     bool          // whether a majority of replicas has stopped hearing from the tap
	Silence time.Duration // how long the tap has been silent, in ledger time
	Running wire.Running  // from the claim to that lane
}

// Links returns the state of every tap, in the accord's order.
func (c *Client) Links(ctx context.Context) ([]Link, error) {
	return Call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (links []Link, _ error) {
		reply, err := r.Links(ctx, &replicapb.Empty{})
		for _, l := range reply.GetLinks() {
			running := wire.Running{Build: l.Build, Since: l.BuildSince}
			links = append(links, Link{l.Tap, l.Lane, l.Gap, time.Duration(l.Silence), running})
		}
		return links, err
	})
}

// ClaimLane claims the next lane for self, which must be a tap. The new lane supersedes the tap's
// earlier ones. If another process with the same key claims that number too, ClaimLane tries the next,
// so no two processes ever get the same lane. It retries through any outage, until ctx ends.
//
// It takes only a majority's word, so that a liar cannot give it a lane that has been used.
//
// A claim that is refused may still have been saved by some replica, and then spreads. So the next call makes the same claim again.
// Another would leave an empty lane behind, which counts as a restart.
func (c *Client) ClaimLane(ctx context.Context) (wire.LaneClaim, error) {
	for claim := c.refused.Swap(nil); ; claim = nil {
		var err error
		if claim == nil {
			claim, err = c.nextClaim(ctx)
		}
		if err != nil {
			return wire.LaneClaim{}, err
		}
		results, err := Retry(ctx, func() ([]error, error) {
			results, err := c.Submit(ctx, claim)
			if errors.Is(err, errContested) && ctx.Err() == nil { // A replaced key's claim never spreads, and another replica may stay down.
				return []error{ErrConflict}, nil
			}
			return results, err
		})
		if err != nil {
			return wire.LaneClaim{}, err
		}
		if !errors.Is(results[0], ErrConflict) {
			if results[0] != nil {
				c.refused.Store(claim)
			}
			return *claim, results[0]
		}
		sleep.For(ctx, time.Duration(claim.Nonce[0])*time.Millisecond) // Two processes that claim at once can both lose.
	}
}

// nextClaim returns a signed claim to the lane after self's latest.
func (c *Client) nextClaim(ctx context.Context) (*wire.LaneClaim, error) {
	links, err := Retry(ctx, func() ([]Link, error) { return c.AgreedLinks(ctx) })
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(links, func(l Link) bool { return l.Tap == c.Self.Name })
	if i < 0 {
		return nil, fmt.Errorf("%w: %s is not a tap", ErrRejected, c.Self.Name)
	}
	claim := &wire.LaneClaim{Lane: wire.LaneID{Tap: c.Self.Name, Number: wire.NextLane(links[i].Lane, c.UsedLane)}}
	rand.Read(claim.Nonce[:])
	claim.Mask = c.LaneMask(claim.Lane)
	claim.Running = links[i].Running
	if own := build.This.String(); claim.Running.Build != own {
		claim.Running = wire.Running{Build: own, Since: max(c.Self.Machine.Now().Unix(), 0)}
	}
	c.Self.Sign(claim)
	return claim, nil
}

// LaneMask returns the [wire.LaneClaim.Mask] of one of self's lanes.
func (c *Client) LaneMask(id wire.LaneID) wire.Hash {
	mac := hmac.New(sha256.New, c.Self.Secrets.Signing[:])
	mac.Write(append(c.Self.Accord().Domain("lane-mask"), id.String()...))
	return wire.Hash(mac.Sum(nil))
}

// A LaneSize is what a tap remembers of the ledger: the last lane that it opened, and how many of its records were committed.
type LaneSize struct {
	Lane uint64 // 0 if it remembers none
	Size uint64
}

func (l *LaneSize) Code(c *canon.Coder) {
	c.U64(&l.Lane)
	c.U64(&l.Size)
}

// RemindOfLane tells a replica how far self, which must be a tap, had committed its lane. If the replicas have all
// restarted and lack those records, they ask for whatever the tap has kept, and then tell it to leave the lane. It is one
// node's word, and so stops nobody and gives no finding.
func (c *Client) RemindOfLane(
	ctx context.Context, l LaneSize, kept ...*replicapb.KeptLane,
) (*replicapb.Reminded, error) {
	return Call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (*replicapb.Reminded, error) {
		return r.Remind(ctx, &replicapb.Reminder{Tap: &replicapb.TapsWord{Lane: l.Lane, Size: l.Size, Kept: kept}})
	})
}
