package lanes

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/audit"
	pb "github.com/tapseal/tapseal/proto/lanepb"
)

// putBlobs returns once a majority has synced the blobs; with none, once it has shown that it could.
func (b *incarnation) putBlobs(ctx context.Context, epoch uint64, blobs [][]byte) error {
	for {
		n, timeout := 0, shortTimeout
		for size := 0; n < len(blobs) && size < b.blobBytes; n++ {
			size, timeout = size+len(blobs[n]), transferTimeout
		}
		q := &pb.Question{Kind: &pb.Question_PutBlobs{PutBlobs: &pb.PutBlobs{Epoch: epoch, Blobs: blobs[:n]}}}
		replies, err := b.askMajority(ctx, q, timeout, b.putIsDecided)
		if slices.ContainsFunc(replies, func(r reply) bool { return r.Pruned }) {
			return ErrDropped
		}
		if full := countFull(replies); full > 0 && b.isMajority(len(replies)) && !b.isMajority(len(replies)-full) {
			return ErrFull
		}
		blobs = blobs[n:]
		if err != nil || len(blobs) == 0 {
			return err
		}
	}
}

func countFull(replies []reply) (n int) {
	for _, r := range replies {
		if r.Full {
			n++
		}
	}
	return n
}

// putIsDecided reports whether a majority has stored some blobs, or has no room for them.
func (b *incarnation) putIsDecided(replies []reply) bool {
	full := countFull(replies)
	return b.isMajority(len(replies)-full) || b.isMajority(full)
}

func (b *incarnation) servePutBlobs(q *pb.PutBlobs, a *pb.Answer) error {
	if len(q.Blobs) == 0 {
		a.Full = !b.hasRoomForBlobs(q.Epoch, 0)
		if !a.Full {
			b.logs.Touch()
		}
		return nil
	}
	err := b.storeBlobs(q.Epoch, q.Blobs, func(size int) bool { return b.hasRoomForBlobs(q.Epoch, size) })
	a.Pruned, a.Full = errors.Is(err, ErrDropped), errors.Is(err, ErrFull)
	if a.Pruned || a.Full {
		return nil
	}
	return err
}

// storeBlobs stores blobs if fits accepts their size. If the disk fails, the replica falls silent
// until it is repaired, so that it does not go on to claim that it could store some.
func (b *incarnation) storeBlobs(epoch uint64, blobs [][]byte, fits func(size int) bool) error {
	size := 0
	for _, data := range blobs {
		size += len(data)
	}
	b.storing.Lock()
	defer b.storing.Unlock()
	if !fits(size) {
		return ErrFull
	}
	err := b.blobs.Put(epoch, blobs)
	if err != nil && !errors.Is(err, ErrDropped) {
		b.logs.Fail(err)
	}
	return err
}

func (b *incarnation) dropped(epoch uint64) bool {
	return epoch != Permanent && epoch <= b.logs.Metadata().Dropped
}

// getBlob returns a blob from this replica, or else from another.
func (b *incarnation) getBlob(ctx context.Context, epoch uint64, hash audit.Hash) ([]byte, error) {
	if data, ok := b.blobs.Get(epoch, hash); ok {
		return data, nil
	}
	if b.dropped(epoch) {
		return nil, ErrDropped
	}
	q := &pb.Question{Kind: &pb.Question_GetBlobs{GetBlobs: &pb.GetBlobs{Epoch: epoch, Hashes: hash[:]}}}
	lacking := 1
	for r := range b.ask(ctx, b.others(), q, transferTimeout) {
		if len(r.Blobs) == 1 && sha256.Sum256(r.Blobs[0]) == hash {
			return r.Blobs[0], nil
		}
		if r.Pruned {
			return nil, ErrDropped
		}
		lacking++
	}
	// A bare majority is no proof of absence: one of them may have just lost its copy to damage.
	if lacking < b.replicas {
		return nil, ErrNoMajority
	}
	return nil, ErrNoBlob
}

func (b *incarnation) serveGetBlobs(q *pb.GetBlobs, a *pb.Answer) {
	room := b.blobBytes
	for _, hash := range splitHashes(q.Hashes) {
		if data, ok := b.blobs.Get(q.Epoch, hash); ok {
			if len(a.Blobs) > 0 && len(data) > room {
				break
			}
			a.Blobs, room = append(a.Blobs, data), room-len(data)
		}
	}
	a.Pruned = b.dropped(q.Epoch)
}

// copyMissingBlobs copies the blobs of each epoch for which an inventory's sum differs from this replica's.
// Permanent blobs pile up for years, so of those that it lacks it copies only the ones that urgent picks.
func (b *incarnation) copyMissingBlobs(ctx context.Context, from reply, urgent blobPicker) error {
	own := map[uint64][]byte{}
	for _, s := range b.blobs.Summaries() {
		own[s.Epoch] = s.Sum[:]
	}
	for _, s := range from.BlobSummaries {
		if b.dropped(s.Epoch) || bytes.Equal(own[s.Epoch], s.Sum) {
			continue
		}
		hashes, err := b.listBlobs(ctx, from, s.Epoch)
		if err != nil {
			return err
		}
		if s.Epoch == Permanent {
			hashes = urgent(b.missingBlobs(Permanent, hashes))
		}
		if err := b.pullBlobs(ctx, from.from, s.Epoch, hashes); err != nil {
			return err
		}
	}
	return nil
}

// A blobPicker chooses, of the permanent blobs that a replica lacks, those to copy now.
type blobPicker func([]audit.Hash) []audit.Hash

// pickAFew picks enough for one round of upkeep, so that years of blobs never hold up the lanes.
func (b *incarnation) pickAFew(hashes []audit.Hash) []audit.Hash {
	const few = 16
	if len(hashes) > few {
		signal(b.behind)
	}
	return hashes[:min(len(hashes), few)]
}

// pickUnderReplicated returns a picker of the permanent blobs that the sources alone do not hold a majority of.
// A replica that joins can lack the others, just as one that was slow to receive them does.
func (b *incarnation) pickUnderReplicated(ctx context.Context, sources []reply) (blobPicker, error) {
	holders := map[audit.Hash]int{}
	for _, r := range sources {
		hashes, err := b.listBlobs(ctx, r, Permanent)
		if err != nil {
			return nil, err
		}
		for _, hash := range hashes {
			holders[hash]++
		}
	}
	return func(hashes []audit.Hash) []audit.Hash {
		return slices.DeleteFunc(hashes, func(hash audit.Hash) bool { return b.isMajority(holders[hash]) })
	}, nil
}

// listBlobs lists an epoch's blobs at the sender of a reply, in the same life.
func (b *incarnation) listBlobs(ctx context.Context, from reply, epoch uint64) ([]audit.Hash, error) {
	again, err := b.askAgain(ctx, []reply{from}, &pb.Question{Kind: &pb.Question_ListBlobs{ListBlobs: &pb.ListBlobs{Epoch: epoch}}})
	if err != nil {
		return nil, err
	}
	return splitHashes(again[0].Data), nil
}

func (b *incarnation) missingBlobs(epoch uint64, hashes []audit.Hash) []audit.Hash {
	return slices.DeleteFunc(hashes, func(hash audit.Hash) bool { return !b.blobs.Lacks(epoch, hash) })
}

func (b *incarnation) pullBlobs(ctx context.Context, source int, epoch uint64, hashes []audit.Hash) error {
	fits := func(size int) bool { return b.hasRoom(b.copyPriority(), size) }
	for before := len(hashes) + 1; ; before = len(hashes) {
		hashes = b.missingBlobs(epoch, hashes)
		switch len(hashes) {
		case 0:
			return nil
		case before:
			return fmt.Errorf("replica %d did not give %d blobs of epoch %d", source, before, epoch)
		}
		if !fits(0) {
			return ErrFull
		}
		q := &pb.GetBlobs{Epoch: epoch, Hashes: joinHashes(hashes[:min(len(hashes), 4096)])}
		r, err := b.askOne(ctx, source, &pb.Question{Kind: &pb.Question_GetBlobs{GetBlobs: q}}, transferTimeout)
		if err == nil {
			err = b.storeBlobs(epoch, r.Blobs, fits)
		}
		if err != nil {
			return err
		}
	}
}
