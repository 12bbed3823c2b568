package evidence

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A ProbeReport is one checker process's count of the probes that it sent while it believed a given
// epoch to be open. The checker replaces the report as the counts grow, and the replicas keep the last
// version. A report is complete once the same process has made one for a later epoch.
type ProbeReport struct {
	Epoch   uint64
	Run     uint64 // random for each process, so that a restart adds to the counts and does not replace them
	Version uint32 // rises with each rewrite

	Delivered uint32        // probes that connected to any link, got no status 429, and so may have been recorded
	Links     []LinkProbes  // one for each tap of the epoch's terms, in their order
	Failures  []LinkFailure // only for links that had any

	// These two are missing from a report of the first form, which checkers no longer write.
	Length time.Duration // for how long the process had been counting into this report, by its monotonic clock
	Doubts []LinkDoubt   // only for links that had any

	// Waiting is the age of the oldest probe whose result the process had yet to report, whichever epoch it was sent in. It
	// is 0 unless that was a second or more. Only a report of the third form has it.
	Waiting time.Duration

	wire.Signed

	format3 bool // it was signed in that format, and so must keep it
}

// shortCounts begins a report whose links' counts mostly take a byte each. Every replica keeps them in memory.
const shortCounts = math.MaxUint64

// withExcused takes its place in a report that has excused probes, whose links each have a third count.
const withExcused = shortCounts - 1

// LinkProbes counts the probes of one link. A probe that failed while the replicas were not hearing
// from the tap is left out, because the link's gap explains the failure. Both counts stop rising once
// Sent is 65,535.
type LinkProbes struct {
	Sent, Receipted uint16

	// Excused counts those of Sent that got no answer, for a reason that the tap has signed for: its drain, or its quota.
	Excused uint16
}

// A LinkFailure says that most of a checker's probes of a link got no receipt, although the replicas were
// hearing from the link's tap. The checker could not have seen a bypass of that link meanwhile.
type LinkFailure struct {
	Tap     string
	Length  time.Duration // of the longest such failure, in full even if it began in an earlier epoch
	Ongoing bool          // the probes were still failing when the report was made
}

// A LinkDoubt is what a checker has against the claim that all of a link's traffic was recorded. Its counts are of
// probes that may have got output with no valid receipt, in a gap or not, and stop rising at 65,535.
type LinkDoubt struct {
	Tap      string
	Bypassed uint16 // probes with the outcome [ProbeBypass]
	Odd      uint16 // with [ProbeUnproven] or [ProbeOdd]
	Broken   uint16 // whose answers had the tap's form, and broke off before their receipt although its lane went on, or never came

	// Quiet is the longest time without a receipt, in full even if it began in an earlier epoch. That is for any one form
	// of request. The link's gaps are left
	// out of it. It is 0 unless that was over [MostUnprobed].
	Quiet time.Duration
}

// MostUnprobed returns for how long a checker may go without a receipt from a link, and still count as probing it. That
// is the gap budget, for which a link may be down, and 20 times Policy.Probe. The chance that a running checker sends no
// probe in 20 of its mean intervals is only two in a billion.
func MostUnprobed(p *wire.Policy) time.Duration {
	return SaturatingAdd(p.GapBudget.Duration, 20*min(p.Probe.Duration, math.MaxInt64/20))
}

func (*ProbeReport) Kind() string       { return "probe-report" }
func (r *ProbeReport) KeyEpoch() uint64 { return r.Epoch }
func (r *ProbeReport) Key() string {
	return fmt.Sprintf("probes/%s/%010d/%016x", r.Signer, r.Epoch, r.Run)
}

func (r *ProbeReport) Body(c *canon.Coder) {
	// The first form begins with the epoch, which is never 0. The second begins with a 0. The third is the second, with
	// another 0 and Waiting before the epoch. Since format 4 both begin with shortCounts instead.
	first := r.Epoch
	if r.format3 {
		first = 0
	} else if r.hasExcused() {
		first = withExcused
	} else if r.isOfSecondForm() {
		first = shortCounts
	}
	c.U64(&first)
	if c.Reading() {
		r.format3 = first == 0
	}
	if first == 0 || first >= withExcused {
		r.codeWaitingAndEpoch(c)
		wire.CodeDuration(c, &r.Length)
		canon.List(c, &r.Doubts, func(d *LinkDoubt, c *canon.Coder) {
			c.Name(&d.Tap)
			codeU16(c, &d.Bypassed)
			codeU16(c, &d.Odd)
			codeU16(c, &d.Broken)
			wire.CodeDuration(c, &d.Quiet)
		})
		c.Require(r.isOfSecondForm(), "a report with no length or doubts must have the first form")
	} else if c.Reading() {
		r.Epoch, r.Length, r.Doubts, r.Waiting = first, 0, nil, 0
	}
	c.U64(&r.Run)
	c.U32(&r.Version)
	c.U32(&r.Delivered)
	canon.List(c, &r.Links, func(l *LinkProbes, c *canon.Coder) {
		for _, n := range []*uint16{&l.Sent, &l.Receipted} {
			if first >= withExcused {
				codeSmall(c, n)
			} else {
				codeU16(c, n)
			}
		}
		if first == withExcused {
			codeSmall(c, &l.Excused)
		}
		c.Require(int(l.Receipted)+int(l.Excused) <= int(l.Sent), "more receipts than probes")
	})
	c.Require((first == withExcused) == r.hasExcused(), "a report with no excused probe must have an earlier form")
	canon.List(c, &r.Failures, func(f *LinkFailure, c *canon.Coder) {
		c.Name(&f.Tap)
		wire.CodeDuration(c, &f.Length)
		c.Bool(&f.Ongoing)
	})
}

func (r *ProbeReport) hasExcused() bool {
	return slices.ContainsFunc(r.Links, func(l LinkProbes) bool { return l.Excused > 0 })
}

// codeSmall encodes or decodes a count in one byte, or from 255 on in three.
func codeSmall(c *canon.Coder, n *uint16) {
	small := uint8(min(*n, math.MaxUint8))
	c.U8(&small)
	if small == math.MaxUint8 {
		codeU16(c, n)
		c.Require(*n >= math.MaxUint8, "a small count must take one byte")
	} else if c.Reading() {
		*n = uint16(small)
	}
}

func (r *ProbeReport) codeWaitingAndEpoch(c *canon.Coder) {
	next := r.Epoch
	if r.Waiting > 0 {
		next = 0
	}
	codeCount(c, &next)
	if next == 0 {
		wire.CodeDuration(c, &r.Waiting)
		codeCount(c, &r.Epoch)
		c.Require(r.Waiting > 0 || r.Epoch == 0, "a report with no probe waiting must have an earlier form")
	} else if c.Reading() {
		r.Epoch, r.Waiting = next, 0
	}
}

// isOfSecondForm is true of the third form too.
func (r *ProbeReport) isOfSecondForm() bool {
	return r.Epoch == 0 || r.Length > 0 || len(r.Doubts) > 0 || r.Waiting > 0
}

func (r *ProbeReport) Verify(a *wire.Accord) error {
	taps := a.InForce(r.Epoch).Names(wire.Tap)
	if r.Epoch == 0 || len(r.Links) != len(taps) {
		return fmt.Errorf("the probe report needs an epoch, and counts for each of its %d links", len(taps))
	}
	if !nameInOrder(taps, r.Failures, func(f LinkFailure) string { return f.Tap }) || !nameInOrder(taps, r.Doubts, func(d LinkDoubt) string { return d.Tap }) {
		return errors.New("the probe report's failures and doubts must name taps of its epoch, in order")
	}
	return a.CheckSigned(r)
}

// nameInOrder reports whether the items name different ones of the taps, in the same order.
func nameInOrder[T any](taps []string, items []T, name func(T) string) bool {
	for _, item := range items {
		i := slices.Index(taps, name(item))
		if i < 0 {
			return false
		}
		taps = taps[i+1:]
	}
	return true
}

// Doubt returns the report's doubt about a link, which is zero if it has none.
func (r *ProbeReport) Doubt(tap string) LinkDoubt {
	for _, d := range r.Doubts {
		if d.Tap == tap {
			return d
		}
	}
	return LinkDoubt{}
}

// Failure returns what the report says about a link's failing probes, which is zero if there were none.
func (r *ProbeReport) Failure(tap string) LinkFailure {
	for _, f := range r.Failures {
		if f.Tap == tap {
			return f
		}
	}
	return LinkFailure{}
}

// MedianChecker returns the middle of the three checkers' figures, which is the most that two of them each state. Whatever
// one of them says, it lies between the figures of the other two.
func MedianChecker[T cmp.Ordered](figures []T) T {
	return slices.Sorted(slices.Values(figures))[len(figures)/2]
}

// codeU16 codes two bytes.
func codeU16(c *canon.Coder, v *uint16) {
	var digits [2]byte
	binary.BigEndian.PutUint16(digits[:], *v)
	c.Fixed(digits[:])
	if c.Reading() {
		*v = binary.BigEndian.Uint16(digits[:])
	}
}
