package recount

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/standing"
)

// This file gathers the evidence that the links were being recorded, which [standing.AssessCoverage] judges.
// That evidence is called observations: the epochs' timesheets ([evidence.Timesheet]), the replicas' watches of the
// epochs that have none yet, and the checkers' probe reports ([evidence.ProbeReport]).

// Observed is the evidence for the coverage claim, merged from the replicas' listings.
type Observed struct {
	Timeline standing.Timeline
	Reports  []*evidence.ProbeReport // the latest version of each
	At       time.Time               // when they were listed
	Skipped  uint64                  // how many of the first epochs' observations are left out
	Omitted  evidence.Omission       // any later ones that are

	cursors map[string]uint64 // for each replica, where the next listing of observations resumes
	trouble error             // why the open epoch may be missing or out of date, or nil
}

// observe returns the last observations, merged with all that have been written since.
func (r *Reader) observe(ctx context.Context, last Observed) (Observed, error) {
	in := ledger.EpochRange{Skip: max(last.Skipped, last.Omitted.Last)}
	all := &relisting{began: time.Now(), timed: in.Skip}
	if n := countTimed(last.Timeline); n > 0 {
		all.timed = max(in.Skip, last.Timeline[n-1].Epoch)
	}
	listings, err := r.survey(ctx, func(ctx context.Context, l *listing) (err error) {
		replica := r.ledger.Pinned(l.replica)
		l.cursor, l.whole, err = replica.AddObservations(ctx, &l.observations, in, last.cursors[l.replica], all.mustGoOn)
		all.note(l)
		if !l.whole && err == nil { // Its watches come only at the end.
			present := ledger.EpochRange{Skip: all.lastTimed()}
			_, _, err = replica.AddObservations(ctx, &l.observations, present, 0, func() bool { return true })
		}
		return err
	})
	if err != nil {
		return last, err
	}
	o := last
	o.trouble = nil
	if len(listings) < r.quorum() {
		o.trouble = fmt.Errorf("only %d of the %d replicas reported on the links", len(listings), len(r.replicas))
		if len(last.Timeline) > 0 { // So few watches could leave out an outage that it has.
			return o, nil
		}
	}
	o.At, o.cursors = time.Now(), map[string]uint64{}
	maps.Copy(o.cursors, last.cursors)
	for _, l := range listings {
		o.cursors[l.replica] = l.cursor
	}
	o.mergeLatest(r.self.Accord(), listings)
	return o, nil
}

// mergeLatest is like merge, for listings that reach the present. Their watches give the epochs with no timesheet yet.
func (o *Observed) mergeLatest(a *wire.Accord, listings []*listing) {
	var watches []*evidence.Watch
	for _, l := range listings {
		// Another replica's watch could be an old version.
		watches = append(watches, slices.DeleteFunc(l.observations.Watches,
			func(w *evidence.Watch) bool { return w.Signer != l.replica })...)
	}
	o.merge(listings)
	o.Timeline = o.Timeline.With(a, watches)
}

// observeEarlier returns o with the observations of up to n more of the epochs before it.
func (r *Reader) observeEarlier(ctx context.Context, o Observed, n uint64) (Observed, error) {
	epochs := ledger.EpochRange{Skip: o.Skipped - min(n, o.Skipped), Through: o.Skipped}
	listings, err := r.survey(ctx, func(ctx context.Context, l *listing) (err error) {
		l.observations, _, err = r.ledger.Pinned(l.replica).Observations(ctx, epochs, 0)
		return err
	})
	if err != nil {
		return o, err
	}
	if len(listings) < r.quorum() { // They will not be listed again.
		return o, fmt.Errorf("only %d of the %d replicas answered", len(listings), len(r.replicas))
	}
	earlier := Observed{Skipped: epochs.Skip, Omitted: o.Omitted}
	earlier.merge(listings)
	if countTimed(o.Timeline) > 0 { // Timesheets are certified in order, so any that are missing are lost.
		earlier.bridgeTo(o.Timeline[0])
	}
	if earlier.Timeline.At(epochs.Through) == nil {
		return o, fmt.Errorf("the replicas have not certified the timesheet of epoch %d yet: try again soon", epochs.Through)
	}
	o.Skipped, o.Timeline, o.Reports = epochs.Skip, slices.Concat(earlier.Timeline, o.Timeline),
		slices.Concat(earlier.Reports, o.Reports)
	return o, nil
}

// merge adds the listings' timesheets and reports, and drops the timesheets after the last certified. It changes no
// list, because earlier readings share them.
func (o *Observed) merge(listings []*listing) {
	sheets, fresh := map[uint64]*evidence.Timesheet{}, []*evidence.ProbeReport{}
	for _, l := range listings {
		fresh = append(fresh, l.observations.Reports...)
		for _, t := range l.observations.Timesheets {
			sheets[t.Epoch] = t
		}
	}
	old, certified := o.Timeline, 0
	for certified < len(old) && old[certified].Certified {
		certified++
	}
	o.Timeline = slices.Clone(old[:certified])
	for _, t := range old[certified:countTimed(old)] {
		sheets[t.Epoch] = cmp.Or(sheets[t.Epoch], t)
	}
	for _, epoch := range slices.Sorted(maps.Keys(sheets)) {
		if epoch >= o.next() && (epoch < o.Omitted.First || epoch > o.Omitted.Last) {
			o.bridgeTo(sheets[epoch])
			o.Timeline = append(o.Timeline, sheets[epoch])
		}
	}
	o.Reports = latest(o.Reports, fresh)
}

// next returns the epoch whose timesheet would extend the timeline.
func (o *Observed) next() uint64 {
	next := o.Skipped + 1
	if n := len(o.Timeline); n > 0 {
		next = o.Timeline[n-1].Epoch + 1
	}
	if next == o.Omitted.First {
		return o.Omitted.Last + 1
	}
	return next
}

// latest returns a new list of the old reports and then the fresh ones, with only the highest version of each.
func latest(old, fresh []*evidence.ProbeReport) []*evidence.ProbeReport {
	type id struct {
		signer     string
		epoch, run uint64
	}
	identify := func(r *evidence.ProbeReport) id { return id{r.Signer, r.Epoch, r.Run} }
	best := make(map[id]*evidence.ProbeReport, len(fresh))
	oldest := uint64(math.MaxUint64)
	for _, r := range fresh {
		oldest = min(oldest, r.Epoch)
		if b := best[identify(r)]; b == nil || r.Version > b.Version {
			best[identify(r)] = r
		}
	}
	untouched := 0 // Years of reports are left as they are.
	for untouched < len(old) && old[untouched].Epoch < oldest {
		untouched++
	}
	for _, r := range old[untouched:] {
		if b := best[identify(r)]; b != nil && r.Version >= b.Version {
			best[identify(r)] = r
		}
	}
	all := slices.Concat(old, fresh)
	rest := slices.DeleteFunc(all[untouched:], func(r *evidence.ProbeReport) bool {
		return cmp.Or(best[identify(r)], r) != r
	})
	return all[:untouched+len(rest)]
}

// Timeline returns the timeline up to the present. While the reading is fresh, that is when the observations were
// listed. Once it is stale, the time since then shows as not recorded.
func (r *Reading) Timeline() standing.Timeline {
	if r.Testified || time.Since(r.Observed.At) <= StaleAfter || time.Since(r.Complete) <= StaleAfter {
		return r.Observed.Timeline
	}
	return r.Observed.Timeline.Unseen(time.Since(r.Observed.At))
}

// Age returns how long before the reading began an epoch was cut.
func (r *Reading) Age(epoch uint64) time.Duration {
	return max(r.Observed.Timeline.Age(epoch)+r.Read.Sub(cmp.Or(r.Observed.At, r.Read)), 0)
}

// probes returns the function for [standing.Evidence.Probes].
func (r *Reading) probes(a *wire.Accord) func(first, last uint64) uint64 {
	return func(first, last uint64) uint64 {
		return standing.ProbesIn(a, r.Observed.Reports, r.Epochs[first-r.Range.Skip-1:last-r.Range.Skip])
	}
}
