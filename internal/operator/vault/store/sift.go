package store

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file keeps text from outliving its term because it shares a file with text of a later one. Most files have one or two
// epochs' text, and are pruned whole. Any file that still has expired text an epoch after it first had some is sifted:
// the rest is copied to a draft, which then takes the file's name. That is the commit point, and a crash leaves the old content or the new.
//
// It does not matter how the terms came to be mixed. Repair writes old shards beside new ones, and a renewed chat lies beside
// an agent's chunks. See journal/sifting.md.

const siftDraft = "sifted" + disk.Draft

var errNoRoomToSift = errors.New("there is no room to copy a file without its expired text")

// Sift takes the overdue text out of all files. Call it after each epoch has been pruned, and from one goroutine.
// oldest is as for [Store.Prune]. room is how many bytes a draft may have, and the limiter is as for [Store.Scrub].
func (s *Store) Sift(ctx context.Context, epoch uint64, oldest func(wire.LaneID) uint64, room int64, limiter *rate.Limiter) (err error) {
	defer hideKeys(&err)
	overdue := func(f *file) bool {
		if f.partlyExpired == 0 && s.mayHaveExpiredText(f, oldest) {
			f.partlyExpired = epoch
		}
		return f.partlyExpired != 0 && f.partlyExpired < epoch && s.siftable(f)
	}
	for _, f := range s.selectFiles(overdue) {
		if ctx.Err() != nil {
			break
		}
		if failed := s.sift(ctx, f, oldest, room, limiter); failed != nil {
			err = failed
			continue
		}
		s.mu.Lock()
		f.partlyExpired = 0
		s.mu.Unlock()
	}
	return err
}

// mayHaveExpiredText judges a file by its spans. The caller holds mu.
func (s *Store) mayHaveExpiredText(f *file, oldest func(wire.LaneID) uint64) bool {
	for stream, span := range f.spans {
		expired := span.first < s.dropped[stream] || span.leastLimit <= oldest(stream.Conn.Lane)
		if expired && (stream.Kind != shard.Shared || span.firstBorn < s.floor.born) {
			return true
		}
	}
	return false
}

// siftable reports whether a file stays, and its saved index has all of it that a draw may need. The caller holds mu.
func (s *Store) siftable(f *file) bool {
	whole := f.index.gap == nil || f.doubtful && !s.mayHideShards(f)
	return whole && f.index.saved && f.dependable() && !f.shrunk && !s.expired(f)
}

// An expiredText is what sifting takes out of a file: the shards of some segments, each with its Born. Their end marks stay, since
// other files may expire by those.
type expiredText map[shard.Segment]uint64

// neededAgain reports whether the floor has fallen to any of the text. The caller holds mu.
func (s *Store) neededAgain(text expiredText) bool {
	for segment, born := range text {
		if segment.Stream.Kind == shard.Shared && s.floor.keeps(births{born, born}) {
			return true
		}
	}
	return false
}

// expiredIn finds the expired text in a file's index. A span has only some of the limits, so it also raises Store.dropped.
func (s *Store) expiredIn(x *index, oldest func(wire.LaneID) uint64) expiredText {
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	dropped := map[shard.Stream]uint64{}
	maps.Copy(dropped, s.dropped)
	for name, sec := range x.sections {
		watermark := oldest(name.stream.Conn.Lane)
		for _, h := range sec.entries {
			if h.Limit <= watermark {
				dropped[name.stream] = max(dropped[name.stream], h.Start+1)
			}
		}
	}
	s.mu.Lock()
	s.dropped = dropped
	floor := floor{born: s.floor.born, pinned: slices.Clone(s.floor.pinned)}
	s.mu.Unlock()
	text := expiredText{}
	for name, sec := range x.sections {
		for _, h := range sec.entries {
			shared := name.stream.Kind == shard.Shared && floor.keeps(births{h.Born, h.Born})
			if len(h.Blocks) > 0 && h.Start < dropped[name.stream] && !shared {
				text[shard.Segment{Stream: name.stream, Start: h.Start}] = h.Born
			}
		}
	}
	return text
}

// sift rewrites one file, if it has expired text and is just as its index says.
func (s *Store) sift(ctx context.Context, f *file, oldest func(wire.LaneID) uint64, room int64, limiter *rate.Limiter) error {
	s.mu.Lock()
	was, siftable := f.index, s.siftable(f)
	s.mu.Unlock()
	if !siftable {
		return nil
	}
	saved, err := readIndex(s.disk, f)
	if err != nil {
		return unlessGone(err)
	}
	text := s.expiredIn(saved, oldest)
	if len(text) == 0 {
		return nil
	}
	handle, err := s.openShards(f)
	if err != nil {
		return unlessGone(err)
	}
	old := make([]byte, was.size)
	_, err = io.ReadFull(rateLimitedReader{ctx, limiter, io.NewSectionReader(handle.File, 0, was.size)}, old)
	_ = handle.Close() // It was only read.
	if err != nil && ctx.Err() == nil {
		return unlessGone(err)
	}
	content, x, found := f.without(text, old)
	if found != was.shards || x.shards == 0 || ctx.Err() != nil { // Damage is for Scrub, and a file with nothing left for Prune.
		return nil
	} else if x.size > room {
		return errNoRoomToSift
	}
	err = s.writeDraft(ctx, content, limiter)
	if err == nil && ctx.Err() == nil {
		err = s.replaceSifted(f, was, x, text)
	}
	return errors.Join(err, s.disk.Remove(siftDraft))
}

// without returns a file's content and index without some text, and how many shards it had. It changes the old content.
func (f *file) without(text expiredText, old []byte) (content []byte, x *index, found int) {
	var compressor shard.HeaderCompressor
	var encoded []byte
	m, x := f.maskOf(old), newIndex()
	content = append(make([]byte, 0, len(old)), m.head...)
	found = f.scanEach(old, func(s *shard.Shard) {
		if _, expired := text[s.Segment]; !expired || len(s.Data) == 0 {
			at := len(content)
			encoded = s.Append(encoded[:0])
			content = compressor.Append(content, s, encoded)
			x.add(s, int64(at), len(content)-at)
		}
	}).shards
	if m.head != nil {
		content = append(content, syncMark...)
	}
	m.apply(content[m.start():], m.start())
	x.size = int64(len(content))
	return content, x, found
}

// writeDraft syncs as it goes, so that the gateways' syncs never wait behind much of it.
func (s *Store) writeDraft(ctx context.Context, content []byte, limiter *rate.Limiter) error {
	draft, err := s.disk.Open(siftDraft, disk.Overwrite)
	if err != nil {
		return err
	}
	for at := 0; at < len(content) && err == nil && ctx.Err() == nil; at += ScrubStep {
		step := content[at:min(at+ScrubStep, len(content))]
		_ = limiter.WaitN(ctx, len(step)) // It fails only when ctx ends.
		if _, err = draft.WriteAt(step, int64(at)); err == nil {
			err = draft.SyncData()
		}
	}
	return errors.Join(err, draft.Close())
}

// replaceSifted puts the draft, whose index is x, in a file's place, unless the file has changed or the text is needed again.
// The old content is not freed in steps, as a pruned file is, since a backup may be reading it.
func (s *Store) replaceSifted(f *file, was, x *index, text expiredText) error {
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	s.mu.Lock()
	unchanged := f.index == was && s.siftable(f) && !s.neededAgain(text)
	f.sifting = unchanged // No recipe can count on the file until this is over.
	s.mu.Unlock()
	if !unchanged {
		return nil
	}
	// No crash may leave the old index beside the new content. If anything fails, whoever next wants the index scans the file.
	err := errors.Join(s.removeIndex(f), s.removeTally(f), s.disk.SyncNames())
	s.mu.Lock()
	f.sifted, f.sifting = f.sifted || err == nil, err == nil
	s.mu.Unlock()
	if err != nil {
		return err
	}
	err = s.disk.Rename(siftDraft, f.name(shardsSuffix))
	if err != nil && isAbsent(s.disk, siftDraft) { // A rename may fail after it has taken effect.
		if size, _ := s.disk.Size(f.name(shardsSuffix)); size == x.size {
			err = nil
		}
	}
	if err == nil {
		defer func() { _ = s.disk.SyncNames() }() // before the new index is saved; at worst a crash shows that as stale
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.bytes += x.size - f.size
		f.size, f.spans, f.doubtful, f.trimmed = x.size, x.addTo(spans{}), false, false
		s.setIndex(f, x)
		s.markVerified(f)
	}
	f.sifting, f.suspect = false, f.suspect || err != nil
	if s.neededAgain(text) { // as in remove
		s.floor.falls++
	}
	return err
}

// moved reports whether an entry's file was sifted, or was being sifted, since the entry was found. It waits for the end of that.
func (s *Store) moved(h fileEntry) bool {
	s.mu.Lock()
	moved := h.file.sifting || h.file.sifted && h.file.index != h.index
	s.mu.Unlock()
	if moved {
		s.maintenance.Lock()
		defer s.maintenance.Unlock()
	}
	return moved
}
