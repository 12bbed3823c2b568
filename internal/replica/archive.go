package replica

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/failpoint"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
)

// An epoch leaves the ledger in three steps, each one transaction, each in the order of epochs.
// A steward that dies between two leaves the next for its successor.
//
//  1. Freeze: a marker shuts out every later fact.
//  2. Archive: with its bundle on a majority, its facts give way to its summary. Its openings go.
//  3. Forget: after the receipt window its records expire, and its seal is left to the bundle.

// linger is how long a seal outlasts its records, so that every running replica reads which lanes it closed.
const linger = 5 * time.Second

// finished reports whether an epoch may be frozen, given how long it has had all its verdicts.
func (b book) finished(epoch uint64, c *count, closedFor time.Duration) bool {
	absent := slices.ContainsFunc(c.turnout, func(t audit.Participation) bool { return t.Votes < c.challenges })
	return c.pending() == 0 && (!absent || closedFor >= b.accord.At(epoch).Policy.Grace.Duration)
}

func freeze(epoch uint64) kv.Txn {
	return unfrozen(epoch, create(kv.Entry{Key: epochKey("frozen", epoch)}))
}

// bundle assembles and signs the evidence that a drawn, unarchived epoch has so far.
func (b book) bundle(epoch uint64, proofs []audit.Proof) *audit.Bundle {
	bundle := &audit.Bundle{
		Amendments: b.accord.Amendments(), Previous: b.cosigned(epoch - 1),
		Published: *b.cosigned(epoch), Draw: *b.draw(epoch),
	}
	for index, votes := range b.votes(epoch) {
		bundle.Challenges = append(bundle.Challenges, audit.Challenge{Proof: proofs[index], Reveal: b.reveal(epoch, uint32(index)), Votes: votes})
	}
	b.sign(bundle)
	return bundle
}

// archiving is what replicas note about an archived epoch, beside its summary.
type archiving struct {
	answered stamp
	bundle   chunks
}

func (a *archiving) code(c *canon.Coder) {
	a.answered.code(c)
	a.bundle.code(c)
}

// archive replaces a frozen epoch's facts with its summary, after making its last findings.
func (b book) archive(epoch uint64, hash audit.Hash, stored chunks) []kv.Txn {
	c := b.count(epoch)
	txns := b.judged(epoch, c)
	for _, t := range c.turnout {
		if t.Votes < c.challenges {
			txns = append(txns, b.find(&audit.Finding{Cause: audit.CheckerAbsent, Subject: t.Checker, Epoch: epoch, Count: uint64(c.challenges - t.Votes)})...)
		}
	}
	summary := b.summary(epoch, c)
	summary.Bundle = hash
	t := create(b.signed(summary), noteEntry(epochKey("bundle", epoch), &archiving{stamp{b.answered(epoch)}, stored}))
	t.DeletePrefix = []string{audit.EpochPrefix(epoch), epochKey("frozen", epoch), epochKey("full", epoch)}
	return append(txns, t)
}

// expired returns the last epoch whose receipt window ended at least that long ago.
// The last archived epoch never has, since the next bundle needs its seal.
func (b book) expired(ago time.Duration) uint64 {
	epoch, archived, now := b.forgotten(), b.archived(), b.now()
	for epoch+1 < archived && now-b.sealedAt(epoch+1) >= b.accord.At(epoch+1).Policy.ReceiptWindow.Duration+ago {
		epoch++
	}
	return epoch
}

func (b book) forget() (txns []kv.Txn) {
	for epoch, last := b.forgotten()+1, b.expired(linger); epoch <= last; epoch++ {
		txns = append(txns, kv.Txn{DeletePrefix: []string{epochKey("seal", epoch), epochKey("sealed", epoch)}})
	}
	return txns
}

// closes returns the heads at which the seals after an epoch closed lanes.
func (b book) closes(after uint64) (heads []audit.Head) {
	for epoch := max(after, b.forgotten()) + 1; epoch <= b.sealed(); epoch++ {
		for _, e := range b.seal(epoch).Cut {
			if e.Closed {
				heads = append(heads, e.Head)
			}
		}
	}
	return heads
}

// expiries returns how far each lane expires with the epochs after one and up to another, as heads with
// only a size. It reads none of their seals: an epoch archived late is forgotten as soon as it expires.
func (b book) expiries(after, through uint64) (heads []audit.Head) {
	for _, e := range b.seal(through + 1).Cut {
		heads = append(heads, audit.Head{Lane: e.Head.Lane, Size: e.FromSize})
	}
	for e := range b.Range("closed/", "") {
		if cl := new(closing); b.note(e.Key, cl) && after < cl.epoch && cl.epoch <= through {
			heads = append(heads, audit.Head{Lane: laneOf(e.Key), Size: cl.size})
		}
	}
	return heads
}

// judge returns the steward's duty of settling missed deadlines, making findings from votes, and freezing.
func (r *replica) judge() duty {
	closedAt := map[uint64]time.Duration{} // in ledger time; a new steward starts the grace period again
	return func(ctx context.Context, b book) error {
		txns := append(b.deadlines(), b.drawOverdue()...)
		next := b.frozen() + 1
		maps.DeleteFunc(closedAt, func(epoch uint64, _ time.Duration) bool { return epoch < next })
		for epoch, drawn := next, b.drawn(); epoch <= drawn; epoch++ {
			c := r.counts.of(b, epoch)
			txns = append(txns, b.judged(epoch, c)...)
			if _, ok := closedAt[epoch]; !ok && c.pending() == 0 {
				closedAt[epoch] = b.now()
			}
			if epoch == next && b.finished(epoch, c, b.now()-closedAt[epoch]) {
				failpoint.At("freeze")
				txns, next = append(txns, freeze(epoch)), next+1
			}
		}
		return r.commit(ctx, txns...)
	}
}

// archive is the steward's duty of taking frozen epochs out of the ledger.
func (r *replica) archive(ctx context.Context, b book) error {
	for epoch := b.archived() + 1; epoch <= b.frozen(); epoch++ {
		bundle, err := r.assemble(ctx, b, epoch)
		if err != nil {
			return err
		}
		// What is deleted next can never be had again, so take nothing on trust.
		if err := bundle.Verify(b.accord); err != nil {
			return fmt.Errorf("the bundle of epoch %d: %w", epoch, err)
		}
		data := audit.Marshal(bundle)
		stored, err := r.putChunks(ctx, lanes.Permanent, data)
		if err != nil {
			return err
		}
		failpoint.At("archive")
		if err := r.commit(ctx, b.archive(epoch, sha256.Sum256(data), stored)...); err != nil {
			return err
		}
	}
	return r.commit(ctx, b.forget()...)
}

func (r *replica) assemble(ctx context.Context, b book, epoch uint64) (*audit.Bundle, error) {
	data, err := r.proofs(ctx, b, epoch)
	if err != nil {
		return nil, err
	}
	proofs, err := ledger.ParseProofs(data)
	if err != nil {
		return nil, err
	}
	return b.bundle(epoch, proofs), nil
}

// bundle returns the encoded bundle of a drawn epoch.
func (r *replica) bundle(ctx context.Context, b book, epoch uint64) ([]byte, error) {
	if epoch == 0 || epoch > b.drawn() {
		return nil, fmt.Errorf("%w: epoch %d is not drawn", ledger.ErrNotYet, epoch)
	}
	if archived := new(archiving); b.note(epochKey("bundle", epoch), archived) {
		return r.getChunks(ctx, lanes.Permanent, archived.bundle)
	}
	bundle, err := r.assemble(ctx, b, epoch)
	if err != nil {
		return nil, err
	}
	return audit.Marshal(bundle), nil
}

// published returns a published seal, from its bundle if it has left the ledger, and its draw if it has one.
func (r *replica) published(ctx context.Context, b book, epoch uint64) (*audit.Published, *audit.Draw, error) {
	if epoch == 0 || epoch > b.published() {
		return nil, nil, fmt.Errorf("%w: epoch %d is not published", ledger.ErrNotYet, epoch)
	}
	if p := b.cosigned(epoch); p != nil {
		return p, b.draw(epoch), nil
	}
	data, err := r.bundle(ctx, b, epoch)
	if err != nil {
		return nil, nil, err
	}
	bundle := new(audit.Bundle)
	return &bundle.Published, &bundle.Draw, audit.Unmarshal(data, bundle)
}

// tidy returns every replica's duty of making its own disk follow the ledger.
// All of it is idempotent, and after a restart it is all done again.
func (r *replica) tidy() duty {
	var closed, pruned, dropped uint64
	return func(_ context.Context, b book) error {
		if heads := b.closes(closed); len(heads) > 0 {
			if err := r.lanes.Close(heads...); err != nil {
				return err
			}
		}
		closed = b.sealed()
		if expired := b.expired(0); expired > pruned {
			failpoint.At("prune")
			if err := r.lanes.Prune(b.expiries(pruned, expired)...); err != nil {
				return err
			}
			pruned = expired
		}
		if archived := b.archived(); archived > dropped {
			if err := r.lanes.DropBlobs(archived); err != nil {
				return err
			}
			dropped = archived
		}
		return nil
	}
}
