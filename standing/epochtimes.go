package standing

import (
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file says when each epoch was open, and for how long.
//
// A seal has a date, but that comes from wall clocks, and with three replicas from a single one. The timeline
// (timeline.go) is measured on monotonic clocks, backwards from the present, so a wall clock that was once wrong
// leaves no mark on it. But it places a seal only to within a second or two. So a seal's date is used where
// the timeline bears it out, and never to overrule the timeline.

const (
	// sealLag is how long after a seal's date the watches may still show its epoch as open.
	sealLag = 2 * time.Second
	// lengthTolerance is how far the time between two seals' dates may be from what monotonic clocks measured.
	lengthTolerance = time.Second
)

// openAt returns the first and the last epoch that may have been open at a moment, which is given by how long before
// the end of the spans it was. After their end, any later epoch may have been open.
func openAt(spans []span, age time.Duration) (first, last uint64) {
	if len(spans) == 0 {
		return 1, math.MaxUint64
	}
	if age <= 0 {
		return spans[len(spans)-1].first, math.MaxUint64
	}
	for _, s := range slices.Backward(spans) {
		age -= s.length
		if age <= 0 {
			return s.first, s.last
		}
	}
	return 1, 1
}

// sealAge returns how long before the end of the spans an epoch was sealed, at least and at most.
func sealAge(spans []span, epoch uint64) (least, most time.Duration) {
	for _, s := range slices.Backward(spans) {
		if s.last <= epoch {
			break
		}
		most = evidence.SaturatingAdd(most, s.length)
		if s.first > epoch {
			least = most
		}
	}
	return least, most
}

// TimeEpochs returns the evidence's epochs with [evidence.Summary.Elapsed] and [evidence.Summary.Skew] set. It uses only the watches,
// Skipped, Now and Skew, and copies any summary that it changes.
func TimeEpochs(a *wire.Accord, e CoverageEvidence) []*evidence.Summary {
	all := groupWatches(e.Watches)
	spans := all.spans(a, e.Skipped == 0)
	_, through := all.last(a)
	through = through.Add(e.Skew)
	watched := watchedLengths(spans, e.Epochs)
	timed := slices.Clone(e.Epochs)
	for i, s := range e.Epochs {
		elapsed, skew := s.Length, time.Duration(0)
		if watched[i] > s.Length+lengthTolerance {
			elapsed = watched[i]
		}
		if i > 0 {
			if dated := s.Time.Sub(e.Epochs[i-1].Time); elapsed-lengthTolerance <= dated && dated <= elapsed+lengthTolerance {
				elapsed = max(s.Length, dated)
			}
		}
		if len(spans) > 0 && (!s.Closed() || i == len(e.Epochs)-1) {
			least, most := sealAge(spans, s.Epoch)
			earliest, latest := through.Add(-most), through.Add(-least)
			if least == 0 { // The watches do not show the seal yet.
				latest = later(latest, e.Now)
			}
			switch date := s.Time.Add(e.Skew); {
			case date.Before(earliest.Add(-CoverageLag)):
				skew = earliest.Sub(s.Time)
			case date.After(latest.Add(CoverageLag)):
				skew = latest.Sub(s.Time)
			default:
				skew = e.Skew
			}
		}
		if elapsed != s.Elapsed || skew != s.Skew {
			timed[i] = new(*s)
			timed[i].Elapsed, timed[i].Skew = elapsed, skew
		}
	}
	return timed
}

// watchedLengths returns how much of the timeline falls to each of the epochs, which must be
// consecutive. Time that one clock alone shows is left out. If nobody watched a seal, its date says how the
// outage around it is shared out, but cannot add to that outage or take from it.
func watchedLengths(spans []span, epochs []*evidence.Summary) []time.Duration {
	lengths, skipped := make([]time.Duration, len(epochs)), skippedBefore(epochs)
	for _, s := range spans {
		if s.last <= skipped {
			continue
		}
		rest, first, last := s.length-s.doubtful, max(s.first-1, skipped)-skipped, s.last-1-skipped // as indexes
		for i := first; !s.watched && i < min(last, uint64(len(epochs))); i++ {
			claimed := epochs[i].Length
			if i > 0 {
				claimed = max(claimed, epochs[i].Time.Sub(epochs[i-1].Time))
			}
			share := min(max(claimed, lengths[i])-lengths[i], rest)
			lengths[i], rest = lengths[i]+share, rest-share
		}
		if last < uint64(len(epochs)) {
			lengths[last] = evidence.SaturatingAdd(lengths[last], rest)
		}
	}
	return lengths
}

// age returns how long before now, by the reader's clock, the epoch was sealed.
func age(s *evidence.Summary, now time.Time) time.Duration { return now.Sub(s.Time.Add(s.Skew)) }
