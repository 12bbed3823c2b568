package evidence

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file makes an epoch's [Timesheet] from the replicas' watches. Start at [NewTimesheet].

const (
	// clockTolerance is how far two measures of one length may differ, and still count as the same.
	clockTolerance = time.Second
	// LongestStall is the longest pause of a node that the replicas may fail to notice. It is also how long a tap that has
	// come back is given to reach the gateways.
	LongestStall = 2 * time.Second
)

// A Timesheet is the replicas' agreed account of one epoch's time. They certify it once, just after the seal, so that
// every reader has the same, and no later fault can change it.
type Timesheet struct {
	Epoch uint64
	// Start is the End of the epoch before, and End is never earlier. It is the seal's date, unless some clocks were
	// wrong.
	Start, End time.Time
	// Ahead is how far End is ahead of every replica's clock. It is 0 unless they have all been set back.
	Ahead time.Duration
	Gaps
	// Odometers has, for each replica in the order of their names, what its [Watch.Odometer] read at the agreed cut. The
	// next timesheet begins there.
	Odometers []uint64

	// Excused is the part of Length in which no work could earn credit: the inspection was down, no tap was recording, or
	// they were only just back. Recovering is how much of the next epoch that goes on for.
	Excused, Recovering time.Duration

	// Certified is not encoded. Without it the timesheet is a reader's own, from the watches so far.
	Certified bool
	// Running is not encoded either. It says that too few of the watches end at the cut, so that Length may run past it.
	Running bool
}

func (t *Timesheet) code(c *canon.Coder) {
	codeCount(c, &t.Epoch)
	codeShortTime(c, &t.Start)
	codeShortTime(c, &t.End)
	codeShort(c, &t.Ahead)
	t.Gaps.code(c, math.MaxUint32)
	codeShort(c, &t.Excused)
	codeShort(c, &t.Recovering)
	canon.List(c, &t.Odometers, func(reading *uint64, c *canon.Coder) { codeCount(c, reading) })
}

// NewTimesheet returns the timesheet that some different replicas' watches of one epoch give. previous is that of the
// epoch before, or nil for the first. sealed is the seal's date, or zero if that is not known.
//
// Given a majority's watches, one liar can choose each figure only between those of two honest replicas.
func NewTimesheet(a *wire.Accord, previous *Timesheet, sealed time.Time, watches []Watch) *Timesheet {
	t := &Timesheet{Epoch: watches[0].Epoch}
	terms, before := a.At(t.Epoch), cmp.Or(previous, new(Timesheet))
	var lengths, withSleep []time.Duration
	var dates []time.Time
	replicas, final := slices.Sorted(slices.Values(terms.Replicas())), 0
	watches = slices.Clone(watches)
	for i := range watches {
		w := &watches[i]
		if n := slices.Index(replicas, w.Signer); 0 <= n && n < len(before.Odometers) {
			*w = w.startingAt(before.Odometers[n])
		}
		if w.Final {
			final++
		}
		lengths, withSleep, dates = append(lengths, w.Length), append(withSleep, w.Length+w.Slept), append(dates, w.Date)
	}
	slices.Sort(lengths)
	slices.SortFunc(dates, time.Time.Compare)
	middle := (len(watches) - 1) / 2

	// A jump of the wall clocks is taken for an outage, unless one replica denies it. Nothing shows when it was, so it
	// goes first.
	length, slept := lengths[middle], time.Duration(0)
	if agreed := slices.Min(withSleep); agreed < LongestEpoch && agreed-before.Ahead-length > clockTolerance {
		slept = agreed - before.Ahead - length
	}
	endAfter(length+slept, watches)
	t.Gaps, t.Running = commonGaps(terms, length, watches), final <= middle
	if slept > 0 {
		t.Gaps = t.moved(func(at time.Duration) time.Duration { return at + slept })
		t.Down = t.Down.With(0, slept)
	}
	// A liar can backdate a seal, and one watch. So the seal's date counts only if two watches are as early.
	if second := dates[min(1, middle)]; sealed.IsZero() || second.Sub(sealed) > clockTolerance {
		sealed = dates[middle]
	}
	t.date(cmp.Or(before.End, dates[middle].Add(-t.Length)), sealed, dates[0], dates[len(dates)-1])
	t.excuse(terms, before.Recovering)
	t.readOdometers(replicas, before.Odometers, watches)
	return t
}

// readOdometers sets Odometers. That of a replica whose watch is left out runs on by the agreed length.
func (t *Timesheet) readOdometers(replicas []string, before []uint64, watches []Watch) {
	t.Odometers = make([]uint64, len(replicas))
	copy(t.Odometers, before)
	for n, name := range replicas {
		t.Odometers[n] += uint64(t.Length)
		if i := slices.IndexFunc(watches, func(w Watch) bool { return w.Signer == name }); i >= 0 {
			t.Odometers[n] = watches[i].Odometer + uint64(watches[i].Length)
		}
	}
}

// commonGaps returns the gaps of an epoch of the given length. A link is not recorded while so many replicas fail to
// see its records that the others are no majority. That is held against its tap only while two of them say that it was
// away.
func commonGaps(terms *wire.Accord, length time.Duration, watches []Watch) Gaps {
	var own []Gaps
	var down []Stretches
	for i, w := range watches {
		own = append(own, w.fitted(length))
		down = append(down, own[i].Down)
	}
	tooMany := len(terms.Replicas()) - terms.Majority() + 1
	g := Gaps{Length: length, Down: inAtLeast(tooMany, down...)}
	for _, tap := range slices.Sorted(slices.Values(terms.Own().Names(wire.Tap))) {
		var unseen, away []Stretches
		for _, w := range own {
			l := w.Link(tap)
			unseen, away = append(unseen, inAtLeast(1, w.Down, l.Silent)), append(away, l.Away)
		}
		if silent := inAtLeast(tooMany, unseen...).Less(g.Down); len(silent) > 0 {
			g.Links = append(g.Links, LinkGaps{tap, silent, inAtLeast(2, silent, inAtLeast(2, away...))})
		}
	}
	return g
}

// fitted returns a watch's gaps in an epoch of the agreed length. A small difference is made up at the end. A large one
// comes from a wrong wall clock, so it is put into the longest time for which the replica was down, or else before the
// start.
func (w *Watch) fitted(length time.Duration) Gaps {
	off, doubtful := length-w.Length, Stretch{}
	if off.Abs() <= clockTolerance {
		doubtful = Stretch{min(length, w.Length), w.Length}
	} else if len(w.Down) > 0 {
		doubtful = slices.MaxFunc(w.Down, func(x, y Stretch) int { return cmp.Compare(x.Length(), y.Length()) })
	}
	g := w.moved(func(at time.Duration) time.Duration {
		if at < doubtful.To && (at <= doubtful.From || off > 0) {
			return min(at, length)
		}
		return min(max(at+off, doubtful.From), length)
	})
	if off > clockTolerance {
		g.Down = g.Down.With(doubtful.From, doubtful.To+off)
	}
	return g
}

// date sets the timesheet's dates, given the seal's, and the earliest and the latest that a replica's clock showed.
//
// Dates follow the monotonic clocks, and are drawn slowly towards the seals'. They jump only as far as every replica's
// clock has. They never fall: once all the clocks have been set back, dates run at a tenth of their speed until those
// have caught up.
func (t *Timesheet) date(start, sealed, earliest, latest time.Time) {
	pull := max(clockTolerance, t.Length/10)
	passed := min(max(sealed.Sub(start), t.Length-pull), t.Length+pull)
	if passed != sealed.Sub(start) {
		passed = min(max(passed, earliest.Sub(start)), latest.Sub(start))
	}
	t.Start = start.Truncate(time.Millisecond).UTC()
	t.End = start.Add(max(passed, t.Length/10)).Truncate(time.Millisecond).UTC()
	if ahead := t.End.Sub(latest); ahead > clockTolerance {
		t.Ahead = min(ahead, LongestEpoch)
	}
}

// excuse sets Excused and Recovering. Seeds of idle work come from the taps, so none can earn without a tap that is
// recording.
func (t *Timesheet) excuse(terms *wire.Accord, recovering time.Duration) {
	policy, excused := &terms.Own().Policy, Stretches{}.With(0, recovering)
	for _, s := range t.Down {
		if s.Length() > LongestStall { // Taps must then open new lanes.
			s.To += policy.Silence.Duration
		}
		excused = excused.With(s.From, s.To)
	}
	var silent []Stretches
	for _, l := range t.Links {
		silent = append(silent, l.Silent)
	}
	for _, s := range inAtLeast(len(terms.Own().Names(wire.Tap)), silent...) {
		excused = excused.With(s.From, s.To+LongestStall)
	}
	t.Recovering = excused.Within(t.Length, math.MaxInt64).Total()

	// The parties start their nodes at different times. They have until every link is recording, and the workers a gap's
	// budget more.
	if t.Epoch == 1 {
		started := t.Length
		if recorded := (Stretches{}).With(0, t.Length).Less(inAtLeast(1, append(silent, t.Down)...)); len(recorded) > 0 {
			started = recorded[0].From
		}
		excused = excused.With(0, SaturatingAdd(started, policy.GapBudget.Duration))
	}
	t.Excused = excused.Within(0, t.Length).Total()
}

// MostDated is how many findings one [Timing] may date.
const MostDated = 32

// A Timing is the value of a slot of [Time]. It either dates some findings, or is the timesheet that ends the slot's
// epoch.
type Timing struct {
	Dated []Incident // with the measurements that fix each one's date and epoch

	Timesheet *Timesheet
	Watches   []Watch // from which that follows, in the order of their signers
}

func (t *Timing) code(c *canon.Coder) {
	canon.Optional(c, &t.Timesheet, (*Timesheet).code)
	if t.Timesheet != nil {
		canon.List(c, &t.Watches, wire.CodeSigned)
	} else {
		canon.ListUpTo(c, MostDated, &t.Dated, wire.CodeSigned)
	}
}

// Marshal returns the timing's encoding.
func (t *Timing) Marshal() []byte { return canon.Encode(t.code) }

// ParseTiming reverses [Timing.Marshal]. It verifies nothing.
func ParseTiming(data []byte) (t Timing, err error) {
	if err := canon.Decode(data, t.code); err != nil {
		return Timing{}, err
	}
	return t, nil
}

// IsTimesheet reports whether f's value is a timesheet, which its first byte shows.
func (f *Certificate) IsTimesheet() bool {
	return f.Slot.Matter == Time && len(f.Value) > 0 && f.Value[0] == 1
}

// Timesheet returns the timesheet that a verified certificate decides, or nil. f may be nil.
func (f *Certificate) Timesheet() *Timesheet {
	if f == nil || !f.Decides(Time) {
		return nil
	}
	t, _ := ParseTiming(f.Value)
	if t.Timesheet != nil {
		t.Timesheet.Certified = true
	}
	return t.Timesheet
}

// Dated returns the incidents that a verified certificate dates, if any.
func (f *Certificate) Dated() []Incident {
	if !f.Decides(Time) {
		return nil
	}
	t, _ := ParseTiming(f.Value)
	return t.Dated
}

// Earliest returns the first date that the epoch may go by: its Start, or what the clocks showed then, if they had all
// been set back.
func (t *Timesheet) Earliest() time.Time {
	if shown := t.End.Add(-t.Ahead).Add(-t.Length).Truncate(time.Millisecond); t.Ahead > 0 && shown.Before(t.Start) {
		return shown
	}
	return t.Start
}
