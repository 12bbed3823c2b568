package checker

import (
	"context"

	"github.com/tapseal/tapseal/evidence"
)

// judgeMiss returns the vote on a challenge whose deadline has passed. A follow-up goes by the seal of the epoch that it is from.
func (c *checker) judgeMiss(ctx context.Context, ch challenge) (_ evidence.Reason, err error) {
	a, published, sample := ch.drawn.Accord, ch.drawn.Published, ch.drawn.Samples[ch.reveal.Index]
	if sample.FollowsUp > 0 {
		if a.InForce(sample.FollowsUp).Level < 2 { // Its seal disowns no lane.
			return evidence.DeadlinePassed, nil
		}
		if published, err = c.ledger.Seal(ctx, sample.FollowsUp); err != nil {
			return evidence.Undecided, err
		}
	}
	if evidence.Disowned(a, &published.Seal, sample.Lane) {
		return evidence.NotReplayable, nil
	}
	return evidence.DeadlinePassed, nil
}
