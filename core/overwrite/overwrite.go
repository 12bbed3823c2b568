// Package overwrite appends to a log by writing over space that its file already has.
//
// A sync after a write that grows a file must also record the new length and blocks, and so waits for the disk about
// twice as often. Here the space is either zeros that were written ahead, or whatever an earlier use of the file left.
//
// The file's length therefore says nothing of where the log ends. The caller's format must show that, and must not
// take the earlier bytes for its own. After a crash, a log must go on in another file or under another mark: a write that
// was lost may lie before one that survived. See journal/reused-files.md.
package overwrite

import "io"

const (
	// Block is the size in which a disk's cache reads and writes.
	Block = 4 << 10
	// MostAhead is the most zeros that follow a log.
	MostAhead = 512 << 10
)

// Zeros are written in pieces of this size. Linux caches a file in pieces as large as the writes that made it, and each
// later write and sync visits every block of its piece.
var zeros [4 * Block]byte

// A Tail is the end of a log. It is not safe for concurrent use.
type Tail struct {
	File   io.WriterAt
	End    int64 // of the log
	Length int64 // of the file
	// Exact keeps zeros from being written ahead, for a log that is about to end, or whose space matters more than its speed.
	Exact bool
}

// Append writes b at the log's end, and does not sync it. It may write to b's spare capacity. After an error the log's
// end is where it was.
func (t *Tail) Append(b []byte) error {
	written := int64(len(b))
	end := t.End + written
	if padding := int(-end & (Block - 1)); end+int64(padding) <= t.Length { // Or the kernel would first read the old block.
		b = append(b, zeros[:padding]...)
	}
	if _, err := t.File.WriteAt(b, t.End); err != nil {
		return err
	}
	t.End = end
	if end > t.Length {
		t.Length = end
		t.writeAhead(written)
	}
	return nil
}

// writeAhead adds zeros for some dozens of writes like the last, so a quiet log has few. If that fails, syncs are only
// slower. Large writes get none: they are bound by the disk's bandwidth, which zeros would halve.
func (t *Tail) writeAhead(written int64) {
	if t.Exact || written >= MostAhead/4 {
		return
	}
	ahead := min(MostAhead, max(t.End/2, Block), max(t.End/16, 64*written, Block))
	for goal := (t.End + ahead) &^ (Block - 1); t.Length < goal; {
		const piece = int64(len(zeros))
		n, err := t.File.WriteAt(zeros[:min(goal-t.Length, piece-t.Length%piece)], t.Length)
		t.Length += int64(n)
		if err != nil {
			return
		}
	}
}
