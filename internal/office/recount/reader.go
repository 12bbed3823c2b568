// Package recount reads the ledger for the console and the command line, without trusting any single
// replica for a verdict.
//
// A replica's summary of an epoch, which has that replica's count of the verdicts, is used only as a hint
// that there is something new to fetch. The reader makes its own count from the epoch's evidence bundle,
// in which it verifies every proof and vote (recount.go). Each list is requested from a majority of
// replicas and merged, so one replica cannot hide an epoch, a vote or an incident by leaving it out
// (survey.go). An archived epoch changes only if a vote comes late, so it is verified once and cached (cache.go).
//
// Start at [Reader.Next], which makes a [Reading], and [Reading.Standing], which judges it. period.go reads only
// what a period needs.
package recount

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/typed"
	"github.com/tapseal/tapseal/standing"
)

// StaleAfter is the age beyond which a complete reading is too old to show that any claim holds. A reader
// that cannot read the ledger cannot tell whether the inspection is down. So StaleAfter is no longer than
// the longest outage of the inspection that the default policy tolerates.
const StaleAfter = 10 * time.Second

// A Reading is an immutable, verified snapshot of the ledger. The zero value means that the ledger has
// not been read yet.
type Reading struct {
	Read     time.Time // when the reading began
	Complete time.Time // when the last reading began that had no Trouble, which may be this one
	Trouble  error     // why this reading may be missing something, or nil

	Testified bool // it is from a dossier, so its present is Read, and it never goes stale

	Range    ledger.EpochRange   // the epochs that are read; see period.go
	Epochs   []*evidence.Summary // those of them that are published, in order, with verdicts counted from their votes
	Archived int                 // how many of the first of Epochs are archived, and have their timesheets
	Findings []*evidence.Finding // oldest first
	Cases    evidence.Cases      // all of them, whatever the Range
	Links    []quorum.Link
	Observed Observed

	holes     []uint64 // in order: see holes.go
	mending   mending
	incidents evidence.Incidents
	undated   []*evidence.Finding
	unlisted  uint64            // Findings may lack the incidents that were over by this epoch, which is at most Range.Skip
	scarce    map[string]bool   // the keys of those incidents and exhibits that a majority of replicas may lack
	cursors   map[string]uint64 // for each replica, where the next listing of incidents resumes
}

// Last returns the number of the last epoch in the reading, or 0.
func (r *Reading) Last() uint64 { return r.Range.Skip + uint64(len(r.Epochs)) }

// Epoch returns the epoch with the given number, or nil if the reading lacks it.
func (r *Reading) Epoch(n uint64) *evidence.Summary {
	if n <= r.Range.Skip || n > r.Last() {
		return nil
	}
	return r.Epochs[n-r.Range.Skip-1]
}

// Failed returns, in order, the count of each epoch that has a failed verdict.
func (r *Reading) Failed() []*evidence.Summary {
	return slices.DeleteFunc(slices.Clone(r.Epochs), func(e *evidence.Summary) bool { return e.Failures() == 0 })
}

// A Reader makes readings. It is not safe for concurrent use.
type Reader struct {
	self     *node.Self
	ledger   *ledger.Client
	replicas []string // the names of the replicas that the reader asks
	cache    *cache
	vouching *evidence.Vouching
}

// NewReader returns a reader that asks as self, and caches what it has verified in files whose paths begin with
// cacheFile. It works without the cache, only more slowly, if those cannot be read or written.
func NewReader(self *node.Self, cacheFile string) *Reader {
	return &Reader{self, ledger.New(self), self.Accord().Replicas(), newCache(self, cacheFile), new(evidence.Vouching)}
}

// Remember has the reader fall back on a kept reading, for epochs that every replica has lost. Call it first.
func (r *Reader) Remember(kept *Reading) { r.cache.kept = kept }

// Pinned returns a reader that lists epochs and fetches their evidence from the named replica alone.
func (r *Reader) Pinned(replica string) *Reader {
	return &Reader{r.self, r.ledger.Pinned(replica), []string{replica}, r.cache, r.vouching}
}

// verifyingOnce returns a reader for one task, which verifies each fact once although every replica lists it.
func (r *Reader) verifyingOnce() *Reader {
	return &Reader{r.self, r.ledger.VerifyingOnce(), r.replicas, r.cache, r.vouching}
}

// Epochs returns the published epochs from the given one on, with verdicts counted from verified votes.
func (r *Reader) Epochs(ctx context.Context, from uint64) ([]*evidence.Summary, error) {
	return r.epochsIn(ctx, ledger.EpochRange{Skip: max(from, 1) - 1})
}

// listEpochs asks one replica for its summaries of a range of epochs.
func listEpochs(ctx context.Context, replica *ledger.Client, in ledger.EpochRange) ([]evidence.Summary, error) {
	if !in.Has(in.Skip + 1) {
		return nil, nil
	}
	return replica.EpochsOrHoles(ctx, in.Skip+1, int(in.Through-min(in.Skip, in.Through)))
}

// epochsIn is like [Reader.Epochs], for a range.
func (r *Reader) epochsIn(ctx context.Context, in ledger.EpochRange) ([]*evidence.Summary, error) {
	epochs, trouble, err := r.recountRange(ctx, in)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(epochs, func(e *evidence.Summary) bool { return e.Unverified }); trouble == nil && i >= 0 {
		trouble = fmt.Errorf("no replica can give the evidence of epoch %d", epochs[i].Epoch)
	}
	return epochs, trouble
}

// recountRange lists a range at a majority of the replicas. Its results are those of [Reader.recount].
func (r *Reader) recountRange(ctx context.Context, in ledger.EpochRange) (_ []*evidence.Summary, trouble, err error) {
	listings, err := r.askMajority(ctx, func(ctx context.Context, l *listing) (err error) {
		l.epochs, err = listEpochs(ctx, r.ledger.Pinned(l.replica), in)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return r.recount(ctx, listings, nil)
}

// askMajority is like survey, but fails unless a majority answers.
func (r *Reader) askMajority(ctx context.Context, list func(context.Context, *listing) error) ([]*listing, error) {
	listings, err := r.survey(ctx, list)
	if err != nil {
		return nil, err
	}
	if len(listings) < r.quorum() {
		return nil, fmt.Errorf(`only %d of the %d replicas answered, so epochs and verdicts may be missing; "tapseal standing" says what is still known`, len(listings), len(r.replicas))
	}
	return listings, nil
}

// Next returns a new reading, and fetches only what has changed since the last. Pass a zero Reading the
// first time, for the inspection's whole life. If only part of the ledger could be read or verified, Next still returns a reading, with
// Trouble set.
func (r *Reader) Next(ctx context.Context, last *Reading) (*Reading, error) {
	next, err := r.next(ctx, last)
	if err == nil && next.needsOldIncidents() {
		next, err = r.next(ctx, next.withOldIncidents())
	}
	// A reading is as old as its listings. One that had much to verify is followed at once by another, which has little.
	for range 2 {
		if err != nil || !last.Complete.IsZero() || next.Trouble != nil || time.Since(next.Read) < StaleAfter/2 {
			break
		}
		if again, err := r.next(ctx, next); err == nil {
			next = again
		}
	}
	return next, err
}

// listIncidents lists one replica's incidents and statements since a reading.
func (r *Reader) listIncidents(ctx context.Context, last *Reading, l *listing, all *relisting) error {
	listed, err := r.ledger.Pinned(l.replica).IncidentsWhile(ctx, last.unlisted, last.cursors[l.replica], all.mustGoOn)
	l.incidents, l.cursor, l.whole = listed.Facts, listed.Cursor, listed.Last
	r.cache.noteLate(l)
	return err
}

// listNews lists the incidents and the epochs that may have changed at one replica since a reading.
func (r *Reader) listNews(ctx context.Context, last *Reading, l *listing, all *relisting) (err error) {
	if err := r.listIncidents(ctx, last, l, all); err != nil {
		return err
	}
	replica, final := r.ledger.Pinned(l.replica), last.Range.Skip+uint64(last.Archived)
	l.epochs, err = listEpochs(ctx, replica, ledger.EpochRange{Skip: final, Through: last.Range.Through})
	if err == nil && len(l.epochs) == 0 && last.Archived > 0 && last.Range.Through == 0 {
		l.anchor, err = lastUpTo(ctx, replica, final)
	}
	return err
}

// restarts counts the listings that are from another process of their replica than the reading's were.
func (r *Reading) restarts(listings []*listing) (n int) {
	for _, l := range listings {
		if before := r.cursors[l.replica]; before != 0 && (l.cursor-before)>>32 != 0 {
			n++
		}
	}
	return n
}

func (r *Reader) next(ctx context.Context, last *Reading) (*Reading, error) {
	r = r.verifyingOnce()
	started := time.Now()
	if first := r.cache.firstReopened(last.Range.Skip); first <= last.Range.Skip+uint64(last.Archived) {
		last = new(*last)
		last.Archived = int(first - last.Range.Skip - 1)
	}
	all := &relisting{began: started}
	listings, err := r.survey(ctx, func(ctx context.Context, l *listing) error {
		if err := r.listNews(ctx, last, l, all); err != nil {
			return err
		}
		l.links, _ = r.ledger.Pinned(l.replica).Links(rpc.Repeated(ctx)) // No claim depends on them.
		all.note(l)
		return nil
	})
	if err != nil {
		return r.orSaved(ctx, last, err)
	}
	if last.Archived > 0 && last.restarts(listings) >= 2 { // Restored replicas may archive their last epochs anew.
		last = new(*last)
		last.Archived, last.cursors = max(0, last.Archived-quorum.MaxBatch), nil
		return r.next(ctx, last)
	}
	shorter, err := last.compareLength(listings)
	if err != nil {
		return nil, err
	}
	next := &Reading{
		Read: started, Complete: last.Complete, Range: last.Range, Archived: last.Archived,
		holes: last.holes, mending: last.mending, unlisted: last.unlisted,
	}
	var links [][]quorum.Link
	for _, l := range listings {
		if l.links != nil {
			links = append(links, l.links)
		}
	}
	if links != nil {
		next.Links = quorum.AgreeOnLinks(r.self.Accord(), links)
	}
	next.Observed, err = r.observe(ctx, last.Observed) // after listing the epochs, so that the probe reports cover those epochs
	if err != nil {
		return nil, err
	}

	recent, trouble, err := r.recount(ctx, listings, last.Epochs[last.Archived:])
	if err != nil {
		return nil, err
	}
	next.Epochs = append(slices.Clip(last.Epochs[:last.Archived]), recent...)
	if err := next.checkChain(next.Archived); err != nil {
		return nil, err
	}
	r.mend(ctx, next)
	next.completeEpochs()
	dropUnvouched(r.self.Accord(), r.vouching, listings)
	next.deriveFindings(last, listings, r.quorum())
	if trouble == nil && len(listings) >= r.quorum() {
		trouble = r.spread(ctx, next)
	}

	switch {
	case trouble != nil:
		next.Trouble = trouble
	case len(listings) < r.quorum():
		next.Trouble = fmt.Errorf("only %d of the %d replicas answered", len(listings), len(r.replicas))
	case shorter != nil:
		next.Trouble = shorter
	case next.Observed.trouble != nil:
		next.Trouble = next.Observed.trouble
	default:
		next.Complete = started
	}
	return next, nil
}

// completeEpochs gives the epochs from r.Archived on their timesheets, notes any holes among them, and brings
// r.Archived up to date.
func (r *Reading) completeEpochs() {
	markHoles(r.Epochs[r.Archived:max(countClosed(r.Epochs), r.Archived)])
	for i, e := range r.Epochs[r.Archived:] {
		if e.Timesheet == nil || !e.Timesheet.Certified {
			e = new(*e)
			e.Timesheet = r.Observed.Timeline.At(e.Epoch)
			if e.Timesheet == nil || e.Timesheet.Running {
				e.Timesheet = &evidence.Timesheet{Gaps: evidence.Gaps{Length: e.Length}}
			}
			r.Epochs[r.Archived+i] = e
		}
	}
	known, _ := slices.BinarySearch(r.holes, r.Range.Skip+uint64(r.Archived)+1)
	r.holes = slices.Clip(r.holes[:known])
	timed, final, misdated := r.Observed.Timeline[:countTimed(r.Observed.Timeline)], true, false
	for _, e := range r.Epochs[r.Archived:] {
		sheet := timed.At(e.Epoch)
		untimed := sheet != nil && !sheet.Certified
		if isHole(e) || untimed {
			r.holes, misdated = append(r.holes, e.Epoch), misdated || untimed && hasSeal(e)
		}
		final = final && sheet != nil && (e.Archived() || isHole(e))
		if final {
			r.Archived++
		}
	}
	if misdated {
		r.dateHoles()
	}
}

// Doubt returns a sentence that says why the reading cannot support a claim at the given time, or "" if it can.
func (r *Reading) Doubt(now time.Time) string {
	switch {
	case r.Read.IsZero():
		return "The office has not yet been able to read the ledger."
	case now.Sub(r.Complete) <= StaleAfter:
		return ""
	case r.Trouble != nil && now.Sub(r.Read) <= time.Minute:
		return fmt.Sprintf("The office cannot verify all of the ledger: %s.", typed.Printable(r.Trouble.Error()))
	}
	return fmt.Sprintf("The office has not been able to read the ledger since %s UTC. What is shown here may be out of date.", r.Read.UTC().Format("2 Jan 2006, 15:04:05"))
}

// Standing assesses the period that starts at from, which is counted back from now, or is zero for the inspection's whole life. Pass
// the result of [Reading.Doubt], or any other reason to distrust the reading, as doubt. Unless that is
// empty, no claim holds.
func (r *Reading) Standing(a *wire.Accord, from time.Time, doubt string) standing.Standing {
	if from.IsZero() {
		return r.StandingBetween(a, from, time.Time{}, doubt)
	}
	now := time.Now()
	return r.Assess(a, r.Period(Span{Last: max(now.Sub(from), 1)}, now), doubt)
}

// Period returns the epochs of a span that is asked for now. The last stretch is measured along the timesheets, and by
// how long ago they were listed, so it depends on no date.
func (r *Reading) Period(s Span, now time.Time) standing.Period {
	switch {
	case s.Last == 0:
		return r.Timeline().Between(s.From, s.To)
	case r.Testified:
		return r.Observed.Timeline.Latest(s.Last)
	}
	return r.Observed.Timeline.Latest(s.Last - max(now.Sub(r.Observed.At), 0))
}

// StandingBetween is like [Reading.Standing], for a period between two dates. If to is zero, the period runs until now.
func (r *Reading) StandingBetween(a *wire.Accord, from, to time.Time, doubt string) standing.Standing {
	return r.Assess(a, r.Period(Span{From: from, To: to}, time.Time{}), doubt)
}

// Assess is like [Reading.Standing], for a range of epochs.
func (r *Reading) Assess(a *wire.Accord, p standing.Period, doubt string) standing.Standing {
	if err := accord.CheckHasItsLoss(a); err != nil {
		doubt += " Nothing is claimed, since " + err.Error() + "."
	}
	doubt = strings.TrimSpace(doubt + " " + r.holeDoubt(a, p))
	coverage := standing.AssessCoverage(a, standing.CoverageEvidence{
		Period: p, Timeline: r.Timeline(), Reports: r.Observed.Reports, Findings: r.Findings, Undated: r.undated,
		Epochs: r.Epochs,
	})
	return standing.Assess(a, standing.Evidence{
		Period: p, Age: r.Age(r.Last()), Epochs: r.Epochs, Doubt: doubt, Coverage: coverage, Probes: r.probes(a),
		Cases: r.Cases,
	})
}

// Judge reads a period between two dates, and judges it.
func (r *Reader) Judge(ctx context.Context, from, to time.Time) (standing.Standing, *Reading, error) {
	return r.JudgeSpan(ctx, Span{From: from, To: to})
}

// JudgeSpan is like [Reader.Judge], for any span. The last stretch is counted back from when the reading began.
func (r *Reader) JudgeSpan(ctx context.Context, span Span) (standing.Standing, *Reading, error) {
	began := time.Now()
	reading, err := r.readSpan(ctx, span)
	if err != nil {
		reading = new(Reading)
	}
	now := time.Now()
	if span.Last > 0 {
		span.Last += now.Sub(began)
	}
	return reading.Assess(r.self.Accord(), reading.Period(span, now), reading.Doubt(now)), reading, err
}
