package lane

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
func (b *boot) putBlobs(ctx context.Context, epoch uint64, blobs [][]byte) error {
	for {
		n, patience := 0, briefly
		for size := 0; n < len(blobs) && size < b.blobBytes; n++ {
			size, patience = size+len(blobs[n]), patiently
		}
		q := &pb.Question{Kind: &pb.Question_PutBlobs{PutBlobs: &pb.PutBlobs{Epoch: epoch, Blobs: blobs[:n]}}}
		replies, err := b.majority(ctx, q, patience, nil)
		if slices.ContainsFunc(replies, func(r reply) bool { return r.Pruned }) {
			return ErrDropped
		}
		if blobs = blobs[n:]; err != nil || len(blobs) == 0 {
			return err
		}
	}
}

func (b *boot) keepBlobs(q *pb.PutBlobs, a *pb.Answer) error {
	if b.full.Load() {
		return errFull
	}
	if len(q.Blobs) == 0 {
		b.shelf.Touch()
		return nil
	}
	err := b.storeBlobs(q.Epoch, q.Blobs)
	if a.Pruned = errors.Is(err, ErrDropped); a.Pruned {
		return nil
	}
	return err
}

// storeBlobs ends the boot if the disk fails, so that it does not go on to claim that it could store some.
func (b *boot) storeBlobs(epoch uint64, blobs [][]byte) error {
	err := b.blobs.Put(epoch, blobs)
	if err != nil && !errors.Is(err, ErrDropped) {
		b.end(err)
	}
	return err
}

func (b *boot) dropped(epoch uint64) bool {
	return epoch != Permanent && epoch <= b.shelf.Notes().Dropped
}

// getBlob returns a blob from this replica, or else from another.
func (b *boot) getBlob(ctx context.Context, epoch uint64, hash audit.Hash) ([]byte, error) {
	if data, ok := b.blobs.Get(epoch, hash); ok {
		return data, nil
	}
	if b.dropped(epoch) {
		return nil, ErrDropped
	}
	q := &pb.Question{Kind: &pb.Question_GetBlobs{GetBlobs: &pb.GetBlobs{Epoch: epoch, Hashes: hash[:]}}}
	lacking := 1
	for r := range b.ask(ctx, b.others(), q, patiently) {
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

func (b *boot) lendBlobs(q *pb.GetBlobs, a *pb.Answer) {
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

// fillBlobs copies the blobs of each epoch for which an inventory's sum differs from this replica's.
func (b *boot) fillBlobs(ctx context.Context, from reply) error {
	own := map[uint64][]byte{}
	for _, s := range b.blobs.Summaries() {
		own[s.Epoch] = s.Sum[:]
	}
	for _, s := range from.Sums {
		if b.dropped(s.Epoch) || bytes.Equal(own[s.Epoch], s.Sum) {
			continue
		}
		r, err := b.askOne(ctx, from.from, &pb.Question{Kind: &pb.Question_ListBlobs{ListBlobs: &pb.ListBlobs{Epoch: s.Epoch}}}, briefly)
		if err != nil {
			return err
		}
		if r.Life != from.Life {
			return fmt.Errorf("replica %d restarted", r.from)
		}
		if err := b.pullBlobs(ctx, r.from, s.Epoch, splitHashes(r.Data)); err != nil {
			return err
		}
	}
	return nil
}

func (b *boot) pullBlobs(ctx context.Context, source int, epoch uint64, hashes []audit.Hash) error {
	for before := len(hashes) + 1; ; before = len(hashes) {
		hashes = slices.DeleteFunc(hashes, func(hash audit.Hash) bool { return b.blobs.Has(epoch, hash) })
		switch len(hashes) {
		case 0:
			return nil
		case before:
			return fmt.Errorf("replica %d did not give %d blobs of epoch %d", source, before, epoch)
		}
		if b.full.Load() {
			return errFull
		}
		q := &pb.GetBlobs{Epoch: epoch, Hashes: joinHashes(hashes[:min(len(hashes), 4096)])}
		r, err := b.askOne(ctx, source, &pb.Question{Kind: &pb.Question_GetBlobs{GetBlobs: q}}, patiently)
		if err == nil {
			err = b.storeBlobs(epoch, r.Blobs)
		}
		if err != nil {
			return err
		}
	}
}
