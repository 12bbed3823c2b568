package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// challengesCmd lists an epoch's challenges. A challenge is one sampled request or byte, with the checkers'
// votes on whether the declared model gives the same answer.
type challengesCmd struct {
	ClientFlags
	Epoch uint64 `required:"" placeholder:"N" help:"The epoch, from 1."`
	OutputFlags
}

type challengeRow struct {
	Epoch   uint64            `json:"epoch"`
	Index   int               `json:"index"`
	By      string            `json:"by"` // request, byte, credit, work or follow-up
	Link    string            `json:"link"`
	Model   string            `json:"model"` // the one that two checkers name; empty until then, and for idle work
	Verdict string            `json:"verdict"`
	Reason  string            `json:"reason"`
	Votes   map[string]string `json:"votes"` // by checker

	FollowsUp  uint64            `json:"follows_up,omitempty"`  // the epoch whose traffic a follow-up is from
	FirstVotes map[string]string `json:"first_votes,omitempty"` // of checkers that later gave the challenge up
}

func (c challengesCmd) Run(ctx context.Context) error {
	if c.Epoch == 0 {
		return errEpochZero
	}
	self, err := c.Self()
	if err != nil {
		return err
	}
	client := ledger.New(self)
	bundle, err := client.Bundle(ctx, c.Epoch)
	if errors.Is(err, quorum.ErrNotYet) { // an epoch that is published but not drawn has no challenges yet
		bundle = new(evidence.Bundle)
		_, err = client.Seal(ctx, c.Epoch)
	}
	if err != nil {
		return fmt.Errorf("epoch %d: %w", c.Epoch, err)
	}
	var rows []challengeRow
	var samples []wire.Sample
	if len(bundle.Challenges) > 0 {
		if samples, err = bundle.Draw.Samples(self.Accord(), &bundle.Published.Seal); err != nil {
			return err
		}
	}
	for i, challenge := range bundle.Challenges {
		verdict := challenge.Verdict()
		row := challengeRow{
			Epoch: c.Epoch, Index: i, By: evidence.DrawnBy(samples[i]).String(), Link: samples[i].Lane.Tap,
			FollowsUp: samples[i].FollowsUp,
			Model:     challenge.Model(self.Accord()), Verdict: verdict.Outcome().String(), Reason: verdict.String(),
			Votes: map[string]string{}, FirstVotes: map[string]string{},
		}
		for _, vote := range challenge.Votes {
			row.Votes[vote.Signer] = vote.Reason.Outcome().String()
		}
		for _, vote := range challenge.FirstVotes {
			row.FirstVotes[vote.Signer] = vote.Reason.Outcome().String()
		}
		rows = append(rows, row)
	}
	return PrintRows(c.OutputFlags, rows, "INDEX\tBY\tLINK\tMODEL\tVERDICT\tREASON\tVOTES", func(r challengeRow) string {
		var votes []string
		for _, checker := range slices.Sorted(maps.Keys(r.Votes)) {
			vote := r.Votes[checker]
			if first := r.FirstVotes[checker]; first != "" {
				vote += " (at first " + first + ")"
			}
			votes = append(votes, checker+": "+vote)
		}
		if r.FollowsUp > 0 {
			r.By += fmt.Sprint(" of ", r.FollowsUp)
		}
		return fmt.Sprintf("%d\t%s\t%s\t%s\t%s\t%s\t%s",
			r.Index, r.By, r.Link, cmp.Or(r.Model, "-"), r.Verdict, r.Reason, strings.Join(votes, ", "))
	})
}
