package ledger

import (
	"context"
	"errors"
	"slices"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/proto/replicapb"
)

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

// A ReleaseStatus is the state of a release, and its epoch if it is Sealed.
type ReleaseStatus struct {
	State State
	Epoch uint64
}

// Releases looks up each release, whose signature the caller has checked.
func (c *Client) Releases(ctx context.Context, releases []audit.Release) ([]ReleaseStatus, error) {
	standings := make([]ReleaseStatus, 0, len(releases))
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
func (c *Client) Complain(ctx context.Context, release audit.Release) (ReleaseStatus, error) {
	standings, err := c.releases(ctx, []audit.Release{release}, true)
	if err != nil {
		return ReleaseStatus{}, err
	}
	return standings[0], nil
}

func (c *Client) releases(ctx context.Context, releases []audit.Release, complain bool) ([]ReleaseStatus, error) {
	request := &replicapb.ReleasesRequest{Complain: complain}
	for i := range releases {
		request.Releases = append(request.Releases, audit.Marshal(&releases[i]))
	}
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (standings []ReleaseStatus, _ error) {
		reply, err := r.Releases(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, s := range reply.Standings {
			if s.State >= replicapb.Standing_MISSING && s.State <= replicapb.Standing_SEALED {
				standings = append(standings, ReleaseStatus{State(s.State), s.Epoch})
			}
		}
		if len(standings) != len(releases) {
			return nil, errors.New("the answer does not have a standing for each release")
		}
		return standings, nil
	})
}
