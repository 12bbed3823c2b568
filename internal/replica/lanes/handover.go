package lanes

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/internal/sleep"
	pb "github.com/tapseal/tapseal/proto/lanepb"
)

// A boot that stops cleanly can be resumed by the next start, under the same boot id, as if the replica had
// only been paused. Package handover has the argument. Here, a start that catches up instead is known to the
// holders by the boot id that it registers, and their answers to a redemption carry the ids that they know.

// HandOver lets the next start resume without a majority of the other replicas.
// Call it after Run has returned and the server has stopped, and once nothing else uses the store.
func (s *Store) HandOver(ctx context.Context) error {
	if s.stopped == nil {
		return ErrCatchingUp
	}
	for s.questions.Load() > 0 { // those that it put to itself
		if !sleep.For(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	defer s.connect()()
	return s.stopped.handOver(ctx)
}

// handOver writes the note for a boot that has been ended by nothing but the stop.
func (b *incarnation) handOver(ctx context.Context) error {
	if !b.ready() {
		// It was stopped while starting, and may have used up its predecessor's tokens, so it needs its own.
		if err := b.redeem(ctx); err != nil {
			return fmt.Errorf("the lanes had not caught up: %w", err)
		}
		b.number.Store(b.predecessor.id)
	}
	if b.logs.Metadata().Incarnations[b.me] != b.number.Load() {
		return errors.New("another replica has heard of a later boot")
	}
	tokens := map[int]uint64{}
	q := &pb.Question{Kind: &pb.Question_Handover{Handover: &pb.Handover{Replica: uint32(b.me), RunId: b.runID}}}
	for r := range b.ask(ctx, b.others(), q, handover.Timeout) {
		if r.Token != 0 {
			tokens[r.from] = r.Token
		}
		if len(tokens) == handover.Holders(b.replicas) {
			lanes, err := b.logs.Close()
			if err != nil {
				return err
			}
			return handover.Write(b.disk, b.digest(lanes), tokens)
		}
	}
	return handover.ErrTooFew
}

// digest adds the names of the blobs to a digest of the shelf.
func (b *incarnation) digest(lanes audit.Hash) audit.Hash {
	data := lanes[:]
	for _, s := range b.blobs.Summaries() {
		data = append(binary.BigEndian.AppendUint64(data, s.Epoch), s.Sum[:]...)
	}
	return sha256.Sum256(data)
}

// A predecessor is what a boot found on its disk of the one before it.
type predecessor struct {
	handover.Note
	id  uint64 // its boot id
	err error  // why it cannot be resumed, if that is so
}

// readPredecessor must be called once the disk has been checked, and before the boot answers anybody.
func (b *incarnation) readPredecessor() predecessor {
	note, err := handover.Read(b.disk, b.replicas, func() audit.Hash { return b.digest(b.logs.OpenedAs()) })
	if err == nil && len(b.damagedTiles()) > 0 {
		err = handover.ErrChanged
	}
	return predecessor{note, b.logs.Metadata().Incarnations[b.me], err}
}

// resume makes one attempt to take over from the predecessor, after which the boot is ready.
// It copies nothing. Like a replica that was paused, it gets what it missed from taps and from tend.
func (b *incarnation) resume(ctx context.Context) error {
	if err := b.redeem(ctx); err != nil {
		return err
	}
	if err := b.logs.Sync(); err != nil {
		return err
	}
	handover.Discard(b.disk)
	b.log.Info("lanes resume from a clean stop", "boot", b.predecessor.id)
	b.number.Store(b.predecessor.id)
	return nil
}

// redeem returns nil if the holders confirm that no other boot has served since the predecessor.
// It takes the boot ids that they know, since a start in between may have registered one and lost it.
func (b *incarnation) redeem(ctx context.Context) error {
	p := b.predecessor
	if p.err != nil {
		return p.err
	}
	for _, holder := range slices.Sorted(maps.Keys(p.Tokens)) {
		redeem := &pb.Handover{Replica: uint32(b.me), RunId: b.runID, Token: p.Tokens[holder]}
		r, err := b.askOne(ctx, holder, &pb.Question{Kind: &pb.Question_Handover{Handover: redeem}}, handover.Timeout)
		if err != nil {
			return handover.ErrSilent
		}
		if !r.Redeemed {
			return handover.ErrVoid
		}
		b.mergeIncarnations(r.Incarnations)
	}
	if b.logs.Metadata().Incarnations[b.me] != p.id {
		return handover.ErrVoid
	}
	return nil
}

// serveHandover issues a token or redeems one. A boot that has not caught up issues none, since
// a stopping replica does not say that it is starting. It might not know the latest boot ids.
func (b *incarnation) serveHandover(q *pb.Handover, a *pb.Answer) {
	if q.Token == 0 {
		a.Token = b.tokens.Issue(int(q.Replica), q.RunId)
	} else {
		a.Redeemed = b.tokens.Redeem(int(q.Replica), q.RunId, q.Token)
	}
}
