package vault

import (
	"slices"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file is the simulation's gateway for the schedules in which it hedges its writes. The real [shard.Tally]
// decides what it confirms, and which end marks it sends.

// A simHedge is one segment and its twin.
type simHedge struct {
	*world
	tally    *shard.Tally
	headers  []shard.Shard           // by shard.Side
	written  [2]map[uint64]simStripe // by side and block
	outcomes []func()                // what the gateway has yet to hear
}

// writeAmidPauses may write a segment, and may pause some vaults or end all absences.
func (s *schedule) writeAmidPauses() {
	if s.chance(0.15) {
		s.writeHedged()
	}
	if s.chance(0.02) {
		s.pauseNeighbours()
	} else if s.chance(0.02) {
		s.heal()
	}
}

// pauseNeighbours pauses from three to five vaults in a row.
func (s *schedule) pauseNeighbours() {
	s.lastFault = s.now
	first, n := s.rand.IntN(len(s.vaults)), 3+s.rand.IntN(3)
	s.logf("%d vaults from %s on are paused", n, s.vaults[first].name)
	for i := range n {
		s.vaults[(first+i)%len(s.vaults)].paused = true
	}
}

// writeHedged has the gateway retain a whole segment. It hears of the outcomes in any order, and may begin the twin at
// any moment. It may also die, and send no end marks.
func (w *world) writeHedged() {
	stream := shard.Stream{Conn: link.ConnID{Lane: simLane, Conn: w.conn}}
	h := &simHedge{world: w, tally: shard.NewTally(w.block), written: [2]map[uint64]simStripe{{}, {}}}
	h.begin(shard.Segment{Stream: stream, Start: w.block})
	for blocks := 1 + w.rand.IntN(5); blocks > 0 || len(h.outcomes) > 0; {
		switch {
		case blocks > 0 && w.chance(0.5):
			block := h.tally.Add()
			blocks, w.block, w.exchange = blocks-1, w.block+1, w.exchange+1
			for side := range h.headers {
				h.write(shard.Side(side), block)
			}
		case len(h.outcomes) > 0:
			i := w.rand.IntN(len(h.outcomes))
			h.outcomes[i]()
			h.outcomes = slices.Delete(h.outcomes, i, i+1)
		}
		if w.chance(0.3) {
			h.beginTwin()
		}
	}
	h.noteConfirmed()
	died := w.chance(0.1)
	if !died {
		h.end()
	}
	if died || h.tally.Confirmed() < w.block {
		h.dropConnection()
	}
}

// begin adds a side, on any vaults of the ring that the gateway knows.
func (h *simHedge) begin(name shard.Segment) {
	rings := h.history[h.gatewayKnows]
	n := len(rings.Vaults())
	header := shard.Shard{Segment: name, Limit: h.exchange + 6, Shape: h.shapeOn(rings)}
	if len(h.headers) > 0 {
		header.Limit = h.headers[shard.Original].Limit
	}
	header.Placement = shard.Placement{Ring: rings.Current(), First: h.rand.Uint32N(uint32(n))}
	h.headers = append(h.headers, header)
}

func (h *simHedge) beginTwin() {
	start, ok := h.tally.BeginTwin()
	if !ok {
		return
	}
	h.logf("connection %d has a twin from block %d", h.conn, start)
	h.begin(shard.Segment{Stream: h.headers[shard.Original].Segment.Stream.Twin(), Start: start})
	for block := start; block < h.block; block++ {
		h.write(shard.Twin, block)
	}
}

func (h *simHedge) write(side shard.Side, block uint64) {
	header := h.headers[side]
	header.Block = block
	encoded := shard.NewCoder([]byte("key"), header.Segment).Split(header, make([]byte, 1+h.rand.IntN(200)))
	quorum := h.send(header, encoded) >= header.Shape.Quorum()
	if quorum {
		h.written[side][block] = simStripe{header: header, shards: encoded, confirmed: h.now}
	} else {
		h.torn = header.Limit
	}
	if quorum || h.chance(0.3) { // usually, a write to paused vaults has no outcome for a long time
		h.outcomes = append(h.outcomes, func() { h.tally.Resolve(side, block, quorum) })
	}
}

// noteConfirmed checks that a reader has a way to the last confirmed block, on which every stripe had a quorum.
// From now on, the stripes that had one must be kept.
func (h *simHedge) noteConfirmed() {
	whole := func(side shard.Side, from, below uint64) bool {
		for block := from; block < below; block++ {
			if _, ok := h.written[side][block]; !ok {
				return false
			}
		}
		return true
	}
	start, confirmed := h.headers[shard.Original].Segment.Start, h.tally.Confirmed()
	readable := whole(shard.Original, start, confirmed)
	if !readable && len(h.headers) > 1 {
		twinStart := h.headers[shard.Twin].Segment.Start
		readable = whole(shard.Original, start, twinStart) && whole(shard.Twin, twinStart, confirmed)
		h.savedByTwins++
	}
	if !readable {
		h.fatalf("block %d of connection %d is confirmed, but neither side has a quorum of all that it needs", confirmed-1, h.conn)
	}
	for _, stripes := range h.written {
		for block := start; block < h.block; block++ {
			if stripe, ok := stripes[block]; ok {
				stripe.needed = h.exchange
				h.stripes = append(h.stripes, &stripe)
			}
		}
	}
}

func (h *simHedge) end() {
	h.tally.End()
	for _, side := range h.tally.DueMarks() {
		mark := h.headers[side]
		mark.Block, mark.Limit = h.block-1, h.exchange
		h.send(mark, shard.EndMarks(mark))
	}
	if last, due := h.tally.DueCut(); due {
		mark := h.headers[shard.Original]
		mark.Block, mark.Limit = last, h.exchange
		h.send(mark, shard.EndMarks(mark))
	}
}

// dropConnection sends the marks that retention's Writer.ConnClosed would send.
func (h *simHedge) dropConnection() {
	original := h.headers[shard.Original]
	for _, stream := range []shard.Stream{original.Segment.Stream, original.Segment.Stream.Twin()} {
		h.markClosed(stream, original.Shape)
	}
	h.conn, h.block = h.conn+1, 0
}
