package ledger

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/proto/replicapb"
)

// A Link is what the replicas know of one tap.
type Link struct {
	Tap     string
	Lane    uint64        // the number of the tap's latest lane, or 0 if it has never opened one
	Gap     bool          // whether a majority of replicas has stopped hearing from the tap
	Silence time.Duration // how long the tap has been silent, in ledger time
}

// Links returns the state of every tap, in the accord's order.
func (c *Client) Links(ctx context.Context) ([]Link, error) {
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (links []Link, _ error) {
		reply, err := r.Links(ctx, &replicapb.Empty{})
		for _, l := range reply.GetLinks() {
			links = append(links, Link{l.Tap, l.Lane, l.Gap, time.Duration(l.Silence)})
		}
		return links, err
	})
}

// OpenLane claims the next lane for self, which must be a tap. The new lane supersedes the tap's
// earlier ones. If another process with the same key claims that number first, OpenLane tries the next,
// so no two processes ever get the same lane. It retries through any outage, until ctx ends.
func (c *Client) OpenLane(ctx context.Context) (audit.LaneID, error) {
	for {
		links, err := retry(ctx, func() ([]Link, error) { return c.Links(ctx) })
		if err != nil {
			return audit.LaneID{}, err
		}
		i := slices.IndexFunc(links, func(l Link) bool { return l.Tap == c.self.Name })
		if i < 0 {
			return audit.LaneID{}, fmt.Errorf("%w: %s is not a tap", ErrRejected, c.self.Name)
		}
		claim := &audit.LaneClaim{Lane: audit.LaneID{Tap: c.self.Name, Number: links[i].Lane + 1}}
		rand.Read(claim.Nonce[:])
		claim.Mask = c.LaneMask(claim.Lane)
		c.self.Sign(claim)
		results, err := retry(ctx, func() ([]error, error) { return c.Submit(ctx, claim) })
		if err != nil {
			return audit.LaneID{}, err
		}
		if !errors.Is(results[0], ErrConflict) {
			return claim.Lane, results[0]
		}
	}
}

// LaneMask returns the [audit.LaneClaim.Mask] of one of self's lanes.
func (c *Client) LaneMask(id audit.LaneID) audit.Hash {
	mac := hmac.New(sha256.New, c.self.Secrets.Signing[:])
	mac.Write(append(c.self.Accord().Domain("lane-mask"), id.String()...))
	return audit.Hash(mac.Sum(nil))
}
