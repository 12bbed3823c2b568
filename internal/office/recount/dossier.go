package recount

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/standing"
)

// A Dossier is a period's evidence, verified, from a file that also proves that nothing is left out. dossierfile.go has
// the file's form.
type Dossier struct {
	Span
	Accord   *wire.Accord // with the amendments in the file
	Reading  *Reading     // as of its Read, which is by the replicas' clocks
	Replicas []string     // that testified
	Signer   string       // who exported it
	Sum      wire.Hash    // which the signer signed, and which fixes the whole content

	Rosters []evidence.Roster // one for each of Replicas that had been given any
}

// A Span is a period as it was asked for: between two dates, either of which may be zero, or else the Last stretch.
type Span struct {
	From, To time.Time
	Last     time.Duration
}

// Start returns when the span begins, if it is asked for now.
func (s Span) Start(now time.Time) time.Time {
	if s.Last > 0 {
		return now.Add(-s.Last)
	}
	return s.From
}

// Standing judges the dossier's period. The result does not depend on when or where that is done.
func (d *Dossier) Standing() standing.Standing { return d.Reading.Assess(d.Accord, d.period(), "") }

func (d *Dossier) period() standing.Period { return d.Reading.Period(d.Span, d.Reading.Read) }

// WriteDossier writes the dossier of a span, and returns what [ReadDossier] will make of it. After an error, what was
// written is of no use.
func (r *Reader) WriteDossier(ctx context.Context, to io.Writer, span Span) (*Dossier, error) {
	start, err := r.startOf(ctx, span)
	if err != nil {
		return nil, err
	}
	scope := evidence.Scope{Skip: start.Range.Skip, Through: start.Range.Through, Omitted: start.Observed.Omitted}
	scope.Unobserved = min(start.Observed.Skipped, scope.Skip)
	testimonies, facts, err := r.hear(ctx, scope)
	if err != nil {
		return nil, err
	}
	a := r.self.Accord()
	t, err := agree(a, testimonies)
	if err != nil {
		return nil, err
	}

	out := newDossierWriter(to)
	head := dossierHead{accord: a.ID(), amendments: a.Amendments(), Span: span, facts: facts}
	for _, w := range testimonies {
		head.testimonies = append(head.testimonies, *w.Testimony)
	}
	if err := out.write(canon.Encode(head.code)); err != nil {
		return nil, err
	}
	counts := make([]*evidence.Summary, len(t.hints))
	group, fetching := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for i := range counts {
		group.Go(func() error {
			e, err := r.fetchEpoch(fetching, scope.Skip+1+uint64(i))
			if err != nil {
				return fmt.Errorf("epoch %d: %w", scope.Skip+1+uint64(i), err)
			}
			counts[i] = e.count(r.self.Accord())
			return out.write(canon.Encode(e.code(a)))
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if r.self.Accord().AmendmentCount() != a.AmendmentCount() {
		return nil, errors.New("the accord was amended meanwhile: export the period again")
	}
	end := &dossierEnd{Epoch: t.sealed + 1, Sum: out.sum()}
	r.self.Sign(end)
	if err := end.Verify(a); err != nil {
		return nil, fmt.Errorf("this key has been retired or replaced, so export with another: %w", err)
	}
	if err := out.write(wire.Marshal(end)); err != nil {
		return nil, err
	}
	return t.dossier(a, span, counts, end)
}

// hear returns a majority's verified testimonies, and each of their facts once.
func (r *Reader) hear(ctx context.Context, scope evidence.Scope) (testimonies []witnessed, facts [][]byte, _ error) {
	type heard struct {
		witnessed
		encoded [][]byte
	}
	sealed, err := r.ledger.LastSealed(ctx)
	if err != nil {
		return nil, nil, err
	}
	var pool factPool
	var byReplica sync.Map
	listings, err := r.survey(ctx, func(ctx context.Context, l *listing) error {
		t, err := r.ledger.Pinned(l.replica).Testify(ctx, scope)
		if err != nil {
			return err
		}
		if t.Sealed < sealed { // It would cut the dossier short.
			return fmt.Errorf("%w: %s has not reached epoch %d", quorum.ErrUnavailable, l.replica, sealed)
		}
		w, err := pool.witness(r.self.Accord(), &t.Testimony, t.Encoded)
		byReplica.Store(l.replica, heard{w, t.Encoded})
		return err
	})
	if err == nil && len(listings) < r.quorum() {
		err = fmt.Errorf("%w: only %d testified, and %d must", quorum.ErrUnavailable, len(listings), r.quorum())
	}
	if err != nil {
		return nil, nil, err
	}
	seen := map[wire.Hash]bool{}
	for _, l := range listings {
		stored, _ := byReplica.Load(l.replica)
		h := stored.(heard)
		testimonies = append(testimonies, h.witnessed)
		for i, hash := range h.Facts {
			if !seen[hash] {
				facts, seen[hash] = append(facts, h.encoded[i]), true
			}
		}
	}
	return testimonies, facts, nil
}

// fetchEpoch returns the fullest verified evidence of a published epoch.
func (r *Reader) fetchEpoch(ctx context.Context, epoch uint64) (e epochEvidence, err error) {
	if e.bundle, err = r.ledger.Bundle(ctx, epoch); !errors.Is(err, quorum.ErrNotYet) {
		return e, err
	}
	return fetchSeals(ctx, r.ledger, epoch)
}

// fetchSeals returns the verified evidence of an epoch that is not drawn.
func fetchSeals(ctx context.Context, from *ledger.Client, epoch uint64) (e epochEvidence, err error) {
	if e.published, err = from.Seal(ctx, epoch); err == nil && epoch > 1 {
		e.previous, err = from.Seal(ctx, epoch-1)
	}
	return e, err
}

// ErrOtherAccord means that a dossier names another accord than the one that it was read with.
var ErrOtherAccord = errors.New("the dossier is of another accord")

// ReadDossier verifies one dossier with no network, and reads nothing after its end. It holds only a few epochs'
// evidence in memory at a time.
func ReadDossier(a *wire.Accord, from io.Reader) (*Dossier, error) {
	in, err := newDossierReader(from)
	if err != nil {
		return nil, err
	}
	var head dossierHead
	if data, err := in.read(); err != nil {
		return nil, err
	} else if err := evidence.CheckAmendmentsReadable(a, data[min(len(data), len(head.accord)):]); err != nil {
		return nil, err
	} else if err := canon.Decode(data, head.code); err != nil {
		return nil, err
	}
	if head.accord != a.ID() {
		return nil, ErrOtherAccord
	}
	if a, err = a.Merge(head.amendments); err != nil {
		return nil, err
	}
	t, err := head.verify(a)
	if err != nil {
		return nil, err
	}
	counts, err := t.readEpochs(a, in)
	if err != nil {
		return nil, err
	}
	sum, end := in.sum(), new(dossierEnd)
	data, err := in.read()
	if err := cmp.Or(err, wire.Unmarshal(data, end)); err != nil {
		return nil, err
	}
	if end.Sum != sum || end.Epoch != t.sealed+1 {
		return nil, errors.New("it was changed after it was signed")
	}
	if err := end.Verify(a); err != nil {
		return nil, err
	}
	return t.dossier(a, head.Span, counts, end)
}

// verify checks the head's testimonies, and that it has every fact that they list.
func (h *dossierHead) verify(a *wire.Accord) (*testified, error) {
	byHash := map[wire.Hash][]byte{}
	for _, data := range h.facts {
		byHash[sha256.Sum256(data)] = data
	}
	var pool factPool
	var all []witnessed
	for i := range h.testimonies {
		t := &h.testimonies[i]
		encoded := make([][]byte, len(t.Facts))
		for i, hash := range t.Facts {
			encoded[i] = byHash[hash]
			if encoded[i] == nil {
				return nil, fmt.Errorf("a finding, a timesheet or another fact that %s lists is left out", t.Signer)
			}
		}
		w, err := pool.witness(a, t, encoded)
		if err != nil {
			return nil, fmt.Errorf("the testimony of %s: %w", t.Signer, err)
		}
		all = append(all, w)
	}
	return agree(a, all)
}

// readEpochs reads, verifies and counts as many epochs as were testified to.
func (t *testified) readEpochs(a *wire.Accord, in *dossierReader) ([]*evidence.Summary, error) {
	counts := make([]*evidence.Summary, len(t.hints))
	var placing sync.Mutex
	group, sound := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < len(counts) && sound.Err() == nil; i++ {
		data, err := in.read()
		if err == nil && wire.KindOf(data) == new(dossierEnd).Kind() {
			err = fmt.Errorf("an epoch is left out: it has %d, and the replicas list %d", i, len(counts))
		}
		if err != nil {
			return nil, cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			var e epochEvidence
			if err := canon.Decode(data, e.code(a)); err != nil {
				return err
			}
			if err := e.verify(a); err != nil {
				return err
			}
			count := e.count(a)
			placing.Lock()
			defer placing.Unlock()
			if at := count.Epoch - t.Skip - 1; at < uint64(len(counts)) { // Otherwise one place stays empty.
				counts[at] = count
			}
			return nil
		})
	}
	return counts, group.Wait()
}

func (t *testified) dossier(a *wire.Accord, span Span, counts []*evidence.Summary, end *dossierEnd) (*Dossier, error) {
	reading, err := t.reading(a, counts)
	if err != nil {
		return nil, err
	}
	d := &Dossier{Span: span, Accord: a, Reading: reading, Signer: end.Signer, Sum: end.Sum, Rosters: t.rosters}
	for _, l := range t.listings {
		d.Replicas = append(d.Replicas, l.replica)
	}
	if err := t.checkScope(d); err != nil {
		return nil, err
	}
	return d, nil
}
