package ledger

import (
	"context"
	"crypto/rand"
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
	Lane    uint64        // its latest, or 0 if it has never opened one
	Gap     bool          // a majority does not hear the tap
	Silence time.Duration // for how long, in ledger time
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

// OpenLane opens the next lane of self, a tap, and so supersedes those before it.
// No other process is ever given the same lane. It waits through any outage, until ctx ends.
func (c *Client) OpenLane(ctx context.Context) (audit.LaneID, error) {
	for {
		links, err := insist(ctx, func() ([]Link, error) { return c.Links(ctx) })
		if err != nil {
			return audit.LaneID{}, err
		}
		i := slices.IndexFunc(links, func(l Link) bool { return l.Tap == c.self.Name })
		if i < 0 {
			return audit.LaneID{}, fmt.Errorf("%w: %s is not a tap", ErrRejected, c.self.Name)
		}
		claim := &audit.LaneClaim{Lane: audit.LaneID{Tap: c.self.Name, Number: links[i].Lane + 1}}
		rand.Read(claim.Nonce[:])
		c.self.Sign(claim)
		results, err := insist(ctx, func() ([]error, error) { return c.Submit(ctx, claim) })
		if err != nil {
			return audit.LaneID{}, err
		}
		if !errors.Is(results[0], ErrConflict) {
			return claim.Lane, results[0]
		}
	}
}

// A State says what became of a release.
type State uint8

const (
	Missing   = State(replicapb.Standing_MISSING)   // its lane lacks it
	Expired   = State(replicapb.Standing_EXPIRED)   // its place in the lane is past the receipt window
	Committed = State(replicapb.Standing_COMMITTED) // a majority holds it, and no published epoch yet
	Sealed    = State(replicapb.Standing_SEALED)    // a published epoch holds it
)

func (s State) String() string {
	return [...]string{"unknown", "missing", "expired", "committed", "sealed"}[s]
}

// A Standing is the state of a release, and its epoch if it is Sealed.
type Standing struct {
	State State
	Epoch uint64
}

// Releases looks up each release, whose signature the caller has checked.
func (c *Client) Releases(ctx context.Context, releases []audit.Release) ([]Standing, error) {
	standings := make([]Standing, 0, len(releases))
	for batch := range slices.Chunk(releases, MaxBatch) {
		some, err := c.releases(ctx, batch, false)
		if err != nil {
			return nil, err
		}
		standings = append(standings, some...)
	}
	return standings, nil
}

// Complain looks up a release, and if it is Missing sees to it that a finding of concealment follows:
// at once, or when the lane has been fenced and closed. A release that the tap did not sign is ErrRejected.
func (c *Client) Complain(ctx context.Context, release audit.Release) (Standing, error) {
	standings, err := c.releases(ctx, []audit.Release{release}, true)
	if err != nil {
		return Standing{}, err
	}
	return standings[0], nil
}

func (c *Client) releases(ctx context.Context, releases []audit.Release, complain bool) ([]Standing, error) {
	request := &replicapb.ReleasesRequest{Complain: complain}
	for i := range releases {
		request.Releases = append(request.Releases, audit.Marshal(&releases[i]))
	}
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (standings []Standing, _ error) {
		reply, err := r.Releases(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, s := range reply.Standings {
			if s.State >= replicapb.Standing_MISSING && s.State <= replicapb.Standing_SEALED {
				standings = append(standings, Standing{State(s.State), s.Epoch})
			}
		}
		if len(standings) != len(releases) {
			return nil, errors.New("the answer does not have a standing for each release")
		}
		return standings, nil
	})
}
