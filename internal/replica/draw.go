package replica

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/failpoint"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// samples notes what a draw picked, so that nobody need expand it again.
type samples struct {
	count  uint32
	by     [2]audit.Basis // of even and of odd indexes
	proofs chunks
}

func (s *samples) code(c *canon.Coder) {
	c.U32(&s.count)
	canon.Enum(c, &s.by[0], audit.ByByte)
	canon.Enum(c, &s.by[1], audit.ByByte)
	s.proofs.code(c)
}

// samples has a count of 0 for an epoch that is undrawn or archived.
func (b book) samples(epoch uint64) (s samples) {
	b.note(samplesKey(epoch), &s)
	return s
}

func (b book) reveal(epoch uint64, index uint32) *audit.Reveal {
	return get[audit.Reveal](b, (&audit.Reveal{Epoch: epoch, Index: index}).Key())
}

func (b book) unrevealed(epoch uint64) int {
	return int(b.samples(epoch).count) - b.Count(audit.EpochPrefix(epoch)+"reveal/")
}

// admitDraw checks the office's draw of an unfrozen epoch, and returns its samples.
func (b book) admitDraw(d *audit.Draw) ([]audit.Sample, error) {
	switch {
	case d.Epoch == 0 || d.Epoch > b.published():
		return nil, fmt.Errorf("%w: epoch %d is not published", ledger.ErrNotYet, d.Epoch)
	case d.Epoch <= b.frozen():
		return nil, ledger.ErrFrozen
	case d.Epoch > b.drawn()+1:
		return nil, fmt.Errorf("%w: epoch %d is not drawn", ledger.ErrNotYet, d.Epoch-1)
	case d.Epoch > b.drawn() && b.refusing(d.Epoch):
		return nil, fmt.Errorf("%w: the replicas have no room for epoch %d", ledger.ErrNotYet, d.Epoch)
	case d.Epoch > b.drawn() && b.now() < b.heldUntil(d.Epoch):
		return nil, fmt.Errorf("%w: the reveals of epoch %d are not settled", ledger.ErrNotYet, d.Epoch-1)
	}
	picked, err := d.Samples(b.accord, b.seal(d.Epoch))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ledger.ErrRejected, err)
	}
	return picked, nil
}

// stampDraw starts the deadline of an admitted draw whose proofs a majority holds. The transaction
// is good for this tick only: one that was held up would otherwise eat into the vault's time.
func (b book) stampDraw(d audit.Draw, picked []audit.Sample, proofs chunks) kv.Txn {
	policy := b.accord.At(d.Epoch).Policy
	stretch := max(1, float64(len(picked))/float64(policy.Samples))
	d.At, d.Due = b.now(), b.now()+time.Duration(stretch*float64(policy.Deadline.Duration))
	s := samples{count: uint32(len(picked)), proofs: proofs}
	for i := range min(len(picked), 2) {
		s.by[i] = picked[i].By
	}
	return b.thisTick(unfrozen(d.Epoch, create(b.signed(&d), noteEntry(samplesKey(d.Epoch), &s))))
}

// drawOverdue reports the first undrawn epoch, once the office could long have drawn it.
func (b book) drawOverdue() []kv.Txn {
	epoch := b.drawn() + 1
	if epoch > b.published() {
		return nil
	}
	since := max(b.sealedAt(epoch), b.heldUntil(epoch), b.refusedAt(epoch))
	if old := epoch - inFlight; epoch > inFlight && b.draw(old) != nil {
		since = max(since, b.answered(old))
	}
	if b.draw(epoch-1) != nil {
		since = max(since, b.answered(epoch-1))
	} else if epoch > 1 {
		var archived archiving
		b.note(epochKey("bundle", epoch-1), &archived)
		since = max(since, archived.answered.at)
	}
	if late := b.now() - since; late > b.accord.At(epoch).Policy.Overdue.Duration {
		return b.find(&audit.Finding{Cause: audit.DrawOverdue, Subject: b.accord.Names(audit.Office)[0], Epoch: epoch, Length: late})
	}
	return nil
}

// draw writes the office's draw, unless the epoch has one, and returns the one that it has.
// The proofs are stored first, so no deadline runs while a vault cannot learn what to open.
func (r *replica) draw(ctx context.Context, b book, d *audit.Draw) (*audit.Draw, error) {
	picked, err := b.admitDraw(d)
	if err != nil {
		return nil, err
	}
	if held := b.draw(d.Epoch); held != nil {
		return held, nil
	}
	proofs, err := r.prove(ctx, b.seal(d.Epoch), picked)
	if err != nil {
		return nil, err
	}
	stored, err := r.putChunks(ctx, d.Epoch, ledger.MarshalProofs(proofs))
	if err != nil {
		return nil, err
	}
	for {
		b = r.local()
		if held := b.draw(d.Epoch); held != nil {
			return held, nil
		}
		if d.Epoch <= b.frozen() {
			return nil, ledger.ErrFrozen
		}
		failpoint.At("draw")
		if err := r.commit(ctx, b.stampDraw(*d, picked, stored)); err != nil {
			return nil, err
		}
	}
}

// prove finds the record that holds each sample.
func (r *replica) prove(ctx context.Context, s *audit.Seal, picked []audit.Sample) ([]audit.Proof, error) {
	proofs := make([]audit.Proof, len(picked))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readers())
	for i, sample := range picked {
		g.Go(func() (err error) {
			if proofs[i], err = r.lanes.Find(ctx, s.Entry(sample.Lane).Head, sample.By, sample.Position); err != nil {
				return fmt.Errorf("proving challenge %d: %w", i, err)
			}
			return proofs[i].Check(s, sample)
		})
	}
	return proofs, g.Wait()
}

// readers is how many records one call reads at once.
func readers() int { return min(2*runtime.GOMAXPROCS(0), 16) }

// chunkSize keeps every blob and message well inside the limits, however many samples there are.
const chunkSize = 4 << 20

func (r *replica) putChunks(ctx context.Context, epoch uint64, data []byte) (stored chunks, _ error) {
	for chunk := range slices.Chunk(data, chunkSize) {
		hashes, err := r.lanes.PutBlobs(ctx, epoch, chunk)
		if err != nil {
			return nil, err
		}
		stored = append(stored, hashes...)
	}
	return stored, nil
}

func (r *replica) getChunks(ctx context.Context, epoch uint64, stored chunks) (data []byte, _ error) {
	for _, hash := range stored {
		chunk, err := r.lanes.Blob(ctx, epoch, hash)
		if err != nil {
			return nil, err
		}
		data = append(data, chunk...)
	}
	return data, nil
}

// proofs returns the encoded proofs of a drawn epoch that is not archived.
func (r *replica) proofs(ctx context.Context, b book, epoch uint64) ([]byte, error) {
	return r.getChunks(ctx, epoch, b.samples(epoch).proofs)
}
