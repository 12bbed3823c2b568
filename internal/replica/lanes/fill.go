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

// tend is one round of a ready replica's upkeep: it takes from the others whatever it lacks.
// No promise rests on it, but it brings each record back to a full set of copies.
func (b *boot) tend(ctx context.Context) error {
	var errs []error
	for r := range b.ask(ctx, b.others(), inventory, briefly) {
		states, err := b.adopt(r)
		if err == nil {
			err = b.fill(ctx, r, states, b.aFew)
		}
		errs = append(errs, err)
	}
	for _, damage := range b.damage() {
		if _, sole := b.mend(ctx, damage); sole {
			// Only a replica that is catching up may drop records.
			return b.end(fmt.Errorf("%w, and no other replica has it", damage))
		}
	}
	_, err := b.settle()
	return errors.Join(append(errs, err)...)
}

// adopt merges all that an inventory says has been decided, and returns its lanes.
func (b *boot) adopt(r reply) ([]logstore.State, error) {
	states, err := parseStates(r.Lanes)
	if err != nil {
		return nil, err
	}
	b.learn(r.Boots)
	before := len(b.shelf.Lanes())
	for _, last := range r.Retired {
		if err := checkID(parseID(last)); err != nil {
			return nil, err
		}
		b.shelf.Retire(parseID(last))
	}
	expired := len(b.shelf.Lanes()) < before
	for _, s := range states {
		was, _ := b.shelf.Lane(s.Head.Lane)
		if was.End == nil && s.End != nil && (s.End.Lane != s.Head.Lane || s.End.Verify(b.accord()) != nil) {
			return nil, fmt.Errorf("replica %d has a false end for lane %s", r.from, s.Head.Lane)
		}
		now := b.shelf.RaiseFlags(s.Head.Lane, s.Flags)
		expired = expired || now.Pruned != was.Pruned || now.Gone() != was.Gone()
	}
	if expired {
		err = b.sweep()
	}
	return states, errors.Join(err, b.drop(r.Dropped))
}

// fill copies the records and blobs that an inventory lists, and fails if it still lacks some.
func (b *boot) fill(ctx context.Context, r reply, states []logstore.State, urgent picker) error {
	heads := make([]*audit.Head, len(states))
	for i := range states {
		heads[i] = &states[i].Head
		if own, _ := b.shelf.Lane(heads[i].Lane); own.End != nil && heads[i].Size > own.End.Size {
			heads[i] = own.End
		}
	}
	for i, holding := range b.pull(ctx, r.from, heads, b.copyPriority()) {
		own, _ := b.shelf.Lane(heads[i].Lane)
		forked := holding == pb.Holding_DIVERGED && own.Fenced && own.End == nil // its seal will choose
		if heads[i].Size > own.Head.Size && heads[i].Size >= own.Pruned && !forked {
			return fmt.Errorf("replica %d did not give lane %s up to %d", r.from, heads[i].Lane, heads[i].Size)
		}
	}
	return b.fillBlobs(ctx, r, urgent)
}

// pull copies from one replica what this one lacks of the given heads, and says how far it got with each.
func (b *boot) pull(ctx context.Context, source int, heads []*audit.Head, urgency priority) []pb.Holding {
	holdings := make([]pb.Holding, len(heads))
	have := make([]uint64, len(heads))
	var wanted []int
	for i, head := range heads {
		if own, _ := b.shelf.Lane(head.Lane); head.Size > own.Head.Size && head.Verify(b.accord()) != nil {
			continue
		}
		holdings[i], have[i] = b.offer(head, logstore.RecordRange{})
		if holdings[i] == pb.Holding_LACKING && have[i] < head.Size {
			wanted = append(wanted, i)
		}
	}
	for len(wanted) > 0 && source != b.me && b.hasRoom(urgency, 0) {
		q := new(pb.Copy)
		for _, i := range wanted {
			own, _ := b.shelf.Lane(heads[i].Lane)
			q.Items = append(q.Items, &pb.Copy_Item{Head: audit.Marshal(heads[i]), From: have[i], Own: audit.Marshal(&own.Head)})
		}
		r, err := b.askOne(ctx, source, &pb.Question{Kind: &pb.Question_Copy{Copy: q}}, patiently)
		if err != nil || len(r.Excerpts) == 0 || len(r.Excerpts) > len(wanted) {
			break
		}
		var again []int
		for j, p := range r.Excerpts {
			i, had := wanted[j], have[wanted[j]]
			holdings[i], have[i] = b.offer(heads[i], parseExcerpt(p))
			if holdings[i] == pb.Holding_LACKING && have[i] > had {
				again = append(again, i)
			}
			b.counts.copied.Add(uint64(len(p.Records) / audit.RecordSize))
		}
		wanted = append(again, wanted[len(r.Excerpts):]...)
		if b.shelf.Sync() != nil {
			break
		}
	}
	return holdings
}

// offer hands the shelf a head from another replica, and acts on any damage or fork that this shows.
func (b *boot) offer(head *audit.Head, p logstore.RecordRange) (_ pb.Holding, have uint64) {
	out, err := b.shelf.Offer(head, p)
	b.noteDamage(err)
	b.forked(out.Fork)
	switch {
	case out.Held:
		return pb.Holding_HELD, out.Have
	case out.Diverged:
		return pb.Holding_DIVERGED, out.Have
	}
	return pb.Holding_LACKING, out.Have
}

// mend replaces a damaged tile by another replica's copy. If it cannot, sole says whether all the others lack one.
func (b *boot) mend(ctx context.Context, d tile.Damage) (mended, sole bool) {
	_, tree := b.shelf.Lane(d.Lane)
	lacking := 0
	mended = tree.Verify(d.Tile) == nil
	if !mended { // it may have been pruned since
		q := &pb.Question{Kind: &pb.Question_Tile{Tile: &pb.Tile{Lane: wireID(d.Lane), Number: d.Tile}}}
		for r := range b.ask(ctx, b.others(), q, briefly) {
			mended, _ = b.shelf.RepairTile(d, r.Data)
			if mended {
				b.counts.mended.Add(1)
				break
			}
			if s, err := parseStates(r.Lanes); err == nil && len(s) == 1 && s[0].Head.Size/tile.Records <= d.Tile {
				lacking++
			}
		}
	}
	if mended {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.damaged, d)
		return true, false
	}
	return false, lacking == b.replicas-1
}
