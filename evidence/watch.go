package evidence

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

const (
	// LongestEpoch caps each length in a watch, so that absurd clocks cannot overflow a sum.
	LongestEpoch = 10 * 365 * 24 * time.Hour
	// MostStretches is how long each list in a watch may be.
	MostStretches = 64
)

// Gaps say how long an epoch lasted in real time, from cut to cut, and which parts of it were not recorded.
type Gaps struct {
	Length time.Duration
	Down   Stretches  // in which the replicas were not watching, so that no link counts as recording
	Links  []LinkGaps // only for links that had any, in the order of their names
}

// LinkGaps are one link's own gaps in an epoch.
type LinkGaps struct {
	Tap    string
	Silent Stretches // in which no records came from the tap, although the replicas were watching
	Away   Stretches // the part of those in which it was not calling either; the rest is not held against it
}

// Link returns a link's gaps, which are zero if it had none.
func (g *Gaps) Link(tap string) LinkGaps {
	if i := slices.IndexFunc(g.Links, func(l LinkGaps) bool { return l.Tap == tap }); i >= 0 {
		return g.Links[i]
	}
	return LinkGaps{Tap: tap}
}

// Within returns the part of the epoch between two moments, as an epoch of its own.
func (g *Gaps) Within(from, to time.Duration) Gaps {
	return g.moved(func(t time.Duration) time.Duration { return min(max(t, from), to) - from })
}

// moved is like [Stretches.moved].
func (g *Gaps) moved(move func(time.Duration) time.Duration) Gaps {
	image := Gaps{Length: move(g.Length), Down: g.Down.moved(move)}
	for _, l := range g.Links {
		if silent := l.Silent.moved(move); len(silent) > 0 {
			image.Links = append(image.Links, LinkGaps{l.Tap, silent, l.Away.moved(move)})
		}
	}
	return image
}

// code describes an encoding with up to most stretches in each list.
func (g *Gaps) code(c *canon.Coder, most uint32) {
	codeShort(c, &g.Length)
	c.Require(g.Length <= LongestEpoch, "the epoch is too long")
	some := len(g.Down)+len(g.Links) > 0
	c.Bool(&some)
	if !some {
		return
	}
	g.Down.code(c, most, g.Length)
	canon.List(c, &g.Links, func(l *LinkGaps, c *canon.Coder) {
		c.Name(&l.Tap)
		l.Silent.code(c, most, g.Length)
		l.Away.code(c, most, g.Length)
	})
	c.Require(len(g.Down)+len(g.Links) > 0, "empty gaps")
}

// A Watch is one replica's signed account of an epoch, by its own monotonic clock. In Down is the time for which it was
// not running, or saw ledger time stand still. Only across a restart of its machine does it go by its wall clock.
//
// A replica keeps replacing its watch with a longer version, until the epoch is sealed. A majority's final watches then
// give the epoch's [Timesheet].
type Watch struct {
	Epoch uint64
	Final bool // it ends at the epoch's cut
	Gaps

	// Odometer is the sum of the lengths of the replica's earlier watches, in nanoseconds. Only differences of it count,
	// so it may wrap.
	Odometer uint64
	// Earlier runs from the start of the previous watch, or from the last certified cut if that was before, until the
	// replica closed that watch. Began is where in it this one starts.
	Earlier Gaps
	Began   time.Duration
	// Only a final watch has Later, which runs from its end until the replica closed it, and Doubt, which is the length
	// of the time in which the cut may have been.
	Later Gaps
	Doubt time.Duration

	// Slept is how much more time may have passed. A monotonic clock stops while its machine is suspended, which looks
	// like a wall clock that jumps forwards. It is [LongestEpoch] if the replica cannot tell for how long it was not
	// running.
	Slept time.Duration
	Date  time.Time // of its end, by the replica's wall clock

	// From and To are the ledger times at which the replica saw the epoch open, and last looked. Only replicas use them,
	// to catch up with each other. A final watch has neither.
	From, To time.Duration
	// Boot names one start of the replica's machine, or is 0. Booted is the machine's age at the watch's end. With these a
	// replica times its own stop. A final watch has neither.
	Boot   uint64
	Booted time.Duration
	wire.Signed
}

func (*Watch) Kind() string       { return "epoch-watch" }
func (w *Watch) KeyEpoch() uint64 { return w.Epoch }

// Key returns the watch's key, which all its versions share.
func (w *Watch) Key() string { return fmt.Sprintf("watched/%s/%010d", w.Signer, w.Epoch) }

// Replaces reports whether w is a later version than the other.
func (w *Watch) Replaces(other *Watch) bool { return !other.Final && (w.Final || w.To > other.To) }

func (w *Watch) Body(c *canon.Coder) {
	codeCount(c, &w.Epoch)
	const final, withBoot = 1, 2
	form := uint8(withBoot * min(w.Boot, 1))
	if w.Final {
		form = final
	}
	canon.Enum(c, &form, withBoot)
	if c.Reading() {
		w.Final, w.Boot, w.Booted = form == final, 0, 0
	}
	if form == withBoot {
		c.U64(&w.Boot)
		c.Require(w.Boot > 0, "an empty boot is not left out")
		codeShort(c, &w.Booted)
	}
	w.Gaps.code(c, MostStretches)
	codeShort(c, &w.Slept)
	c.Require(w.Slept <= LongestEpoch, "the epoch is too long")
	codeShortTime(c, &w.Date)
	codeCount(c, &w.Odometer)
	w.Earlier.code(c, MostStretches)
	codeShort(c, &w.Began)
	c.Require(w.Began <= w.Earlier.Length, "a watch must begin before the previous one was closed")
	if w.Final {
		w.Later.code(c, MostStretches)
		codeShort(c, &w.Doubt)
		c.Require(w.Doubt <= LongestEpoch, "the epoch is too long")
	} else {
		codeShort(c, &w.From)
		codeShort(c, &w.To)
	}
}

func (w *Watch) Verify(a *wire.Accord) error {
	taps := slices.Sorted(slices.Values(a.Directory().NamesSince(wire.Tap, 0)))
	for _, links := range [][]LinkGaps{w.Earlier.Links, w.Links, w.Later.Links} {
		if w.Epoch == 0 || !nameInOrder(taps, links, func(l LinkGaps) string { return l.Tap }) {
			return errors.New("a watch needs an epoch, and must name taps of the accord, in order")
		}
	}
	return a.CheckSigned(w)
}

// codeShort encodes or decodes a duration as a count. Every replica keeps each epoch's final watches in memory, for
// ever.
func codeShort(c *canon.Coder, d *time.Duration) {
	n := uint64(*d)
	codeCount(c, &n)
	c.Require(n <= math.MaxInt64, "negative duration")
	if c.Reading() {
		*d = time.Duration(n)
	}
}

// codeShortTime is like codeShort, for a time in milliseconds since 1970.
func codeShortTime(c *canon.Coder, t *time.Time) {
	ms := uint64(t.UnixMilli())
	codeCount(c, &ms)
	if c.Reading() {
		*t = time.UnixMilli(int64(ms)).UTC()
	}
}
