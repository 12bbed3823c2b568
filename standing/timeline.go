package standing

import (
	"slices"
	"sort"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// A Timeline is the timesheets of epochs in order, up to the open one. It need not go back to the first, and may omit
// one run of them, after a past period. All but the last few are certified, so it only grows at its end. The reader's
// own clock has no part in it. No method changes a timeline.
type Timeline []*evidence.Timesheet

// With returns a timeline of certified timesheets, followed by what a majority's latest watches say of the epochs after
// those.
func (t Timeline) With(a *wire.Accord, watches []*evidence.Watch) Timeline {
	for t = slices.Clip(t); ; {
		var next []evidence.Watch
		for _, w := range watches {
			if w.Epoch == t.last()+1 && !slices.ContainsFunc(next, func(o evidence.Watch) bool { return o.Signer == w.Signer }) {
				next = append(next, *w)
			}
		}
		if len(next) < a.Majority()-1 { // One of the majority may be a liar, and leave its watch out.
			return t
		}
		t = append(t, evidence.NewTimesheet(a, t.At(t.last()), time.Time{}, next))
	}
}

// Unseen returns the timeline with some more time at its end, of which the reader knows nothing. That counts as an
// outage.
func (t Timeline) Unseen(length time.Duration) Timeline {
	if len(t) == 0 || length <= 0 {
		return t
	}
	open := *t[len(t)-1]
	open.Down, open.Length, open.End = open.Down.With(open.Length, open.Length+length), open.Length+length,
		open.End.Add(length)
	return append(slices.Clone(t[:len(t)-1]), &open)
}

// At returns an epoch's timesheet, or nil.
func (t Timeline) At(epoch uint64) *evidence.Timesheet {
	t = t.runOf(epoch)
	if len(t) == 0 || epoch < t[0].Epoch || epoch > t.last() {
		return nil
	}
	return t[epoch-t[0].Epoch]
}

// runOf returns the consecutive timesheets before those that are omitted, if they reach an epoch, and otherwise those
// after.
func (t Timeline) runOf(epoch uint64) Timeline {
	if len(t) == 0 || t.last()-t[0].Epoch < uint64(len(t)) {
		return t
	}
	n := sort.Search(len(t), func(i int) bool { return t[i].Epoch-t[0].Epoch > uint64(i) })
	if epoch <= t[:n].last() {
		return t[:n]
	}
	return t[n:]
}

// Age returns how much real time has passed since an epoch was cut. Omitted epochs count by the dates around them.
func (t Timeline) Age(epoch uint64) (age time.Duration) {
	for i := len(t) - 1; i >= 0 && t[i].Epoch > epoch; i-- {
		age = evidence.SaturatingAdd(age, t[i].Length)
		if i > 0 && t[i-1].Epoch+1 < t[i].Epoch {
			age = evidence.SaturatingAdd(age, t[i].Start.Sub(t[i-1].End))
		}
	}
	return age
}

// last returns the number of the last epoch, or 0.
func (t Timeline) last() uint64 {
	if len(t) == 0 {
		return 0
	}
	return t[len(t)-1].Epoch
}

// back returns the epoch that was open a given time before another began. If the timeline does not reach so far, that
// is the epoch before its first, or else epoch 1.
func (t Timeline) back(epoch uint64, length time.Duration) uint64 {
	for epoch > 1 && length >= 0 {
		epoch--
		if t.At(epoch) == nil {
			break
		}
		length -= t.At(epoch).Length
	}
	return epoch
}
