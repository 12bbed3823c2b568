package rules

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// This file decides on the facts that nodes other than replicas send. [State.Admit] takes those for the ledger: a tap's
// claim to a new lane, its reveals, a checker's votes and attestations, and amendments to the accord. [State.AdmitToSave]
// takes those that are only saved. The office's draw comes another way, through draw.go.

const (
	// maxProbeReports is how many reports one checker may make on one epoch. A checker begins a new report whenever it
	// restarts.
	maxProbeReports = 16

	// Only a seal closes a lane, and a seal is one transaction that lists every open lane. Too many would stop all sealing
	// for good. So the taps have equal shares of reservedLanes, and a tap may go beyond its share only while fewer than
	// commonLanes are open. The seal comes early before that, at [audit.CrowdedLanes].
	reservedLanes = 400
	commonLanes   = audit.CrowdedLanes + 128

	// Beyond its share, which is at most largestShare, a tap may open one lane in each laneInterval. That bounds the
	// gaps and the early seals that it can cause.
	largestShare = 100
	laneInterval = time.Second
)

// An Offer is a fact that a node other than a replica wants written. Nothing in it is trusted but Caller.
type Offer struct {
	Caller string  // the authenticated name of the node
	Data   []byte  // the encoded fact
	Blobs  BlobSet // the blobs that came in the same call; a reveal must name one of them
}

// A BlobSet holds blobs by their hashes, so that each is hashed once however many reveals name it.
type BlobSet map[audit.Hash][]byte

// NewBlobSet hashes the blobs.
func NewBlobSet(blobs ...[]byte) BlobSet {
	set := BlobSet{}
	for _, blob := range blobs {
		set[sha256.Sum256(blob)] = blob
	}
	return set
}

// Admit decides on an offer. It returns the fact and the transaction that writes it. The transaction is nil
// if there is nothing to write, as when the ledger has this very fact already, so offers can be retried.
// The error is [ErrFrozen], [ErrConflict], or the reason for rejecting the offer.
func (s State) Admit(o Offer) (audit.Fact, *kv.Txn, error) {
	if len(o.Data) > kv.MaxTxnBytes {
		return nil, nil, errors.New("the fact is too large for the ledger")
	}
	f, err := audit.ParseFact(o.Data)
	if err != nil {
		return nil, nil, err
	}
	var signer string
	var rule func() (*kv.Txn, error)
	var replaceable bool // a later version may overwrite the fact
	switch f := f.(type) {
	case *audit.LaneClaim:
		signer, rule = f.Signer, func() (*kv.Txn, error) { return s.admitLane(f) }
	case *audit.Reveal:
		signer, rule = f.Signer, func() (*kv.Txn, error) { return s.admitReveal(f, o.Blobs) }
	case *audit.Vote:
		signer, rule = f.Signer, func() (*kv.Txn, error) { return s.admitVote(f) }
	case *audit.Attestation:
		signer, rule, replaceable = f.Signer, func() (*kv.Txn, error) { return s.admitAttestation(f) }, true
	case *audit.Amendment:
		signer, rule = f.Signer, func() (*kv.Txn, error) { return s.admitAmendment(f) }
	default:
		// Refuse these before verifying them: they can hold any number of signatures, which would be costly to check.
		return nil, nil, errors.New("the ledger takes no such fact from a caller")
	}
	if err := f.Verify(s.Accord); err != nil {
		return nil, nil, err
	}
	if signer != o.Caller {
		return nil, nil, fmt.Errorf("%s may not submit what %s signed", o.Caller, signer)
	}
	if held, ok := s.View.Get(f.Key()); ok && !replaceable {
		return f, nil, ConflictError(f, held)
	}
	t, err := rule()
	return f, t, err
}

// AdmitToSave decides on a probe, a probe report, a note, an incident or an exhibit, and returns it verified. It bounds
// how many of its own facts a caller can have saved.
func (s State) AdmitToSave(o Offer) (audit.Fact, error) {
	f, err := audit.ParseFact(o.Data)
	if err != nil {
		return nil, err
	}
	var signer string
	switch f := f.(type) {
	case *audit.Probe:
		signer = f.Signer
		if f.Lane.Number > s.LatestLane(f.Lane.Tap) {
			err = fmt.Errorf("%w: lane %s was never opened", ErrNotYet, f.Lane)
		}
	case *audit.ProbeReport:
		signer = f.Signer
		if f.Epoch > s.LastSealed()+1 {
			err = fmt.Errorf("%w: epoch %d has not begun", ErrNotYet, f.Epoch)
		} else if !s.HasSaved(f.Key()) && probeReports.under(signer).under(padded(f.Epoch)).count(s.saved()) >= maxProbeReports {
			err = fmt.Errorf("%s already has %d probe reports for epoch %d", signer, maxProbeReports, f.Epoch)
		}
	case *audit.Note:
		signer = f.Signer
		if !s.HasSaved(f.Key()) && notes.count(s.saved()) >= audit.MaxNotes {
			err = fmt.Errorf("this replica holds %d notes, which is the limit", audit.MaxNotes)
		}
	case *audit.Incident, *audit.Exhibit: // A reader passes on what it is about to show.
		signer = o.Caller
		if len(o.Data) > audit.MaxPageBytes {
			err = errors.New("the fact is larger than a page")
		}
	default:
		return nil, errors.New("replicas save no such fact for a caller")
	}
	if signer != o.Caller {
		return nil, fmt.Errorf("%s may not submit what %s signed", o.Caller, signer)
	}
	return f, cmp.Or(err, f.Verify(s.Accord))
}

// ConflictError returns what to tell the sender of a fact whose transaction failed. held is the entry on which one of
// the transaction's conditions failed. If that entry is the very same fact, ConflictError returns nil, since the
// sender has what it wanted.
func ConflictError(f audit.Fact, held kv.Entry) error {
	reveal, isReveal := f.(*audit.Reveal)
	switch {
	case isReveal && held.Key == saltKey(reveal.Epoch).name:
		return ErrSwept
	case held.Key != f.Key():
		// The fact's own key was free, so the condition that failed was one against coming too late.
		if _, ok := f.(*audit.Amendment); ok {
			return errors.New("it is too late for the amendment's first epoch: these terms can only start later, so propose them again")
		}
		return ErrFrozen
	case !bytes.Equal(held.Value, audit.Marshal(f)):
		return ErrConflict
	}
	return nil
}

// admitLane gives a tap its next lane. The claim's key can be created only once, so two processes never share a lane.
func (s State) admitLane(claim *audit.LaneClaim) (*kv.Txn, error) {
	tap := claim.Lane.Tap
	if s.isRetired(tap) {
		return nil, fmt.Errorf("an amendment has retired %s", tap)
	}
	if next := s.LatestLane(tap) + 1; claim.Lane.Number != next {
		return nil, fmt.Errorf("the next lane of %s is %d", tap, next)
	}
	share := min(max(2, reservedLanes/len(s.Accord.Names(audit.Tap))), largestShare)
	if own := openLanes.under(tap).count(s); own >= share {
		if len(s.OpenLanes()) >= commonLanes {
			return nil, fmt.Errorf("%s has %d lanes open, and must wait for a seal to close them", tap, own)
		}
		if latest, _ := s.openedAt(audit.LaneID{Tap: tap, Number: s.LatestLane(tap)}); s.Now()-latest < laneInterval {
			return nil, fmt.Errorf("%s has %d lanes open, and may open only one lane a second", tap, own)
		}
	}
	t := create(factEntry(claim), openLanes.at(claim.Lane).entry(s.Now()))
	return &t, nil
}

// checkChallenge checks that a challenge was drawn and still takes facts.
func (s State) checkChallenge(epoch uint64, index uint32) error {
	if epoch > 0 && epoch <= s.LastFrozen() {
		return ErrFrozen
	}
	if index >= s.ChallengeCount(epoch) {
		return fmt.Errorf("epoch %d has no challenge %d", epoch, index)
	}
	return nil
}

// admitReveal takes a tap's reveal. Replicas cannot decrypt the opening, so they check only its size and hash.
func (s State) admitReveal(r *audit.Reveal, blobs BlobSet) (*kv.Txn, error) {
	if err := s.checkChallenge(r.Epoch, r.Index); err != nil {
		return nil, err
	}
	blob, came := blobs[r.Blob]
	if len(blob) > s.Accord.Policy.MaxOpening() {
		return nil, errors.New("the blob is larger than any opening")
	}
	if !came {
		return nil, errors.New("the reveal does not name the blob that came with it")
	}
	if s.progress(r.Epoch).closed() {
		return nil, ErrConflict // the deadline has passed, and the coordinator is about to record the miss
	}
	t := unlessFrozen(r.Epoch, create(factEntry(r)))
	return &t, nil
}

// admitVote takes a vote without judging whether it is right. It is for the other two checkers to outvote a wrong one.
func (s State) admitVote(v *audit.Vote) (*kv.Txn, error) {
	if err := s.checkChallenge(v.Epoch, v.Index); err != nil {
		return nil, err
	}
	if r := s.Reveal(v.Epoch, v.Index); r == nil || r.Blob != v.Blob {
		return nil, errors.New("the vote is not on the challenge's reveal")
	}
	t := unlessFrozen(v.Epoch, create(factEntry(v)))
	return &t, nil
}

// admitAmendment lets terms change only for epochs that have not begun,
// so that a model cannot be declared after it was used.
func (s State) admitAmendment(m *audit.Amendment) (*kv.Txn, error) {
	if next := s.AmendmentCount() + 1; m.Number != next {
		return nil, fmt.Errorf("the next amendment is number %d", next)
	}
	if err := audit.CheckChange(s.Accord, m.Terms); err != nil {
		return nil, err
	}
	earliest := audit.EarliestEpoch(s.LastSealed())
	if m.From < earliest {
		return nil, fmt.Errorf("these terms can start at epoch %d or later", earliest)
	}
	// The transaction may be delayed, and each seal that is written meanwhile moves earliest on by one. tooLate is the
	// epoch whose seal would move earliest past m.From, so the transaction must fail once that epoch is sealed. An
	// epoch's seal time is deleted when the epoch is forgotten, but its summary stays, so both must be absent.
	tooLate := s.LastSealed() + 1 + (m.From - earliest)
	t := create(factEntry(m))
	t.Absent = []string{sealTimes.at(tooLate).name, summaries.at(tooLate).name}
	return &t, nil
}
