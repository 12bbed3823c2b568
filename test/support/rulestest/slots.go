package rulestest

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A Proposal is a value for a slot, which nobody has endorsed yet.
type Proposal struct {
	Slot  evidence.Slot
	Value []byte
}

// ProposeBatch proposes signed reveals as an epoch's next batch.
func (w *World) ProposeBatch(epoch uint64, reveals ...wire.Reveal) Proposal {
	return Proposal{w.State().NextSlot(evidence.Reveals, epoch), evidence.Batch(reveals).Marshal()}
}

// ProposeArchive proposes an epoch's evidence so far as its final bundle.
func (w *World) ProposeArchive(epoch uint64) Proposal {
	w.CertifyTimesheets()
	bundle := w.State().Bundle(epoch, w.Proofs[epoch])
	data := bundle.Pack()
	w.Blobs[sha256.Sum256(data)] = data
	return Proposal{evidence.Slot{Matter: evidence.Archive, Epoch: epoch}, w.State().ProposeArchive(bundle, []wire.Hash{sha256.Sum256(data)})}
}

// ProposeTiming proposes a value for the next slot of time.
func (w *World) ProposeTiming(t *evidence.Timing) Proposal {
	return Proposal{w.State().NextSlot(evidence.Time, 0), t.Marshal()}
}

// CertifyTimesheets gives each sealed epoch that lacks one a timesheet with no gaps.
func (w *World) CertifyTimesheets() {
	for epoch := w.State().LastTimed() + 1; epoch <= w.State().LastSealed(); epoch++ {
		for _, name := range w.Majority() {
			w.Save(&evidence.Watch{Epoch: epoch, Final: true, Gaps: evidence.Gaps{Length: w.State().Seal(epoch).Length}, Date: w.State().Wall}, name)
		}
		timing, _ := w.State().NextTimesheet()
		must(w.T, w.Decide(w.ProposeTiming(timing)))
	}
}

// Check returns why a replica with the given state would not endorse a proposal, or nil.
func (w *World) Check(state rules.State, p Proposal) error {
	data, err := state.CheckProposal(p.Slot, p.Value)
	if err == nil && data.Archive != nil {
		return state.CheckBundle(data.Archive, w.Blobs[data.Archive.Chunks[0]])
	}
	return err
}

// Endorsed returns a proposal with the named replicas' endorsements, which they give unchecked.
func (w *World) Endorsed(p Proposal, replicas ...string) *evidence.Certificate {
	f := &evidence.Certificate{Slot: p.Slot, Value: p.Value}
	var signatures []wire.Signed
	for _, name := range replicas {
		e := f.Endorsement()
		w.SignAs(e, name)
		signatures = append(signatures, e.Signed)
	}
	f.SetSignatures(signatures)
	return f
}

// Majority returns the names of the first majority of the replicas.
func (w *World) Majority() []string { return w.Accord.Replicas()[:w.Accord.Majority()] }

// Certified returns the certificate that a majority would make of a proposal, if ballots had chosen it.
func (w *World) Certified(p Proposal) (wire.Fact, error) {
	if err := w.Check(w.State(), p); err != nil {
		return nil, err
	}
	if !slices.Contains(w.State().OpenSlots(), p.Slot) {
		w.T.Errorf("%s can be decided, but a replica that starts would not close its old rounds", p.Slot)
	}
	chosen := w.Endorsed(p, w.Majority()...)
	f := &evidence.Certificate{Slot: p.Slot, Value: p.Value, Cosigned: true}
	var signatures []wire.Signed
	for _, name := range w.Majority() {
		cosignature, _, err := w.As(name).Cosign(p.Slot, chosen)
		must(w.T, err)
		signature, err := rules.SignatureIn(w.Accord, f, name, wire.Marshal(cosignature))
		must(w.T, err)
		signatures = append(signatures, signature)
	}
	return rules.Certify(f, signatures), nil
}

// Decide takes a proposal through its slot, or returns why the replicas do not endorse it.
func (w *World) Decide(p Proposal) error {
	f, err := w.Certified(p)
	if err == nil {
		w.Save(f, "")
	}
	return err
}

// lapsed returns what a stopwatch finds lapsed, if a tap has been standing by all along.
func (w *World) lapsed() []uint64 {
	state, watch := w.State(), new(rules.Stopwatch)
	var longest time.Duration
	for epoch := state.LastSettled() + 1; epoch <= state.LastDrawn(); epoch++ {
		if d := state.Draw(epoch); state.Unrevealed(epoch) > 0 && state.Now() >= state.Deadline(epoch) {
			longest = max(longest, d.Due-d.At)
		}
	}
	watch.Follow(state)
	for now := time.Duration(0); longest > 0 && now <= longest+time.Second; now += 2 * wire.StandbyEvery {
		watch.StandBy(now, "tap-0", wire.Standby{Offered: state.LastDrawn(), GivenUp: state.LastDrawn(), Nonce: wire.Hash{1}}, wire.Hash{1})
	}
	return watch.Lapsed(state)
}

// ProposeMisses has a majority sign the lapses that are due, and proposes each epoch's misses.
func (w *World) ProposeMisses() (proposals []Proposal) {
	for _, epoch := range w.lapsed() {
		for _, name := range w.Majority() {
			for _, lapse := range w.As(name).SignLapses(epoch, name) {
				w.Save(lapse, "")
			}
		}
		proposals = append(proposals, w.ProposeBatch(epoch, w.State().Misses(epoch)...))
	}
	return proposals
}

// EnforceDeadlines decides on the misses that are due.
func (w *World) EnforceDeadlines() {
	for _, p := range w.ProposeMisses() {
		must(w.T, w.Decide(p))
	}
}

// Forget gives up the seals of the epochs that have expired.
func (w *World) Forget() {
	w.Commit(rules.Forget(w.State().LastExpired()))
	w.Commit(w.State().Prune())
}
