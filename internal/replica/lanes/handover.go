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

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/handover"
)

// An incarnation that stops cleanly can be resumed by the next start, under the same number, as if the replica
// had only been paused. The stopping replica gets a token from each of a few others, the holders. It writes the
// tokens and a digest of its state to a file, the note. The next run (one start of the replica) may resume if the
// disk still has that digest, and if every holder redeems its token, that is, confirms that it is still valid.
//
// Package handover explains why that is safe. Its argument requires that a run which catches up, instead of resuming,
// leaves a trace at one of the holders. In the lanes, that trace is the higher incarnation number which such a run
// registers (join.go). The holder includes that number in its answer when the old token is presented.

// HandOver lets the next start resume without a majority of the other replicas.
// Call it after Run has returned and the server has stopped, and once nothing else uses the store.
func (s *Store) HandOver(ctx context.Context) error {
	if s.stopped == nil {
		return ErrCatchingUp
	}
	for s.questions.Load() > 0 { // the server has stopped, but this replica's questions to itself may be in progress
		if !sleep.For(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	defer s.connect()()
	return s.stopped.handOver(ctx)
}

// handOver collects tokens and writes the note of a clean stop. The incarnation must have ended, and for no other reason than the stop.
func (inc *incarnation) handOver(ctx context.Context) error {
	if !inc.ready() {
		// The replica was stopped while it was starting. If this run has presented its predecessor's tokens, no
		// later run can redeem them. So it takes over from the predecessor now, and then gets tokens of its own.
		if err := inc.redeem(ctx); err != nil {
			return fmt.Errorf("the lanes had not caught up: %w", err)
		}
		inc.number.Store(inc.predecessor.number)
	}
	tokens := map[int]uint64{}
	q := &pb.Question{Kind: &pb.Question_Handover{Handover: &pb.Handover{Replica: uint32(inc.me), RunId: inc.runID}}}
	for r := range inc.ask(ctx, inc.others(), q, rpc.AnswerTimeout) {
		if r.Token != 0 {
			tokens[r.from] = r.Token
		}
		if len(tokens) == handover.Holders(inc.replicas) {
			break
		}
	}
	if len(tokens) == 0 || len(tokens) < handover.Holders(inc.replicas) && !handover.Pairs(inc.replicas) {
		return handover.ErrTooFew
	}
	lanes, err := inc.logStore.Close()
	if err != nil {
		return err
	}
	return handover.Write(inc.disk, inc.digest(lanes), tokens)
}

// digest returns the digest that a note holds. It combines lanes, the log store's own digest, with the hashes of all blobs and of the facts.
func (inc *incarnation) digest(lanes wire.Hash) wire.Hash {
	data := lanes[:]
	for _, s := range inc.blobs.Summaries() {
		data = append(binary.BigEndian.AppendUint64(data, s.Epoch), s.Sum[:]...)
	}
	if inc.Facts != nil {
		facts := inc.Facts.Digest()
		data = append(data, facts[:]...)
	}
	return sha256.Sum256(data)
}

// A predecessor is what an incarnation found on the disk about the one before it.
type predecessor struct {
	number  uint64    // its incarnation number
	numbers []uint64  // those that it knew of every replica
	digest  wire.Hash // of the state that the disk held
	damaged bool      // some full tile was damaged, which the digest would not show
}

// readPredecessor describes the disk as open found it.
// It must be called after the disk has been checked, and before the incarnation answers anybody.
func (inc *incarnation) readPredecessor() predecessor {
	return predecessor{
		number:  inc.logStore.Metadata().Incarnations[inc.me],
		numbers: inc.logStore.Metadata().Incarnations,
		digest:  inc.digest(inc.logStore.OpenedAs()),
		damaged: len(inc.damagedTiles()) > 0,
	}
}

// readNote returns the note of the predecessor's clean stop, if the disk was found as that stop left it.
// It reads the file on every call, so that a read which fails once does not rule out resuming.
func (inc *incarnation) readNote() (handover.Note, error) {
	note, err := handover.Read(inc.disk, inc.replicas, func() wire.Hash { return inc.predecessor.digest })
	if err == nil && inc.predecessor.damaged {
		err = handover.ErrChanged
	}
	return note, err
}

// resume makes one attempt to take over from the predecessor, and the incarnation is ready if it succeeds. It copies
// nothing. Like a replica that was paused, it gets what it missed from the taps and through anti-entropy.
func (inc *incarnation) resume(ctx context.Context) error {
	if err := inc.redeem(ctx); err != nil {
		return err
	}
	return inc.takeOver()
}

// takeOver makes the incarnation ready, under its predecessor's number.
func (inc *incarnation) takeOver() error {
	if err := inc.logStore.Sync(); err != nil {
		return err
	}
	handover.Discard(inc.disk)
	inc.log.Info("lanes resume from a clean stop", "incarnation", inc.predecessor.number)
	inc.number.Store(inc.predecessor.number)
	return nil
}

// redeem returns nil if the token holders confirm that no other run has served since the predecessor stopped.
// If another run has resumed, the holders refuse the tokens. If another run has caught up, it has registered a
// higher incarnation number with at least one holder, and that holder's reply carries the number.
func (inc *incarnation) redeem(ctx context.Context) error {
	note, err := inc.readNote()
	if err != nil {
		return err
	}
	if len(note.Tokens) < handover.Holders(inc.replicas) {
		return handover.ErrNoNote
	}
	for _, holder := range slices.Sorted(maps.Keys(note.Tokens)) {
		if err := inc.redeemWith(ctx, holder, note.Tokens[holder]); err != nil {
			return err
		}
	}
	return inc.checkUntried()
}

func (inc *incarnation) redeemWith(ctx context.Context, holder int, token uint64) error {
	redeem := &pb.Handover{Replica: uint32(inc.me), RunId: inc.runID, Token: token}
	r, err := inc.askOne(ctx, holder, &pb.Question{Kind: &pb.Question_Handover{Handover: redeem}}, rpc.AnswerTimeout)
	if err != nil {
		return handover.ErrSilent
	}
	if !r.Redeemed || r.Incarnations[inc.me] > inc.predecessor.number {
		return handover.ErrVoid
	}
	return nil
}

// checkUntried returns an error if this run has tried to catch up, and so has given up the right to resume.
func (inc *incarnation) checkUntried() error {
	if inc.logStore.Metadata().Incarnations[inc.me] != inc.predecessor.number {
		return handover.ErrVoid
	}
	return nil
}

// resumeInPair is for one of four replicas that finds only one other running, the holder. It reports whether the incarnation is ready.
//
// Say that this is A, that B is starting too, and that D is dead. The holder's word alone does not show that A's disk is recent, since
// A may have caught up from B and D behind its back. So A resumes only if the holder has redeemed a token of each, and A and B
// each stopped knowing the other's last incarnation number.
//
// That is enough. Take the first of the two to have served again after its stop, say A. To resume, or to catch up from three, it needed
// the holder, which would have noticed. So it caught up from D and from B, which had not yet stopped. A knew B's last number, so B had
// already begun its last incarnation, and would have kept A's higher number until its stop.
//
// Only a replica with a single token resumes in this way, so that one note never has two ways to be used. The other can then catch up.
func (inc *incarnation) resumeInPair(ctx context.Context, holder int) bool {
	note, err := inc.readNote()
	if err != nil || note.Tokens[holder] == 0 || inc.redeemWith(ctx, holder, note.Tokens[holder]) != nil {
		return false
	}
	own := &pb.Stop{Holder: uint32(holder), Incarnations: inc.predecessor.numbers}
	inc.redeemed.Store(own)
	if len(note.Tokens) > 1 {
		return false
	}
	for r := range inc.ask(ctx, inc.others(), &pb.Question{Kind: &pb.Question_Hello{Hello: &pb.Hello{}}}, shortTimeout) {
		theirs := r.Stop.GetIncarnations()
		if r.from == holder || len(theirs) != inc.replicas || r.Stop.Holder != own.Holder {
			continue
		}
		if theirs[inc.me] == own.Incarnations[inc.me] && theirs[r.from] == own.Incarnations[r.from] {
			return inc.checkUntried() == nil && inc.takeOver() == nil
		}
	}
	return false
}

// serveHandover issues a token or redeems one. Only a replica that is ready issues tokens, because one that is
// starting might not know the latest incarnation numbers. No check is needed here: a stopping replica's question
// is not marked as Starting, and incarnation.answer refuses such questions until this replica is ready.
func (inc *incarnation) serveHandover(from int, q *pb.Handover, a *pb.Answer) error {
	switch {
	case int(q.Replica) != from:
		return errors.New("a replica may not stop or start in another's name")
	case q.Token == 0:
		a.Token = inc.tokens.Issue(from, q.RunId)
	default:
		a.Redeemed = inc.tokens.Redeem(from, q.RunId, q.Token)
	}
	return nil
}
