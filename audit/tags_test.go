package audit_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/audit"
)

var trace = audit.Trace{Salt: audit.Salt{1}, State: audit.Hash{2}}

// taggedVotes returns three honest votes for a match. They are not signed yet.
func (p *parties) taggedVotes() (votes []audit.Vote) {
	for _, checker := range p.Accord.Names(audit.Checker) {
		votes = append(votes, audit.Vote{Epoch: 1, Index: 7, Reason: audit.Replayed, Tags: trace.Tags(p.Accord, 1, 7, checker), Signed: audit.Signed{Signer: checker}})
	}
	return votes
}

func TestOnlyAReplayGivesTheTagThatTheOthersExpect(t *testing.T) {
	p := newParties(t)
	guess := audit.Trace{Salt: trace.Salt} // the salt is in the opening
	for name, c := range map[string]struct {
		change func(v []audit.Vote)
		lazy   bool // whether checker-2 is named; nobody else may be
	}{
		"all replay":                      {func([]audit.Vote) {}, false},
		"nobody has a trace":              {func(v []audit.Vote) { v[0].Tags, v[1].Tags, v[2].Tags = audit.Tags{}, audit.Tags{}, audit.Tags{} }, false},
		"it gives no tags":                {func(v []audit.Vote) { v[2].Tags = audit.Tags{} }, true},
		"it guesses the trace":            {func(v []audit.Vote) { v[2].Tags = guess.Tags(p.Accord, 1, 7, "checker-2") }, true},
		"it copies what the others await": {func(v []audit.Vote) { v[2].Tags = v[0].Tags }, true},
		"it copies another's tag":         {func(v []audit.Vote) { v[2].Tags[2] = v[0].Tags[0] }, true},
		"it reuses another challenge's":   {func(v []audit.Vote) { v[2].Tags = trace.Tags(p.Accord, 1, 8, "checker-2") }, true},
		"it replays and slanders both":    {func(v []audit.Vote) { v[2].Tags[0], v[2].Tags[1] = audit.Tag{1}, audit.Tag{1} }, false},
		"it dissents":                     {func(v []audit.Vote) { v[2].Reason, v[2].Tags = audit.TextDiffers, audit.Tags{} }, false},
	} {
		votes := p.taggedVotes()
		c.change(votes)
		if got := audit.LazyVoters(votes); slices.Equal(got, []string{"checker-2"}) != c.lazy || len(got) > 0 != c.lazy {
			t.Errorf("%s: named %v", name, got)
		}
		if got := audit.LazyVoters(votes[1:]); got != nil {
			t.Errorf("%s: one checker's word named %v", name, got)
		}
	}
}

func TestAReplicaCannotCallAnHonestCheckerLazy(t *testing.T) {
	p := newParties(t)
	for want, change := range map[string]func(f *audit.Finding){
		"":                        func(*audit.Finding) {},
		"do not give":             func(f *audit.Finding) { f.Subject = "checker-0" },
		"do not give this":        func(f *audit.Finding) { f.Votes = f.Votes[1:] },
		"lacks a valid signature": func(f *audit.Finding) { f.Votes[2].Tags[2][0]++ },
		"repeated":                func(f *audit.Finding) { f.Votes[1] = f.Votes[0] },
		"different challenges":    func(f *audit.Finding) { f.Votes[2].Index++; p.Sign(&f.Votes[2], "checker-2") },
	} {
		votes := p.taggedVotes()
		votes[2].Tags = audit.Tags{}
		for i := range votes {
			p.Sign(&votes[i], votes[i].Signer)
		}
		f := p.voted(votes)
		change(f)
		if err := f.Verify(p.Accord); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
