package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// A release is the signed part of a client's receipt. In it, a tap states that a certain record is at a certain index
// of its lane, the log that the tap writes to the replicas. This file asks the replicas whether that is true.

// A State says whether the record that a release promises is in its lane.
type State uint8

const (
	Missing   = State(replicapb.ReleaseStatus_MISSING)   // the lane does not have the record
	Expired   = State(replicapb.ReleaseStatus_EXPIRED)   // the record is older than the receipt window, so it cannot be checked
	Committed = State(replicapb.ReleaseStatus_COMMITTED) // a majority of replicas has the record, but its epoch is not published yet
	Sealed    = State(replicapb.ReleaseStatus_SEALED)    // the record is in a published epoch
	Awaited   = State(replicapb.ReleaseStatus_AWAITED)   // its tap may yet send it again
)

func (s State) String() string {
	return [...]string{"unknown", "missing", "expired", "committed", "sealed", "awaited"}[s]
}

// A ReleaseStatus is the state of a release, and its epoch if it is Sealed.
type ReleaseStatus struct {
	State State
	Epoch uint64
}

// Releases looks up each release, and returns their statuses in the same order. The replicas do not check the
// releases' signatures, so the caller must have verified them.
func (c *Client) Releases(ctx context.Context, releases []wire.Release) ([]ReleaseStatus, error) {
	return c.inBatches(ctx, releases, lookup{})
}

// ReleasesSoFar is like [Client.Releases], but does not fail if one of them is [Awaited].
func (c *Client) ReleasesSoFar(ctx context.Context, releases []wire.Release) ([]ReleaseStatus, error) {
	return c.inBatches(ctx, releases, lookup{partial: true})
}

// A lookup has the options of a [replicapb.ReleasesRequest].
type lookup struct{ complain, partial bool }

func (c *Client) inBatches(ctx context.Context, releases []wire.Release, how lookup) ([]ReleaseStatus, error) {
	statuses := make([]ReleaseStatus, 0, len(releases))
	for batch := range slices.Chunk(releases, quorum.MaxBatch) {
		some, err := c.releases(ctx, batch, how)
		if err != nil {
			return nil, err
		}
		statuses = append(statuses, some...)
	}
	return statuses, nil
}

// Complain looks up a release. If it is Missing, the replicas also make a finding of concealment. They do that at once
// if they can prove that the record is not in the lane. If the lane is merely too short so far, they first stop the
// tap's writes and close the lane. Complain returns ErrRejected for a release that the tap did not sign.
func (c *Client) Complain(ctx context.Context, release wire.Release) (ReleaseStatus, error) {
	statuses, err := c.releases(ctx, []wire.Release{release}, lookup{complain: true})
	if err != nil {
		return ReleaseStatus{}, err
	}
	return statuses[0], nil
}

// ComplainAll is like [Client.Complain], for up to [quorum.MaxBatch] releases.
func (c *Client) ComplainAll(ctx context.Context, releases []wire.Release) ([]ReleaseStatus, error) {
	return c.releases(ctx, releases, lookup{complain: true})
}

// releases returns, for each release, a status that two replicas have given, so that it does not rest on one replica's word.
// A pinned client has only the one to ask.
//
// Honest replicas can differ too, because a status moves on with time. So it keeps asking, each time another replica than
// the last, until every release has two equal answers.
func (c *Client) releases(ctx context.Context, releases []wire.Release, how lookup) ([]ReleaseStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, quorum.CallTimeout)
	defer cancel()
	agreed, answers := make([]ReleaseStatus, len(releases)), map[string][]ReleaseStatus{}
	asked := &Client{&quorum.Client{Self: c.Self, Replicas: c.Replicas}} // a client of its own, so that preferred says who answered
	asked.Preferred.Store(c.Preferred.Load())
	for {
		statuses, err := asked.askReleases(ctx, releases, how)
		if err != nil || len(c.Replicas) == 1 {
			return statuses, err
		}
		name := asked.Replicas[asked.Preferred.Load()]
		// Go round the other replicas, starting after this one. The next call begins with the two that answered first,
		// so that it does not wait for a silent one again.
		at, passed := slices.Index(c.Replicas, name), asked.Preferred.Load()
		asked = &Client{&quorum.Client{Self: c.Self, Replicas: slices.Concat(c.Replicas[at+1:], c.Replicas[:at])}}
		switch len(answers) {
		case 0:
			c.Preferred.Store(uint32(at))
			asked.Preferred.Store(c.Passed.Load())
		case 1:
			c.Passed.Store(passed)
		}
		delete(answers, name)
		for _, earlier := range answers {
			for i := range earlier {
				if earlier[i] == statuses[i] {
					agreed[i] = statuses[i]
				}
			}
		}
		if !slices.Contains(agreed, ReleaseStatus{}) {
			return agreed, nil
		}
		answers[name] = statuses
		if len(answers) > 1 && !sleep.For(ctx, quorum.RetryDelay) {
			return nil, fmt.Errorf("%w: no two replicas agree about a receipt", quorum.ErrUnavailable)
		}
	}
}

// askReleases returns one replica's statuses.
func (c *Client) askReleases(ctx context.Context, releases []wire.Release, how lookup) ([]ReleaseStatus, error) {
	request := &replicapb.ReleasesRequest{Complain: how.complain, Partial: how.partial}
	for i := range releases {
		request.Releases = append(request.Releases, wire.Marshal(&releases[i]))
	}
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (statuses []ReleaseStatus, _ error) {
		reply, err := r.Releases(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, s := range reply.Statuses {
			if s.State >= replicapb.ReleaseStatus_MISSING && s.State <= replicapb.ReleaseStatus_SEALED ||
				how.partial && s.State == replicapb.ReleaseStatus_AWAITED {
				statuses = append(statuses, ReleaseStatus{State(s.State), s.Epoch})
			}
		}
		if len(statuses) != len(releases) {
			return nil, errors.New("the answer does not have a state for each release")
		}
		return statuses, nil
	})
}

// InclusionPath returns the path from an unmasked release's record to the cosignatures of its epoch, which p must be.
// The path proves itself, so one replica's answer is enough, and a wrong one makes it ask the next.
func (c *Client) InclusionPath(ctx context.Context, p *wire.Published, release *wire.Release) (*evidence.InclusionPath, error) {
	request := &replicapb.ReleasesRequest{Releases: [][]byte{wire.Marshal(release)}, Prove: true}
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (*evidence.InclusionPath, error) {
		reply, err := r.Releases(ctx, request)
		if err != nil {
			return nil, err
		}
		var record wire.Proof
		if len(reply.Statuses) != 1 || record.Unmarshal(reply.Statuses[0].Proof) != nil {
			return nil, errors.New("the answer has no proof of the release's record")
		}
		return evidence.NewInclusionPath(p, release, record)
	})
}
