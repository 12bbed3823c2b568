package lanes

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file stores blobs on a majority, fetches them, and copies those that this replica lacks. A blob is named by
// its hash and filed under an epoch. When the epoch is archived, its blobs are dropped (deleted). A reply reports that
// with its field Pruned, and a function with ErrDropped. Evidence bundles are filed under the pseudo-epoch Permanent,
// and are never dropped.

// putBlobs returns nil once a majority has synced the blobs, which it sends in as many messages as they need.
// Given no blobs, it tests that a majority has room and can sync a write.
func (inc *incarnation) putBlobs(ctx context.Context, epoch uint64, blobs [][]byte) error {
	for {
		n, size := 0, 0 // how many blobs go in this message, and their bytes
		for ; n < len(blobs) && size < inc.blobBytes; n++ {
			size += len(blobs[n])
		}
		timeout := shortTimeout
		if n > 0 {
			timeout = transferTimeout + rpc.LongestTime(size)
		}
		q := &pb.Question{Kind: &pb.Question_PutBlobs{PutBlobs: &pb.PutBlobs{Epoch: epoch, Blobs: blobs[:n]}}}
		if n > 0 && inc.roomIsScarce(size) && !inc.winRoom(ctx, q) {
			return ErrFull
		}
		replies, err := inc.askMajority(ctx, q, timeout, inc.putIsDecided)
		if slices.ContainsFunc(replies, func(r reply) bool { return r.Pruned }) {
			return ErrDropped
		}
		answered, stored := len(replies), len(replies)-countFull(replies)
		if inc.isMajority(answered) && !inc.isMajority(stored) {
			return ErrFull
		}
		blobs = blobs[n:]
		if err != nil || len(blobs) == 0 {
			return err
		}
	}
}

// roomIsScarce reports whether this replica has room for only a few more writes of that size.
func (inc *incarnation) roomIsScarce(size int) bool {
	const few = 8
	return !inc.space.Load().fits(oldestEpoch, few*size)
}

// winRoom sends the blobs in q to the replicas one at a time, in the accord's order, until a majority has stored them.
// It returns false if a replica has no room, and the rest could no longer make up a majority.
//
// Suppose that each replica has room for one more blob, and that several writers each send a blob to all replicas at once.
// Each replica could then fill up with a different blob, and no blob would reach a majority. So the writers visit the
// replicas in the same order, and one that cannot win stops before it takes any more room. With three replicas, one of
// the blobs then gets through. With five, several writers can still split the room, and try again after the next sweep.
//
// This only settles who gets the room. The caller must still ask a majority to confirm that it holds the blobs.
func (inc *incarnation) winRoom(ctx context.Context, q *pb.Question) bool {
	order, stored := inc.everyone(), 0
	for i, to := range order {
		r, err := inc.askOne(ctx, to, q, shortTimeout+rpc.FairTime(proto.Size(q)))
		if err != nil || !r.CaughtUp {
			continue
		}
		if r.Full && !inc.isMajority(stored+inc.countInService(ctx, order[i+1:])) {
			return false
		}
		if !r.Full {
			stored++
		}
		if inc.isMajority(stored) {
			break
		}
	}
	return true
}

// countInService returns how many of the given replicas answer, and have caught up.
func (inc *incarnation) countInService(ctx context.Context, replicas []int) (n int) {
	hello := &pb.Question{Kind: &pb.Question_Hello{Hello: &pb.Hello{}}}
	for r := range inc.ask(ctx, replicas, hello, shortTimeout) {
		if r.CaughtUp {
			n++
		}
	}
	return n
}

func countFull(replies []reply) (n int) {
	for _, r := range replies {
		if r.Full {
			n++
		}
	}
	return n
}

// putIsDecided reports whether a majority has stored the blobs, or a majority has no room for them.
func (inc *incarnation) putIsDecided(replies []reply) bool {
	full := countFull(replies)
	return inc.isMajority(len(replies)-full) || inc.isMajority(full)
}

// servePutBlobs stores blobs if there is room. A request with no blobs asks whether this replica could store some.
// To find out, the replica journals an empty change, so that the sync which precedes every reply really writes to the disk.
func (inc *incarnation) servePutBlobs(from int, q *pb.PutBlobs, a *pb.Answer) error {
	if len(q.Blobs) == 0 {
		a.Full = !inc.hasRoomForBlobs(q.Epoch, 0)
		if !a.Full {
			inc.logStore.Touch()
		}
		return nil
	}
	over := inc.isOverShare(shareID{replica: from})
	err := inc.storeBlobs(q.Epoch, q.Blobs, func(size int) bool {
		return inc.hasRoomForBlobs(q.Epoch, size) && !over && (q.Epoch != Permanent || inc.leavesRoomForBundles(from, size))
	})
	if err == nil {
		inc.charge(shareID{replica: from}, q.Epoch, q.Blobs)
	}
	a.Pruned, a.Full = errors.Is(err, ErrDropped), errors.Is(err, ErrFull)
	if a.Pruned || a.Full {
		return nil
	}
	return err
}

// storeBlobs stores blobs if fits accepts their total size, or if they are all held already. If the write fails,
// it marks the log store as failed too, which silences the replica until it has been repaired. Otherwise
// Store.Writable, which writes only to the log store, would go on counting this replica as able to store blobs.
func (inc *incarnation) storeBlobs(epoch uint64, blobs [][]byte, fits func(size int) bool) error {
	size := 0
	for _, data := range blobs {
		size += len(data)
	}
	inc.storing.Lock()
	defer inc.storing.Unlock()
	isNew := func(data []byte) bool { return !inc.blobs.Has(epoch, sha256.Sum256(data)) }
	if !fits(size) && slices.ContainsFunc(blobs, isNew) {
		return ErrFull
	}
	err := inc.blobs.Put(epoch, blobs)
	if err != nil && !errors.Is(err, ErrDropped) {
		inc.logStore.Fail(err)
	}
	return err
}

// dropped reports whether the epoch's blobs have been deleted.
func (inc *incarnation) dropped(epoch uint64) bool {
	return epoch != Permanent && epoch <= inc.logStore.Metadata().Dropped
}

// getBlob returns a blob from this replica, or else from another.
func (inc *incarnation) getBlob(ctx context.Context, epoch uint64, hash wire.Hash) ([]byte, error) {
	if data, ok := inc.blobs.Get(epoch, hash); ok {
		return data, nil
	}
	if inc.dropped(epoch) {
		return nil, ErrDropped
	}
	q := askForBlobs(epoch, hash[:], promptBytes)
	lacking := 1 // the replicas that are known not to have the blob, starting with this one
	unreadable := inc.blobs.MayHave(epoch, hash)
	for r := range inc.ask(ctx, inc.others(), q, transferTimeout) {
		r, err := inc.fetchWithheld(ctx, q, r)
		if err != nil {
			continue
		}
		if len(r.Blobs) == 1 && sha256.Sum256(r.Blobs[0]) == hash {
			return r.Blobs[0], nil
		}
		if r.Pruned && inc.believeDropped(epoch) == epoch {
			return nil, ErrDropped
		}
		lacking++
		unreadable = unreadable || r.Unreadable
	}
	// It takes all replicas to show that a blob does not exist. In a mere majority,
	// the only replica that had a copy may have just lost it to damage.
	if lacking < inc.replicas {
		return nil, ErrNoMajority
	}
	if unreadable {
		return nil, ErrUnreadable
	}
	return nil, ErrNoBlob
}

// promptBytes is the most bytes of blobs that are sent before their size is known, and so within transferTimeout.
const promptBytes = 1 << 20

func askForBlobs(epoch uint64, hashes []byte, limit uint32) *pb.Question {
	return &pb.Question{Kind: &pb.Question_GetBlobs{GetBlobs: &pb.GetBlobs{Epoch: epoch, Hashes: hashes, Limit: limit}}}
}

// fetchWithheld asks again for the blobs that a reply has left out for their size, and otherwise returns that reply.
func (inc *incarnation) fetchWithheld(ctx context.Context, q *pb.Question, r reply) (reply, error) {
	if r.Withheld == 0 {
		return r, nil
	}
	asked := q.GetGetBlobs()
	return inc.askOne(ctx, r.from, askForBlobs(asked.Epoch, asked.Hashes, 0), transferTimeout+rpc.FairTime(int(r.Withheld)))
}

// serveGetBlobs returns the requested blobs that this replica has, as far as they fit in one message.
func (inc *incarnation) serveGetBlobs(q *pb.GetBlobs, a *pb.Answer) {
	room := inc.blobBytes
	for _, hash := range splitHashes(q.Hashes) {
		if data, ok := inc.blobs.Get(q.Epoch, hash); ok {
			if len(a.Blobs) > 0 && len(data) > room {
				break
			}
			a.Blobs, room = append(a.Blobs, data), room-len(data)
		} else if inc.blobs.MayHave(q.Epoch, hash) {
			a.Unreadable = true
		}
	}
	if size := inc.blobBytes - room; q.Limit > 0 && size > int(q.Limit) {
		a.Blobs, a.Withheld = nil, uint32(size)
	}
	a.Pruned = inc.dropped(q.Epoch)
}

// copyMissingBlobs copies the blobs that a peer has and this replica lacks. peer is its reply to the inventory question,
// which has one checksum for each epoch's set of blobs. Only epochs whose checksums differ are compared blob by blob.
// Permanent blobs pile up for years, so pick chooses which of those to copy now.
func (inc *incarnation) copyMissingBlobs(ctx context.Context, peer reply, pick blobPicker) error {
	own := map[uint64][]byte{}
	for _, s := range inc.blobs.Summaries() {
		own[s.Epoch] = s.Sum[:]
	}
	for _, s := range peer.BlobSummaries {
		if inc.dropped(s.Epoch) || bytes.Equal(own[s.Epoch], s.Sum) {
			continue
		}
		hashes, err := inc.listBlobs(ctx, peer, s.Epoch)
		if err != nil {
			return err
		}
		if s.Epoch == Permanent {
			hashes = pick(inc.missingBlobs(Permanent, hashes))
		}
		if err := inc.pullBlobs(ctx, peer.from, s.Epoch, hashes); err != nil {
			return err
		}
	}
	return nil
}

// A blobPicker is given the permanent blobs that this replica lacks, and returns those to copy now.
type blobPicker func([]wire.Hash) []wire.Hash

// pickAFew is the blobPicker for anti-entropy. It takes a few in each round, so that years of blobs never hold up the lanes.
func (inc *incarnation) pickAFew(hashes []wire.Hash) []wire.Hash {
	const few = 16
	if len(hashes) > few {
		sleep.Wake(inc.behind) // ask for another round soon
	}
	return hashes[:min(len(hashes), few)]
}

// pickUnderReplicated returns the blobPicker for catching up. It picks each permanent blob whose holders among the
// sources (the replicas that this one catches up from) are fewer than a majority of the whole cluster.
// The other blobs are safe without this replica's copy, so they can be left for anti-entropy to copy later.
func (inc *incarnation) pickUnderReplicated(ctx context.Context, sources []reply) (blobPicker, error) {
	holders := map[wire.Hash]int{}
	for _, r := range sources {
		hashes, err := inc.listBlobs(ctx, r, Permanent)
		if err != nil {
			return nil, err
		}
		for _, hash := range hashes {
			holders[hash]++
		}
	}
	return func(hashes []wire.Hash) []wire.Hash {
		return slices.DeleteFunc(hashes, func(hash wire.Hash) bool { return inc.isMajority(holders[hash]) })
	}, nil
}

// listBlobs asks the sender of a reply for the hashes of an epoch's blobs. It fails if the sender has restarted since.
func (inc *incarnation) listBlobs(ctx context.Context, from reply, epoch uint64) ([]wire.Hash, error) {
	again, err := inc.askAgain(ctx, []reply{from}, &pb.Question{Kind: &pb.Question_ListBlobs{ListBlobs: &pb.ListBlobs{Epoch: epoch}}})
	if err != nil {
		return nil, err
	}
	return splitHashes(again[0].Data), nil
}

// missingBlobs returns the hashes of the blobs that this replica should copy. It modifies the slice.
func (inc *incarnation) missingBlobs(epoch uint64, hashes []wire.Hash) []wire.Hash {
	return slices.DeleteFunc(hashes, func(hash wire.Hash) bool { return !inc.blobs.Lacks(epoch, hash) })
}

// pullBlobs copies the given blobs from one replica. It fails if a round trip brings none of those that are still missing.
func (inc *incarnation) pullBlobs(ctx context.Context, source int, epoch uint64, hashes []wire.Hash) error {
	fits := func(size int) bool { return inc.hasRoom(inc.copyPriority(), size) }
	// before is how many blobs were missing before the last round trip. It starts too high to match.
	for before := len(hashes) + 1; ; before = len(hashes) {
		hashes = inc.missingBlobs(epoch, hashes)
		over := len(hashes) > 0 && inc.isOverShare(shareID{source, true})
		if over {
			unnamed := setOf(inc.Unnamed(epoch, hashes))
			hashes = slices.DeleteFunc(hashes, func(hash wire.Hash) bool { return unnamed[hash] })
		}
		switch len(hashes) {
		case 0:
			return nil
		case before:
			return fmt.Errorf("replica %d did not give %d blobs of epoch %d", source, before, epoch)
		}
		if !fits(0) {
			return ErrFull
		}
		q := askForBlobs(epoch, joinHashes(hashes[:min(len(hashes), 4096)]), promptBytes)
		r, err := inc.askOne(ctx, source, q, transferTimeout)
		if err == nil {
			r, err = inc.fetchWithheld(ctx, q, r)
		}
		if err == nil && over {
			named := setOf(hashes)
			r.Blobs = slices.DeleteFunc(r.Blobs, func(data []byte) bool { return !named[sha256.Sum256(data)] })
		}
		if err == nil {
			err = inc.storeBlobs(epoch, r.Blobs, fits)
		}
		if err != nil {
			return err
		}
		inc.charge(shareID{source, true}, epoch, r.Blobs)
	}
}
