package vault

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// watermarks holds each lane's GC watermark, which is the lowest exchange number that a draw may still need. Each
// stored segment has a limit, which is above all its exchange numbers. The segment can be pruned once that limit is
// at or below its lane's watermark.
//
// Watermarks are kept only in memory. The watermark of an unknown lane is 0, so a vault that has just started prunes
// nothing. The zero value is ready to use, and it is safe for concurrent use.
type watermarks struct {
	mu      sync.Mutex
	lanes   map[wire.LaneID]uint64
	latest  *wire.Seal    // which also knows the lanes that were closed by seals that the vault never saw
	epoch   atomic.Uint64 // the latest epoch whose seal has been applied
	settled atomic.Uint64 // the latest that is settled; those after epoch are held for follow-ups

	// No draw can need an exchange that had been admitted at the cut of the epoch outlived. awaited is the next cut of
	// which that will be known. These two are saved, so that a vault which keeps restarting still gets past them.
	outlived uint64
	awaited  cut
}

// A cut says how many exchanges each lane had admitted by the end of an epoch.
type cut struct {
	epoch uint64
	lanes []admitted
}

type admitted struct {
	lane  wire.LaneID
	count uint64
}

// advance applies the seal of an epoch whose reveals, and those of all earlier epochs, are settled, and which is no
// longer held. Seals may be applied in any order.
//
// A lane's watermark becomes the oldest exchange that was open at the cut, and not the oldest that is open now. For
// example, if exchange 7 was open at the cut and has ended since, the next epoch's draw may pick it, so it must stay.
// Whatever the lane recorded after the cut has numbers at or above the watermark too. Those exchanges stay until a
// later seal covers them or closes the lane.
func (w *watermarks) advance(seal *wire.Seal) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lanes == nil {
		w.lanes = map[wire.LaneID]uint64{}
	}
	for _, e := range seal.Cut {
		oldest := e.Head.Counters.Oldest
		if e.Closed {
			oldest = math.MaxUint64
		}
		w.lanes[e.Head.Lane] = max(w.lanes[e.Head.Lane], oldest)
	}
	if w.latest == nil || seal.Epoch >= w.latest.Epoch {
		w.latest = seal
	}
	w.epoch.Store(max(w.epoch.Load(), seal.Epoch))
	w.noteSettled(seal.Epoch)
	if w.outlive() {
		w.awaited = cut{epoch: seal.Epoch}
		for _, e := range seal.Cut {
			w.awaited.lanes = append(w.awaited.lanes, admitted{e.Head.Lane, e.Head.Counters.Admitted})
		}
		w.outlive()
	}
}

func (w *watermarks) noteSettled(epoch uint64) { w.settled.Store(max(w.settled.Load(), epoch)) }

// outlive reports whether the watermarks have passed the awaited cut, and notes it if so. The caller holds mu.
func (w *watermarks) outlive() bool {
	if slices.ContainsFunc(w.awaited.lanes, func(a admitted) bool { return w.oldestLocked(a.lane) <= a.count }) {
		return false
	}
	w.outlived = max(w.outlived, w.awaited.epoch)
	return true
}

func (w *watermarks) outlivedEpoch() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.outlived
}

// codeOutlived codes the fields that are saved.
func (w *watermarks) codeOutlived(c *canon.Coder) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c.U64(&w.outlived)
	c.U64(&w.awaited.epoch)
	canon.List(c, &w.awaited.lanes, func(a *admitted, c *canon.Coder) {
		a.lane.Code(c)
		c.U64(&a.count)
	})
}

// oldestEpoch returns the oldest epoch that is not settled. It dates shared segments, so it must not stand still while a
// hold grows.
func (w *watermarks) oldestEpoch() uint64 { return w.settled.Load() + 1 }

// oldest returns a lane's watermark.
func (w *watermarks) oldest(lane wire.LaneID) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.oldestLocked(lane)
}

func (w *watermarks) oldestLocked(lane wire.LaneID) uint64 {
	if w.latest != nil && w.latest.ClosedEarlier(lane) {
		return math.MaxUint64
	}
	return w.lanes[lane]
}

// covers reports whether a lane's output is settled, up to a total of so many bytes.
func (w *watermarks) covers(lane wire.LaneID, bytes uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.latest != nil && w.latest.Covers(lane, bytes)
}
