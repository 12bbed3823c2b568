package rules

import (
	"cmp"
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/recovery"
)

// This file makes a replica's bookmarks, and compares its store with those that come back: see [recovery.Bookmark].
// After a cold start, the first bookmark from each node can show three things.
//
//  1. Another origin. The replica has founded this accord's history before, so it stops for good.
//  2. A count that the disk had not reached. The replica may have forgotten a cosignature, so it waits for any replica
//     that is absent. If the bookmark has a later seal or amendment, it waits for every tap and vault too.
//  3. Records that the replica lacks. They are owed. Any that the other replicas and the tap do not bring back are lost,
//     which gives a finding. Later bookmarks repeat what is owed, so that no change of disks meanwhile hides it.
//     If the tap was not waiting for its own disk, what it brings back may lack its last answers. So the records are
//     lost in any case, unless it has kept running for long enough to say where the lane ends.
//
// For example, every replica and a tap are put back by two seconds. The checkers' bookmarks say that its lane had 510
// records, and the disks have 500. The tap has no more either, so each replica measures that records are lost.

// A debt is a [recovery.Debt] as its replica notes it.
type debt struct {
	recovery.Debt
	settledIn uint64 // the epoch in which its records came back or were measured as lost, or 0
}

func (d *debt) code(c *canon.Coder) {
	d.Debt.Code(c)
	c.U64(&d.settledIn)
}

// NextBookmark returns the change that raises the count, and the bookmark that may go out once that is synced, with the
// lanes. The count is no lower than ledger time, so that it does not start again on a disk that was empty.
func (s State) NextBookmark(size func(wire.LaneID) uint64) (*recovery.Bookmark, kv.Txn) {
	b := &recovery.Bookmark{Origin: s.Origin(), Count: max(countKey.get(s)+1, uint64(s.Now()))}
	b.Chain = max(s.chainPledged(), forgotKey.get(s))
	for d := range owed.values(s) {
		if d.settledIn == 0 || d.settledIn > s.LastSealed() { // Until that seal, another restore could undo the settling.
			b.Owed = append(b.Owed, d.Debt)
		}
	}
	for _, id := range s.OpenLanes() {
		if claim, records := s.LaneClaim(id), size(id); claim != nil && records > 0 {
			b.Lanes = append(b.Lanes, recovery.LaneEnd{Lane: id, Tag: claim.Tag(), Size: records})
		}
	}
	return b, put(countKey.entry(b.Count))
}

// chainPledged returns a [recovery.Bookmark.Chain].
func (s State) chainPledged() uint64 {
	decided := s.LastSealed() + s.AmendmentCount()
	if cosigned.named(s.NextSlot(evidence.Chain, 0).String()).exists(s) {
		return decided + 1
	}
	return decided
}

// PledgeTo returns the part of [State.Cosign]'s change that no other replica can read. It is called the pledge: any
// later bookmark comes from a disk that can cosign no rival.
func (s State) PledgeTo(chosen *evidence.Certificate) (kv.Txn, error) {
	_, change, err := s.Cosign(chosen.Slot, chosen)
	if err != nil || s.Cosigned(chosen) {
		return kv.Txn{}, err
	}
	change.Put = slices.DeleteFunc(change.Put, func(e kv.Entry) bool { return !cosigned.contains(e.Key) })
	return put(append(change.Put, pledgedKey.entry(countKey.get(s)+1))...), nil
}

// Pledged returns the least count of a bookmark that has every pledge.
func (s State) Pledged() uint64 { return pledgedKey.get(s) }

// awaitBookmarks returns the notes by which each node's next bookmark is compared with the disk as it is now. They keep
// the count of an earlier cold start, for a node that has been silent since.
func (s State) awaitBookmarks() (notes []kv.Entry) {
	for _, role := range []wire.Role{wire.Office, wire.Checker, wire.Tap} {
		for _, name := range s.Accord.Directory().NamesSince(role, s.LastSealed()+1) {
			if !s.AwaitsBookmark(name) {
				notes = append(notes, unchecked.named(name).entry(countKey.get(s)+1))
			}
		}
	}
	return notes
}

// noteFound returns the change that notes the lanes' sizes before any tap has sent records again. While a node's bookmark
// is awaited from an earlier cold start, that one's sizes stay.
func (s State) noteFound(sizes map[wire.LaneID]uint64) (change kv.Txn) {
	if slices.ContainsFunc(s.mayRemind(), s.AwaitsBookmark) {
		return change
	}
	for _, id := range foundSizes.lanes(s) {
		if !s.IsOpen(id) {
			change.DeletePrefix = append(change.DeletePrefix, foundSizes.at(id).name)
		}
	}
	for _, id := range liveEnds.lanes(s) {
		if s.hasEnded(id) && !owed.at(id).exists(s) {
			change.DeletePrefix = append(change.DeletePrefix, liveEnds.at(id).name)
		}
	}
	for _, id := range s.OpenLanes() {
		change.Put = append(change.Put, foundSizes.at(id).entry(sizes[id]))
	}
	return change
}

// AwaitsBookmark reports whether a node has yet to hand its bookmark back, since a cold start.
func (s State) AwaitsBookmark(holder string) bool { return unchecked.named(holder).get(s) > 0 }

// HasNotMade reports whether a bookmark, which may be nil, is later than any that this store has made or taken.
func (s State) HasNotMade(b *recovery.Bookmark) bool { return b != nil && b.Count > countKey.get(s) }

// IsBehind reports whether a node's bookmark shows that the disk has gone back since it was given.
func (s State) IsBehind(holder string, b *recovery.Bookmark) bool {
	unreached := unchecked.named(holder).get(s)
	return s.HasNotMade(b) || b != nil && unreached > 0 && b.Count >= unreached
}

// TakeBookmark returns the change that follows from the bookmark which a node holds, or from its holding none.
func (s State) TakeBookmark(holder string, b *recovery.Bookmark, size func(wire.LaneID) uint64) (change kv.Txn) {
	first := s.AwaitsBookmark(holder)
	if first {
		change = put(unchecked.named(holder).entry(0))
	}
	if b == nil {
		return change
	}
	if first && s.FoundedBefore(b.Origin) {
		return RecordRollback(SecondGenesis)
	}
	count, debts := max(b.Count, countKey.get(s)), slices.Clone(b.Owed) // Those count on a disk that was only replaced, too.
	if count > countKey.get(s) {                                        // Later bookmarks must be later than this one.
		change.Put = append(change.Put, countKey.entry(count))
	}
	var missing []kv.Entry
	if first {
		if s.IsBehind(holder, b) {
			change.Put = append(change.Put, behindKey.entry("yes"))
		}
		if b.Chain > max(s.chainPledged(), forgotKey.get(s)) {
			missing = append(missing, forgotKey.entry(b.Chain))
		}
		for _, end := range b.Lanes {
			if !s.hasEnded(end.Lane) { // A seal may close a lane below records that were never committed.
				end.Exposed = end.Exposed && s.IsBehind(holder, b) && foundSizes.at(end.Lane).get(s) < end.Size
				debts = append(debts, recovery.Debt{LaneEnd: end, Epoch: s.coldEpochOf(end.Lane)})
			}
		}
	}
	missing = append(missing, s.noteDebts(debts, size)...)
	if len(missing) > 0 {
		change.Put = append(append(change.Put, missing...), leastKey.entry(count+1))
	}
	return change
}

// noteDebts returns the notes of those that are news, and whose records this replica lacks.
func (s State) noteDebts(debts []recovery.Debt, size func(wire.LaneID) uint64) (notes []kv.Entry) {
	slices.SortFunc(debts, func(x, y recovery.Debt) int { return cmp.Compare(x.Size, y.Size) }) // A lane's last note stays.
	for _, d := range debts {
		if d.Size <= owed.at(d.Lane).get(s).Size || !d.Exposed && !s.lacksRecords(d.LaneEnd, size) {
			continue
		}
		notes = append(notes, owed.at(d.Lane).entry(debt{Debt: d}))
		if !s.HasReminded(d.Lane.Tap) { // The copy is from before this replica had heard of the tap.
			notes = append(notes, s.AwaitRecordsOf(d.Lane.Tap).Put...)
		}
	}
	return notes
}

// MayReplaceBookmark reports whether a node may be given a bookmark with some count in place of its own. s must be synced.
// After a crash, the new one could otherwise pass for one from before the cold start, or what the old one showed be lost.
func (s State) MayReplaceBookmark(holder string, count uint64) bool {
	return !s.AwaitsBookmark(holder) && count >= leastKey.get(s)
}

// WantsBookmark reports whether something waits for a later bookmark than one with some count.
func (s State) WantsBookmark(count uint64) bool { return max(s.Pledged(), leastKey.get(s)) > count }

// hasEnded reports whether a seal has closed a lane, or skipped it.
func (s State) hasEnded(id wire.LaneID) bool {
	return s.lastSeal().ClosedEarlier(id) || closedLanes.at(id).exists(s)
}

// coldEpochOf returns the epoch that was open at a lane's last cold start, or else the one that is open now.
func (s State) coldEpochOf(id wire.LaneID) uint64 {
	return min(cmp.Or(coldEpochs.at(id).get(s), math.MaxUint64), s.LastSealed()+1)
}

func (s State) lacksRecords(end recovery.LaneEnd, size func(wire.LaneID) uint64) bool {
	held := size(end.Lane)
	if closed, ok := s.Closed(end.Lane); ok {
		held = closed.Size
	} else if s.hasEnded(end.Lane) { // The epoch that says where is lost, or the lane was displaced.
		return false
	}
	tagged := func(claim *wire.LaneClaim) bool { return claim != nil && claim.Tag() == end.Tag }
	return held < end.Size || !slices.ContainsFunc(s.claims(end.Lane), tagged)
}

// A liveEnd is where a tap that had kept running said that its lane ended, after a cold start. The lane had no more when
// the disks went back. It is a size, so that a disk which is put back later excuses no later records with it.
type liveEnd struct {
	size    uint64
	earlier uint64 // what the tap had said before, since the records that it has signed meanwhile may never come
}

func (e *liveEnd) code(c *canon.Coder) {
	c.U64(&e.size)
	c.U64(&e.earlier)
}

// NoteLiveEnd returns the change that notes such a tap's word, for a lane of which this replica holds so many records.
// It must be synced before the tap's records are taken, or a restart could leave the records without it.
func (s State) NoteLiveEnd(id wire.LaneID, size, held uint64) (change kv.Txn) {
	last := liveEnds.at(id).get(s)
	if size <= last.size || held < last.size {
		return change
	}
	return put(liveEnds.at(id).entry(liveEnd{size, last.size}))
}

// reachesLiveEnd reports whether this replica has a lane up to where its running tap ended it, at or beyond a bookmark's end.
func (s State) reachesLiveEnd(end recovery.LaneEnd, size func(wire.LaneID) uint64) bool {
	said := liveEnds.at(end.Lane).get(s)
	return slices.ContainsFunc([]uint64{said.size, said.earlier}, func(n uint64) bool {
		return n >= end.Size && !s.lacksRecords(recovery.LaneEnd{Lane: end.Lane, Tag: end.Tag, Size: n}, size)
	})
}

// MayOweRecords reports false if [State.SettleOwed] would have nothing to do.
func (s State) MayOweRecords() bool {
	for end := range owed.values(s) {
		if end.settledIn == 0 {
			return true
		}
	}
	return slices.ContainsFunc(reopened.lanes(s), s.wasUsedTwice)
}

// SettleOwed returns the named replica's measurements of the records that nobody can bring back any more, and the change
// after which they are owed no longer.
func (s State) SettleOwed(replica string, size func(wire.LaneID) uint64) (lost []wire.Fact, change kv.Txn) {
	for end := range owed.values(s) {
		if end.settledIn > 0 || s.AwaitsRecords(end.Lane.Tap) || s.LacksAReplica() {
			continue
		}
		if end.Exposed && !s.reachesLiveEnd(end.LaneEnd, size) || s.lacksRecords(end.LaneEnd, size) || s.isDisplaced(end.Lane) {
			lost = append(lost, s.measureLostRecords(end.Lane, end.Epoch, replica)...)
		}
		change.Put = append(change.Put, owed.at(end.Lane).entry(debt{end.Debt, s.LastSealed() + 1}))
	}
	for _, id := range reopened.lanes(s) {
		if s.wasUsedTwice(id) && s.HasExhibit(id, evidence.LaneForked) {
			lost = append(lost, s.measureLostRecords(id, s.coldEpochOf(id), replica)...)
		}
	}
	return lost, change
}

// measureLostRecords returns the named replica's measurement that a lane lacks records of an epoch, unless it has made one. For a lane
// that was never claimed, that is about the tap's next.
func (s State) measureLostRecords(id wire.LaneID, epoch uint64, replica string) []wire.Fact {
	id.Number = min(id.Number, s.LatestLane(id.Tap)+1)
	m := &evidence.Measurement{Topic: laneTopic(evidence.RecordsLost, id), Epoch: s.LastSealed() + 1, Time: s.Wall, Count: epoch}
	if s.measured(m.Topic, replica) != nil {
		return nil
	}
	s.Sign(m)
	return []wire.Fact{m}
}
