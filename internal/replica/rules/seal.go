package rules

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Sealing ends the open epoch, by fixing how many of each lane's records belong to it. A head is a tap's signed
// statement of its lane's size and Merkle root, and a seal lists one head for each open lane. Sealing takes four
// steps:
//
//  1. [State.Edges] lists every open lane, with the head at which the last seal left it.
//  2. The replica asks a majority for signed reports of the lanes that they hold, which each begins with
//     [State.BeginReport]. Each lane's highest reported head goes into the cut.
//  3. [State.NextSeal] makes the seal, which the replica proposes for the next slot of the chain (slots.go).
//  4. The slot's certificate publishes it. That is the commit point, and of several rival seals exactly one reaches it.
//
// Each seal starts every lane exactly where the previous seal ended it. A lane is closed only at a head that was taken
// after the lane was fenced, that is, after a majority began to refuse its records. So every committed record is in
// exactly one epoch.
//
// Delaying a seal must not reduce the share of traffic that is audited. So the seal records the
// epoch's length, a longer epoch gets more samples, and service stops at the [ServiceLimit].
// testdata/seal_*.txt has examples.

// SealSlack is how long taking a cut or publishing a seal may take without adding to an epoch's length.
const SealSlack = time.Second

// ServiceLimit returns the age of the open epoch at which replicas refuse the taps' appends.
// Without it, an operator who could stall the sealing could serve without being audited.
func ServiceLimit(p wire.Policy) time.Duration { return p.Epoch.Duration + p.Overdue.Duration }

// An Edge is one lane of a cut that is about to be taken: it asks the replica to find that lane's highest head.
type Edge struct {
	Previous wire.Head     // where the last seal left the lane; only Lane is set if no seal has it
	Fence    bool          // stop the lane's writer first, so that the head is final
	Forked   bool          // there is proof that the tap signed rival histories of the lane
	Lacks    *wire.Release // the complaint that is the reason for the fence, if any
}

// A ClosedLane says where a lane ended.
type ClosedLane struct {
	Lane  wire.LaneID
	Epoch uint64 // the epoch whose seal closed the lane
	Size  uint64 // the final number of records
}

func (l *ClosedLane) code(c *canon.Coder) {
	l.Lane.Code(c)
	c.U64(&l.Epoch)
	c.U64(&l.Size)
}

// closedBy returns the lanes that a seal closes.
func closedBy(seal *wire.Seal) (closed []ClosedLane) {
	for _, e := range seal.Cut {
		if e.Closed {
			closed = append(closed, ClosedLane{e.Head.Lane, seal.Epoch, e.Head.Size})
		}
	}
	return closed
}

// noteClosed returns the notes on lanes that have been closed. Each has a gap, though this replica may have missed the fence.
func (s State) noteClosed(closed []ClosedLane) (entries []kv.Entry) {
	for _, l := range closed {
		if !closedLanes.at(l.Lane).exists(s) && !s.HasGap(l.Lane) {
			entries = append(entries, s.stamp(gaps.at(l.Lane)))
		}
		entries = append(entries, closedLanes.at(l.Lane).entry(l))
	}
	return entries
}

// notePublished returns the notes that a published seal adds.
func (s State) notePublished(seal *wire.Seal) kv.Txn {
	change := put(append(s.noteClosed(closedBy(seal)), lengths.at(seal.Epoch).entry(seal.Length))...)
	for _, o := range seal.Orders {
		change.Put = append(change.Put, openedReserves.below(o.Draw.Epoch).named(o.Link).entry(""))
	}
	if seal.Epoch > s.LastSealed() {
		change.Put = append(change.Put, s.stamp(sealedAt))
	}
	return change
}

// Published returns an epoch's seal with its cosignatures, or nil if the epoch is not published or is forgotten.
// The caller must not change it.
func (s State) Published(epoch uint64) *wire.Published {
	if p := s.decodedSeal(epoch); p != nil {
		return &p.Published
	}
	return nil
}

// A decodedSeal is shared by all who read that seal. Its size grows with the links, and so does their number.
type decodedSeal struct {
	wire.Published
	root func() wire.Hash
}

func (s State) decodedSeal(epoch uint64) *decodedSeal {
	e, ok := s.View.Get(publishedSeals.at(epoch).name)
	if !ok {
		return nil
	}
	return kv.Decoded(e, func(e kv.Entry) *decodedSeal {
		p := publishedSeals.parse(e)
		return &decodedSeal{*p, sync.OnceValue(p.Seal.Root)}
	})
}

// Seal is like [State.Published], without the cosignatures.
func (s State) Seal(epoch uint64) *wire.Seal {
	if p := s.Published(epoch); p != nil {
		return &p.Seal
	}
	return nil
}

// SealedAt returns the ledger time at which the last seal came, or 0 if there is none.
func (s State) SealedAt() time.Duration { return s.timeOf(sealedAt) }

type epochAge struct {
	sealed uint64
	age    time.Duration
}

func (e *epochAge) code(c *canon.Coder) {
	c.U64(&e.sealed)
	canon.I64(c, &e.age)
}

// NoteAge returns the change by which a restart remembers the age of the epoch after the given one. No epoch ages during a doubt.
func (s State) NoteAge(sealed uint64, age time.Duration) kv.Txn {
	if s.DoubtsItsDisk() {
		return kv.Txn{}
	}
	return put(ageKey.entry(epochAge{sealed, age}))
}

// NotedAge returns the open epoch's age as it was last noted, or 0.
func (s State) NotedAge() time.Duration {
	if noted := ageKey.get(s); noted.sealed == s.LastSealed() {
		return noted.age
	}
	return 0
}

// BackdateSeal returns the change that corrects [State.SealedAt], if this replica saved the last seal only well after two others had, as
// it does when it catches up. Otherwise the open epoch would seem younger, and get too few samples.
func (s State) BackdateSeal() kv.Txn {
	var began []time.Duration
	for _, replica := range s.Accord.Replicas() {
		if w := watches(replica).at(s.LastSealed() + 1).get(s); w != nil && w.From < s.SealedAt()-SealSlack {
			began = append(began, w.From)
		}
	}
	if len(began) < 2 {
		return kv.Txn{}
	}
	slices.Sort(began)
	return put(sealedAt.entry(began[1]))
}

// Edges returns the lanes that the next cut must include, which are all the open ones.
// A lane that has a gap is to be closed, so its head must be taken behind a fence.
func (s State) Edges() []Edge {
	previous, ids := s.Seal(s.LastSealed()), s.OpenLanes()
	edges := make([]Edge, len(ids))
	for i, id := range ids {
		edges[i] = Edge{Previous: HeadIn(previous, id), Fence: s.HasGap(id), Forked: s.HasExhibit(id, evidence.LaneForked)}
	}
	return edges
}

// HeadIn returns a lane's head in a seal. If the seal is nil or lacks the lane, it returns the lane's empty head.
func HeadIn(seal *wire.Seal, id wire.LaneID) wire.Head {
	if seal != nil {
		if e := seal.Entry(id); e != nil {
			return e.Head
		}
	}
	return wire.Head{Lane: id}
}

// BeginReport returns this replica's report for the open epoch, with no lanes or signature yet.
//
// age is how long the open epoch has lasted. previousAge is how long the previous epoch was open, up to the moment at
// which its seal was published. The replica measures that by its own clock, and passes 0 if it did not see that
// epoch both begin and end.
func (s State) BeginReport(age, previousAge time.Duration) *wire.HeadReport {
	epoch, previous := s.LastSealed()+1, s.Seal(s.LastSealed())
	report := &wire.HeadReport{
		Epoch: epoch, Previous: s.Accord.ID(), UnixMilli: uint64(s.Wall.UnixMilli()),
		Length: min(age, s.servedUntil(epoch)), // nothing was served beyond the limit
	}
	if previous != nil {
		report.Previous = previous.Root()
		report.Length += s.servedAfterCut(previous, previousAge)
	}
	return report
}

// ReportFilter returns a function that says whether a report can go into the next seal. It refuses one that is for another
// epoch, or that has records of a lane which s has not seen opened.
func (s State) ReportFilter() func(*wire.HeadReport) bool {
	own := s.BeginReport(0, 0)
	return func(r *wire.HeadReport) bool {
		unopened := func(l wire.HeldLane) bool { return l.Size > 0 && !s.IsClaimed(l.Lane) }
		return r.Epoch == own.Epoch && r.Previous == own.Previous && !slices.ContainsFunc(r.Lanes, unopened)
	}
}

// A Cut is what a replica has gathered for a seal. Heads[i] is the highest head that the reports give for Edges[i]. A
// majority must already hold the records up to each head.
type Cut struct {
	Edges   []Edge
	Heads   []wire.Head
	Reports []wire.HeadReport
	Kept    map[wire.LaneID]bool // see [State.LanesToKeep]
}

// NextSeal returns the signed seal of the open epoch, which closes the fenced lanes that are not kept.
func (s State) NextSeal(cut Cut) (*wire.Seal, error) {
	previous := s.Seal(s.LastSealed())
	seal := &wire.Seal{Epoch: 1, Previous: s.Accord.ID()}
	if previous != nil {
		seal = previous.Next()
	}
	for i, edge := range cut.Edges {
		from, closed := edge.Previous, edge.Fence && !cut.Kept[edge.Previous.Lane]
		seal.Cut = append(seal.Cut, wire.Entry{
			Head: cut.Heads[i], FromSize: from.Size, From: from.Counters.Totals, Closed: closed,
		})
		above := func(r wire.HeadReport) bool { return r.Held(from.Lane).Size > cut.Heads[i].Size }
		if edge.Forked && slices.ContainsFunc(cut.Reports, above) {
			seal.Forks = append(seal.Forks, *s.exhibit(laneTopic(evidence.LaneForked, from.Lane)).Fork)
		}
	}
	seal.Version, seal.Reports = s.certifiedAccord().Version(), cut.Reports
	evidence.DeriveSeal(seal, previous)
	s.includeOrders(seal)
	if err := s.checkDue(seal); err != nil {
		return nil, err
	}
	s.Sign(seal)
	return seal, nil
}

// checkSeal checks a proposed seal of the open epoch, in every way but that this replica holds its records.
func (s State) checkSeal(seal *wire.Seal) error {
	previous := s.Seal(s.LastSealed())
	if err := errors.Join(seal.Verify(s.Accord), evidence.CheckFollows(seal, previous), s.checkDue(seal)); err != nil {
		return err
	}
	if seal.Version != s.certifiedAccord().Version() {
		return errors.New("the seal does not name the amendments that are certified")
	}
	if !s.hasOnlyLanesKeys(seal, previous) {
		return errors.New("the seal has a head that is signed with a replaced key")
	}
	for _, e := range seal.Cut {
		if !s.IsClaimed(e.Head.Lane) {
			return fmt.Errorf("the seal has lane %s, which was never claimed", e.Head.Lane)
		}
	}
	if i := slices.IndexFunc(s.OpenLanes(), seal.ClosedEarlier); i >= 0 { // Even an empty one counts as a restart.
		return fmt.Errorf("%w: the seal skips lane %s", ErrNotYet, s.OpenLanes()[i])
	}
	return errors.Join(s.checkOrders(seal), evidence.CheckAmendedInTime(s.Accord, previous, seal))
}

// servedAfterCut returns for how long taps went on serving between the previous seal's cut and its commit.
// A seal can be cut on time and then be delayed on its way to a certificate. What is served meanwhile falls
// into the next epoch, so that epoch's length, and with it the number of samples, must include this time.
//
// For example, epoch 5 is cut after 60 s, so its Length is 60 s, but its seal commits only 20 s later. Then
// previousAge is 80 s, and 20 s are added to the Length of epoch 6.
func (s State) servedAfterCut(previous *wire.Seal, previousAge time.Duration) time.Duration {
	if extended := s.timeOf(extendedTo.at(previous.Epoch)); extended > 0 { // A restart forgets previousAge, but not this.
		previousAge = max(previousAge, extended-s.policy(previous.Epoch).Overdue.Duration)
	}
	if previousAge-previous.Length <= SealSlack {
		return 0
	}
	return max(0, min(previousAge, s.servedUntil(previous.Epoch))-previous.Length)
}

// DueAfter returns the age at which the open epoch is to be sealed: its usual length, unless ended lanes crowd it.
func (s State) DueAfter() time.Duration {
	closes := 0
	for _, id := range s.OpenLanes() {
		if s.HasGap(id) {
			closes++
		}
	}
	return evidence.LeastLength(s.Accord, s.LastSealed()+1, closes)
}

// checkDue refuses a seal of an epoch that has not lasted long enough. A replica that sealed at will could swamp the vaults
// and the checkers with samples.
func (s State) checkDue(seal *wire.Seal) error {
	if evidence.Premature(seal, s.Accord) {
		return fmt.Errorf("%w: by the replicas' reports, epoch %d has lasted only %v", ErrNotYet, seal.Epoch, seal.Length)
	}
	return nil
}
