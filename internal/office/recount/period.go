package recount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file makes a reading cost its period, and not the inspection's whole life. A year of hourly epochs has 28 GB of
// bundles, which take three hours of one core to verify.
//
// Nothing here is trusted to have read enough: [standing.Assess] lets no claim hold for a period that needs more than
// it was given.

// Period makes a first reading, of the epochs that a period needs. Either end may be zero, as in [Reading.StandingBetween].
// [Reader.Next] keeps it up to date, and [Reader.Earlier] extends it.
func (r *Reader) Period(ctx context.Context, from, to time.Time) (*Reading, error) {
	return r.readSpan(ctx, Span{From: from, To: to})
}

func (r *Reader) readSpan(ctx context.Context, span Span) (*Reading, error) {
	start, err := r.startOf(ctx, span)
	if err != nil {
		return r.orSaved(ctx, new(Reading), err)
	}
	return r.Next(ctx, start)
}

// startOf returns a reading that has no epochs yet, and whose Range has those that a period needs.
func (r *Reader) startOf(ctx context.Context, span Span) (*Reading, error) {
	from, to := span.Start(time.Now()), span.To
	if from.IsZero() && to.IsZero() {
		return new(Reading), nil
	}
	r = r.verifyingOnce()
	listings, err := r.survey(ctx, func(ctx context.Context, l *listing) (err error) {
		l.archived, err = r.ledger.Pinned(l.replica).LastArchived(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	// Every epoch up to an archived one is closed. Each listing has proved its own by a certificate.
	start, archived := new(Reading), slices.MaxFunc(listings, func(x, y *listing) int { return cmp.Compare(x.archived, y.archived) }).archived

	// Guess from the policy how many epochs the period has, and double that until the timesheets reach back far enough.
	omitted := r.omission(ctx, to, archived)
	last, length := archived, time.Since(from)
	if omitted.First > 0 {
		last, length = omitted.First-1, to.Sub(from)
	}
	epochs := uint64(max(length, 0)/r.self.Accord().InForce(last).Policy.Epoch.Duration) + 2
	start.Observed, err = r.observe(ctx, Observed{Skipped: max(last-min(last, epochs), omitted.Last)})
	if omitted.First > 0 && err == nil {
		start.Observed.Skipped, start.Observed.Omitted = last, omitted
		start.Observed, err = r.observeEarlier(ctx, start.Observed, epochs+2)
	}
	for ; err == nil; epochs *= 2 {
		timeline := start.Observed.Timeline
		period := timeline.Between(from, to)
		if to.IsZero() { // The caller may count back from now, by later watches that differ a little.
			period.First = min(period.First, timeline.Latest(time.Since(from)+evidence.LongestStall).First)
		}
		if since := timeline.SureSince(time.Since(from) + evidence.LongestStall); span.Last > 0 && !since.IsZero() {
			period.First = min(period.First, timeline.Between(since, time.Time{}).First)
		}
		timesheets, verdicts := timeline.Needs(r.self.Accord(), period)
		if timesheets <= start.Observed.Skipped {
			start.Observed, err = r.observeEarlier(ctx, start.Observed, epochs)
			continue
		}
		if period.Ended && period.Last < archived {
			start.Range.Through = max(period.Last, 1)
		}
		start.Range.Skip = min(verdicts, max(archived, 1)) - 1
		start.unlisted = start.Range.Skip
		return start, nil
	}
	return nil, err
}

// needsOldIncidents reports whether the reading leaves out incidents that its standing may depend on after all:
//
//   - After a bypass, it matters whether the tap has had a later lane, which any old outage may show.
//   - An old incident with no date may only lack a certificate that was left out, as when a liar has listed it.
func (r *Reading) needsOldIncidents() bool {
	bypass := func(f *evidence.Finding) bool {
		return f.Cause == evidence.Bypassed || f.Cause == evidence.BypassUnproven
	}
	old := func(f *evidence.Finding) bool { return f.Epoch <= r.unlisted }
	return r.unlisted > 0 && (slices.ContainsFunc(r.Findings, bypass) || slices.ContainsFunc(r.undated, old))
}

// withOldIncidents returns a copy of the reading, after which the next has every incident.
func (r *Reading) withOldIncidents() *Reading {
	all := *r
	all.unlisted, all.cursors = 0, nil
	return &all
}

// leastOmission is the fewest epochs that are worth omitting.
const leastOmission = 16

// omission returns the archived epochs that a period which ends at a date does not need. One honest replica's answer is
// enough, since a liar cannot forge a later timesheet with an early date.
func (r *Reader) omission(ctx context.Context, to time.Time, archived uint64) evidence.Omission {
	if to.IsZero() || archived < leastOmission {
		return evidence.Omission{}
	}
	listings, err := r.survey(ctx, func(ctx context.Context, l *listing) (err error) {
		l.observations, err = r.ledger.Pinned(l.replica).TimesheetsBy(ctx, to)
		return err
	})
	o := evidence.Omission{First: 2, Last: archived - 2, AfterMicro: to.UnixMicro()}
	for _, l := range listings {
		for _, t := range l.observations.Timesheets {
			if !t.Earliest().After(to) {
				o.First = max(o.First, t.Epoch+1)
			}
		}
	}
	if err != nil || len(listings) < r.quorum() { // as when the date is in a chapter that they have lost
		return evidence.Omission{}
	}
	return r.afterNextReports(ctx, o)
}

// afterNextReports returns what is worth omitting after each checker's first report in an omission. Without that
// report, the checker's process would seem to have stopped in the period, with some probes unreported.
func (r *Reader) afterNextReports(ctx context.Context, o evidence.Omission) evidence.Omission {
	awaited := slices.Clone(r.self.Accord().At(o.First).Checkers())
	for n := uint64(1); o.First+leastOmission <= o.Last; n *= 2 {
		if len(awaited) == 0 {
			return o
		}
		next := ledger.EpochRange{Skip: o.First - 1, Through: o.First - 1 + n}
		listings, err := r.askMajority(ctx, func(ctx context.Context, l *listing) (err error) {
			l.observations, _, err = r.ledger.Pinned(l.replica).Observations(ctx, next, 0)
			return err
		})
		if err != nil {
			break
		}
		for _, l := range listings {
			for _, report := range l.observations.Reports {
				awaited = slices.DeleteFunc(awaited, func(name string) bool { return name == report.Signer })
			}
		}
		o.First += n
	}
	return evidence.Omission{}
}

var errOldIncidents = errors.New("the findings of earlier epochs cannot all be read yet")

// Earlier returns a copy of a reading with up to n more of the epochs before it. Any that it cannot verify are holes.
func (r *Reader) Earlier(ctx context.Context, last *Reading, n uint64) (_ *Reading, err error) {
	if last.unlisted > 0 && n > 0 {
		if last, err = r.next(ctx, last.withOldIncidents()); err != nil || last.Trouble != nil {
			return nil, cmp.Or(err, errOldIncidents)
		}
	}
	r = r.verifyingOnce()
	next := *last
	next.Range.Skip -= min(n, last.Range.Skip)
	if next.Range == last.Range {
		return last, nil
	}
	if next.Observed.Skipped > next.Range.Skip {
		next.Observed, err = r.observeEarlier(ctx, last.Observed, last.Observed.Skipped-next.Range.Skip)
		if err != nil {
			return nil, err
		}
	}
	earlier, _, err := r.recountRange(ctx, ledger.EpochRange{Skip: next.Range.Skip, Through: last.Range.Skip})
	if err != nil {
		return nil, err
	}
	if uint64(len(earlier)) != last.Range.Skip-next.Range.Skip {
		return nil, fmt.Errorf("no replica lists epoch %d", last.Range.Skip)
	}
	markHoles(earlier) // They are all archived, or the reading would have begun with them.
	next.Epochs, next.Archived = slices.Concat(earlier, last.Epochs), 0
	err = next.checkChain(0)
	next.completeEpochs()
	next.deriveFindings(last, nil, r.quorum())
	return &next, err
}

// FailedOutside returns the epochs with a violation that a reading leaves out. It verifies only those in which some
// replica counts one, so an honest history costs no bundle. With an error, it returns those that it could verify.
func (r *Reader) FailedOutside(ctx context.Context, reading *Reading) (failed []*evidence.Summary, _ error) {
	r = r.verifyingOnce()
	var ranges []ledger.EpochRange
	if skip := reading.Range.Skip; skip > 0 {
		ranges = append(ranges, ledger.EpochRange{Through: skip})
	}
	if through := reading.Range.Through; through > 0 {
		ranges = append(ranges, ledger.EpochRange{Skip: through})
	}
	accusers := map[uint64][]string{}
	for _, in := range ranges {
		listings, err := r.askMajority(ctx, func(ctx context.Context, l *listing) (err error) {
			l.failed, err = r.ledger.Pinned(l.replica).FailedEpochs(ctx, in)
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, l := range listings {
			for _, epoch := range l.failed {
				accusers[epoch] = append(accusers[epoch], l.replica)
			}
		}
	}
	return confirmFailures(accusers, func(epoch uint64) ([]*evidence.Summary, error) {
		return r.epochsIn(ctx, ledger.EpochRange{Skip: epoch - 1, Through: epoch})
	})
}

// confirmFailures counts the epochs in which some replicas claim a violation, and returns those that have one. A
// replica is believed only until its first false claim, or it could have the whole history verified.
func confirmFailures(accusers map[uint64][]string, count func(epoch uint64) ([]*evidence.Summary, error)) (
	failed []*evidence.Summary, trouble error) {
	liars := map[string]bool{}
	for _, epoch := range slices.Sorted(maps.Keys(accusers)) {
		if !slices.ContainsFunc(accusers[epoch], func(replica string) bool { return !liars[replica] }) {
			continue
		}
		counted, err := count(epoch)
		proved := (&Reading{Epochs: counted}).Failed()
		failed, trouble = append(failed, proved...), cmp.Or(trouble, err)
		if len(proved) == 0 && len(accusers[epoch]) == 1 {
			liars[accusers[epoch][0]] = true
		}
		if len(counted) == 0 && err != nil { // The replicas no longer answer.
			break
		}
	}
	return failed, trouble
}
