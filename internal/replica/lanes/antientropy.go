package lanes

import (
	"context"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
	pb "github.com/tapseal/tapseal/proto/lanepb"
)

// antiEntropy is one round of a ready replica's upkeep: it takes from the others whatever it lacks.
// No promise rests on it, but it brings each record back to a full set of copies.
func (b *incarnation) antiEntropy(ctx context.Context) error {
	var errs []error
	for r := range b.ask(ctx, b.others(), inventory, shortTimeout) {
		states, err := b.mergeInventory(r)
		if err == nil {
			err = b.copyMissing(ctx, r, states, b.pickAFew)
		}
		errs = append(errs, err)
	}
	for _, damage := range b.damagedTiles() {
		if _, sole := b.repairTile(ctx, damage); sole {
			// Only a replica that is catching up may drop records.
			return b.end(fmt.Errorf("%w, and no other replica has it", damage))
		}
	}
	_, err := b.syncBeforeReply()
	return errors.Join(append(errs, err)...)
}

// mergeInventory merges all that an inventory says has been decided, and returns its lanes.
func (b *incarnation) mergeInventory(r reply) ([]logstore.State, error) {
	states, err := parseStates(r.Lanes)
	if err != nil {
		return nil, err
	}
	b.mergeIncarnations(r.Incarnations)
	before := len(b.logs.Lanes())
	for _, last := range r.Retired {
		if err := checkID(parseID(last)); err != nil {
			return nil, err
		}
		b.logs.Retire(parseID(last))
	}
	expired := len(b.logs.Lanes()) < before
	for _, s := range states {
		was, _ := b.logs.Lane(s.Head.Lane)
		if was.End == nil && s.End != nil && (s.End.Lane != s.Head.Lane || s.End.Verify(b.accord()) != nil) {
			return nil, fmt.Errorf("replica %d has a false end for lane %s", r.from, s.Head.Lane)
		}
		now := b.logs.RaiseFlags(s.Head.Lane, s.Flags)
		expired = expired || now.Pruned != was.Pruned || now.Gone() != was.Gone()
	}
	if expired {
		err = b.sweep()
	}
	return states, errors.Join(err, b.dropBlobs(r.Dropped))
}

// copyMissing copies the records and blobs that an inventory lists, and fails if it still lacks some.
func (b *incarnation) copyMissing(ctx context.Context, r reply, states []logstore.State, urgent blobPicker) error {
	heads := make([]*audit.Head, len(states))
	for i := range states {
		heads[i] = &states[i].Head
		if own, _ := b.logs.Lane(heads[i].Lane); own.End != nil && heads[i].Size > own.End.Size {
			heads[i] = own.End
		}
	}
	for i, status := range b.pullRecords(ctx, r.from, heads, b.copyPriority()) {
		own, _ := b.logs.Lane(heads[i].Lane)
		forked := status == pb.HeadStatus_DIVERGED && own.Fenced && own.End == nil // its seal will choose
		if heads[i].Size > own.Head.Size && heads[i].Size >= own.Pruned && !forked {
			return fmt.Errorf("replica %d did not give lane %s up to %d", r.from, heads[i].Lane, heads[i].Size)
		}
	}
	return b.copyMissingBlobs(ctx, r, urgent)
}

// pullRecords copies from one replica what this one lacks of the given heads, and says how far it got with each.
func (b *incarnation) pullRecords(ctx context.Context, source int, heads []*audit.Head, urgency priority) []pb.HeadStatus {
	holdings := make([]pb.HeadStatus, len(heads))
	have := make([]uint64, len(heads))
	var wanted []int
	for i, head := range heads {
		if own, _ := b.logs.Lane(head.Lane); head.Size > own.Head.Size && head.Verify(b.accord()) != nil {
			continue
		}
		holdings[i], have[i] = b.offer(head, logstore.RecordRange{})
		if holdings[i] == pb.HeadStatus_LACKING && have[i] < head.Size {
			wanted = append(wanted, i)
		}
	}
	for len(wanted) > 0 && source != b.me && b.hasRoom(urgency, 0) {
		q := new(pb.Copy)
		for _, i := range wanted {
			own, _ := b.logs.Lane(heads[i].Lane)
			q.Items = append(q.Items, &pb.Copy_Item{Head: audit.Marshal(heads[i]), From: have[i], Own: audit.Marshal(&own.Head)})
		}
		r, err := b.askOne(ctx, source, &pb.Question{Kind: &pb.Question_Copy{Copy: q}}, transferTimeout)
		if err != nil || len(r.Ranges) == 0 || len(r.Ranges) > len(wanted) {
			break
		}
		var again []int
		for j, p := range r.Ranges {
			i, had := wanted[j], have[wanted[j]]
			holdings[i], have[i] = b.offer(heads[i], parseRange(p))
			if holdings[i] == pb.HeadStatus_LACKING && have[i] > had {
				again = append(again, i)
			}
			b.counters.copied.Add(uint64(len(p.Records) / audit.RecordSize))
		}
		wanted = append(again, wanted[len(r.Ranges):]...)
		if b.logs.Sync() != nil {
			break
		}
	}
	return holdings
}

// offer hands the shelf a head from another replica, and acts on any damage or fork that this shows.
func (b *incarnation) offer(head *audit.Head, p logstore.RecordRange) (_ pb.HeadStatus, have uint64) {
	out, err := b.logs.Offer(head, p)
	b.noteDamage(err)
	b.fenceIfForked(out.Fork)
	switch {
	case out.Held:
		return pb.HeadStatus_HELD, out.Have
	case out.Diverged:
		return pb.HeadStatus_DIVERGED, out.Have
	}
	return pb.HeadStatus_LACKING, out.Have
}

// repairTile replaces a damaged tile by another replica's copy. If it cannot, sole says whether all the others lack one.
func (b *incarnation) repairTile(ctx context.Context, d tile.Damage) (repaired, sole bool) {
	_, tree := b.logs.Lane(d.Lane)
	lacking := 0
	repaired = tree.Verify(d.Tile) == nil
	if !repaired { // it may have been pruned since
		q := &pb.Question{Kind: &pb.Question_Tile{Tile: &pb.Tile{Lane: wireID(d.Lane), Number: d.Tile}}}
		for r := range b.ask(ctx, b.others(), q, shortTimeout) {
			repaired, _ = b.logs.RepairTile(d, r.Data)
			if repaired {
				b.counters.repaired.Add(1)
				break
			}
			if s, err := parseStates(r.Lanes); err == nil && len(s) == 1 && s[0].Head.Size/tile.Records <= d.Tile {
				lacking++
			}
		}
	}
	if repaired {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.damaged, d)
		return true, false
	}
	return false, lacking == b.replicas-1
}
