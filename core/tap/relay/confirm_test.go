package relay

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
)

func TestARevealThatAMajorityHasLostIsTakenAgain(t *testing.T) {
	var has wire.ChallengeSet
	has.Add(0)
	d := &draw{Challenges: new(quorum.Challenges), taken: slices.Clone(has)}
	d.Samples = slices.Grow(d.Samples, 1)[:1]
	for i, step := range []struct {
		sets []wire.ChallengeSet
		done bool
	}{
		{[]wire.ChallengeSet{has, has, has, nil}, true},
		{[]wire.ChallengeSet{has, has, nil, nil}, true}, // one lags, and one lies
		{[]wire.ChallengeSet{has, nil, nil, nil}, false},
	} {
		d.confirm(step.sets, 3)
		if d.revealed.Has(0) != step.done || d.taken.Has(0) != step.done {
			t.Errorf("after step %d it is revealed: %v, and taken: %v", i, d.revealed.Has(0), d.taken.Has(0))
		}
	}
}
