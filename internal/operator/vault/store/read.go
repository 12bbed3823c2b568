package store

import (
	"errors"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// This file finds and reads shards. Each file of shards has an index, with an entry for each segment that the file
// has shards of. The entries are grouped in sections, which are read from the disk on demand (see index.go). One
// segment can have entries in several files.

// A fileEntry is an index entry together with the file that it describes.
type fileEntry struct {
	*vaultpb.IndexEntry
	file  *file
	index *index // that the file had then
}

// latestSegment returns the entries, from all files, of the last segment in a section that starts at or before block.
// For a shared stream, it looks only in the files that have that very block, or its end mark.
// If there is an error, some file's index could not be read, and there may be more entries.
func (s *Store) latestSegment(name sectionName, block uint64) (found []fileEntry, failed error) {
	s.mu.Lock()
	files := slices.Clone(s.filesBySection[name])
	if name.stream.Kind == shard.Shared { // A recipe names dozens of segments, each of which has one block.
		files = slices.DeleteFunc(files, func(f fileSection) bool {
			return !f.section.blocks.has(block) && !f.section.ended.has(block)
		})
	}
	s.mu.Unlock()
	for _, f := range files {
		s.mu.Lock()
		entries, err := s.section(f.file, name)
		failed = errors.Join(failed, unlessGone(err))
		for _, h := range slices.Backward(entries) {
			if h.Start > block || len(found) > 0 && h.Start < found[0].Start {
				continue
			}
			if len(found) > 0 && h.Start > found[0].Start {
				found = found[:0]
			}
			found = append(found, fileEntry{cloneEntry(h), f.file, f.index})
		}
		s.mu.Unlock()
	}
	return found, failed
}

// unlessGone returns the error of a read, or nil if it shows that the data is not there: for example,
// because the file was pruned just now.
func unlessGone(err error) error {
	if _, gone := disk.ProvenLoss(err); gone || err == io.EOF || disk.Classify(err) == disk.Absent {
		return nil
	}
	return err
}

// section returns the entries in a section of a file. The caller holds mu, and may use the entries only
// while it does. section releases mu while it reads from the disk. If the saved index cannot be read, it scans the
// file and tries again.
func (s *Store) section(f *file, name sectionName) ([]*vaultpb.IndexEntry, error) {
	for {
		x := f.index
		sec := x.sections[name]
		if sec == nil {
			return nil, nil
		} else if !x.saved {
			return sec.entries, nil
		} else if found, ok := s.cache.find(sec); ok {
			return found, nil
		}
		s.mu.Unlock()
		found, err := readSection(s.disk, f, name, *sec)
		if err != nil {
			err = s.replaceIndex(f, x)
		}
		s.mu.Lock()
		if found != nil {
			s.cache.add(sec, found)
		}
		if found != nil || err != nil {
			return found, err
		}
	}
}

// A sectionCache holds saved sections that were read recently. Each peer asks for the inventory of the same file,
// repair asks for each section many times in a row, and the samples of a small epoch ask for the same few sections
// thousands of times. The samples of a large epoch rarely share a section, so no finer policy would help them than
// to drop the older half of the cache when it is full.
type sectionCache struct {
	newer, older map[*section][]*vaultpb.IndexEntry
	size         int // about how many bytes the newer take
}

const maxCachedSize = 4 << 20

func (r *sectionCache) find(sec *section) (entries []*vaultpb.IndexEntry, ok bool) {
	entries, ok = r.newer[sec]
	if !ok {
		entries, ok = r.older[sec]
	}
	return entries, ok
}

func (r *sectionCache) add(sec *section, entries []*vaultpb.IndexEntry) {
	const perEntry, perShard = 200, 12
	if r.newer == nil || r.size > maxCachedSize {
		*r = sectionCache{newer: map[*section][]*vaultpb.IndexEntry{}, older: r.newer}
	}
	r.newer[sec] = entries
	for _, h := range entries {
		r.size += perEntry + perShard*len(h.Blocks)
	}
}

// Read yields, for each of the blocks, the encoded shards that the store has of that block's segment. It yields
// damaged ones too, so the caller must verify their checksums. If the store has nothing of that segment, it may yield the shards of an
// earlier one.
//
// When a read from the disk fails, Read yields the error and goes on with the other shards. After an error,
// a shard that was not yielded must not be taken for one that the store lacks.
func (s *Store) Read(stream shard.Stream, blocks ...uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, block := range blocks {
			for again := true; again; {
				entries, err := s.locate(stream, block)
				if err != nil && !yield(nil, err) {
					return
				}
				for _, h := range entries {
					if !s.readShards(stream, h, yield) {
						return
					}
				}
				again = slices.ContainsFunc(entries, s.moved)
			}
		}
	}
}

// rereadsUntilGone is how many calls of [Store.Reread] must find a file the same before its lost shards count as gone.
// A vault makes those in a minute.
const rereadsUntilGone = 30

// MayHide reports whether the store has a file that it cannot read at present, and that may hold shards of a stream. Read knows
// nothing of those shards, and gives no error for them.
//
// A file counts for a while if it has bytes and no shard at all, or has lost shards or its name since the store was opened. Storage
// that is away for a moment can look just like that.
func (s *Store) MayHide(stream shard.Stream) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.files, func(f *file) bool {
		fresh := f.rereads < rereadsUntilGone
		blank := f.size > 0 && f.index.shards == 0 && fresh
		if failing := f.unreadable && !f.absent; !failing && !f.suspect && !blank && !(f.shrunk && fresh) {
			return false
		}
		_, has := f.spans[stream]
		return has || f.spans == nil || blank && f.doubtful
	})
}

// locate returns the entries of the last segment that starts at or before block, unless that segment is known
// to end before the block. A long segment may start several sections earlier.
func (s *Store) locate(stream shard.Stream, block uint64) (found []fileEntry, err error) {
	name := sectionOf(shard.Segment{Stream: stream, Start: block})
	found, err = s.latestSegment(name, block)
	if stream.Kind == shard.Copies { // an earlier segment would be another exchange's, and has no end mark to say so
		return slices.DeleteFunc(found, func(h fileEntry) bool { return block-h.Start >= shard.CopyBlocks }), err
	}
	if stream.Kind == shard.Shared { // Each segment has one block.
		return slices.DeleteFunc(found, func(h fileEntry) bool { return h.Start != block }), err
	}
	for back := 0; back < shard.MaxBlocks/sectionBlocks && len(found) == 0; back++ {
		name.number--
		earlier, earlierErr := s.latestSegment(name, block)
		found, err = earlier, errors.Join(err, earlierErr)
	}
	if slices.ContainsFunc(found, func(h fileEntry) bool { return h.End != 0 && h.End <= block }) {
		return nil, err
	}
	return found, err
}

// readShards yields an entry's shards. It returns false if yield did. If any is damaged or gone, the next Reread scans the file.
func (s *Store) readShards(stream shard.Stream, h fileEntry, yield func([]byte, error) bool) (more bool) {
	intact := 0
	defer func() {
		if more && intact < len(h.Blocks) && !s.moved(h) {
			s.mu.Lock()
			defer s.mu.Unlock()
			h.file.suspect = true
		}
	}()
	handle, err := s.openShards(h.file)
	if err != nil {
		return unlessGone(err) == nil || yield(nil, err)
	}
	defer handle.Close()
	return h.read(handle, stream, func(b []byte, err error) bool {
		if _, _, damaged := shard.Parse(b); damaged == nil {
			intact++
		}
		return yield(b, err)
	})
}

// read is readShards on an open file. In place of a shard that the disk fails to return, it yields the error.
func (h fileEntry) read(file io.ReaderAt, stream shard.Stream, yield func([]byte, error) bool) bool {
	header := headerOf(stream, h.IndexEntry)
	header.Limit, header.Index = h.Promised, int(h.Index)
	buffer := runBuffers.Get().(*[]byte)
	defer runBuffers.Put(buffer)
	var run []byte // the bytes of the last read, which began at runAt
	var runAt int64
	var restored []byte // the shards that have been yielded, which the caller may keep
	for i, block := range h.Blocks {
		header.Block = h.Start + uint64(block)
		at, end := int64(h.Offsets[i]), h.end(i)
		if at < runAt || end > runAt+int64(len(run)) {
			size := int(h.runEnd(i) - at)
			*buffer = slices.Grow((*buffer)[:0], size)[:size]
			n, err := file.ReadAt(*buffer, at) // a bad sector shortens the run, and the next shard starts a new one
			run, runAt = (*buffer)[:n], at
			if end > runAt+int64(n) && unlessGone(err) != nil && !yield(nil, err) {
				return false
			}
		}
		if end > runAt+int64(len(run)) {
			continue
		}
		if size := int(end-at) + usualHeader; cap(restored)-len(restored) < size {
			restored = make([]byte, 0, max(size, min(size*(len(h.Blocks)-i), maxRun)))
		}
		before := len(restored)
		restored = shard.RestoreHeader(restored, run[at-runAt:end-runAt], header)
		if !yield(slices.Clip(restored[before:]), nil) {
			return false
		}
	}
	return true
}

// A quiet link's segment is hundreds of tiny shards. With one read for each, a slow disk would take longer over
// one opening than a short deadline allows. So shards that are at most maxRunGap bytes apart
// are fetched with one read of at most maxRun bytes, together with whatever lies between them.
const (
	maxRunGap = 8 << 10
	maxRun    = 256 << 10
)

// runBuffers holds the buffers for those reads. Most of what they read is other segments' shards, so allocating one for
// each would keep the garbage collector busy.
var runBuffers = sync.Pool{New: func() any { return new([]byte) }}

// usualHeader is about how much longer a small shard becomes when its header is restored.
const usualHeader = 24

// end returns the offset just after the entry's i-th shard.
func (h fileEntry) end(i int) int64 {
	return int64(h.Offsets[i]) + int64(min(h.Sizes[i], shard.MaxSize))
}

// runEnd returns the offset just after the last shard that is worth fetching in one read with the i-th.
func (h fileEntry) runEnd(i int) int64 {
	limit := int64(h.Offsets[i]) + maxRun
	for i+1 < len(h.Offsets) && int64(h.Offsets[i+1]) <= h.end(i)+maxRunGap && h.end(i+1) <= limit {
		i++
	}
	return h.end(i)
}
