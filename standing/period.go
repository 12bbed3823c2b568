package standing

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// A Period is the range of epochs that a [Standing] is about. An epoch is judged whole, so two periods that meet within
// one both have it, and nothing can fall between them. The zero value is the inspection's whole life.
type Period struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last,omitempty"` // 0 unless the period has ended, and also if it ended before the inspection began
	Ended bool   `json:"ended"`          // otherwise it has every later epoch, the open one included

	asked  bool // it was given an end, which has passed
	early  bool // it begins before the first timesheet that was read
	ever   bool // it was given no start
	twice  bool // epochs after it were sealed at its dates too
	future bool // it was given a start that the replicas' clocks have not reached

	// fixed is 0, or the first epoch of the calendar month that the period's bounds rest on: see [Evidence.isSure].
	fixed uint64

	// undated is 0, or the first epoch that has no timesheet, if the period's dates may leave that out. Such an epoch
	// must neither pass nor accuse.
	undated uint64
}

// Between returns the period of the epochs that overlap the time between two dates, either of which may be zero. The
// dates are those of the timesheets, so a past period always has the same epochs.
func (t Timeline) Between(from, to time.Time) Period {
	p := Period{First: 1}
	if len(t) == 0 {
		if !from.IsZero() || !to.IsZero() {
			p.undated = 1
		}
		return p
	}
	first := min(sort.Search(len(t), func(i int) bool { return t[i].End.After(from) }), len(t)-1)
	p.First, p.future = t[first].Epoch, from.Sub(t[first].End) > reportLag
	if t[first].Certified && !from.Before(t[first].End) {
		p.First++
	}
	if from.IsZero() || from.Before(t[0].Start) {
		p = Period{First: t.back(t[0].Epoch, 0), early: true, ever: from.IsZero()}
	}
	if from.Equal(startOfMonth(from)) && !p.early {
		p.fixed = p.First
	}
	last := sort.Search(len(t), func(i int) bool { return !t[i].End.Before(to) })
	p.asked = !to.IsZero() && last < len(t)
	switch {
	case p.asked && !to.After(t[0].Start):
		p.Ended, p.Last = true, t[0].Epoch-1
	case p.asked && (last < len(t)-1 || t[last].Certified):
		p.Ended, p.Last = true, t[last].Epoch
		p.twice = slices.ContainsFunc(t[last+1:], func(s *evidence.Timesheet) bool {
			shown := s.End.Add(-s.Ahead)
			return s.Ahead > 0 && shown.After(from) && shown.Add(-s.Length).Before(to)
		})
	case !to.IsZero() || p.future:
		p.undated = t.last() + 1
	}
	return p
}

// Latest returns the period of the epochs that overlap the latest stretch of real time. It depends on no date.
func (t Timeline) Latest(length time.Duration) Period {
	first := t.back(t.last()+1, max(length-1, 0))
	p := Period{First: first, early: first == 1 && len(t) > 0 && length > t.Age(0)}
	if since := t.SureSince(length); !since.IsZero() {
		month := t.Between(since, time.Time{})
		p.fixed = month.fixed
		if month.First == 1 {
			p.fixed = 1
		}
	}
	return p
}

// SureSince returns the date from which a reader needs every epoch, to tell whether the bounds of the latest stretch of
// real time are sure. It returns zero if those cannot be sure anyway. See rule 3 of [Evidence.isSure].
func (t Timeline) SureSince(length time.Duration) time.Time {
	sheet := t.At(t.back(t.last()+1, max(length-1, 0)))
	if sheet == nil || length < shortestMonth {
		return time.Time{}
	}
	return startOfMonth(sheet.Start)
}

const shortestMonth = 28 * 24 * time.Hour

func startOfMonth(t time.Time) time.Time {
	year, month, _ := t.UTC().Date()
	return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
}

// isSure reports whether the period's bounds hold at their stated confidence. [AssureAlways] needs a start that was
// fixed before the verdicts, since any cheat has clean runs for whoever waits. Only these starts surely were:
//
//  1. The accord's.
//  2. A calendar month's, in UTC.
//  3. That of the latest month or more, if every sample matched from the start of its calendar month. Its bounds then
//     follow from that month's. This keeps the console's first page sure. It is not tried for other periods, since
//     every reader must then read those earlier epochs too.
func (e Evidence) isSure() bool {
	p := e.Period
	if p.First <= 1 || p.fixed == p.First {
		return true
	}
	skipped := Period{First: p.fixed, Last: p.First - 1, Ended: true}.Of(e.Epochs)
	return p.fixed > 0 && uint64(len(skipped)) == p.First-p.fixed &&
		!slices.ContainsFunc(skipped, func(s *evidence.Summary) bool {
			return s.Unverified || !s.Closed() || s.Verdicts().Match < s.Verdicts().Challenges
		})
}

// NoSureBound is what to say beside the figures of a period whose bounds are not sure.
const NoSureBound = "This period has no sure bound, since its start could have been chosen after the verdicts. " +
	"For one, begin with the accord or with a calendar month."

// Includes reports whether an epoch is in the period.
func (p Period) Includes(epoch uint64) bool { return max(epoch, 1) >= p.First && !p.isAfter(epoch) }

// HasEarlierAccords reports whether the period spans all the time before this accord. Only then does it surely have the
// violations that a successor carries, since those have no dates.
func (p Period) HasEarlierAccords() bool { return p.ever && !p.isAfter(1) }

func (p Period) isAfter(epoch uint64) bool {
	return p.Ended && epoch > p.Last || p.undated > 0 && epoch >= p.undated
}

// Of returns those of some consecutive epochs that are in the period.
func (p Period) Of(epochs []*evidence.Summary) []*evidence.Summary {
	epochs = p.upToEnd(epochs)
	return epochs[sort.Search(len(epochs), func(i int) bool { return epochs[i].Epoch >= p.First }):]
}

// upToEnd returns some consecutive epochs, less those after the period.
func (p Period) upToEnd(epochs []*evidence.Summary) []*evidence.Summary {
	return epochs[:sort.Search(len(epochs), func(i int) bool { return p.isAfter(epochs[i].Epoch) })]
}

// Needs returns the first epoch whose timesheet a period's standing rests on, and the first whose verdicts it does. A
// reader that leaves out any from those on sees no claim hold. It also needs any earlier epochs that are not closed,
// because their overdue verdicts leave every later period unconfirmed.
//
// A gap that began before the period counts in full, and so does a shortfall of compute: see [lasting].
func (t Timeline) Needs(a *wire.Accord, p Period) (timesheets, verdicts uint64) {
	first := max(p.First, 1)
	verdicts = max(t.back(t.back(first, evidence.LongestStall), 0), t.back(first, longestRun))
	verdicts = min(verdicts, t.windowStart(a, p))
	return min(verdicts, t.back(first, a.InForce(p.First).Policy.GapBudget.Duration)), verdicts
}

// windowStart returns the first epoch that shares a [wire.Policy.BudgetWindow] with a period.
func (t Timeline) windowStart(a *wire.Accord, p Period) uint64 {
	return t.back(max(p.First, 1), a.InForce(p.First).Policy.BudgetWindow.Duration-1)
}

// unread returns the last epoch that was not read, if the period needs it, and otherwise 0.
func (e CoverageEvidence) unread(a *wire.Accord) (last uint64) {
	timesheets, verdicts := e.Timeline.Needs(a, e.Period)
	if len(e.Timeline) > 0 && e.Timeline[0].Epoch > timesheets {
		last = e.Timeline[0].Epoch - 1
	}
	if len(e.Epochs) > 0 && e.Epochs[0].Epoch > verdicts {
		last = max(last, e.Epochs[0].Epoch-1)
	}
	return last
}

// periodDoubt returns a sentence if no claim can hold for the period as it was asked for and read, and otherwise "".
func (e CoverageEvidence) periodDoubt(a *wire.Accord) string {
	switch loss := a.Loss(); {
	case e.unread(a) > 0:
		return fmt.Sprintf("Epochs up to %d have not been read yet, so nothing is claimed for this period, and the "+
			"figures leave them out.", e.unread(a))
	case e.Period.undated == 1 || e.Period.undated > 0 && e.Period.undated <= lastOf(e.Epochs):
		return fmt.Sprintf("The dates of the epochs from %d on could not be read, so they are left out of this period. "+
			"They may hold violations: ask for the whole life too.", e.Period.undated)
	case len(e.Timeline) > 0 && e.Timeline.last() < lastOf(e.Period.upToEnd(e.Epochs)):
		return fmt.Sprintf("The replicas have not yet reported on the time after epoch %d.", e.Timeline.last())
	case e.Period.future:
		return "By the replicas' clocks, this period has not begun. Check this machine's clock, or ask for the last hour " +
			"or day."
	case e.Period.twice:
		return "Every replica's clock was set back, so later epochs have this period's dates too. Choose a period that " +
			"ends later."
	case loss != nil && e.Period.early && loss.Violations > 0:
		return fmt.Sprintf("This period reaches back to an earlier accord, under which violations were proven: %d in "+
			"all. Ask the office for their dates. To judge this accord alone, choose a period that begins after %s UTC.",
			loss.Violations, e.Timeline[0].Start.Add(time.Second).Format(dateLayout))
	case loss != nil && e.Period.early:
		return fmt.Sprintf("This period reaches back to an earlier accord, whose record was lost after its epoch %d. Any "+
			"violations in it, and the outage that followed, are not shown here: ask the office for them. To judge this "+
			"accord alone, choose a period that begins after %s UTC.",
			loss.Epoch, e.Timeline[0].Start.Add(time.Second).Format(dateLayout))
	case e.Period.isAfter(1):
		return "The inspection had not begun by the end of this period."
	}
	return ""
}

const dateLayout = "2 Jan 2006, 15:04:05"

// lastOf returns the number of the last of some epochs, or 0.
func lastOf(epochs []*evidence.Summary) uint64 {
	if len(epochs) == 0 {
		return 0
	}
	return epochs[len(epochs)-1].Epoch
}
