package store

import (
	"os"
	"slices"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// recentIndexes is how many finished files keep their index in memory.
const recentIndexes = 16

// touch marks a saved index as just used, and unloads the stalest. The caller holds mu.
func (s *Store) touch(f *file) {
	s.recent = append(slices.DeleteFunc(s.recent, func(g *file) bool { return g == f }), f)
	if len(s.recent) > recentIndexes {
		if stale := s.recent[0]; stale.saved {
			stale.index = nil
		}
		s.recent = slices.Delete(s.recent, 0, 1)
	}
}

// withIndex calls use, under mu, with a file's index. What use takes from a
// holding's lists stays valid afterwards, since they only grow.
func (s *Store) withIndex(f *file, use func(*index)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.index == nil {
		s.mu.Unlock()
		s.loading.Lock()
		x, err := readIndex(s.path(f, indexSuffix))
		s.loading.Unlock()
		saved := err == nil
		if !saved {
			x, err = s.rescan(f)
		}
		if s.mu.Lock(); err != nil {
			use(newIndex()) // for this once
			return
		}
		if f.index == nil {
			f.index, f.saved = x, saved
		}
	}
	if f.saved {
		s.touch(f)
	}
	use(f.index)
}

// eachHolding calls visit, under mu, for all that the store holds of a segment.
func (s *Store) eachHolding(segment shard.Segment, visit func(*file, *vaultpb.Holding)) {
	for _, f := range s.filter(func(f *file) bool {
		span, ok := f.spans[segment.Track]
		return ok && span.first <= segment.Start && segment.Start <= span.last
	}) {
		s.withIndex(f, func(x *index) {
			for _, h := range x.tracks[segment.Track] {
				if h.Start == segment.Start {
					visit(f, h)
				}
			}
		})
	}
}

// locate returns the last segment here that starts at or before a block.
func (s *Store) locate(track shard.Track, block uint64) (segment shard.Segment, found bool) {
	segment.Track = track
	consider := func(start uint64) {
		if start <= block {
			segment.Start, found = max(segment.Start, start), true
		}
	}
	for _, f := range s.filter(func(f *file) bool {
		span, ok := f.spans[track]
		if ok {
			consider(span.last)
		}
		return ok && span.first <= block && block < span.last
	}) {
		s.withIndex(f, func(x *index) {
			for _, h := range x.tracks[track] {
				consider(h.Start)
			}
		})
	}
	return segment, found
}

// Read returns the encoded shards that the store has of the segment that holds
// a block, from its start through that block. They are as the disk gave them:
// the reader checks them. A store that has none of that segment may return an earlier one.
func (s *Store) Read(track shard.Track, block uint64) [][]byte {
	segment, found := s.locate(track, block)
	if !found {
		return nil
	}
	type extent struct {
		offset, size uint32
		header       shard.Shard
	}
	extents, over := map[*file][]extent{}, false
	s.eachHolding(segment, func(f *file, h *vaultpb.Holding) {
		over = over || h.End != 0 && h.End <= block
		header := shard.Shard{Segment: segment, Limit: h.Promised, Shape: shard.Shape{Data: int(h.Data), Parity: int(h.Parity)}, Index: int(h.Index)}
		for i, b := range h.Blocks {
			if header.Block = segment.Start + uint64(b); header.Block <= block {
				extents[f] = append(extents[f], extent{h.Offsets[i], h.Sizes[i], header})
			}
		}
	})
	if over {
		return nil
	}
	var shards [][]byte
	for f, list := range extents {
		handle, err := os.Open(s.path(f, shardsSuffix))
		if err != nil {
			continue // pruned just now, or lost, which Scrub will notice
		}
		for _, e := range list {
			b := make([]byte, min(e.size, shard.MaxSize))
			if _, err := handle.ReadAt(b, int64(e.offset)); err == nil {
				shards = append(shards, shard.Unabridged(b, e.header))
			}
		}
		handle.Close()
	}
	return shards
}

// Held returns which of a segment's blocks the store has a shard of, less the
// segment's start and in order, and whether it has the end mark.
func (s *Store) Held(segment shard.Segment) (blocks []uint32, ended bool) {
	s.eachHolding(segment, func(_ *file, h *vaultpb.Holding) {
		blocks, ended = append(blocks, h.Blocks...), ended || h.End != 0
	})
	slices.Sort(blocks)
	return blocks, ended
}

// Inventory lists the live holdings of the first file numbered from or higher.
// To see everything ever stored, call it again with next: at once if more, else later.
func (s *Store) Inventory(from uint64) (holdings []*vaultpb.Holding, next uint64, more bool) {
	s.mu.Lock()
	i, _ := s.find(from)
	if i == len(s.files) {
		s.mu.Unlock()
		return nil, from, false
	}
	f := s.files[i]
	s.mu.Unlock()

	s.withIndex(f, func(x *index) {
		for track, list := range x.tracks {
			for _, h := range list {
				if h.Start >= s.dropped[track] {
					holdings = append(holdings, &vaultpb.Holding{
						Track: h.Track, Start: h.Start, Data: h.Data, Parity: h.Parity,
						Index: h.Index, Limit: h.Limit, End: h.End, Blocks: h.Blocks,
					})
				}
			}
		}
		if next, more = f.number, f != s.active; more {
			next++
		}
	})
	return holdings, next, more
}
