package audit_test

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/audit"
)

func TestOnlyAReplicasOwnFalseStatementNamesItALiar(t *testing.T) {
	p := newParties(t)
	bundle := p.closeEpoch()
	verifies := func(f audit.Exhibit) bool {
		f.Number = 1
		p.Sign(&f, "replica-1")
		var decoded audit.Exhibit
		return audit.Unmarshal(audit.Marshal(&f), &decoded) == nil && decoded.Verify(p.Accord) == nil
	}

	honest := bundle.Published.Seal
	hiding := honest
	hiding.Cut = []audit.Entry{{Head: audit.Head{Lane: honest.Cut[0].Head.Lane}}}
	altered := hiding // by somebody else than its signer
	p.Sign(&hiding, "replica-0")

	counted, green := bundle.Count(p.Accord), bundle.Count(p.Accord)
	for _, v := range []*audit.Verdicts{&green.ByRequest, &green.ByByte} {
		v.Match, v.Mismatch = v.Match+v.Mismatch, 0
	}
	provisional := *green // a count of whatever the ledger held at the time, where a liar may have put forged votes
	counted.Bundle, green.Bundle = audit.Hash{1}, audit.Hash{1}
	p.Sign(&provisional, "replica-0")
	p.Sign(counted, "replica-0")
	p.Sign(green, "replica-0")
	votes := bundle.Miscount(green)
	if bundle.Miscount(counted) != nil || audit.SealFault(p.Accord, nil, &honest) != nil {
		t.Error("there is evidence against an honest replica")
	}

	seal := func(subject string, s audit.Seal) audit.Exhibit {
		return audit.Exhibit{Topic: audit.Topic{Cause: audit.FalseSeal, Subject: subject}, Seals: []audit.Seal{s}}
	}
	count := func(subject string, s *audit.Summary, votes ...audit.Vote) audit.Exhibit {
		return audit.Exhibit{Topic: audit.Topic{Cause: audit.Miscounted, Subject: subject}, Summary: s, Votes: votes}
	}
	for name, c := range map[string]struct {
		exhibit audit.Exhibit
		want    bool
	}{
		"a seal that hides":         {seal("replica-0", hiding), true},
		"a true seal":               {seal("replica-0", honest), false},
		"another replica's seal":    {seal("replica-2", hiding), false},
		"a seal that was altered":   {seal("replica-0", altered), false},
		"a false predecessor":       {audit.Exhibit{Topic: audit.Topic{Cause: audit.FalseSeal, Subject: "replica-0"}, Seals: []audit.Seal{hiding, honest}}, false},
		"a false count":             {count("replica-0", green, votes...), true},
		"a count that is not final": {count("replica-0", &provisional, votes...), false},
		"a true count":              {count("replica-0", counted, votes...), false},
		"another replica's count":   {count("replica-2", green, votes...), false},
		"one verdict counted twice": {count("replica-0", counted, slices.Concat(votes, votes)...), false},
		"one checker counted twice": {count("replica-0", green, votes[0], votes[0]), false},
	} {
		if got := verifies(c.exhibit); got != c.want {
			t.Errorf("%s: the exhibit verifies: %v", name, got)
		}
	}
}
