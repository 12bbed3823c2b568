package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/internal/sleep"
)

// A finding needs two replicas' signatures. This file has the task by which a replica adds its signature to another's
// draft, or signs a draft that is missing. rules/drafts.go has the protocol, and rules/confirm.go the conditions.

// secondFindings is the task that compares the drafts with what this replica has seen for itself.
func (r *replica) secondFindings(ctx context.Context, state rules.State) error {
	if err := r.copyLedger(); err != nil {
		return err
	}
	state.Saved, state.Unattended, state.Unrecorded = r.evidence.view(), r.stopwatch.Unattended, r.stopwatch.Unrecorded
	hunches := r.observer.Follow(state, time.Since(r.started), &r.savedCounts)
	review := r.evidence.drafts.Review(state, r.self.Name, &r.observer, hunches)
	if len(review.Drop.DeletePrefix) > 0 {
		if err := r.changeEvidence(func(rules.State) kv.Txn { return review.Drop }); err != nil {
			return err
		}
	}
	if len(review.Second)+len(review.Draft) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	// A finding may have been made long ago, while this replica was away. It must not be made again with today's date.
	if err := r.copyPeers(ctx); err != nil {
		return err
	}
	return errors.Join(r.draft(ctx, review.Draft), r.second(ctx, review.Second...))
}

// withFindingsSaved returns the latest state, once the saved evidence has every finding that is in its ledger.
func (r *replica) withFindingsSaved() (rules.State, error) {
	state := r.local()
	err := r.copyLedger()
	state.Saved = r.evidence.view()
	return state, err
}

// draft signs and saves the drafts whose findings are still missing. One that takes the place of a suggestion also goes into
// the ledger, where the other replicas see it sooner.
func (r *replica) draft(ctx context.Context, drafts []*audit.Finding) error {
	state, err := r.withFindingsSaved()
	if err != nil || len(drafts) == 0 {
		return err
	}
	var signed [][]byte
	var txns []kv.Txn
	for _, f := range drafts {
		if state.HasSaved(f.Key()) {
			continue
		}
		r.sign(f)
		signed = append(signed, audit.Marshal(f))
		if _, suggested := state.View.Get(f.Key()); suggested {
			txns = append(txns, state.Publish(f))
		}
	}
	saving := r.changeEvidence(func(latest rules.State) kv.Txn { return latest.SaveDrafts(signed...) })
	return errors.Join(saving, r.commit(ctx, txns...))
}

// second signs the drafts whose findings are still missing. It tries the ledger first, so that replicas which second the same
// finding agree on one version. Only when the ledger has gone on without a finding for a while does it save its own.
func (r *replica) second(ctx context.Context, drafts ...*audit.Finding) error {
	state, err := r.withFindingsSaved()
	if err != nil || len(drafts) == 0 {
		return err
	}
	var made []*audit.Finding
	var txns []kv.Txn
	for _, draft := range drafts {
		if !state.HasSaved(draft.Key()) && r.observer.Confirms(state, draft) {
			f := draft.Seconding()
			r.sign(f)
			made, txns = append(made, f), append(txns, state.Publish(f))
		}
	}
	err = errors.Join(r.commit(ctx, txns...), r.copyLedger())
	state = r.local()
	for _, f := range made {
		if !state.HasSaved(f.Key()) && !r.evidence.longRefused(f.Key(), state.Now()) {
			continue
		}
		r.evidence.refused.Delete(f.Key())
		if !state.HasSaved(f.Key()) {
			err = errors.Join(err, r.addEvidence([][]byte{audit.Marshal(f)}))
		}
	}
	return errors.Join(err, r.syncEvidence())
}

// secondingLimit is how long a reader's call waits for drafts to become findings.
const secondingLimit = time.Second

// awaitSeconding waits briefly for the drafts that are about to be seconded, so that a reader who has seen an epoch
// usually sees its findings too.
func (r *replica) awaitSeconding(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, secondingLimit)
	defer cancel()
	awaited := r.evidence.drafts.Unfinished(r.local())
	for len(awaited) > 0 && r.halted() == nil && sleep.For(ctx, rules.TickEvery/10) {
		if err := r.copyLedger(); err != nil {
			return err
		}
		unfinished := r.evidence.drafts.Unfinished(r.local())
		awaited = slices.DeleteFunc(awaited, func(key string) bool { return !slices.Contains(unfinished, key) })
	}
	return nil
}
