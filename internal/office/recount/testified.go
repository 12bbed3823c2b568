package recount

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file makes a reading with no network, from a majority's testimonies in place of their listings. Whoever gathered
// the testimonies is not trusted, and may be in league with one replica.

// A witnessed listing is what one testimony lists.
type witnessed struct {
	*evidence.Testimony
	*listing
	roster evidence.Roster // the latest that the replica had, or nil
}

// A factPool verifies each fact once, although every testimony lists it. It is safe for concurrent use.
type factPool struct{ verified sync.Map }

// witness verifies a testimony and its facts, which are given in its order.
func (p *factPool) witness(a *wire.Accord, t *evidence.Testimony, encoded [][]byte) (witnessed, error) {
	w := witnessed{Testimony: t, listing: &listing{replica: t.Signer}}
	if err := t.Verify(a); err != nil {
		return w, err
	}
	if t.Amendments > a.AmendmentCount() {
		return w, fmt.Errorf("amendment %d is left out", a.AmendmentCount()+1)
	}
	facts := make([]wire.Fact, len(encoded))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, data := range encoded {
		group.Go(func() (err error) {
			facts[i], err = p.parse(a, t.Facts[i], data)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return w, err
	}
	for _, f := range facts {
		if s, ok := f.(*evidence.Summary); ok {
			w.epochs = append(w.epochs, *s)
			if next := t.Skip + uint64(len(w.epochs)); s.Epoch != next {
				return w, fmt.Errorf("%s lacks the record of epoch %d, which the period needs", t.Signer, next)
			}
		}
		if n, ok := f.(*evidence.RosterNotice); ok {
			w.roster = n.Roster
		}
		w.observations.Add(f)
		if ledger.IsIncident(f) {
			w.incidents = append(w.incidents, f)
		}
	}
	if t.Skip+uint64(len(w.epochs)) != t.LastSummary() {
		return w, fmt.Errorf("the summaries do not end with epoch %d", t.LastSummary())
	}
	return w, nil
}

func (p *factPool) parse(a *wire.Accord, hash wire.Hash, data []byte) (wire.Fact, error) {
	f, err := evidence.ParseFact(data)
	if _, verified := p.verified.Load(hash); err != nil || verified {
		return f, err
	}
	if err := f.Verify(a); err != nil {
		return nil, err
	}
	p.verified.Store(hash, nil)
	return f, nil
}

// A testified ledger is what a majority's testimonies say together.
type testified struct {
	evidence.Scope
	sealed   uint64 // the last epoch that a majority of them reach
	archived uint64 // the last that two say is archived
	listings []*listing
	rosters  []evidence.Roster
	hints    [][]hint // for each epoch after Skip
}

// agree puts some testimonies together, up to the last epoch that a majority of them reach. Beyond that, an old honest
// testimony could make up the number for a liar, who has left a finding or a failure out of a fresh one.
func agree(a *wire.Accord, all []witnessed) (*testified, error) {
	slices.SortFunc(all, func(x, y witnessed) int { return strings.Compare(x.Signer, y.Signer) })
	var sealed, archived []uint64
	signers := map[string]bool{}
	for _, w := range all {
		if w.Scope != all[0].Scope || signers[w.Signer] {
			return nil, errors.New("the testimonies are repeated, or about different epochs")
		}
		sealed, archived, signers[w.Signer] = append(sealed, w.Sealed), append(archived, w.Archived), true
	}
	if len(all) < a.Majority() {
		return nil, fmt.Errorf("%d replicas have testified, and %d must", len(all), a.Majority())
	}
	slices.Sort(sealed)
	slices.Sort(archived)
	t := &testified{Scope: all[0].Scope, sealed: sealed[len(all)-a.Majority()], archived: archived[len(all)-2]}
	if t.Skip > t.archived || t.Unobserved > t.Skip { // Overdue verdicts leave every later period unconfirmed.
		return nil, fmt.Errorf("epoch %d is left out, although the period needs it", max(t.Skip, t.Unobserved))
	}
	for _, w := range all {
		w.observations.Timesheets = slices.DeleteFunc(w.observations.Timesheets,
			func(s *evidence.Timesheet) bool { return s.Epoch > t.sealed })
		w.observations.Watches = slices.DeleteFunc(w.observations.Watches,
			func(s *evidence.Watch) bool { return s.Epoch > t.sealed+1 })
		w.epochs = slices.DeleteFunc(w.epochs, func(s evidence.Summary) bool { return s.Epoch > t.sealed })
		t.listings = append(t.listings, w.listing)
		if w.roster != nil {
			t.rosters = append(t.rosters, w.roster)
		}
	}
	t.hints = hintsIn(t.listings)
	return t, nil
}

// checkScope returns an error if the exporter had the replicas testify to less than a period needs.
func (t *testified) checkScope(d *Dossier) error {
	var lacks uint64
	period := d.period()
	switch timesheets, verdicts := d.Reading.Timeline().Needs(d.Accord, period); {
	case t.Omitted.First > 0 && (d.To.IsZero() || d.To.UnixMicro() > t.Omitted.AfterMicro):
		lacks = t.Omitted.First
	case t.Through > 0 && (!period.Ended || period.Last > t.Through):
		lacks = t.Through + 1
	case t.Skip >= verdicts || t.Unobserved >= timesheets:
		lacks = t.Skip
	default:
		return nil
	}
	return fmt.Errorf("epoch %d is left out, although the period needs it", lacks)
}

// reading returns the reading, given each epoch's count from its own evidence.
func (t *testified) reading(a *wire.Accord, counts []*evidence.Summary) (*Reading, error) {
	for i, hints := range t.hints {
		switch count := counts[i]; {
		case count == nil:
			return nil, fmt.Errorf("epoch %d is left out", hints[0].Epoch)
		case slices.ContainsFunc(hints, func(h hint) bool { return h.Root != count.Root }):
			return nil, fmt.Errorf("epoch %d has two roots", count.Epoch)
		case !extentOf(count).covers(claimedBy(2, hints)):
			return nil, fmt.Errorf("some of the votes or reveals of epoch %d are left out", count.Epoch)
		case count.Closed() && count.Epoch <= t.archived:
			for k, h := range hints { // Reports print the hash, so two replicas must agree on it.
				if slices.ContainsFunc(hints[:k], func(other hint) bool { return other.Bundle == h.Bundle }) {
					count.Bundle = cmp.Or(count.Bundle, h.Bundle)
				}
			}
		}
	}
	r := &Reading{Range: ledger.EpochRange{Skip: t.Skip, Through: t.Through}, Epochs: counts, Testified: true}
	r.Observed.Skipped, r.Observed.Omitted = t.Unobserved, t.Omitted
	r.Observed.mergeLatest(a, t.listings)
	if len(r.Observed.Timeline) == 0 {
		return nil, errors.New("the replicas have not yet reported on any time")
	}
	for _, sheet := range r.Observed.Timeline[:countTimed(r.Observed.Timeline)] {
		if !sheet.Certified {
			return nil, fmt.Errorf("the timesheet of epoch %d is left out", sheet.Epoch)
		}
	}
	r.Read = r.Observed.Timeline[len(r.Observed.Timeline)-1].End
	r.Complete, r.Observed.At = r.Read, r.Read
	if err := r.checkChain(0); err != nil {
		return nil, err
	}
	r.completeEpochs()
	dropUnvouched(a, new(evidence.Vouching), t.listings)
	r.deriveFindings(new(Reading), t.listings, a.Majority())
	r.undated = slices.DeleteFunc(r.undated, t.onlySeemsUndated)
	return r, nil
}

// onlySeemsUndated reports whether an incident from before the dossier's epochs is in just one testimony. That is a
// liar's, who has left out its date: the others have left out both, and would list one that truly had none.
func (t *testified) onlySeemsUndated(f *evidence.Finding) bool {
	if f.Epoch > t.Skip || f.Cause.NeedsExhibit() {
		return false
	}
	witnesses := 0
	for _, l := range t.listings {
		if slices.ContainsFunc(l.incidents, func(listed wire.Fact) bool {
			in := evidence.IncidentOf(listed)
			return in != nil && in.Topic == f.Topic()
		}) {
			witnesses++
		}
	}
	return witnesses < 2
}
