package lanes

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
	pb "github.com/tapseal/tapseal/proto/lanepb"
)

var errTooFew = errors.New("waiting for all other replicas, or for a majority that has caught up")

// ErrDisksLost means that a majority of replicas have empty or damaged lanes. Any committed record
// may have been on those alone, so none of them catches up, whatever the other replicas hold.
var ErrDisksLost = errors.New("a majority of the replicas' disks have empty or damaged lanes")

// join makes one attempt to catch up, after which the boot is ready. It trusts nothing on this disk
// to be recent. What it copies is kept even if it fails, so attempts add up.
//
// It puts three questions to the same sources: which boot ids they know, whether they will register
// a new one, and what they hold. No source may restart in between. So there is one moment at which
// all of them know the new id, and all that they held at that moment is copied. Every majority
// includes a source: what it acknowledged earlier is copied, and what it acknowledges later voids
// this replica's old acks.
//
// If there are too few sources, it tries to resume from a clean stop instead (handover.go).
func (b *incarnation) join(ctx context.Context) error {
	sources, err := b.findSources(ctx)
	if err != nil {
		if resuming := b.resume(ctx); resuming != nil {
			return handover.Explain(err, resuming)
		}
		return nil
	}
	for _, r := range sources {
		b.mergeIncarnations(r.Incarnations)
	}
	incarnations := slices.Clone(b.logs.Metadata().Incarnations)
	incarnations[b.me]++
	b.mergeIncarnations(incarnations)
	id := incarnations[b.me]

	if sources, err = b.askAgain(ctx, sources, &pb.Question{Kind: &pb.Question_Hello{Hello: &pb.Hello{Incarnations: incarnations}}}); err != nil {
		return err
	}
	for _, r := range sources {
		b.mergeIncarnations(r.Incarnations)
		if len(r.Prior) != b.replicas || r.Prior[b.me] >= id {
			return fmt.Errorf("boot id %d is taken", id)
		}
	}

	if sources, err = b.askAgain(ctx, sources, inventory); err != nil {
		return err
	}
	if b.isMajority(b.lostDisks(sources)) {
		return ErrDisksLost
	}
	if err := b.copyAll(ctx, sources); err != nil {
		return err
	}
	b.logs.RaiseMetadata(logstore.Metadata{Genesis: true})
	if err := b.logs.Sync(); err != nil {
		return err
	}
	if b.logs.Metadata().Incarnations[b.me] != id {
		return fmt.Errorf("boot id %d is taken", id)
	}
	handover.Discard(b.disk)
	b.number.Store(id)
	return nil
}

var inventory = &pb.Question{Kind: &pb.Question_Inventory{Inventory: &pb.Inventory{}}}

// findSources returns a majority of the cluster that has caught up, or else all the other replicas.
// Fewer would not do: those that have not caught up may have lost anything, but not all can have.
func (b *incarnation) findSources(ctx context.Context) ([]reply, error) {
	var all, verified []reply
	for r := range b.ask(ctx, b.others(), &pb.Question{Kind: &pb.Question_Hello{Hello: &pb.Hello{}}}, shortTimeout) {
		all = append(all, r)
		if r.CaughtUp {
			verified = append(verified, r)
		}
		if b.isMajority(len(verified)) {
			return verified, nil
		}
	}
	if len(all) < b.replicas-1 {
		return nil, errTooFew
	}
	return all, nil
}

// lostDisks counts the replicas, among this one and those that sent the inventories, that are no witness
// of what was committed. A replica becomes a witness again only at the very end of a successful join, so
// what it has copied so far does not make it one, even if it restarts.
func (b *incarnation) lostDisks(inventories []reply) (lost int) {
	if !b.logs.Metadata().Genesis {
		lost++
	}
	for _, r := range inventories {
		if !r.Genesis {
			lost++
		}
	}
	return lost
}

// askAgain returns every source's answer to q, from the same life as its last.
func (b *incarnation) askAgain(ctx context.Context, sources []reply, q *pb.Question) (again []reply, err error) {
	runIDs := map[int]uint64{}
	var to []int
	for _, r := range sources {
		to, runIDs[r.from] = append(to, r.from), r.RunId
	}
	for r := range b.ask(ctx, to, q, shortTimeout) {
		if r.RunId == runIDs[r.from] {
			again = append(again, r)
		}
	}
	if len(again) < len(sources) {
		return nil, errors.New("a replica went silent or restarted while this one was catching up")
	}
	return again, nil
}

// copyAll copies what the sources' inventories list, but for permanent blobs that are safe without it.
func (b *incarnation) copyAll(ctx context.Context, sources []reply) error {
	lists := make([][]logstore.State, len(sources))
	for i, r := range sources {
		var err error
		if lists[i], err = b.mergeInventory(r); err != nil {
			return err
		}
	}
	for _, damage := range b.damagedTiles() {
		held := func(s logstore.State) bool {
			return s.Head.Lane == damage.Lane && s.Head.Size/tile.Records > damage.Tile
		}
		if repaired, _ := b.repairTile(ctx, damage); !repaired && !slices.ContainsFunc(slices.Concat(lists...), held) {
			_, tree := b.logs.Lane(damage.Lane)
			loss, proven := disk.ProvenLoss(tree.Verify(damage.Tile))
			if !proven {
				return fmt.Errorf("tile %d of lane %s could not be read, and no other replica has it", damage.Tile, damage.Lane)
			}
			// The sources have all that was ever confirmed, and the tile is not part of that.
			b.logs.Forget(damage.Lane, loss)
		}
	}
	scarce, err := b.pickUnderReplicated(ctx, sources)
	if err != nil {
		return err
	}
	// A source with a damaged tile cannot give all that it lists, but another can fill in.
	var errs []error
	for range 2 {
		errs = nil
		for i, r := range sources {
			errs = append(errs, b.copyMissing(ctx, r, lists[i], scarce))
		}
		if errors.Join(errs...) == nil {
			break
		}
	}
	return errors.Join(errs...)
}
