package store

import (
	"slices"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file tells repair what a store holds: the peers' repair by a list, and the vault's own segment by segment.

// A Position is a place in one series of a store's files. The series begin at the files 0 and [FirstLarge].
type Position struct {
	File   uint64
	Offset uint32
}

// Inventory lists the unexpired shards from a position to the end of one file. To see everything that is
// ever stored in that series, call it again with next: at once if more is true, and otherwise later.
// Its cost is proportional to what it lists, so peers can ask often.
//
// Commits wait while visit runs. It must not call the store, or keep or change the entry.
func (s *Store) Inventory(from Position, visit func(*shard.Entry)) (next Position, more bool, _ error) {
	s.mu.Lock()
	i, same := s.find(from.File)
	if i == len(s.files) || seriesOf(s.files[i].number) != seriesOf(from.File) {
		s.mu.Unlock()
		return from, false, nil
	}
	f := s.files[i]
	if !same || f.sifted {
		from.Offset = 0
	}
	next = Position{f.number, uint32(f.size)}
	more = !s.isActive(f)
	if more {
		next = Position{File: f.number + 1}
	}
	var names []sectionName
	for name, sec := range f.index.sections {
		if sec.newest >= from.Offset {
			names = append(names, name)
		}
	}
	s.mu.Unlock()

	for _, name := range names {
		if err := s.listSection(f, name, from.Offset, visit); err != nil {
			return from, false, err
		}
	}
	return next, more, nil
}

// listSection is Inventory for one section of a file, from an offset on.
func (s *Store) listSection(f *file, name sectionName, from uint32, visit func(*shard.Entry)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	below, shared := s.dropped[name.stream], name.stream.Kind == shard.Shared
	if name.number < below/sectionBlocks && !shared {
		return nil
	}
	entries, err := s.section(f, name)
	if f.sifted { // perhaps just now
		from = 0
	}
	var e shard.Entry
	for _, h := range entries {
		if h.Newest >= from && (h.Start >= below || shared && s.floor.keeps(births{h.Born, h.Born})) {
			first, _ := slices.BinarySearch(h.Offsets, from)
			e = shard.Entry{Header: headerOf(name.stream, h), Blocks: h.Blocks[first:], End: h.End}
			visit(&e)
		}
	}
	return err
}

// Held returns the blocks of a segment for which the store has the shard with the given index. The blocks are sorted,
// and given as offsets from the segment's start. It also reports whether the store has the segment's end mark. A
// shard is left out if the index of its file cannot be read, so that repair fetches it again.
func (s *Store) Held(segment shard.Segment, index int) (blocks []uint32, ended bool) {
	entries, _ := s.latestSegment(sectionOf(segment), segment.Start)
	for _, h := range entries {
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

// Covers reports whether the store has a shard of each block that a peer's entry shows to exist, and its end mark if it
// has one. Unlike Held it reads only a few bits in memory, and may deny that of a segment with many blocks.
func (s *Store) Covers(e *shard.Entry) bool {
	name, start := sectionOf(e.Header.Segment), e.Header.Segment.Start
	s.mu.Lock()
	blocks, ended := s.heldIn(name)
	s.mu.Unlock()
	lacks := func(block uint64) bool { return block/sectionBlocks != name.number || !blocks.has(block) }
	for block := start; block < e.End; block++ {
		if lacks(block) {
			return false
		}
	}
	lacksListed := slices.ContainsFunc(e.Blocks, func(block uint32) bool { return lacks(start + uint64(block)) })
	return !lacksListed && (e.End == 0 || ended.has(start))
}

// dependable reports whether the shards that a file's index lists can be counted on. The caller holds Store.mu.
func (f *file) dependable() bool { return !f.condemned && !f.unreadable && !f.suspect }

// heldIn joins a section's sets from all the files that can be counted on. The caller holds mu.
func (s *Store) heldIn(name sectionName) (blocks, ended blockSet) {
	for _, f := range s.filesBySection[name] {
		if !f.dependable() {
			continue
		}
		for i := range blocks {
			blocks[i], ended[i] = blocks[i]|f.section.blocks[i], ended[i]|f.section.ended[i]
		}
	}
	return blocks, ended
}

// A blockSet is a set of the block numbers that one section covers.
type blockSet [sectionBlocks / 64]uint64

func (b *blockSet) add(block uint64)      { b[block%sectionBlocks/64] |= 1 << (block % 64) }
func (b *blockSet) has(block uint64) bool { return b[block%sectionBlocks/64]&(1<<(block%64)) != 0 }

// NextLarge returns a number that is above those of all the files of large requests so far.
func (s *Store) NextLarge() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.files) == 0 {
		return FirstLarge
	}
	return max(s.files[len(s.files)-1].number+1, FirstLarge)
}
