package logstore

import (
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// An entry is one change to the store. The journal and the snapshot are both lists of entries,
// and a running store changes by the same entries that a start replays.
type entry struct {
	kind     kind
	lane     wire.LaneID
	at       uint64     // in a recordsEntry, the first record's index; in a tailEntry, the tile's number; in a releasedEntry, the count
	data     []byte     // the records, or the last partial tile
	head     *wire.Head // in a recordsEntry or tailEntry, the lane's new head, or nil if it is unchanged
	flags    Flags
	metadata Metadata
	unused   bool
}

type kind uint8

const (
	recordsEntry  kind = iota // the lane grows
	tailEntry                 // the lane's tree is replaced by the one that ends with this partial tile
	flagsEntry                // the lane has these flags
	retireEntry               // this lane and all its tap's earlier ones are forgotten
	metadataEntry             // the store has this metadata
	unusedEntry               // the store is an unused genesis, or is not
	releasedEntry             // the lane's tap has released so many records
)

// code encodes or decodes an entry, depending on the direction of c (see package canon).
func (e *entry) code(c *canon.Coder) {
	canon.Enum(c, &e.kind, releasedEntry)
	if e.kind == unusedEntry { // Data formats 4 and 5 have any number but 0 for "unused", and a list that is no longer needed.
		var unused uint64
		if e.unused {
			unused = 1
		}
		c.U64(&unused)
		e.unused = unused != 0
		canon.List(c, new([]uint64), func(id *uint64, c *canon.Coder) { c.U64(id) })
		return
	}
	if e.kind == metadataEntry {
		c.Bool(&e.metadata.Genesis)
		c.U64(&e.metadata.Dropped)
		canon.List(c, &e.metadata.Incarnations, func(id *uint64, c *canon.Coder) { c.U64(id) })
		return
	}
	c.Name(&e.lane.Tap)
	c.U64(&e.lane.Number)
	switch e.kind {
	case recordsEntry, tailEntry:
		c.U64(&e.at)
		c.Bytes(&e.data)
		c.Require(e.kind == tailEntry || len(e.data)%wire.RecordSize == 0, "a partial record")
		canon.Optional(c, &e.head, CodeHead)
	case flagsEntry:
		c.Bool(&e.flags.Fenced)
		c.U64(&e.flags.Pruned)
		canon.Optional(c, &e.flags.End, CodeHead)
	case releasedEntry:
		c.U64(&e.at)
	}
}

// CodeHead encodes or decodes a head as part of a stored format.
func CodeHead(h *wire.Head, c *canon.Coder) {
	c.Nested(func() []byte { return wire.Marshal(h) }, func(data []byte) error { return wire.Unmarshal(data, h) })
}

// parseEntries decodes entries that follow each other.
func parseEntries(data []byte) (entries []entry, err error) {
	err = canon.Decode(data, func(c *canon.Coder) {
		for c.More() {
			entries = append(entries, entry{})
			entries[len(entries)-1].code(c)
		}
	})
	return entries, err
}
