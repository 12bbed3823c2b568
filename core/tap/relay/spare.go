package relay

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
)

// A reveal names one encrypted opening, which nobody can make again. If every replica loses it before the checkers have voted, the
// challenge can never end. So the tap keeps a spare of each that it has posted, until its epoch has all its verdicts.
// Those that have to wait for long also go into a file, in case the tap restarts. The tap works without that file.

const (
	maxSpares   = 32 << 20 // in bytes; later openings get none
	spareRounds = 10 * time.Second
	sparesFile  = "spares"
)

// spares are the encrypted openings of one epoch, each with one of its challenges.
type spares struct {
	openings []quorum.Opening
	bytes    int
}

// keepSpare keeps an opening if there is room. The caller holds r.mu.
func (r *Relay) keepSpare(epoch uint64, o quorum.Opening) {
	total := len(o.Blob)
	for _, s := range r.spares {
		total += s.bytes
	}
	if s := r.spares[epoch]; total <= maxSpares {
		r.spares[epoch] = spares{append(s.openings, o), s.bytes + len(o.Blob)}
	}
}

// neededSpares drops the spares that are no longer needed, and returns the rest.
func (r *Relay) neededSpares() map[uint64]spares {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.spares, func(epoch uint64, _ spares) bool { return epoch <= r.status.Frozen || r.verdicts[epoch].complete() })
	return maps.Clone(r.spares)
}

// saveSpares keeps the file of spares up to date. Nothing waits for it, since the disk may hang.
func (r *Relay) saveSpares(ctx context.Context) {
	file := r.loadSpares()
	before := r.neededSpares()
	for sleep.For(ctx, spareRounds) {
		now := r.neededSpares()
		waiting := maps.Clone(now)
		maps.DeleteFunc(waiting, func(epoch uint64, _ spares) bool { return before[epoch].bytes == 0 })
		file.write(waiting)
		before = now
	}
	file.write(r.neededSpares()) // however new
}

// postSpares posts the spares of an epoch if a majority says that an opening of it, or of an earlier one, is lost. They name only
// the oldest, which may be past mending.
func (r *Relay) postSpares(ctx context.Context) {
	for client := quorum.New(r.self); sleep.For(ctx, spareRounds); client.AskAnother() {
		for epoch, s := range r.neededSpares() {
			r.mu.Lock()
			lost := epoch <= r.status.Settled && r.majority(func(a reply) bool { return 0 < a.LostOpening && a.LostOpening <= epoch })
			r.mu.Unlock()
			if lost {
				_, _ = client.Reveal(ctx, epoch, slices.Clone(s.openings)...) // The next round tries again.
			}
		}
	}
}

// A spareFile is empty, or holds a checksum, a length, and so many bytes of spares. It is replaced whole, so a crash or a full disk
// leaves the earlier spares.
type spareFile struct {
	machine node.Machine
	path    string
	domain  []byte         // ties the checksum to the accord
	holds   map[uint64]int // how many bytes of each epoch's spares it has; nil if that is not known
}

type savedSpare struct {
	epoch uint64
	quorum.Opening
}

func codeSpares(list *[]savedSpare) func(*canon.Coder) {
	return func(c *canon.Coder) {
		canon.List(c, list, func(s *savedSpare, c *canon.Coder) { c.U64(&s.epoch); c.U32(&s.Index); c.Bytes(&s.Blob) })
	}
}

const spareHeader = sha256.Size + 4

func (f *spareFile) header(body []byte) []byte {
	sum := sha256.Sum256(slices.Concat(f.domain, body))
	return binary.BigEndian.AppendUint32(sum[:], uint32(len(body)))
}

// loadSpares opens the file, and keeps the spares that are in it.
func (r *Relay) loadSpares() *spareFile {
	f := &spareFile{r.self.Machine, filepath.Join(r.self.Dir, sparesFile), r.self.Accord().Domain("tap-spares"), map[uint64]int{}}
	file, err := f.machine.OpenFile(f.path)
	if err != nil {
		r.self.Log.Warn("cannot open the file in which the tap keeps spare openings", "err", err)
		return f
	}
	defer file.Close()
	data, _ := io.ReadAll(io.NewSectionReader(file, 0, 2*maxSpares)) // The checksum shows whether it has read enough.
	if len(data) < spareHeader {
		return f
	}
	f.holds = nil
	var list []savedSpare
	body := data[spareHeader:min(spareHeader+int(binary.BigEndian.Uint32(data[sha256.Size:])), len(data))]
	if bytes.Equal(data[:spareHeader], f.header(body)) && canon.Decode(body, codeSpares(&list)) == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, s := range list {
			r.keepSpare(s.epoch, s.Opening)
		}
	}
	return f
}

// write replaces what the file holds, unless that would change nothing.
func (f *spareFile) write(all map[uint64]spares) {
	var list []savedSpare
	holds := map[uint64]int{}
	for epoch, s := range all {
		holds[epoch] = s.bytes
		for _, o := range s.openings {
			list = append(list, savedSpare{epoch, o})
		}
	}
	if f.holds != nil && maps.Equal(holds, f.holds) {
		return
	}
	var data []byte
	if len(list) > 0 {
		body := canon.Encode(codeSpares(&list))
		data = append(f.header(body), body...)
	}
	f.holds = holds
	if f.machine.ReplaceFile(f.path, data) != nil {
		f.holds = nil // The spares are still in memory, and the next round tries again.
	}
}
