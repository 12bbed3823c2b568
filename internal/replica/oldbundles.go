package replica

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/canon"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/chapter"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A bundle begins as permanent blobs, which the lane store lists in memory and opens at each start. Once its epoch is
// in a chapter, the replica moves it to that chapter's file of bundles, which is called filling the chapter. The
// archive's certificate has the hashes of the bytes, so any replica's copy will do.

// chunks are the blobs of one bundle, in order.
type chunks [][]byte

func (b *chunks) code(c *canon.Coder) {
	canon.List(c, (*[][]byte)(b), func(chunk *[]byte, c *canon.Coder) { c.Bytes(chunk) })
}

// chunksIn decodes a chapter's record of a bundle, if that is the one that an archive names.
func chunksIn(record []byte, a *rules.Archive) (b chunks, _ error) {
	named := func(chunk []byte, hash wire.Hash) bool { return sha256.Sum256(chunk) == hash }
	if canon.Decode(record, b.code) != nil || !slices.EqualFunc(b, a.Chunks, named) {
		return nil, lanes.ErrNoBlob
	}
	return b, nil
}

// filedBundle returns the record of an epoch's bundle, if its chapter has that.
func (h *history) filedBundle(state rules.State, epoch uint64) ([]byte, error) {
	ch, ok := state.Chapter(epoch)
	if !ok {
		return nil, lanes.ErrNoBlob
	}
	data, err := h.chapters.bundles(ch.ChapterID).Get(epoch)
	if err == nil {
		return data, nil
	}
	if ch.Last <= state.LastFilled() {
		h.chapters.suspect.Store(ch.First, nil)
		if data, err := h.chapters.bundles(ch.ChapterID).Recover(epoch); err == nil {
			return data, nil
		}
	}
	if _, lost := disk.ProvenLoss(err); lost {
		return nil, lanes.ErrNoBlob
	}
	return nil, lanes.ErrUnreadable
}

func (b *base) hasBlob(hash wire.Hash) bool     { return b.lanes.BlobSize(lanes.Permanent, hash) > 0 }
func (b *base) hasBlobOf(a *rules.Archive) bool { return slices.ContainsFunc(a.Chunks, b.hasBlob) }

// joinBlobs returns an archive's bundle from the blobs of any replicas.
func (b *base) joinBlobs(ctx context.Context, a *rules.Archive) (data chunks, _ error) {
	for _, hash := range a.Chunks {
		chunk, err := b.lanes.PermanentBlob(ctx, hash)
		if err != nil {
			return nil, err
		}
		data = append(data, chunk)
	}
	return data, nil
}

// findBundle returns an archive's bundle from wherever it is. The error is [lanes.ErrNoBlob] or [lanes.ErrUnreadable]
// only if each of the named replicas has answered.
func (h *history) findBundle(ctx context.Context, a *rules.Archive, from []string) (chunks, error) {
	record, own := h.filedBundle(h.local(), a.Summary.Epoch)
	if own == nil {
		return chunksIn(record, a)
	}
	if a.Summary.Epoch <= h.local().LastFiled() && !h.hasBlobOf(a) { // The others have probably filed it too.
		if data, err := h.askFiledBundle(ctx, a, from); err == nil {
			return data, nil
		}
	}
	data, inBlobs := h.joinBlobs(ctx, a)
	if inBlobs == nil {
		return data, nil
	}
	data, inChapters := h.askFiledBundle(ctx, a, from) // last, since a bundle only ever moves there
	switch all := errors.Join(own, inBlobs, inChapters); {
	case !isAbsence(inChapters):
		return data, inChapters
	case !isAbsence(inBlobs) && len(from) == len(h.others()):
		return nil, inBlobs
	case errors.Is(all, lanes.ErrUnreadable):
		return nil, lanes.ErrUnreadable
	}
	return nil, lanes.ErrNoBlob
}

func isAbsence(err error) bool {
	return errors.Is(err, lanes.ErrNoBlob) || errors.Is(err, lanes.ErrUnreadable)
}

// askFiledBundle returns an archive's bundle from the chapter of one of the named replicas. It asks one at a time, and
// another whenever one fails or is slow.
func (h *history) askFiledBundle(ctx context.Context, a *rules.Archive, from []string) (chunks, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout*time.Duration(1+len(a.Chunks)))
	defer cancel()
	type answer struct {
		data chunks
		err  error
	}
	answers, failure := make(chan answer, len(from)), lanes.ErrNoBlob
	for asked, heard := 0, 0; heard < len(from); {
		if asked < len(from) {
			go func(name string) {
				var data chunks
				record, err := h.askOneFiledBundle(ctx, name, a.Summary.Epoch)
				if err == nil {
					data, err = chunksIn(record, a)
				}
				answers <- answer{data, err}
			}(from[(int(a.Summary.Epoch)+asked)%len(from)])
			asked++
		}
		select {
		case got := <-answers:
			if got.err == nil {
				return got.data, nil
			}
			heard++
			if isAbsence(failure) && got.err != lanes.ErrNoBlob {
				failure = got.err
			}
		case <-time.After(rules.TickEvery):
		}
	}
	return nil, failure
}

// askOneFiledBundle is like filedBundle on another replica.
func (h *history) askOneFiledBundle(ctx context.Context, name string, epoch uint64) ([]byte, error) {
	open := h.dial(name).Bundle
	data, err := quorum.New(h.self).ReadEpoch(ctx, open, &pb.Epoch{Epoch: epoch, Stored: true})
	switch {
	case status.Code(err) == codes.DataLoss:
		return nil, lanes.ErrUnreadable
	case status.Code(err) == codes.NotFound:
		return nil, lanes.ErrNoBlob
	case err != nil:
		return nil, fmt.Errorf("asking %s for the bundle of epoch %d: %v", name, epoch, err)
	}
	return data, nil
}

// sendFiledBundle answers askOneFiledBundle.
func (s *service) sendFiledBundle(epoch uint64, out grpc.ServerStreamingServer[pb.Data]) error {
	data, err := inQueue(out.Context(), &s.queue, func() (*[]byte, error) {
		data, err := s.history.filedBundle(s.local(), epoch)
		return &data, err
	})
	switch err {
	case nil:
		return sendChunks(out, *data)
	case lanes.ErrNoBlob:
		return status.Error(codes.NotFound, err.Error())
	case lanes.ErrUnreadable:
		return status.Error(codes.DataLoss, err.Error())
	}
	return toStatus(err)
}

// fill gives a chapter each bundle that it lacks, and deletes the blobs that those came from. It passes over a bundle
// that none of the named replicas can give.
//
// A blob goes only after this very call has written and synced its bundle, since an earlier sync may have failed. For
// the same reason, a record that can be read is written again unless it is known to be durable.
func (h *history) fill(ctx context.Context, id rules.ChapterID, from []string) error {
	h.filling.Lock()
	defer h.filling.Unlock()
	file, state := h.chapters.bundles(id), h.local()
	var moved []wire.Hash
	var unsynced int
	var failure error
	durable, known := h.synced[id.First]
	durable = durable || !known && id.Last <= state.LastFilled()
	h.synced[id.First] = false
	flush := func() error {
		if err := cmp.Or(file.Sync(), h.store.Sync()); err != nil { // Only the chapter's note leads to its file.
			return err
		}
		hashes := moved
		moved, unsynced = nil, 0
		return h.lanes.FreeBlobs(lanes.Permanent, hashes)
	}
	for epoch := id.First; epoch <= id.Last && ctx.Err() == nil; epoch++ {
		held, damage := file.Get(epoch)
		if damage == nil && !durable {
			if err := file.Put(epoch, held); err != nil {
				return err
			}
			unsynced += len(held)
		}
		a := state.Archive(epoch)
		if a == nil && h.hasLostFacts(state, epoch) {
			if damage != nil {
				written, err := h.fillUncertified(ctx, file, epoch, from)
				unsynced, failure = unsynced+written, cmp.Or(failure, err)
			}
			continue
		} else if a == nil {
			return errChapter
		}
		if damage == nil && !h.hasBlobOf(a) {
			h.losses.found(epoch)
			continue
		}
		data, err := h.findBundle(ctx, a, from)
		switch {
		case isAbsence(err) && len(from) == len(h.others()):
			h.losses.note(epoch, "its bundle", err)
		case !isAbsence(err):
			failure = cmp.Or(failure, err)
		}
		if err != nil {
			continue
		}
		record := canon.Encode(data.code)
		if err := h.putBundle(file, epoch, record); err != nil {
			return err
		}
		if damage != nil && id.Last <= state.LastFilled() {
			h.repairs.Add(1)
		}
		h.losses.found(epoch)
		moved, unsynced = append(moved, a.Chunks...), unsynced+len(record)
		if unsynced >= chunkSize { // A disk that is nearly full has no room for two copies of a whole chapter.
			if err := flush(); err != nil {
				return err
			}
		}
	}
	if unsynced > 0 {
		if err := flush(); err != nil {
			return err
		}
	}
	h.synced[id.First] = durable || ctx.Err() == nil
	return cmp.Or(failure, ctx.Err())
}

// fillUncertified puts the bundle of an epoch whose facts are lost, and returns its size. The caller syncs.
func (h *history) fillUncertified(ctx context.Context, file chapter.File, epoch uint64, from []string) (int, error) {
	record, err := twoAlike(from, bytes.Equal, func(name string) ([]byte, error) {
		return h.askOneFiledBundle(ctx, name, epoch)
	})
	if err == errNoTwoAlike {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return len(record), h.putBundle(file, epoch, record)
}

// putBundle leaves the last of the disk to the audit.
func (h *history) putBundle(file chapter.File, epoch uint64, data []byte) error {
	if err := h.lanes.Full(); err != nil {
		return err
	}
	return file.Put(epoch, data)
}

// fillChapters is the task that fills the new chapters in order.
func (h *history) fillChapters(ctx context.Context, state rules.State) error {
	for began := time.Now(); h.lanes.Err() == nil && time.Since(began) < quorum.CallTimeout/2; state = h.local() {
		ch, ok := state.Chapter(state.LastFilled() + 1)
		if !ok {
			break
		}
		if err := h.fill(ctx, ch.ChapterID, h.others()); err != nil {
			return err
		}
		h.change(func(rules.State) kv.Txn { return rules.NoteFilled(ch.Last) })
	}
	return nil
}

// fillScarceChapters is part of catching up. It fills each chapter that fewer than a majority of the replicas are known
// to have filled. The rest are safe without this replica's copy, and can wait. Otherwise, replacing one disk after
// another, each as soon as the last was ready, could lose old bundles.
func (h *history) fillScarceChapters(ctx context.Context, sources []string, lists []rules.ChapterList) error {
	safe := max(h.local().LastFilled(), h.local().LastBundled(), h.rescued.Load())
	slices.SortFunc(lists, func(x, y rules.ChapterList) int { return cmp.Compare(y.Filled, x.Filled) })
	if majority := h.self.Accord().Majority(); len(lists) >= majority {
		safe = max(safe, lists[majority-1].Filled)
	}
	if !slices.ContainsFunc(lists, func(l rules.ChapterList) bool { return l.Filed > safe }) {
		return nil
	}
	err := h.fileDueChapters(ctx)
	for err == nil {
		ch, ok := h.local().Chapter(safe + 1)
		if !ok {
			break
		}
		if err = h.fill(ctx, ch.ChapterID, sources); err == nil {
			safe = ch.Last
			h.rescued.Store(safe)
		}
	}
	return err
}
