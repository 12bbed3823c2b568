package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

const (
	// maxDark is how many of a checker's dark probes are counted in one gap.
	maxDark = 100

	// maxLanes is how many lanes may be open, in equal shares for the taps. Only a seal closes one,
	// and it is one transaction that lists them all, so too many would stop all sealing for good.
	maxLanes = 1024
)

// An offer is a fact that somebody other than a replica wants written.
type offer struct {
	caller string
	data   []byte
	blobs  blobSet // those that came in the same call; a reveal must name one of them
}

// A blobSet holds blobs by their hashes, so that each is hashed once however many reveals name it.
type blobSet map[audit.Hash][]byte

func newBlobSet(blobs ...[]byte) blobSet {
	set := blobSet{}
	for _, blob := range blobs {
		set[sha256.Sum256(blob)] = blob
	}
	return set
}

// admit decides an offer. It returns the transaction that writes it, or nil if there is nothing
// to write, or else ledger.ErrFrozen, ledger.ErrConflict or the reason for rejecting it.
func (b book) admit(o offer, h hearing) (audit.Fact, *kv.Txn, error) {
	if len(o.data) > kv.MaxTxnBytes {
		return nil, nil, errors.New("the fact is too large for the ledger")
	}
	f, err := audit.ParseFact(o.data)
	if err != nil {
		return nil, nil, err
	}
	var signer string
	var rule func() (*kv.Txn, error)
	switch f := f.(type) {
	case *audit.LaneClaim:
		signer, rule = f.Signer, func() (*kv.Txn, error) { return b.admitLane(f) }
	case *audit.Reveal:
		signer, rule = f.Signer, func() (*kv.Txn, error) { return b.admitReveal(f, o.blobs) }
	case *audit.Vote:
		signer, rule = f.Signer, func() (*kv.Txn, error) { return b.admitVote(f) }
	case *audit.Probe:
		signer, rule = f.Signer, func() (*kv.Txn, error) { return b.admitProbe(f, h) }
	case *audit.ProbeReport:
		signer, rule = f.Signer, func() (*kv.Txn, error) { return b.admitReport(f) }
	case *audit.Amendment:
		signer, rule = f.Signer, func() (*kv.Txn, error) { return b.admitAmendment(f) }
	default: // not even verified: these kinds can hold any number of signatures
		return nil, nil, errors.New("only replicas make facts of this kind")
	}
	if err := f.Verify(b.accord); err != nil {
		return nil, nil, err
	}
	if signer != o.caller {
		return nil, nil, fmt.Errorf("%s may not submit what %s signed", o.caller, signer)
	}
	_, replaceable := f.(*audit.ProbeReport)
	if held, ok := b.Get(f.Key()); ok && !replaceable {
		return f, nil, collision(f, held)
	}
	t, err := rule()
	return f, t, err
}

// collision says what it means that a fact's transaction failed on the given entry.
func collision(f audit.Fact, held kv.Entry) error {
	reveal, isReveal := f.(*audit.Reveal)
	switch {
	case isReveal && held.Key == saltKey(reveal.Epoch):
		return errSwept
	case held.Key != f.Key():
		if _, ok := f.(*audit.Amendment); ok {
			return errors.New("it is too late for the amendment's first epoch")
		}
		return ledger.ErrFrozen
	case string(held.Value) != string(audit.Marshal(f)):
		return ledger.ErrConflict
	}
	return nil
}

func (b book) admitLane(claim *audit.LaneClaim) (*kv.Txn, error) {
	if next := b.latestLane(claim.Lane.Tap) + 1; claim.Lane.Number != next {
		return nil, fmt.Errorf("the next lane of %s is %d", claim.Lane.Tap, next)
	}
	if share := max(2, maxLanes/len(b.accord.Names(audit.Tap))); b.Count("open/"+claim.Lane.Tap+"/") >= share {
		return nil, fmt.Errorf("%s has %d lanes open, and must wait for a seal to close them", claim.Lane.Tap, share)
	}
	t := create(factEntry(claim), noteEntry(laneKey("open", claim.Lane), &stamp{b.now()}))
	return &t, nil
}

// challenged checks that a challenge was drawn and still takes facts.
func (b book) challenged(epoch uint64, index uint32) error {
	if epoch > 0 && epoch <= b.frozen() {
		return ledger.ErrFrozen
	}
	if index >= b.samples(epoch).count {
		return fmt.Errorf("epoch %d has no challenge %d", epoch, index)
	}
	return nil
}

func (b book) admitReveal(r *audit.Reveal, blobs blobSet) (*kv.Txn, error) {
	if err := b.challenged(r.Epoch, r.Index); err != nil {
		return nil, err
	}
	blob, came := blobs[r.Blob]
	if len(blob) > b.accord.Policy.MaxOpening() {
		return nil, errors.New("the blob is larger than any opening")
	}
	if !came {
		return nil, errors.New("the reveal does not name the blob that came with it")
	}
	if b.pace(r.Epoch).owed == 0 {
		return nil, ledger.ErrConflict // the deadline has passed, and the steward is saying so
	}
	t := unfrozen(r.Epoch, create(factEntry(r)))
	return &t, nil
}

// admitVote takes any reason at all: a wrong one is for the other two checkers to outvote.
func (b book) admitVote(v *audit.Vote) (*kv.Txn, error) {
	if err := b.challenged(v.Epoch, v.Index); err != nil {
		return nil, err
	}
	if r := b.reveal(v.Epoch, v.Index); r == nil || r.Blob != v.Blob {
		return nil, errors.New("the vote is not on the challenge's reveal")
	}
	t := unfrozen(v.Epoch, create(factEntry(v)))
	return &t, nil
}

// admitProbe keeps a dark probe only while it can count towards a gap.
func (b book) admitProbe(p *audit.Probe, h hearing) (*kv.Txn, error) {
	if p.Lane.Number > b.latestLane(p.Lane.Tap) {
		return nil, fmt.Errorf("lane %s was never opened", p.Lane)
	}
	if p.Outcome == audit.ProbeDark {
		inGap := b.silent(h, p.Lane) || b.has(laneKey("gap", p.Lane))
		if !inGap || b.Count(laneKey("dark", p.Lane)+"/"+p.Signer+"/") >= maxDark {
			return nil, nil
		}
	}
	t := create(factEntry(p))
	return &t, nil
}

// admitAmendment lets terms change only for epochs that have not begun,
// so that a model cannot be declared after it was used.
func (b book) admitAmendment(m *audit.Amendment) (*kv.Txn, error) {
	if next := uint64(b.Count("amendment/")) + 1; m.Number != next {
		return nil, fmt.Errorf("the next amendment is number %d", next)
	}
	earliest := b.accord.Earliest(&m.Terms, b.sealed())
	if m.From < earliest {
		return nil, fmt.Errorf("these terms can start at epoch %d or later", earliest)
	}
	t, tooLate := create(factEntry(m)), b.sealed()+1+m.From-earliest
	t.Absent = []string{epochKey("sealed", tooLate), epochKey("archive", tooLate)}
	return &t, nil
}
