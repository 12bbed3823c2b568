package store

import (
	"io"
	"iter"
	"maps"
	"slices"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// holdings returns those of a file's section that have grown at or after an offset in the file.
// They are the caller's own, but not their lists.
func (s *Store) holdings(f *file, name sectionName, from uint32) ([]*vaultpb.IndexEntry, error) {
	for {
		s.mu.Lock()
		x := f.index
		in := x.sections[name]
		if in == nil || in.newest < from {
			s.mu.Unlock()
			return nil, nil
		}
		if !x.saved {
			var found []*vaultpb.IndexEntry
			for _, h := range in.holdings {
				if h.Newest >= from {
					found = append(found, snapshot(h))
				}
			}
			s.mu.Unlock()
			return found, nil
		}
		s.mu.Unlock()

		if found, err := readSection(s.disk, f, name, *in); err == nil {
			return slices.DeleteFunc(found, func(h *vaultpb.IndexEntry) bool { return h.Newest < from }), nil
		}
		if err := s.replaceIndex(f, x); err != nil {
			return nil, err
		}
	}
}

// A held is what one file holds of one segment.
type held struct {
	*vaultpb.IndexEntry
	file *file
}

// latest returns what all files hold of the last segment in a section that starts at or before a block.
func (s *Store) latest(name sectionName, block uint64) (found []held) {
	s.mu.Lock()
	files := slices.Clone(s.holders[name])
	s.mu.Unlock()
	for _, f := range files {
		s.mu.Lock()
		for _, h := range slices.Backward(s.section(f, name)) {
			if h.Start > block || len(found) > 0 && h.Start < found[0].Start {
				continue
			}
			if len(found) > 0 && h.Start > found[0].Start {
				found = found[:0]
			}
			found = append(found, held{snapshot(h), f})
		}
		s.mu.Unlock()
	}
	return found
}

// section returns a file's holdings in a section, for use under mu. The caller
// holds mu, which is let go if they must be read. What cannot be read is not offered.
func (s *Store) section(f *file, name sectionName) []*vaultpb.IndexEntry {
	in := f.index.sections[name]
	if in == nil {
		return nil
	} else if !f.index.saved {
		return in.holdings
	}
	found, ok := s.recent.sections[in]
	if !ok {
		s.mu.Unlock()
		found, _ = s.holdings(f, name, 0)
		s.mu.Lock()
		if len(found) > 0 {
			s.recent.add(in, found)
		}
	}
	return found
}

// recent holds saved sections that were read lately. Repair asks for each many times in a row, and the samples of a
// small epoch for the same few thousands of times. Those of a large one share none, so it is simply emptied when it is full.
type recent struct {
	sections map[*section][]*vaultpb.IndexEntry
	holdings int
}

const recentHoldings = 8192

func (r *recent) add(in *section, holdings []*vaultpb.IndexEntry) {
	if r.sections == nil || r.holdings > recentHoldings {
		*r = recent{sections: map[*section][]*vaultpb.IndexEntry{}}
	}
	r.sections[in], r.holdings = holdings, r.holdings+len(holdings)
}

// Read yields, for each block, the encoded shards that the store has of the segment that holds
// it, from its start through that block. They are as the disk gave them: the reader
// checks them. A store that has none of that segment may yield an earlier one.
func (s *Store) Read(track shard.Stream, blocks ...uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, block := range blocks {
			for _, h := range s.locate(track, block) {
				if !s.readShards(track, h, block, yield) {
					return
				}
			}
		}
	}
}

// locate returns what is held of the last segment that starts at or before a block, unless
// that is known to end before the block.
func (s *Store) locate(track shard.Stream, block uint64) (found []held) {
	name := sectionOf(shard.Segment{Stream: track, Start: block})
	if track.Kind == shard.Copies { // an earlier segment would be another exchange's, and has no end mark to say so
		return slices.DeleteFunc(s.latest(name, block), func(h held) bool { return block-h.Start >= shard.CopyBlocks })
	}
	for back := 0; back <= shard.MaxBlocks/sectionBlocks && len(found) == 0; back, name.number = back+1, name.number-1 {
		found = s.latest(name, block)
	}
	if slices.ContainsFunc(found, func(h held) bool { return h.End != 0 && h.End <= block }) {
		return nil
	}
	return found
}

// readShards yields a holding's shards through a block, and reports whether to go on.
func (s *Store) readShards(track shard.Stream, h held, through uint64, yield func([]byte) bool) bool {
	handle, err := s.disk.Open(h.file.name(shardsSuffix), disk.ReadRandom)
	if err != nil {
		return true // pruned just now, or lost, which Scrub will notice
	}
	defer handle.Close()
	return h.read(handle, track, through, yield)
}

func (h held) read(file io.ReaderAt, track shard.Stream, through uint64, yield func([]byte) bool) bool {
	header := shard.Shard{
		Segment: shard.Segment{Stream: track, Start: h.Start}, Limit: h.Promised,
		Shape: shard.Shape{Data: int(h.Data), Parity: int(h.Parity)}, Index: int(h.Index),
		Placement: shard.Placement{Ring: h.Ring, First: h.First},
	}
	var last int64 // where the last wanted shard ends
	for i, block := range h.Blocks {
		if h.Start+uint64(block) <= through {
			last = h.end(i)
		}
	}
	var run []byte // of the file, from runAt
	var runAt int64
	for i, block := range h.Blocks {
		header.Block = h.Start + uint64(block)
		if header.Block > through {
			continue
		}
		at, end := int64(h.Offsets[i]), h.end(i)
		if at < runAt || end > runAt+int64(len(run)) {
			run, runAt = make([]byte, max(min(h.runEnd(i), last), end)-at), at
			n, _ := file.ReadAt(run, at) // a bad sector cuts it short, and the next shard starts another
			run = run[:n]
		}
		if end <= runAt+int64(len(run)) && !yield(shard.RestoreHeader(run[at-runAt:end-runAt:end-runAt], header)) {
			return false
		}
	}
	return true
}

// A quiet link's segment is hundreds of tiny shards. With a call for each, a slow disk took longer over one
// opening than a short deadline allows. So shards that lie close are read together, with whatever is between them.
const (
	maxRunGap = 8 << 10
	maxRun    = 1 << 20
)

// end returns the offset that follows a shard.
func (h held) end(i int) int64 { return int64(h.Offsets[i]) + int64(min(h.Sizes[i], shard.MaxSize)) }

// runEnd returns the offset that follows the shards which are worth reading with one.
func (h held) runEnd(i int) int64 {
	limit := int64(h.Offsets[i]) + maxRun
	for i+1 < len(h.Offsets) && int64(h.Offsets[i+1]) <= h.end(i)+maxRunGap && h.end(i+1) <= limit {
		i++
	}
	return h.end(i)
}

// Held returns which of a segment's blocks the store has the shard with that index of, less
// the segment's start and in order, and whether it has the end mark.
func (s *Store) Held(segment shard.Segment, index int) (blocks []uint32, ended bool) {
	for _, h := range s.latest(sectionOf(segment), segment.Start) {
		if h.Start != segment.Start {
			continue
		}
		ended = ended || h.End != 0
		if int(h.Index) == index {
			blocks = append(blocks, h.Blocks...)
		}
	}
	slices.Sort(blocks)
	return blocks, ended
}

// A Position is a place in a store's files. The zero Position is before them all.
type Position struct {
	File   uint64
	Offset uint32
}

// Inventory lists the live shards from a position to the end of one file. To see
// everything ever stored, call it again with next: at once if more, else later.
// Its cost follows what it lists, so that peers can ask often.
func (s *Store) Inventory(from Position) (holdings []*vaultpb.IndexEntry, next Position, more bool, err error) {
	s.mu.Lock()
	i, same := s.find(from.File)
	if i == len(s.files) {
		s.mu.Unlock()
		return nil, from, false, nil
	}
	if !same {
		from.Offset = 0
	}
	f := s.files[i]
	next = Position{f.number, uint32(f.size)}
	more = f != s.active
	if more {
		next = Position{File: f.number + 1}
	}
	names, dropped := slices.Collect(maps.Keys(f.index.sections)), s.dropped
	s.mu.Unlock()

	for _, name := range names {
		track, below := name.track.Append(nil), dropped[name.track]
		if name.number < below/sectionBlocks {
			continue
		}
		found, err := s.holdings(f, name, from.Offset)
		if err != nil {
			return nil, from, false, err
		}
		for _, h := range found {
			if h.Start >= below {
				first, _ := slices.BinarySearch(h.Offsets, from.Offset)
				h.Stream, h.Blocks, h.Offsets, h.Sizes = track, h.Blocks[first:], nil, nil
				holdings = append(holdings, h)
			}
		}
	}
	return holdings, next, more, nil
}
