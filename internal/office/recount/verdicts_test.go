package recount

import (
	"errors"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestACountWithEveryVoteIsFetchedAgainOnceItsMatchesAreCertified(t *testing.T) {
	voted := evidence.Summary{Drawn: true, Reveals: 1, Participation: []evidence.Participation{{Votes: 1}, {Votes: 1}}}
	voted.ByRequest.Challenges = 1
	certified := voted
	certified.ByRequest.Match = 1
	if extentOf(&voted).covers(extentOf(&certified)) {
		t.Error("a count with a pending challenge passes for one with its verdict")
	}
}

func TestTheStatementsOfCasesAreTakenOnlyBesideAQuorum(t *testing.T) {
	question := &evidence.Question{Items: []evidence.CaseItem{{Cause: "mismatch"}}}
	listed := func() *listing { return &listing{replica: "replica-0", cursor: 7, incidents: []wire.Fact{question}} }
	alone, together := new(Reading), new(Reading)
	alone.deriveFindings(new(Reading), []*listing{listed()}, 2)
	if alone.Cases.Has(question) || alone.cursors["replica-0"] != 0 {
		t.Error("one replica's statement was taken, or will not be listed again")
	}
	together.deriveFindings(alone, []*listing{listed(), {replica: "replica-1"}}, 2)
	if !together.Cases.Has(question) {
		t.Error("a quorum's statement was not taken")
	}
}

func TestAnEpochThatWasLostWhileItWasOpenIsAHoleAndKeepsItsViolation(t *testing.T) {
	r, archived := new(Reading), wire.Hash{1}
	r.Epochs = []*evidence.Summary{
		{Epoch: 1, Drawn: true}, // Only one replica lists it, so it is not final.
		{Epoch: 2, Drawn: true, ByRequest: evidence.Verdicts{Challenges: 3, Mismatch: 1}},
		{Epoch: 3, Unverified: true},
		{Epoch: 4, Drawn: true, Bundle: archived},
	}
	for _, e := range r.Epochs {
		r.Observed.Timeline = append(r.Observed.Timeline, &evidence.Timesheet{Epoch: e.Epoch, Certified: true})
	}
	r.completeEpochs()
	if !slices.Equal(r.Holes(), []uint64{2, 3}) || !r.Epoch(2).Closed() || r.Violations() != 1 {
		t.Errorf("the holes are %v, and the lost epoch has %+v", r.Holes(), r.Epoch(2).Verdicts())
	}
}

func TestALateVoteThatIsListedWithoutAMajorityReopensItsEpoch(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		serve(t, c, func(f *fake) { f.late = [][]byte{wire.Marshal(&f.bundle.Challenges[0].Votes[2])} })
		r := NewReader(c.Self("office-0"), "")
		r.orSaved(t.Context(), new(Reading), errors.New("no majority"))
		if !r.cache.isReopened(1) {
			t.Error("the vote was passed over")
		}
	})
}
