package recount

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// dropUnvouched removes from the listings what rests on a replaced key, unless two replicas have listed it: see [evidence.Vouching].
// A reading from less than a quorum keeps all, so that it hides no finding.
func dropUnvouched(a *wire.Accord, vouching *evidence.Vouching, listings []*listing) {
	if a.AmendmentCount() == 0 || a.Overlap() < 2 || len(listings) < a.Majority() {
		return
	}
	parts := map[wire.Fact][]wire.Hash{}
	offer := func(l *listing, f wire.Fact) {
		parts[f] = evidence.RestsOnReplacedKeys(a, math.MaxUint64, f)
		vouching.Offer(l.replica, parts[f])
	}
	for _, l := range listings {
		for _, f := range l.incidents {
			offer(l, f)
		}
	}
	for _, l := range listings {
		l.incidents = slices.DeleteFunc(l.incidents, func(f wire.Fact) bool { return !vouching.Offer(l.replica, parts[f]) })
	}
}

// deriveFindings gives r the incidents and cases of the last reading and of every listing, and then the findings that
// follow from those and from its epochs. It passes over what only one replica has measured, of which a liar could list any amount.
func (r *Reading) deriveFindings(last *Reading, listings []*listing, quorum int) {
	r.incidents, r.cursors, r.scarce = last.incidents, map[string]uint64{}, map[string]bool{}
	maps.Copy(r.cursors, last.cursors)
	maps.Copy(r.scarce, last.scarce)
	r.Cases = last.Cases
	for _, l := range listings {
		if len(listings) >= quorum { // A statement can lessen guilt, so it waits to be listed again, beside a quorum.
			r.Cases, r.cursors[l.replica] = r.Cases.With(l.incidents...), l.cursor
		}
		l.incidents = slices.DeleteFunc(l.incidents, func(f wire.Fact) bool {
			_, ofCase := f.(evidence.CaseFact)
			in := evidence.IncidentOf(f)
			return ofCase || in != nil && !in.Corroborated()
		})
		r.incidents = r.incidents.With(l.incidents...)
	}
	r.Findings, r.undated = evidence.Findings(r.incidents, r.Epochs), r.incidents.Undated()
	if t := r.Observed.Timeline; len(t) > 0 && t[len(t)-1].Epoch < r.Last() { // It no longer tells the time.
		r.listConcealment(time.Time{})
	} else if len(t) > 0 {
		r.listConcealment(t[len(t)-1].End.Add(-StaleAfter))
	}

	holders := map[string]int{}
	for _, l := range listings {
		whole := map[string]bool{} // for each key, whether this replica listed all that the reading has
		for _, f := range l.incidents {
			listed := evidence.IncidentOf(f)
			whole[f.Key()] = listed == nil || listed.With(evidence.IncidentOf(r.incidents.Get(f.Key()))) == listed
		}
		for key := range whole {
			if r.incidents.Get(key) != last.incidents.Get(key) {
				r.scarce[key] = true
			}
			if whole[key] {
				holders[key]++
			}
		}
	}
	maps.DeleteFunc(r.scarce, func(key string, _ bool) bool { return holders[key] >= quorum })
}

// listConcealment lists any concealment that has no certified date, although it was found before the given time, or at
// any time if that is zero. Whatever keeps the replicas from agreeing must not hide a violation. It stays among the
// undated too, so that no period in which it may yet fall can pass.
func (r *Reading) listConcealment(before time.Time) {
	for _, f := range r.undated {
		overdue := f.Kind() == "concealment" && (before.IsZero() || f.Time.Before(before))
		if overdue && !slices.Contains(r.Findings, f) {
			r.Findings = append(r.Findings, f)
		}
	}
}

// spread has a majority of replicas save the facts behind a reading's findings, unless they have listed them. So once a reader
// has been shown a finding, no later reader is shown less.
func (r *Reader) spread(ctx context.Context, reading *Reading) error {
	var facts []wire.Fact
	for _, key := range slices.Sorted(maps.Keys(reading.scarce)) {
		facts = append(facts, reading.incidents.Get(key))
	}
	if len(facts) == 0 {
		return nil
	}
	if err := r.ledger.Save(ctx, facts...); err != nil {
		return fmt.Errorf("a majority of replicas may not have the newest findings yet: %w", err)
	}
	reading.scarce = nil
	return nil
}
