// Package rulestest runs the replicas' rules with no replica, for tests.
package rulestest

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A World runs the rules with no replica. Its replicas share one store in memory, its lanes are slices, and its time
// moves only when a test says so. Its methods play the part of every role, and fail the test on an unexpected error.
type World struct {
	*nodetest.Cluster
	T         testing.TB
	View      *kv.View
	Time      time.Duration // ledger time
	Keys      map[string]ed25519.PrivateKey
	Lanes     map[wire.LaneID]*Lane
	LastHeard rules.LastHeard
	Proofs    map[uint64][]wire.Proof
	Blobs     map[wire.Hash][]byte // the bundles that have been proposed

	Clock time.Duration // how far the wall clock has been moved from its fixed date

	Observers
}

// A Lane is the content of one lane.
type Lane struct {
	Records  []wire.Record
	Counters wire.Counters
	heard    time.Duration // the ledger time at which its tap died
	Dead     bool
}

// Add appends n exchanges of one frame each, and returns their records.
func (s *Lane) Add(n int) []wire.Record {
	for i := range 2 * n {
		r := wire.Record{Kind: wire.FrameRecord + wire.RecordKind(i%2), Number: 1, Size: 100, Digest: wire.Hash(accord.NewSecret())}
		s.Counters.Totals = s.Counters.After(&r)
		r.Totals = s.Counters.Totals
		s.Records = append(s.Records, r)
	}
	return s.Records[len(s.Records)-2*n:]
}

// Tree returns the Merkle tree of the first size records.
func (s *Lane) Tree(size uint64) wire.Tree {
	leaves := make([]wire.Hash, size)
	for i := range leaves {
		leaves[i] = wire.LeafHash(s.Records[i].Append(nil))
	}
	return wire.NewTree(leaves)
}

// New returns a world with three replicas, epochs of a minute, 4 samples an epoch and a deadline of 100 seconds.
func New(t testing.TB, taps int, edits ...func(*wire.Terms)) *World {
	policy := func(terms *wire.Terms) { terms.Policy = accord.DefaultPolicy(time.Minute, 4, 100*time.Second) }
	w := Of(t, nodetest.New(t, nodetest.Counts{wire.Tap: taps}, slices.Insert(edits, 0, policy)...))
	w.StartObservers()
	return w
}

// Of returns a world with the given nodes, and a new ledger.
func Of(t testing.TB, nodes *nodetest.Cluster) *World {
	w := &World{Cluster: nodes, Keys: map[string]ed25519.PrivateKey{}}
	for name, secrets := range w.Secrets {
		w.Keys[name] = secrets.SigningKey()
	}
	w.Reset(t)
	return w
}

// SignAs signs a statement as the named node.
func (w *World) SignAs(s wire.Statement, name string) { wire.Sign(w.Accord, s, name, w.Keys[name]) }

// As returns the present state, as the named replica reads it.
func (w *World) As(replica string) rules.State {
	return rules.State{View: w.View, Time: w.Time, Accord: w.Accord, Sign: func(s wire.Statement) { w.SignAs(s, replica) }, Wall: time.Unix(1.8e9, 0).Add(w.Clock)}
}

// State returns the present state, as replica-0 reads it.
func (w *World) State() rules.State { return w.As("replica-0") }

// Commit applies a change to the store.
func (w *World) Commit(change kv.Txn) {
	w.View = w.View.Draft()
	w.View.Apply(change)
}

// Skip moves ledger time on in one step, and runs no rule but the observers'.
func (w *World) Skip(d time.Duration) {
	w.Observe()
	defer w.Observe()
	for _, o := range w.Observers.Observers {
		for at := time.Second; at < d; at += time.Second {
			w.keepInTouch(o, w.Time+at)
		}
	}
	w.Time += d
}

// Reset empties the store and the lanes, and has failures reported to t. It keeps the keys and the accord,
// which are slow to make, so a copy of a World can be reset to get an independent one.
func (w *World) Reset(t testing.TB) {
	w.T, w.View, w.Time, w.LastHeard = t, kv.Empty(), 0, nil
	w.Observers = Observers{Skew: map[string]time.Duration{}, Calling: map[string]bool{}}
	w.Blobs = map[wire.Hash][]byte{}
	w.Lanes, w.Proofs = map[wire.LaneID]*Lane{}, map[uint64][]wire.Proof{}
	w.Commit(rules.Genesis())
}

// Pass moves ledger time on tick by tick, and watches the lanes.
func (w *World) Pass(d time.Duration) {
	for ; d > 0; d -= rules.TickEvery {
		w.Skip(rules.TickEvery)
		w.Listen()
	}
}

// Listen does one round of watching the lanes, in which a majority hears every tap that is not dead.
func (w *World) Listen() {
	state := w.State()
	ids := state.OpenLanes()
	silences := make([]time.Duration, len(ids))
	for i, id := range ids {
		if lane := w.Lanes[id]; lane.Dead {
			silences[i] = state.Now() - lane.heard
		}
	}
	w.Watch(ids, silences)
}

// Watch does one round of watching the lanes, given how long each has been silent.
func (w *World) Watch(ids []wire.LaneID, silences []time.Duration) {
	state := w.State()
	w.LastHeard = state.UpdateLastHeard(w.LastHeard, ids, silences)
	maps.DeleteFunc(w.LastHeard, func(id wire.LaneID, _ time.Duration) bool { return state.HasGap(id) })
	for _, o := range w.Observers.Observers {
		o.Hear(w.observerState(o), ids, silences)
	}
	w.Commit(state.ClearGaps())
	for _, edge := range state.LanesToFence(w.LastHeard) {
		w.Commit(state.OpenGap(edge.Previous.Lane, w.LastHeard[edge.Previous.Lane]))
	}
}

// Offer signs a fact and submits it, as the named node. Only a reveal has a blob.
func (w *World) Offer(f wire.Fact, name string, blob []byte) error {
	w.SignAs(f, name)
	state := w.State()
	switch f := f.(type) {
	case *wire.Amendment:
		return w.Decide(Proposal{state.NextSlot(evidence.Chain, 0), wire.Marshal(f)})
	case *wire.Reveal:
		if sha256.Sum256(blob) != f.Blob {
			blob = nil
		}
		if err := cmp.Or(f.Verify(w.Accord), state.AdmitReveal(name, f, blob)); err != nil || state.Reveal(f.Epoch, f.Index) != nil {
			return err
		}
		return w.Decide(w.ProposeBatch(f.Epoch, *f))
	}
	if _, err := state.Admit(name, wire.Marshal(f)); err != nil {
		return err
	}
	for _, o := range w.Observers.Observers {
		if probe, ok := f.(*evidence.Probe); ok {
			o.Probed(probe)
		}
	}
	w.Save(f, "")
	return nil
}

// Open claims a tap's next lane, and ends its last.
func (w *World) Open(tap string) wire.LaneID {
	id := wire.LaneID{Tap: tap, Number: w.State().LatestLane(tap) + 1}
	must(w.T, w.Offer(&wire.LaneClaim{Lane: id}, tap, nil))
	if last := (wire.LaneID{Tap: tap, Number: id.Number - 1}); w.Lanes[last] != nil && !w.Lanes[last].Dead {
		w.Kill(last)
	}
	w.Lanes[id] = new(Lane)
	return id
}

// Kill makes a lane's tap fall silent.
func (w *World) Kill(id wire.LaneID) { w.Lanes[id].Dead, w.Lanes[id].heard = true, w.State().Now() }

// Head returns a lane's latest head.
func (w *World) Head(id wire.LaneID) wire.Head {
	return w.HeadAt(id, uint64(len(w.Lanes[id].Records)))
}

// HeadAt returns a lane's signed head at a size.
func (w *World) HeadAt(id wire.LaneID, size uint64) wire.Head {
	s, head := w.Lanes[id], wire.Head{Lane: id, Size: size}
	if size > 0 {
		head.Root, head.Counters = s.Tree(size).Root(), s.Counters
		head.Counters.Totals = s.Records[size-1].Totals
		w.SignAs(&head, id.Tap)
	}
	return head
}

// ProposeSeal cuts the lanes, and proposes a seal of the open epoch. The ages are as for
// [rules.State.BeginReport].
func (w *World) ProposeSeal(age, before time.Duration) Proposal {
	cut, report := rules.Cut{Edges: w.State().Edges()}, w.State().BeginReport(age, before)
	for _, edge := range cut.Edges {
		head := w.Head(edge.Previous.Lane)
		cut.Heads, report.Lanes = append(cut.Heads, head), append(report.Lanes, wire.HeldLane{Lane: head.Lane, Size: head.Size, Fenced: edge.Fence})
	}
	for _, name := range w.Accord.Replicas()[:w.Accord.Majority()] {
		w.SignAs(report, name)
		cut.Reports = append(cut.Reports, *report)
	}
	seal, err := w.State().NextSeal(cut)
	must(w.T, err)
	return Proposal{w.State().NextSlot(evidence.Chain, 0), wire.Marshal(seal)}
}

// Publish seals an epoch of the usual length, and has a majority cosign it.
func (w *World) Publish() uint64 {
	must(w.T, w.Decide(w.ProposeSeal(w.Accord.Latest().Policy.Epoch.Duration, 0)))
	return w.State().LastSealed()
}

// OfficeDraw returns the draw that the office would send for an epoch.
func (w *World) OfficeDraw(epoch uint64) *wire.Draw {
	d, err := evidence.NewDraw(w.Accord, w.State().Seal(epoch), w.Secrets["office-0"].Draw, accord.CheckersDrawKey(w.Secrets["checker-0"]))
	must(w.T, err)
	return d
}

// Draw draws an epoch, or returns why the replicas refuse.
func (w *World) Draw(epoch uint64) error {
	d := &wire.Draw{Epoch: epoch}
	if w.State().Seal(epoch) != nil {
		d = w.OfficeDraw(epoch)
	}
	if err := w.State().AdmitDraw(d); err != nil {
		return err
	}
	picked, err := d.Samples(w.Accord, w.State().Seal(epoch))
	must(w.T, err)
	w.Proofs[epoch] = nil
	for _, sample := range picked {
		s := w.Lanes[sample.Lane]
		at := slices.IndexFunc(s.Records, func(r wire.Record) bool { return sample.Holds(&r) })
		tree := s.Tree(w.State().Seal(epoch).EntryOf(sample).Head.Size)
		w.Proofs[epoch] = append(w.Proofs[epoch], wire.Proof{Index: uint64(at), Record: s.Records[at], Path: tree.AppendPath(nil, at)})
	}
	w.Save(d, "")
	return nil
}

// DrawnEpoch serves one exchange on tap-0, and then publishes and draws the epoch.
func (w *World) DrawnEpoch() uint64 {
	if len(w.Lanes) == 0 {
		w.Open("tap-0")
	}
	w.Lanes[wire.LaneID{Tap: "tap-0", Number: w.State().LatestLane("tap-0")}].Add(1)
	epoch := w.Publish()
	must(w.T, w.Draw(epoch))
	return epoch
}

// Reveal offers an opening as tap-0.
func (w *World) Reveal(epoch uint64, index uint32, blob string) error {
	return w.Offer(&wire.Reveal{Epoch: epoch, Index: index, Blob: sha256.Sum256([]byte(blob))}, "tap-0", []byte(blob))
}

// RevealAll posts an opening for each of an epoch's challenges.
func (w *World) RevealAll(epoch uint64) {
	for index := range w.State().ChallengeCount(epoch) {
		must(w.T, w.Reveal(epoch, index, "opening"))
	}
}

// Vote offers a checker's vote on a challenge's reveal, and has any verdict that it makes certified.
func (w *World) Vote(checker int, epoch uint64, index uint32, reason evidence.Reason) error {
	v := &evidence.Vote{Epoch: epoch, Index: index, Reason: reason, Provisional: true}
	if r := w.State().Reveal(epoch, index); r != nil {
		v.Blob = r.Blob
	}
	if err := w.Offer(v, fmt.Sprint("checker-", checker), nil); err != nil {
		return err
	}
	return w.EndChallenges(epoch)
}

// EndChallenges has the verdicts certified on which two checkers now agree.
func (w *World) EndChallenges(epoch uint64) error {
	s := w.State()
	if endings := s.CountVotes(epoch).Endings; len(endings) > 0 {
		return w.Decide(Proposal{s.NextSlot(evidence.Endings, epoch), endings.Marshal()})
	}
	return nil
}

// VoteAll has the checkers cast the same vote on each of an epoch's challenges.
func (w *World) VoteAll(epoch uint64, reason evidence.Reason, checkers ...int) {
	for _, checker := range checkers {
		for index := range w.State().ChallengeCount(epoch) {
			must(w.T, w.Vote(checker, epoch, index, reason))
		}
	}
}

// Archive archives an epoch. If it lacks votes, it first lets the grace pass.
func (w *World) Archive(epoch uint64) {
	w.CertifyTimesheets()
	w.Commit(w.State().NoteVerdicts(new(rules.VoteCountCache)))
	if state := w.State(); !state.MayArchive(epoch, state.CountVotes(epoch)) {
		w.Skip(w.Accord.Latest().Policy.Grace.Duration)
	}
	w.Observe()
	must(w.T, w.Decide(w.ProposeArchive(epoch)))
}

// Probe submits a checker's probe of a lane.
func (w *World) Probe(checker int, id wire.LaneID, outcome evidence.ProbeOutcome) {
	must(w.T, w.Offer(&evidence.Probe{Lane: id, Outcome: outcome, Nonce: wire.Hash(accord.NewSecret())}, fmt.Sprint("checker-", checker), nil))
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
