package rules

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Sealing ends the open epoch, by fixing how many of each lane's records belong to it. A head is a tap's signed
// statement of its lane's size and Merkle root, and a seal lists one head for each open lane. Sealing takes four
// steps:
//
//  1. [State.Edges] lists every open lane, with the head at which the last seal left it.
//  2. The replica asks a majority for signed reports of the lanes that they hold, which each begins with
//     [State.BeginReport]. Each lane's highest reported head goes into the cut.
//  3. [State.NextSeal] makes the seal. Creating it in the ledger is the commit point. A replica that
//     crashes earlier leaves nothing, and of several rival seals exactly one is written.
//  4. Each replica checks the seal and cosigns it, with [State.Cosign] (cosign.go). A majority makes it published.
//
// Each seal starts every lane exactly where the previous seal ended it. A lane is closed only at a head that was taken
// after the lane was fenced, that is, after a majority began to refuse its records. So every committed record is in
// exactly one epoch.
//
// Delaying a seal must not reduce the share of traffic that is audited. So the seal records the
// epoch's length, a longer epoch gets more samples, and service stops at the [ServiceLimit].
// testdata/seal_*.txt has examples.

const (
	// SealTakeOver is how late a seal must be before a replica other than the coordinator makes it.
	SealTakeOver = 2 * time.Second
	// SealSlack is how long taking a cut or committing a seal may take without adding to an epoch's length.
	SealSlack = time.Second
)

// ServiceLimit returns the age of the open epoch at which replicas refuse the taps' appends.
// Without it, an operator who could stall the sealing could serve without being audited.
func ServiceLimit(p audit.Policy) time.Duration { return p.Epoch.Duration + p.Overdue.Duration }

// An Edge is one lane of a cut that is about to be taken: it asks the replica to find that lane's highest head.
type Edge struct {
	Previous audit.Head     // where the last seal left the lane; only Lane is set if no seal has it
	Fence    bool           // stop the lane's writer first, so that the head is final
	Forked   bool           // there is proof that the tap signed rival histories of the lane
	Lacks    *audit.Release // the complaint that is the reason for the fence, if any
}

// A ClosedLane says where a lane ended.
type ClosedLane struct {
	openedAt time.Duration
	Epoch    uint64 // the epoch whose seal closed the lane
	Size     uint64 // the final number of records
}

func (l *ClosedLane) code(c *canon.Coder) {
	canon.I64(c, &l.openedAt)
	c.U64(&l.Epoch)
	c.U64(&l.Size)
}

// Seal returns an epoch's seal, or nil if the epoch is not sealed or is forgotten.
func (s State) Seal(epoch uint64) *audit.Seal { return seals.at(epoch).get(s) }

// SealedAt returns the ledger time of an epoch's seal. For epoch 0 it returns 0.
func (s State) SealedAt(epoch uint64) time.Duration { return sealTimes.at(epoch).get(s) }

// CosignedSeal returns an epoch's seal with the cosignatures that it has so far, or nil.
func (s State) CosignedSeal(epoch uint64) *audit.Published {
	seal := s.Seal(epoch)
	if seal == nil {
		return nil
	}
	p := &audit.Published{Seal: *seal}
	for cosignature := range cosignatures(epoch).values(s) {
		p.Cosignatures = append(p.Cosignatures, *cosignature)
	}
	return p
}

// Edges returns the lanes that the next cut must include, which are all the open ones.
// A lane that has a gap is to be closed, so its head must be taken behind a fence.
func (s State) Edges() []Edge {
	previous, ids := s.Seal(s.LastSealed()), s.OpenLanes()
	slices.SortFunc(ids, audit.LaneID.Compare)
	edges := make([]Edge, len(ids))
	for i, id := range ids {
		edges[i] = Edge{Previous: HeadIn(previous, id), Fence: s.HasGap(id), Forked: s.HasExhibit(id, audit.LaneForked)}
	}
	return edges
}

// HeadIn returns a lane's head in a seal. If the seal is nil or lacks the lane, it returns the lane's empty head.
func HeadIn(seal *audit.Seal, id audit.LaneID) audit.Head {
	if seal != nil {
		if e := seal.Entry(id); e != nil {
			return e.Head
		}
	}
	return audit.Head{Lane: id}
}

// BeginReport returns this replica's report for the open epoch, with no lanes or signature yet.
//
// age is how long the open epoch has lasted. previousAge is how long the previous epoch was open, up to the moment at
// which its seal reached the ledger. The replica measures that by its own clock, and passes 0 if it did not see that
// epoch both begin and end.
func (s State) BeginReport(age, previousAge time.Duration) *audit.HeadReport {
	epoch, previous := s.LastSealed()+1, s.Seal(s.LastSealed())
	report := &audit.HeadReport{
		Epoch: epoch, Previous: s.Accord.ID(), UnixMilli: uint64(s.Wall.UnixMilli()),
		Length: min(age, ServiceLimit(s.policy(epoch))), // nothing was served beyond the limit
	}
	if previous != nil {
		report.Previous = previous.Root()
		report.Length += s.servedAfterCut(previous, previousAge)
	}
	return report
}

// ReportFilter returns a function that says whether a report can go into the next seal. It refuses one that is for another
// epoch, or that has records of a lane which s has not seen opened.
func (s State) ReportFilter() func(*audit.HeadReport) bool {
	own := s.BeginReport(0, 0)
	return func(r *audit.HeadReport) bool {
		unopened := func(l audit.HeldLane) bool { return l.Size > 0 && l.Lane.Number > s.LatestLane(l.Lane.Tap) }
		return r.Epoch == own.Epoch && r.Previous == own.Previous && !slices.ContainsFunc(r.Lanes, unopened)
	}
}

// A Cut is what a replica has gathered for a seal. Heads[i] is the highest head that the reports give for Edges[i]. A
// majority must already hold the records up to each head.
type Cut struct {
	Edges   []Edge
	Heads   []audit.Head
	Reports []audit.HeadReport
}

// NextSeal returns the transaction that seals the open epoch, and closes the fenced lanes.
func (s State) NextSeal(cut Cut) (kv.Txn, error) {
	previous := s.Seal(s.LastSealed())
	seal := &audit.Seal{Epoch: 1, Previous: s.Accord.ID()}
	if previous != nil {
		seal = previous.Next()
	}
	epoch := seal.Epoch
	for i, edge := range cut.Edges {
		from := edge.Previous
		seal.Cut = append(seal.Cut, audit.Entry{Head: cut.Heads[i], FromSize: from.Size, From: from.Counters.Totals, Closed: edge.Fence})
		above := func(r audit.HeadReport) bool { return r.Held(from.Lane).Size > cut.Heads[i].Size }
		if edge.Forked && slices.ContainsFunc(cut.Reports, above) {
			seal.Forks = append(seal.Forks, *s.exhibit(laneTopic(audit.LaneForked, from.Lane)).Fork)
		}
	}
	seal.Version, seal.Reports = s.Accord.Version(), cut.Reports
	seal.Derive(previous)
	// A replica that signed a false seal would be named a liar, so the check comes first.
	if err := errors.Join(seal.CheckReasons(s.Accord), s.checkDue(seal), seal.Follows(previous)); err != nil {
		return kv.Txn{}, err
	}

	t := unlessFrozen(epoch, create(sealTimes.at(epoch).entry(s.Now()), s.signed(seal)))
	// If an amendment is written first, the seal must be made again, so that it names that amendment.
	t.Absent = append(t.Absent, keyOf(&audit.Amendment{Number: uint64(len(s.Accord.Amendments())) + 1}).name)
	for _, e := range seal.Cut {
		if id := e.Head.Lane; e.Closed {
			openedAt, _ := s.openedAt(id)
			t.Create = append(t.Create, closedLanes.at(id).entry(ClosedLane{openedAt, epoch, e.Head.Size}))
			t.DeletePrefix = append(t.DeletePrefix, openLanes.at(id).name)
		}
	}
	return t, nil
}

// servedAfterCut returns for how long taps went on serving between the previous seal's cut and its commit.
// A seal can be cut on time and then be delayed on its way into the ledger. What is served meanwhile falls
// into the next epoch, so that epoch's length, and with it the number of samples, must include this time.
//
// For example, epoch 5 is cut after 60 s, so its Length is 60 s, but its seal commits only 20 s later. Then
// previousAge is 80 s, and 20 s are added to the Length of epoch 6.
func (s State) servedAfterCut(previous *audit.Seal, previousAge time.Duration) time.Duration {
	served := min(previousAge, ServiceLimit(s.policy(previous.Epoch))) - previous.Length
	if served <= SealSlack {
		return 0
	}
	return served
}

// DueAfter returns the age at which the open epoch is to be sealed: its usual length, unless ended lanes crowd it.
func (s State) DueAfter() time.Duration {
	closes := 0
	for _, id := range s.OpenLanes() {
		if s.HasGap(id) {
			closes++
		}
	}
	return audit.LeastLength(s.Accord, s.LastSealed()+1, closes)
}

// checkDue refuses a seal of an epoch that has not lasted long enough. A replica that sealed at will could swamp the vaults
// and the checkers with samples.
func (s State) checkDue(seal *audit.Seal) error {
	if audit.Premature(seal, s.Accord) {
		return fmt.Errorf("%w: by the replicas' reports, epoch %d has lasted only %v", ErrNotYet, seal.Epoch, seal.Length)
	}
	return nil
}
