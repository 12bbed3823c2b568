package recount

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/standing"
)

// A hole is an archived epoch whose count or timesheet cannot be had, because the replicas have lost it, or a kept file
// is damaged. It neither passes nor accuses: a period that needs it is unconfirmed, and says why. All other periods are
// judged as usual, and the reader goes on trying to fill it.

// Holes returns the reading's holes, in order. The caller must not change them.
func (r *Reading) Holes() []uint64 { return r.holes }

// Lacks returns why a list of all the reading's epochs or findings may be incomplete, or nil.
func (r *Reading) Lacks() error {
	if r.Trouble != nil || len(r.holes) == 0 {
		return r.Trouble
	}
	return fmt.Errorf("the record of %s cannot be read", NameHoles(r.holes))
}

// NameHoles puts one or more holes into words.
func NameHoles(holes []uint64) string {
	if len(holes) == 1 {
		return fmt.Sprint("epoch ", holes[0])
	}
	return fmt.Sprintf("%d epochs from %d to %d", len(holes), holes[0], holes[len(holes)-1])
}

// countClosed returns how many of some epochs lie up to the last archived one. Those have all their verdicts.
func countClosed(epochs []*evidence.Summary) (n int) {
	for n = len(epochs); n > 0 && !epochs[n-1].Archived(); {
		n--
	}
	return n
}

// countTimed is like countClosed, for certified timesheets.
func countTimed(t standing.Timeline) (n int) {
	for n = len(t); n > 0 && !t[n-1].Certified; {
		n--
	}
	return n
}

// markHoles makes holes of those among some archived epochs whose verdicts are not all known.
func markHoles(epochs []*evidence.Summary) {
	for i, e := range epochs {
		if !isHole(e) && (e.Unverified || !e.Closed()) {
			epochs[i] = asHole(e)
		}
	}
}

// asHole returns an epoch that awaits no verdicts, so that they do not seem overdue. It keeps any violation.
func asHole(e *evidence.Summary) *evidence.Summary {
	hole := &evidence.Summary{Epoch: e.Epoch, Root: e.Root, Earlier: e.Earlier, Cosignatures: e.Cosignatures, Time: e.Time}
	if e.Failures() > 0 {
		hole = new(*e)
		for _, v := range []*evidence.Verdicts{&hole.ByRequest, &hole.ByByte, &hole.ByCredit, &hole.ByWork, &hole.FollowUps} {
			v.Challenges -= v.Pending()
		}
	}
	hole.Drawn, hole.Unverified = true, true
	return hole
}

// hasSeal reports whether the reader has ever verified an epoch's seal, and so its date.
func hasSeal(e *evidence.Summary) bool { return !e.Unverified || e.Failures() > 0 }

func isHole(e *evidence.Summary) bool { return e.Unverified && e.Drawn }

// holeDoubt returns a sentence if a period needs any hole, and otherwise "".
func (r *Reading) holeDoubt(a *wire.Accord, p standing.Period) string {
	if len(r.holes) == 0 {
		return ""
	}
	_, first := r.Timeline().Needs(a, p)
	needed := slices.DeleteFunc(slices.Clone(r.holes), func(n uint64) bool { return n < first || p.Ended && n > p.Last })
	if len(needed) == 0 {
		return ""
	}
	return "The record of " + NameHoles(needed) +
		" cannot be read, so nothing is claimed for this period, and the figures leave that out."
}

// standIn returns a timesheet that only dates an epoch. Without it, the epochs around could fall in any period.
func standIn(epoch uint64, start, end time.Time) *evidence.Timesheet {
	length := max(end.Sub(start), 0)
	return &evidence.Timesheet{Epoch: epoch, Start: start, End: start.Add(length), Gaps: evidence.Gaps{Length: length}}
}

// bridgeTo adds stand-ins of equal length for any timesheets that are missing before the given one.
func (o *Observed) bridgeTo(sheet *evidence.Timesheet) {
	for epoch := o.next(); epoch < sheet.Epoch; epoch = o.next() {
		left := time.Duration(sheet.Epoch - epoch)
		start := sheet.Start.Add(-left * sheet.Length)
		if n := len(o.Timeline); n > 0 {
			start = o.Timeline[n-1].End
		}
		o.Timeline = append(o.Timeline, standIn(epoch, start, start.Add(sheet.Start.Sub(start)/left)))
	}
}

// dateBySeals is for a reading whose observations could not be listed. It dates each epoch that has no certified
// timesheet by its seal. All the time since the last belongs to the next epoch, and is unseen.
func (r *Reading) dateBySeals() {
	old := r.Observed.Timeline
	t := slices.DeleteFunc(slices.Clone(old), func(s *evidence.Timesheet) bool { return s.Epoch > r.Range.Skip })
	o := Observed{Timeline: t, Skipped: r.Range.Skip, Omitted: r.Observed.Omitted}
	for _, e := range r.Epochs {
		sheet := old.At(e.Epoch)
		if sheet != nil && sheet.Certified {
			o.bridgeTo(sheet)
			o.Timeline = append(o.Timeline, sheet)
		} else if hasSeal(e) {
			sheet = standIn(e.Epoch, e.Time.Add(-e.Length), e.Time)
			o.bridgeTo(sheet)
			if n := len(o.Timeline); n > 0 {
				sheet = standIn(e.Epoch, o.Timeline[n-1].End, e.Time)
			}
			o.Timeline = append(o.Timeline, sheet)
		}
	}
	if len(o.Timeline) == 0 {
		return
	}
	for _, sheet := range old[:countTimed(old)] {
		if sheet.Epoch >= o.next() {
			o.bridgeTo(sheet)
			o.Timeline = append(o.Timeline, sheet)
		}
	}
	end := o.Timeline[len(o.Timeline)-1].End
	r.Observed.At, r.Observed.Timeline = end, append(o.Timeline, standIn(o.next(), end, end))
}

// SetAside returns a copy of a reading that will get no more news. All the time since then follows its last epoch.
func (r *Reading) SetAside() *Reading {
	aside := *r
	aside.dateBySeals()
	return &aside
}

// dateHoles dates the holes by their seals, where those are known, so that a violation in one stays in its period.
func (r *Reading) dateHoles() {
	dated, t := *r, r.Observed.Timeline
	dated.dateBySeals()
	r.Observed.Timeline = slices.Concat(dated.Observed.Timeline[:countTimed(dated.Observed.Timeline)], t[countTimed(t):])
}

// mending says how far the attempts to fill a reading's holes have come.
type mending struct {
	after uint64    // the last hole that was tried
	next  time.Time // when to try more
}

const (
	holesAtOnce = 256
	mendPause   = 5 * time.Second // after an attempt that filled none
)

// mend tries to fill some of the holes of a reading that is being made, whose epochs must be completed afterwards. It
// takes them in turn, so that those which are lost for good hold up no others.
func (r *Reader) mend(ctx context.Context, next *Reading) {
	if len(next.holes) == 0 || time.Now().Before(next.mending.next) {
		return
	}
	i, _ := slices.BinarySearch(next.holes, next.mending.after+1)
	holes := next.holes[i%len(next.holes):]
	n, _ := slices.BinarySearch(holes, holes[0]+holesAtOnce)
	in := ledger.EpochRange{Skip: holes[0] - 1, Through: holes[n-1]}
	next.mending = mending{in.Through, time.Now().Add(mendPause)}

	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	listings, err := r.askMajority(ctx, func(ctx context.Context, l *listing) (err error) {
		replica := r.ledger.Pinned(l.replica)
		l.epochs, err = listEpochs(ctx, replica, in)
		if err == nil {
			l.observations, _, err = replica.Observations(ctx, in, 0)
		}
		return err
	})
	if err != nil {
		return
	}
	first := int(in.Skip - next.Range.Skip)
	counts, _, _ := r.recount(ctx, listings, next.Epochs[first:in.Through-next.Range.Skip]) // The rest stay holes.
	markHoles(counts)
	mended := *next
	mended.Epochs, mended.Archived = slices.Clone(next.Epochs), min(next.Archived, first)
	copy(mended.Epochs[first:], counts)
	open := next.Observed.Timeline[countTimed(next.Observed.Timeline):]
	mended.Observed.merge(listings)
	mended.Observed.Timeline = append(mended.Observed.Timeline, open...)
	mended.completeEpochs()
	if len(mended.holes) < len(next.holes) && mended.checkChain(first) == nil {
		*next = mended
		next.mending.next = time.Time{}
	}
}
