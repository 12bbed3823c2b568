package lanes

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

// This file is how a starting replica catches up. It cannot tell whether its disk is current, so it copies from other
// replicas, called its sources, before it counts in any quorum. See "How a replica comes back" in doc.go.

var errTooFew = errors.New("waiting for all other replicas, or for a majority that has caught up")

// ErrDisksLost means that a majority of replicas have empty or damaged lanes, or a second genesis. A committed record
// may have been on those disks alone, so no replica catches up, whatever the others hold. The refusal is not recorded
// on disk, so it ends if the lost disks turn up again.
var ErrDisksLost = errors.New("a majority of the replicas' disks have empty or damaged lanes or facts")

// A SourceError is how a [Companion] says which source has failed it.
type SourceError struct {
	Source string
	Cause  error
}

func (e SourceError) Error() string { return fmt.Sprintf("%s: %v", e.Source, e.Cause) }

// sourceTries is how many attempts a source may fail before one is made as if it were silent. A replica that answers
// but cannot help must not be worse than a dead one.
const sourceTries = 3

// join makes one attempt to catch up, and the incarnation is ready if it succeeds. It assumes that this disk may be
// an old copy. Whatever it copies is kept even if it fails, so that repeated attempts make progress.
//
// It puts three questions to the same sources:
//
//  1. Which incarnation numbers do you know?
//  2. Register this higher number for me.
//  3. What do you hold? The answer is called an inventory.
//
// The attempt fails if a source restarts in between. So there is one moment at which all the sources
// know the new number, and everything that they held at that moment is copied. The package's comment
// explains why that is enough.
//
// The commit point is the sync of logstore.Metadata.Genesis, the flag that says that this disk has lost nothing.
// If the disk was found empty or damaged, and the replica crashes before that sync, the disk still counts as lost.
//
// If there are too few sources, join tries to resume from a clean stop instead (handover.go). Failing that, half of an
// even cluster will do for a disk that shows no loss: see "How a replica comes back" in doc.go.
func (inc *incarnation) join(ctx context.Context) error {
	sources, err := inc.findSources(ctx)
	tooFew, omits := err, false
	if err != nil {
		answering := sources
		sources = slices.DeleteFunc(slices.Clone(answering), func(r reply) bool { return !r.CaughtUp })
		resuming := inc.resume(ctx)
		if resuming == nil || handover.Pairs(inc.replicas) && len(sources) == 1 && inc.resumeInPair(ctx, sources[0].from) {
			return nil
		}
		if !inc.meetEveryQuorum(len(sources)) && inc.meetEveryQuorum(len(answering)) && inc.MayOmit != nil && inc.MayOmit(nil) {
			sources, omits = answering, true
		}
		if !inc.meetEveryQuorum(len(sources)) || !inc.isWhole() || len(inc.damagedTiles()) > 0 {
			clear(inc.failedJoins)
			return handover.Explain(err, resuming)
		}
	}
	number := max(inc.logStore.Metadata().Incarnations[inc.me], highestNumber(sources, inc.me)) + 1
	inc.raiseNumber(inc.me, number)
	if sources, err = inc.askAgain(ctx, sources, inc.registration(inc.me, number)); err != nil {
		return err
	}
	if inc.isTaken(number, sources) {
		return fmt.Errorf("incarnation number %d is taken", number)
	}

	cold := !inc.meetEveryQuorum(countVouching(sources))
	if sources, err = inc.askAgain(ctx, sources, &pb.Question{Kind: &pb.Question_Inventory{Inventory: &pb.Inventory{Cold: cold}}}); err != nil {
		return err
	}
	checkDisks := func(unused map[int]bool) error {
		lost := inc.lostDisks(sources, unused)
		if inc.isMajority(len(lost)) {
			return ErrDisksLost
		}
		if tooFew != nil && slices.Contains(lost, inc.me) || omits && len(lost) > 0 {
			clear(inc.failedJoins)
			return tooFew
		}
		return nil
	}
	if err := checkDisks(nil); err != nil {
		return err
	}
	inc.learnNumbers(sources)
	if err := inc.copyFacts(ctx, sources, checkDisks); err != nil { // They come first, since they prove what has expired.
		return err
	}
	if err := inc.copyAll(ctx, sources); err != nil {
		return err
	}
	if omits && !inc.MayOmit(inc.sizes()) {
		return handover.Explain(tooFew, errors.New("another node knows of something that these disks lack"))
	}
	if cold || inc.cold.Load() {
		if err := inc.noteColdStart(sources, omits); err != nil {
			return err
		}
	}
	inc.logStore.NoteUsed()
	inc.logStore.RaiseMetadata(logstore.Metadata{Genesis: true})
	if err := inc.logStore.Sync(); err != nil {
		return err
	}
	handover.Discard(inc.disk)
	inc.number.Store(number)
	return nil
}

// meetEveryQuorum reports whether n replicas are so many that every majority includes one of them.
func (inc *incarnation) meetEveryQuorum(n int) bool { return !inc.isMajority(inc.replicas - n) }

// countVouching counts the replies to a Hello from replicas that are sure to have lost nothing.
func countVouching(replies []reply) (n int) {
	for _, r := range replies {
		if r.CaughtUp && !r.Halted {
			n++
		}
	}
	return n
}

// noteColdStart tells the ledger that something confirmed may be in no running replica's memory, so that only the disks vouch for it.
func (inc *incarnation) noteColdStart(sources []reply, omits bool) error {
	if inc.ColdStart == nil {
		return nil
	}
	var absent []string
	for _, i := range inc.others() {
		if omits && !slices.ContainsFunc(sources, func(r reply) bool { return r.from == i }) {
			absent = append(absent, inc.accord().Replicas()[i])
		}
	}
	return inc.ColdStart(inc.sizes(), absent)
}

func (inc *incarnation) sizes() map[wire.LaneID]uint64 {
	sizes := map[wire.LaneID]uint64{}
	for _, id := range inc.logStore.Lanes() {
		state, _ := inc.logStore.Lane(id)
		sizes[id] = state.Head.Size
	}
	return sizes
}

// copyFacts makes the companion store catch up. It fails if a source restarts meanwhile.
//
// If the facts show that the cluster has been in use, a genesis that is still unused was made later, in place of a lost disk.
// checkDisks is told which those are. The sources are asked after the copying, since at the first start of all they may
// have caught up, and begun the history, in the meantime.
func (inc *incarnation) copyFacts(ctx context.Context, sources []reply, checkDisks func(unused map[int]bool) error) error {
	if inc.Facts == nil {
		return nil
	}
	var names []string
	for _, r := range sources {
		names = append(names, inc.accord().Replicas()[r.from])
	}
	if err := inc.Facts.Copy(ctx, names); err != nil {
		if failed, ok := errors.AsType[SourceError](err); ok {
			inc.failedJoins[slices.Index(inc.accord().Replicas(), failed.Source)]++
		}
		return err
	}
	hellos, err := inc.askAgain(ctx, sources, &pb.Question{Kind: &pb.Question_Hello{Hello: &pb.Hello{}}})
	if err != nil {
		return err
	}
	if inc.Facts.HasPast() {
		unused := map[int]bool{inc.me: inc.logStore.IsUnused()}
		for _, r := range hellos {
			unused[r.from] = r.Unused
		}
		if err := checkDisks(unused); err != nil {
			return err
		}
	}
	return inc.Facts.MarkWhole()
}

// isWhole reports whether this disk has lost nothing.
func (inc *incarnation) isWhole() bool {
	return inc.logStore.Metadata().Genesis && (inc.Facts == nil || inc.Facts.IsWhole())
}

// isTaken reports whether an earlier run of this replica may have used a number, by the replies to its registration.
// It has if two sources knew that number, or a higher one, beforehand (see vouchedNumber).
func (inc *incarnation) isTaken(number uint64, sources []reply) bool {
	knew := 0
	for _, r := range sources {
		if len(r.Prior) != inc.replicas || r.Prior[inc.me] >= number {
			knew++
		}
	}
	return knew >= 2
}

// inventory is the question that asks a replica for a list of all the lanes and blobs that it holds.
var inventory = &pb.Question{Kind: &pb.Question_Inventory{Inventory: &pb.Inventory{}}}

// findSources chooses the sources, and returns their replies to the first question. They are replicas that have caught
// up and that make up a majority of the cluster without this one, or else they are all the other replicas.
//
// A majority that includes replicas which are starting would not do. One of those may have lost a write, and the
// only replica that still has it may be the one left out. Among all the others, at least one has kept each write.
//
// With errTooFew it returns the replies that it has.
func (inc *incarnation) findSources(ctx context.Context) ([]reply, error) {
	var all, caughtUp []reply
	for r := range inc.ask(ctx, inc.others(), &pb.Question{Kind: &pb.Question_Hello{Hello: &pb.Hello{}}}, shortTimeout) {
		if inc.failedJoins[r.from] >= sourceTries {
			continue
		}
		all = append(all, r)
		if r.CaughtUp {
			caughtUp = append(caughtUp, r)
		}
		if inc.isMajority(len(caughtUp)) {
			return caughtUp, nil
		}
	}
	if len(all) < inc.replicas-1 {
		return all, errTooFew
	}
	return all, nil
}

// lostDisks returns the replicas whose disks are lost or unused, among this one and those that the inventories describe.
// An empty or damaged disk has no Genesis flag, and regains it only at the very end of a successful join. So a disk
// that has copied only part of the data still counts as lost, even if its replica has restarted since.
func (inc *incarnation) lostDisks(inventories []reply, unused map[int]bool) (lost []int) {
	if !inc.isWhole() || unused[inc.me] {
		lost = append(lost, inc.me)
	}
	for _, r := range inventories {
		if !r.Genesis || unused[r.from] {
			lost = append(lost, r.from)
		}
	}
	return lost
}

// askAgain returns every source's answer to q. It fails if a source is silent, or has restarted since its previous reply.
func (inc *incarnation) askAgain(ctx context.Context, sources []reply, q *pb.Question) (again []reply, err error) {
	runIDs := map[int]uint64{}
	var to []int
	for _, r := range sources {
		to, runIDs[r.from] = append(to, r.from), r.RunId
	}
	for r := range inc.ask(ctx, to, q, shortTimeout) {
		if r.RunId == runIDs[r.from] {
			again = append(again, r)
		}
	}
	if len(again) < len(sources) {
		return nil, errors.New("a replica went silent or restarted while this one was catching up")
	}
	return again, nil
}

// copyAll copies everything that the sources' inventories list, and deals with this replica's damaged tiles.
// It leaves out permanent blobs that a majority holds anyway.
func (inc *incarnation) copyAll(ctx context.Context, sources []reply) error {
	lists := make([][]logstore.State, len(sources))
	for i, r := range sources {
		var err error
		if lists[i], err = inc.mergeInventory(r); err != nil {
			return err
		}
	}
	if inc.checksGrounds() { // Otherwise mergeInventory has taken every fence.
		inc.copyFences(sources, lists)
	}
	for _, damage := range inc.damagedTiles() {
		repaired, _ := inc.repairTile(ctx, damage)
		listed := slices.ContainsFunc(slices.Concat(lists...), func(s logstore.State) bool {
			return s.Head.Lane == damage.Lane && s.Head.Size/tile.Records > damage.Tile
		})
		if repaired || listed { // anti-entropy goes on trying to repair a tile that a source lists
			continue
		}
		if err := inc.forgetUnconfirmed(damage, sources); err != nil {
			return err
		}
	}
	underReplicated, err := inc.pickUnderReplicated(ctx, sources)
	if err != nil {
		return err
	}
	// There are two passes, because a source with a damaged tile cannot give all that it lists until another has filled in.
	var errs []error
	for range 2 {
		errs = nil
		for i, r := range sources {
			errs = append(errs, inc.copyMissing(ctx, r, lists[i], underReplicated))
		}
		if errors.Join(errs...) == nil {
			break
		}
	}
	for i, err := range errs {
		if err != nil && !errors.Is(err, ErrFull) {
			inc.failedJoins[sources[i].from]++
		}
	}
	return errors.Join(errs...)
}

// forgetUnconfirmed deals with a damaged tile that no source's copy of the lane is long enough to include. It drops
// this replica's whole copy of the lane, which is then copied afresh. That is safe if the sources hold every record
// that was ever confirmed (committed, or included in a cut), because the records that only this replica had were not.
//
// But the damage makes this disk count as lost too. If this disk and the sources' lost disks are a majority,
// the tile may have been confirmed by just those disks, and it must not be dropped.
func (inc *incarnation) forgetUnconfirmed(damage tile.Damage, sources []reply) error {
	_, tree := inc.logStore.Lane(damage.Lane)
	loss, proven := disk.ProvenLoss(tree.Verify(damage.Tile))
	if !proven {
		return fmt.Errorf("tile %d of lane %s could not be read, and no other replica has it", damage.Tile, damage.Lane)
	}
	if inc.isMajority(len(inc.lostDisks(sources, map[int]bool{inc.me: true}))) {
		return fmt.Errorf("%w: no other replica has tile %d of lane %s", ErrDisksLost, damage.Tile, damage.Lane)
	}
	inc.logStore.Forget(damage.Lane, loss)
	return nil
}
