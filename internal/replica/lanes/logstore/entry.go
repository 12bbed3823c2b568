package logstore

import (
	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
)

// An entry is one change to the shelf. The journal and the snapshot are both lists of entries,
// and a running shelf changes by the same entries that a start replays.
type entry struct {
	kind  kind
	lane  audit.LaneID
	at    uint64      // of records: the first one's index; of a tail: its tile number
	data  []byte      // the records, or the tail
	head  *audit.Head // of records or a tail: the lane's head from now on, if it changes
	marks Flags
	notes Metadata
}

type kind uint8

const (
	recordsEntry kind = iota // the lane grows
	tailEntry                // the lane's tree is the one with this tail
	marksEntry               // the lane has these marks
	retireEntry              // this lane and all its tap's earlier ones are forgotten
	notesEntry               // the shelf has these notes
)

func (e *entry) code(c *canon.Coder) {
	canon.Enum(c, &e.kind, notesEntry)
	if e.kind == notesEntry {
		c.Bool(&e.notes.Genesis)
		c.U64(&e.notes.Dropped)
		canon.List(c, &e.notes.Incarnations, func(id *uint64, c *canon.Coder) { c.U64(id) })
		return
	}
	c.Name(&e.lane.Tap)
	c.U64(&e.lane.Number)
	switch e.kind {
	case recordsEntry, tailEntry:
		c.U64(&e.at)
		c.Bytes(&e.data)
		c.Require(e.kind == tailEntry || len(e.data)%audit.RecordSize == 0, "a partial record")
		canon.Optional(c, &e.head, CodeHead)
	case marksEntry:
		c.Bool(&e.marks.Fenced)
		c.U64(&e.marks.Pruned)
		canon.Optional(c, &e.marks.End, CodeHead)
	}
}

// CodeHead codes a head within a stored format.
func CodeHead(h *audit.Head, c *canon.Coder) {
	c.Nested(func() []byte { return audit.Marshal(h) }, func(data []byte) error { return audit.Unmarshal(data, h) })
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
