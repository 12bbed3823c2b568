package recount

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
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
