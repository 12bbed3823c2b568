package recount

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/standing"
)

// This file gathers the evidence that the links were being recorded, which [standing.AssessCoverage] judges.
// That evidence is called observations: the replicas' watches ([evidence.Watch]) and the checkers' probe
// reports ([evidence.ProbeReport]). The last watched moment is the latest that the watches of a majority of
// replicas cover.

// Observed is the evidence for the coverage claim, merged from the replicas' listings.
// It has only the latest version of each watch and report.
type Observed struct {
	ledger.Observations
	At      time.Time // when they were listed
	Skipped uint64    // how many of the first epochs' observations are left out

	// Skew is how far this machine's clock is ahead of the replicas' clocks. It is 0 unless the clocks
	// have been seen to differ.
	Skew time.Duration

	cursors map[string]uint64 // for each replica, where the next listing of observations resumes
	mark    clockMark
}

// A clockMark says that at the moment at, by this machine's clock, ledger time had not passed the value
// ledger.
//
// A mark serves to tell a skewed clock from an outage, since both make the watches look old. Suppose that
// a mark says that at 12:00:00 ledger time was at most 100 s, and a listing at 12:00:01 shows that a
// majority has watched up to 100.5 s. The last watched moment then lies between 12:00:00 and 12:00:01. If
// the replicas' clocks date that moment 11:55:01, this machine's clock is five minutes ahead of theirs.
type clockMark struct {
	ledger time.Duration
	at     time.Time
}

// observe returns the last observations, merged with all that have been written since.
func (r *Reader) observe(ctx context.Context, last Observed) (Observed, error) {
	o, err := r.observeOnce(ctx, last)
	if !last.At.IsZero() {
		return o, err
	}
	// In a first reading, watches that look old mean either an outage or a skewed clock. A short wait shows which.
	giveUp := time.Now().Add(standing.CoverageLag)
	for err == nil && !o.upToDate(r.self.Accord()) && time.Now().Before(giveUp) && sleep.For(ctx, quorum.PollHold/2) {
		o, err = r.observeOnce(ctx, o)
	}
	return o, err
}

// upToDate reports whether the last watched moment, if there is one, is close to the time of the
// listing.
func (o *Observed) upToDate(a *wire.Accord) bool {
	_, wall := standing.LastWatched(a, o.Watches)
	return wall.IsZero() || o.At.Sub(wall.Add(o.Skew)).Abs() <= standing.CoverageLag
}

// usualLag is the age that the newest watches seldom pass, if the clocks agree.
const usualLag = 2 * time.Second

// UnmeasuredSkew returns how fast this machine's clock seems to be, if that is too little for a first reading to have waited
// and measured it. A period that is counted back from now must begin that much earlier, or it may lose its first seconds.
func (o *Observed) UnmeasuredSkew(a *wire.Accord) time.Duration {
	_, wall := standing.LastWatched(a, o.Watches)
	if lag := o.At.Sub(wall.Add(o.Skew)); usualLag < lag && lag <= standing.CoverageLag {
		return lag
	}
	return 0
}

// observeOnce lists the new observations at a majority of replicas, merges them, and updates the skew.
func (r *Reader) observeOnce(ctx context.Context, last Observed) (Observed, error) {
	fresh := clockMark{at: time.Now()}
	listings, err := r.survey(ctx, func(ctx context.Context, l *listing) (err error) {
		l.observations, l.cursor, err = r.ledger.Pinned(l.replica).Observations(ctx, ledger.EpochRange{Skip: last.Skipped}, last.cursors[l.replica])
		l.at = time.Now()
		return err
	})
	if err != nil {
		return last, err
	}
	r.dropUnvouched(listings)
	o := last
	o.cursors = map[string]uint64{}
	maps.Copy(o.cursors, last.cursors)
	var news ledger.Observations
	for _, l := range listings { // in the order in which they were finished
		o.cursors[l.replica], o.At, fresh.ledger = l.cursor, l.at, max(fresh.ledger, l.observations.Time)
		news.Watches = append(news.Watches, r.othersWatches(l)...)
		news.Reports = append(news.Reports, l.observations.Reports...)
	}
	o.merge(news)
	o.compareClocks(r.self.Accord(), fresh)
	return o, nil
}

// othersWatches returns a listing's watches, less those of its own replica. The other replicas list those too, but only up to
// a quota, which a liar would not keep to.
func (r *Reader) othersWatches(l *listing) []*evidence.Watch {
	return slices.DeleteFunc(l.observations.Watches, func(w *evidence.Watch) bool { return w.Signer == l.replica && len(r.replicas) > 1 })
}

// merge adds observations. It makes new lists, because earlier readings share the old ones.
func (o *Observed) merge(news ledger.Observations) {
	type id struct {
		signer     string
		start, run uint64
	}
	o.Watches = latest(o.Watches, news.Watches, func(w *evidence.Watch) (id, int64) { return id{w.Signer, uint64(w.From), 0}, int64(w.To) })
	o.Reports = latest(o.Reports, news.Reports, func(r *evidence.ProbeReport) (id, int64) { return id{r.Signer, r.Epoch, r.Run}, int64(r.Version) })
}

// latest returns a new list of the old facts and then the fresh ones, with only the highest version of each.
func latest[T any, ID comparable](old, fresh []*T, identify func(*T) (id ID, version int64)) []*T {
	type best struct {
		fact    *T
		version int64
	}
	bests := make(map[ID]best, len(fresh))
	for _, f := range fresh {
		id, version := identify(f)
		if b, ok := bests[id]; !ok || version > b.version {
			bests[id] = best{f, version}
		}
	}
	for _, f := range old {
		id, version := identify(f)
		if b, ok := bests[id]; ok && version >= b.version {
			bests[id] = best{f, version}
		}
	}
	return slices.DeleteFunc(slices.Concat(old, fresh), func(f *T) bool {
		id, _ := identify(f)
		b, ok := bests[id]
		return ok && b.fact != f
	})
}

// compareClocks updates Skew, as described at [clockMark]. If the last watched moment is known to lie
// between o.mark and the listing, and the replicas' clocks date that moment outside those bounds, then
// Skew was wrong. The mark is replaced with fresh once it has been used, or is too old to be useful.
func (o *Observed) compareClocks(a *wire.Accord, fresh clockMark) {
	const tolerance = time.Second
	watched, wall := standing.LastWatched(a, o.Watches)
	fresh.ledger = max(fresh.ledger, watched) // Even if ledger time has gone back, old watches must not pass for new ones.
	switch {
	case o.At.Sub(o.mark.at) > standing.CoverageLag:
		o.mark = fresh
	case watched > o.mark.ledger:
		if at := wall.Add(o.Skew); at.Before(o.mark.at.Add(-tolerance)) || at.After(o.At.Add(tolerance)) {
			o.Skew = o.At.Sub(wall)
		}
		o.mark = fresh
	}
}

// coverage returns the coverage claim for the period between from and to, either of which may be zero. While the reading is fresh, a
// period with no end runs until the observations were listed. Once the reading is stale, the period runs until now, so
// that the time since the listing shows as not recorded. dated is as in [standing.CoverageEvidence].
func (r *Reading) coverage(a *wire.Accord, from, to time.Time, dated bool) standing.CoverageClaim {
	o, now := &r.Observed, time.Now()
	if now.Sub(r.Read) <= StaleAfter || now.Sub(r.Complete) <= StaleAfter {
		now = o.At
	}
	e := r.coverageEvidence(from, to, now)
	e.Dated = dated
	return standing.AssessCoverage(a, e)
}

func (r *Reading) coverageEvidence(from, to, now time.Time) standing.CoverageEvidence {
	o := &r.Observed
	return standing.CoverageEvidence{
		From: from, To: to, Now: now, Skew: o.Skew, Skipped: o.Skipped,
		Watches: o.Watches, Reports: o.Reports, Findings: r.Findings, Epochs: r.Epochs,
	}
}

// probes returns the function for [standing.Evidence.Probes].
func (r *Reading) probes(a *wire.Accord) func(first, last uint64) uint64 {
	return func(first, last uint64) uint64 {
		return standing.ProbesIn(a, r.Observed.Reports, r.Epochs[first-r.Range.Skip-1:last-r.Range.Skip])
	}
}
