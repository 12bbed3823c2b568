package evidence_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/evidencetest"
)

var trace = evidence.Trace{Salt: wire.Salt{1}, State: wire.Hash{2}}

// taggedVotes returns three honest votes for a match. They are not signed yet.
func taggedVotes(p *evidencetest.Parties) (votes []evidence.Vote) {
	for _, checker := range p.Accord.Checkers() {
		votes = append(votes, evidence.Vote{Epoch: 1, Index: 7, Reason: evidence.Replayed, Tags: trace.Tags(p.Accord, 1, 7, checker), Signed: wire.Signed{Signer: checker}})
	}
	return votes
}

func TestOnlyAReplayGivesTheTagThatTheOthersExpect(t *testing.T) {
	p := evidencetest.New(t)
	guess := evidence.Trace{Salt: trace.Salt} // the salt is in the opening
	for name, c := range map[string]struct {
		change func(v []evidence.Vote)
		lazy   bool // whether checker-2 is named; nobody else may be
	}{
		"all replay": {func([]evidence.Vote) {}, false},
		"nobody has a trace": {func(v []evidence.Vote) {
			v[0].Tags, v[1].Tags, v[2].Tags = evidence.Tags{}, evidence.Tags{}, evidence.Tags{}
		}, false},
		"it gives no tags":                {func(v []evidence.Vote) { v[2].Tags = evidence.Tags{} }, true},
		"it guesses the trace":            {func(v []evidence.Vote) { v[2].Tags = guess.Tags(p.Accord, 1, 7, "checker-2") }, true},
		"it copies what the others await": {func(v []evidence.Vote) { v[2].Tags = v[0].Tags }, true},
		"it copies another's tag":         {func(v []evidence.Vote) { v[2].Tags[2] = v[0].Tags[0] }, true},
		"it reuses another challenge's":   {func(v []evidence.Vote) { v[2].Tags = trace.Tags(p.Accord, 1, 8, "checker-2") }, true},
		"it replays and slanders both":    {func(v []evidence.Vote) { v[2].Tags[0], v[2].Tags[1] = evidence.Tag{1}, evidence.Tag{1} }, false},
		"it dissents":                     {func(v []evidence.Vote) { v[2].Reason, v[2].Tags = evidence.TextDiffers, evidence.Tags{} }, false},
	} {
		votes := taggedVotes(p)
		c.change(votes)
		if got := evidence.LazyVoters(votes); slices.Equal(got, []string{"checker-2"}) != c.lazy || len(got) > 0 != c.lazy {
			t.Errorf("%s: named %v", name, got)
		}
		if got := evidence.LazyVoters(votes[1:]); got != nil {
			t.Errorf("%s: one checker's word named %v", name, got)
		}
	}
}

func TestAReplicaCannotCallAnHonestCheckerLazy(t *testing.T) {
	p := evidencetest.New(t)
	for want, change := range map[string]func(f *evidence.Finding){
		"":                        func(*evidence.Finding) {},
		"do not give":             func(f *evidence.Finding) { f.Subject = "checker-0" },
		"do not give this":        func(f *evidence.Finding) { f.Votes = f.Votes[1:] },
		"lacks a valid signature": func(f *evidence.Finding) { f.Votes[2].Tags[2][0]++ },
		"repeated":                func(f *evidence.Finding) { f.Votes[1] = f.Votes[0] },
		"different challenges":    func(f *evidence.Finding) { f.Votes[2].Index++; p.Sign(&f.Votes[2], "checker-2") },
	} {
		votes := taggedVotes(p)
		votes[2].Tags = evidence.Tags{}
		for i := range votes {
			p.Sign(&votes[i], votes[i].Signer)
		}
		f := voted(p, votes)
		change(f)
		if err := f.Verify(p.Accord); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
