package wire

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
)

// This file defines a seal's reasons: the signed evidence from which its contents follow, so that the
// replica which makes the seal has nothing to decide. Each replica signs a [HeadReport] of how far it
// holds each lane. The seal includes a majority's reports, and must take the highest size that any of
// them gives for each lane.
//
// A tap releases a record only once a majority holds it. With four or six replicas, that majority and
// the majority that reports have at least two replicas in common. One of those is honest, so its report covers the record
// even if the other lies. With three or five they may share only the liar.

// A HeldLane says how many records of one lane a replica has synced.
type HeldLane struct {
	Lane   LaneID
	Size   uint64
	Fenced bool // the replica will never acknowledge another of the tap's records in this lane

	// Disowned says that the operator had withdrawn the key that claimed the lane. Reports have it from level 2.
	Disowned bool
}

// A HeadReport is one replica's statement of the lanes that it holds and of how long the open epoch has
// lasted. A lane that it does not list is one of which it has no records, or one that a seal has closed.
type HeadReport struct {
	Epoch     uint64        // the open epoch
	Previous  Hash          // the root of the epoch before, which shows that the report was made after that seal
	Length    time.Duration // by the replica's own clock
	UnixMilli uint64        // by its wall clock
	Lanes     []HeldLane
	Signed
}

func (*HeadReport) Kind() string       { return "head-report" }
func (r *HeadReport) KeyEpoch() uint64 { return r.Epoch }

func (r *HeadReport) Verify(a *Accord) error {
	if a.InForce(r.Epoch).Level < 2 && slices.ContainsFunc(r.Lanes, func(l HeldLane) bool { return l.Disowned }) {
		return errors.New("a report may disown a lane only from level 2")
	}
	return a.CheckSigned(r)
}

func (r *HeadReport) Body(c *canon.Coder) {
	c.U64(&r.Epoch)
	r.Previous.Code(c)
	CodeDuration(c, &r.Length)
	c.U64(&r.UnixMilli)
	canon.List(c, &r.Lanes, func(l *HeldLane, c *canon.Coder) {
		l.Lane.Code(c)
		c.U64(&l.Size)
		const fenced, disowned uint8 = 1, 2
		var flags uint8
		if l.Fenced {
			flags |= fenced
		}
		if l.Disowned {
			flags |= disowned
		}
		canon.Enum(c, &flags, fenced|disowned)
		if c.Reading() {
			l.Fenced, l.Disowned = flags&fenced != 0, flags&disowned != 0
		}
	})
	for i := 1; i < len(r.Lanes); i++ {
		c.Require(r.Lanes[i-1].Lane.Compare(r.Lanes[i].Lane) < 0, "a report's lanes are out of order")
	}
}

// Held returns what the report says of a lane. For a lane that it does not list, that is size 0 and no fence.
func (r *HeadReport) Held(lane LaneID) HeldLane {
	i, ok := slices.BinarySearchFunc(r.Lanes, lane, func(l HeldLane, id LaneID) int { return l.Lane.Compare(id) })
	if !ok {
		return HeldLane{Lane: lane}
	}
	return r.Lanes[i]
}

// LatestLane returns the number of the tap's highest lane that is in this seal or in an earlier one, or 0.
func (s *Seal) LatestLane(tap string) uint64 {
	for _, id := range s.Latest {
		if id.Tap == tap {
			return id.Number
		}
	}
	return 0
}

// ClosedEarlier reports whether an earlier seal than s closed the lane, or one up to s has skipped its number.
func (s *Seal) ClosedEarlier(lane LaneID) bool {
	return lane.Number <= s.LatestLane(lane.Tap) && s.Entry(lane) == nil
}

// ReportedTime returns the medians of the reports' lengths and times. Of two middle values it takes the
// larger, because a longer epoch gets more samples.
func (s *Seal) ReportedTime() (length time.Duration, unixMilli uint64) {
	var lengths []time.Duration
	var times []uint64
	for i := range s.Reports {
		lengths, times = append(lengths, s.Reports[i].Length), append(times, s.Reports[i].UnixMilli)
	}
	return UpperMedian(lengths), UpperMedian(times)
}

// CheckReasons checks that the seal's cut and time follow from its reports, and that those are from a majority.
// It checks no signature. [Seal.Verify] does both.
func (s *Seal) CheckReasons(a *Accord) error {
	if n := CountSigners(s.Reports); n < a.Majority() || n != len(s.Reports) {
		return fmt.Errorf("the seal has %d reports from %d replicas, and needs one each from %d", len(s.Reports), n, a.Majority())
	}
	if length, unixMilli := s.ReportedTime(); s.Length != length || s.UnixMilli != unixMilli {
		return errors.New("the seal's time is not the median of its reports")
	}
	for i := range s.Reports {
		r := &s.Reports[i]
		if r.Epoch != s.Epoch || r.Previous != s.Previous {
			return fmt.Errorf("the report of %s is for another epoch", r.Signer)
		}
		for _, l := range r.Lanes {
			if l.Size > 0 && l.Lane.Number > s.LatestLane(l.Lane.Tap) {
				return fmt.Errorf("the seal leaves out lane %s, of which %s holds %d records", l.Lane, r.Signer, l.Size)
			}
		}
	}
	for i := range s.Cut {
		if err := s.checkEntry(&s.Cut[i]); err != nil {
			return err
		}
	}
	return nil
}

// checkEntry checks that a lane is cut at the highest size reported, and is closed only if every report has it fenced.
//
// A lane with a fork may be cut lower. Its tap has signed rival histories, and perhaps no majority can hold the longest.
func (s *Seal) checkEntry(e *Entry) error {
	lane, highest := e.Head.Lane, e.FromSize
	for i := range s.Reports {
		held := s.Reports[i].Held(lane)
		if e.Closed && !held.Fenced {
			return fmt.Errorf("the seal closes lane %s, which %s has not fenced", lane, s.Reports[i].Signer)
		}
		highest = max(highest, held.Size)
	}
	forked := slices.ContainsFunc(s.Forks, func(f Fork) bool { return f.Short.Lane == lane })
	if e.Head.Size != highest && !forked {
		return fmt.Errorf("the seal cuts lane %s at %d records, and the highest report has %d", lane, e.Head.Size, highest)
	}
	return nil
}

// verifyReasons is CheckReasons, with the signatures of the reports and forks.
func (s *Seal) verifyReasons(a *Accord) error {
	errs := []error{s.CheckReasons(a)}
	for i := range s.Reports {
		errs = append(errs, s.Reports[i].Verify(a))
	}
	for i := range s.Forks {
		errs = append(errs, s.Forks[i].Verify(a))
	}
	return errors.Join(errs...)
}

// CountSigners returns how many different replicas made the reports.
func CountSigners(reports []HeadReport) int {
	signers := map[string]bool{}
	for i := range reports {
		signers[reports[i].Signer] = true
	}
	return len(signers)
}

// Seconded returns the highest value that two of some reach, or the only one. Among three or more, one liar can
// neither raise nor lower it beyond the others' values. It sorts them.
func Seconded[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[max(0, len(values)-2)]
}

// UpperMedian returns the middle value, or the larger of the two middle values. It sorts its argument,
// which must not be empty.
func UpperMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[len(values)/2]
}
