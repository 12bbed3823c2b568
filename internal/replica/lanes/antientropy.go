package lanes

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

// This file copies lanes from other replicas. Anti-entropy does that in the background: it asks each replica for its
// inventory, the list of all that it holds, and fetches whatever is missing here. Catching up (join.go) and
// cutting an epoch (cut.go) copy records with the same functions.

// routineInventory spares both ends the signatures of busy lanes' latest heads, whose records the taps are sending anyway.
var routineInventory = &pb.Question{Kind: &pb.Question_Inventory{Inventory: &pb.Inventory{Routine: true}}}

// antiEntropy copies from the other replicas whatever this one lacks, and repairs its damaged tiles. A ready replica
// runs it about once a second. Safety does not depend on it, but it brings every record back to a full set of copies.
func (inc *incarnation) antiEntropy(ctx context.Context) error {
	var errs []error
	correctNumber := inc.numberCorrector()
	question := routineInventory
	if inc.lagging.Swap(false) {
		question = inventory
	}
	for r := range inc.ask(ctx, inc.others(), question, shortTimeout) {
		correctNumber(r)
		r.Lanes = slices.DeleteFunc(r.Lanes, func(l *pb.Lane) bool {
			states, err := parseStates([]*pb.Lane{l})
			return err == nil && inc.logStore.Covers(&states[0])
		})
		states, err := inc.mergeInventory(r)
		if err == nil {
			err = inc.copyMissing(ctx, r, states, inc.pickAFew)
		}
		errs = append(errs, err)
	}
	for _, damage := range inc.damagedTiles() {
		if _, sole := inc.repairTile(ctx, damage); sole {
			// No other replica has the tile, so its records must be dropped. This incarnation may have
			// acknowledged them, so it ends. The next one drops them while it catches up (forgetUnconfirmed).
			return inc.end(fmt.Errorf("%w, and no other replica has it", damage))
		}
	}
	_, err := inc.syncBeforeReply()
	return errors.Join(append(errs, err)...)
}

// mergeInventory takes over the decisions in another replica's inventory: which lanes are fenced, closed, pruned or
// retired (wholly expired and forgotten), and which epochs' blobs are dropped. None of those is ever undone, so they
// can be taken from any replica in any order, as far as this replica has proof of them (proved.go).
// It returns the state of each lane that the inventory lists.
func (inc *incarnation) mergeInventory(r reply) ([]logstore.State, error) {
	states, err := parseStates(r.Lanes)
	if err != nil {
		return nil, err
	}
	before := len(inc.logStore.Lanes())
	for _, last := range r.Retired {
		if err := checkID(parseID(last)); err != nil {
			return nil, err
		}
		if inc.believeRetired(parseID(last)) {
			inc.logStore.Retire(parseID(last))
		}
	}
	expired := len(inc.logStore.Lanes()) < before
	for _, s := range states {
		was, _ := inc.logStore.Lane(s.Head.Lane)
		if was.End == nil && s.End != nil && (s.End.Lane != s.Head.Lane || s.End.Verify(inc.accord()) != nil) {
			return nil, fmt.Errorf("replica %d has a false end for lane %s", r.from, s.Head.Lane)
		}
		s.Flags = inc.believeFlags(s.Head.Lane, s.Flags)
		now := inc.logStore.RaiseFlags(s.Head.Lane, s.Flags)
		if !inc.ready() { // Later it has the tap's own word, which a liar could only overstate.
			inc.logStore.RaiseReleased(s.Head.Lane, min(s.Released, s.Head.Size))
		}
		expired = expired || now.Pruned != was.Pruned || now.Gone() != was.Gone()
	}
	if expired {
		err = inc.sweep()
	}
	return states, errors.Join(err, inc.dropBlobs(inc.believeDropped(r.Dropped)))
}

// copyMissing copies the records and blobs that the inventory r lists, and fails if this replica still lacks some.
// states is what mergeInventory returned for r. pick chooses which of the permanent blobs to copy now.
func (inc *incarnation) copyMissing(ctx context.Context, r reply, states []logstore.State, pick blobPicker) error {
	if err := inc.copyMissingRecords(ctx, r, states); err != nil {
		return err
	}
	return inc.copyMissingBlobs(ctx, r, pick)
}

func (inc *incarnation) copyMissingRecords(ctx context.Context, r reply, states []logstore.State) error {
	heads := make([]*wire.Head, len(states))
	for i := range states {
		heads[i] = &states[i].Head
		if own, _ := inc.logStore.Lane(heads[i].Lane); own.End != nil && heads[i].Size > own.End.Size {
			heads[i] = own.End
		}
	}
	for i, status := range inc.pullRecords(ctx, r.from, heads, inc.copyPriority()) {
		if status == pb.HeadStatus_DIVERGED {
			inc.yieldToSeal(ctx, r.from, heads[i].Lane)
		}
		own, _ := inc.logStore.Lane(heads[i].Lane)
		lacking := heads[i].Size > own.Head.Size && heads[i].Size >= own.Pruned
		// A forked lane cannot be copied until a seal has chosen between its histories.
		forked := status == pb.HeadStatus_DIVERGED && (own.Fenced || states[i].Fenced) && own.End == nil
		if lacking && !forked {
			return fmt.Errorf("replica %d did not give lane %s up to %d", r.from, heads[i].Lane, heads[i].Size)
		}
	}
	return nil
}

// CopyRecordsOf returns nil once this replica has synced every record that the named one held, but for those of forked lanes.
func (s *Store) CopyRecordsOf(ctx context.Context, replica string) error {
	inc, err := s.ready()
	if err != nil {
		return err
	}
	r, err := inc.askOne(ctx, slices.Index(s.accord().Replicas(), replica), inventory, shortTimeout)
	if err != nil {
		return err
	}
	states, err := inc.mergeInventory(r)
	if err != nil {
		return err
	}
	return errors.Join(inc.copyMissingRecords(ctx, r, states), inc.logStore.Sync())
}

// yieldToSeal replaces this replica's records of a forked lane with the source's, if they contradict the last seal.
// A majority can be in that state only if it was restored from copies, and no later seal could then be endorsed.
func (inc *incarnation) yieldToSeal(ctx context.Context, source int, id wire.LaneID) {
	if inc.Proved == nil || inc.Proved().Last == nil {
		return
	}
	sealed := inc.Proved().Last.Entry(id)
	if sealed == nil {
		return
	}
	heads := []*wire.Head{&sealed.Head}
	if inc.pullRecords(ctx, source, heads, inc.copyPriority())[0] == pb.HeadStatus_DIVERGED {
		inc.logStore.Discard(id)
		inc.pullRecords(ctx, source, heads, inc.copyPriority())
	}
}

// pullRecords copies from one replica the records that this one lacks under the given heads, for as long as
// the disk has room for writes of the given priority. It returns whether each head is now held, which
// means that this replica has all the records under it. A head that it could not copy is reported as LACKING.
func (inc *incarnation) pullRecords(ctx context.Context, source int, heads []*wire.Head, urgency priority) []pb.HeadStatus {
	statuses := make([]pb.HeadStatus, len(heads))
	have := make([]uint64, len(heads))
	var wanted []int
	for i, head := range heads {
		if own, _ := inc.logStore.Lane(head.Lane); head.Size > own.Head.Size && !inc.isGenuine(head) {
			continue
		}
		statuses[i], have[i] = inc.offer(head, logstore.RecordRange{})
		if statuses[i] == pb.HeadStatus_LACKING && have[i] < head.Size {
			wanted = append(wanted, i)
		}
	}
	// A reply covers only the first few wanted lanes, and perhaps only part of each. A lane is asked for again
	// only if the reply brought it forward.
	for len(wanted) > 0 && source != inc.me && inc.hasRoom(urgency, 0) {
		q := new(pb.Copy)
		for _, i := range wanted {
			own, _ := inc.logStore.Lane(heads[i].Lane)
			q.Items = append(q.Items, &pb.Copy_Item{Head: wire.Marshal(heads[i]), From: have[i], Own: wire.Marshal(&own.Head)})
		}
		r, err := inc.askOne(ctx, source, &pb.Question{Kind: &pb.Question_Copy{Copy: q}}, transferTimeout)
		if err != nil || len(r.Ranges) == 0 || len(r.Ranges) > len(wanted) {
			break
		}
		var again []int
		for j, p := range r.Ranges {
			i, had := wanted[j], have[wanted[j]]
			if len(p.Start) > 0 && inc.believePruned(heads[i].Lane, p.From) < p.From {
				continue // to skip ahead would be to give up the records before From
			}
			statuses[i], have[i] = inc.offer(heads[i], parseRange(p))
			if statuses[i] == pb.HeadStatus_LACKING && have[i] > had {
				again = append(again, i)
			}
			inc.counters.copied.Add(uint64(len(p.Records) / wire.RecordSize))
		}
		wanted = append(again, wanted[len(r.Ranges):]...)
		if inc.logStore.Sync() != nil {
			break
		}
	}
	return statuses
}

// offer gives the log store a head from another replica, with any records that lead towards it, and acts on damage
// or a fork that this brings to light. With no records, it compares the head with the records that are here already.
// It returns whether the head is now held, and how many records the lane has.
func (inc *incarnation) offer(head *wire.Head, p logstore.RecordRange) (_ pb.HeadStatus, have uint64) {
	out, err := inc.logStore.Offer(head, p)
	inc.noteDamage(err)
	inc.fenceIfForked(out.Fork)
	switch {
	case out.Held:
		return pb.HeadStatus_HELD, out.Have
	case out.Diverged:
		return pb.HeadStatus_DIVERGED, out.Have
	}
	return pb.HeadStatus_LACKING, out.Have
}

// repairTile replaces a damaged tile with another replica's copy. If it cannot, sole reports whether the damaged copy
// is the only one: every other replica answered, and none has enough of the lane's records to fill that tile.
func (inc *incarnation) repairTile(ctx context.Context, d tile.Damage) (repaired, sole bool) {
	_, tree := inc.logStore.Lane(d.Lane)
	lacking := 0
	repaired = tree.Verify(d.Tile) == nil // the tile may have been pruned since it was found damaged
	if !repaired {
		q := &pb.Question{Kind: &pb.Question_Tile{Tile: &pb.Tile{Lane: wireID(d.Lane), Number: d.Tile}}}
		for r := range inc.ask(ctx, inc.others(), q, shortTimeout) {
			repaired, _ = inc.logStore.RepairTile(d, r.Data)
			if repaired {
				inc.counters.repairs.Add(1)
				break
			}
			if s, err := parseStates(r.Lanes); err == nil && len(s) == 1 && s[0].Head.Size/tile.Records <= d.Tile {
				lacking++
			}
		}
	}
	if repaired {
		inc.mu.Lock()
		defer inc.mu.Unlock()
		delete(inc.damaged, d)
		return true, false
	}
	return false, lacking == inc.replicas-1
}
