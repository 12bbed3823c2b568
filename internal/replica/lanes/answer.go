package lanes

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

// This file is the receiving side of the protocol. appendBatch handles a tap's batch of records, and answer handles
// another replica's question. Both only prepare a reply. Their callers (append.go and service.go) must then call
// syncBeforeReply, so that nothing is reported before it is durable. core/proto/lanepb describes each question and each status.

// appendBatch applies a tap's batch, and returns the acknowledgement. That may be sent only
// after syncBeforeReply has succeeded. An error means that the batch is invalid.
func (inc *incarnation) appendBatch(tap string, batch *pb.Batch) (*pb.Ack, error) {
	head, err := parseHead(batch.Head)
	if err != nil {
		return nil, err
	}
	if head.Lane.Tap != tap {
		return nil, fmt.Errorf("%s may not write lane %s", tap, head.Lane)
	}
	if !inc.ready() {
		return &pb.Ack{Status: pb.Ack_LATER}, nil
	}
	inc.heardFrom(head.Lane)
	if inc.Admit != nil {
		err = inc.Admit(head.Lane)
	}
	if errors.Is(err, ErrFenced) && inc.checksGrounds() && !inc.isFenced(head.Lane) {
		// A liar can mark any lane as closed in the ledger. If it truly is, a majority has fenced it, and tells the tap.
		return &pb.Ack{Status: pb.Ack_LATER}, nil
	}
	if err == nil && inc.full() {
		err = ErrFull
	}
	var out logstore.Outcome
	if err == nil {
		out, err = inc.logStore.Append(head, batch.From, batch.Records)
	}
	switch {
	case errors.Is(err, ErrFenced) || errors.Is(err, ErrMustEnd):
		return &pb.Ack{Status: pb.Ack_FENCED}, nil
	case errors.Is(err, logstore.ErrBadRecords):
		return nil, err
	case inc.noteDamage(err) != nil:
		return &pb.Ack{Status: pb.Ack_LATER}, nil
	case inc.fenceIfForked(out.Fork):
		return &pb.Ack{Status: pb.Ack_FENCED}, nil
	case out.Diverged:
		return &pb.Ack{Status: pb.Ack_DIVERGED}, nil
	case !out.Held:
		inc.lagging.Store(true)
		sleep.Wake(inc.behind)
		return &pb.Ack{Status: pb.Ack_BEHIND, Size: out.Have}, nil
	}
	released := batch.Released
	if batch.Exposed { // Its next word may never come, and its disk may have none of these.
		released = head.Size
	}
	inc.logStore.RaiseReleased(head.Lane, released)
	if batch.Exposed && inc.Exposed != nil {
		inc.Exposed(head.Lane)
	}
	inc.counters.batches.Add(1)
	inc.counters.records.Add(head.Size - batch.From)
	return &pb.Ack{Status: pb.Ack_HELD, Size: head.Size}, nil
}

// checkHead returns nil if a head is signed so that it can go into a seal. Holding any other would stop the seals.
func (inc *incarnation) checkHead(head *wire.Head) error {
	err := head.Verify(inc.accord())
	if err == nil && head.Size > 0 && inc.ByLanesKey != nil && !inc.ByLanesKey(head) {
		return errors.New("it is signed with a key that has been replaced")
	}
	return err
}

func (inc *incarnation) isGenuine(head *wire.Head) bool { return inc.checkHead(head) == nil }

// fenceIfForked reports whether f, which may be nil, proves that a lane has two histories. If so, it fences the lane.
func (inc *incarnation) fenceIfForked(f *wire.Fork) bool {
	if f == nil || f.Verify(inc.accord()) != nil || !inc.isGenuine(&f.Short) || !inc.isGenuine(&f.Long) {
		return false
	}
	inc.logStore.RaiseFlags(f.Long.Lane, logstore.Flags{Fenced: true})
	if inc.Fork != nil {
		inc.Fork(f)
	}
	return true
}

// syncBeforeReply is the last step before any reply leaves, and is the commit point of what the reply reports.
// It returns the incarnation numbers that the reply must carry.
//
// The numbers are read after the request's work is done. That matters when a write races with a restarted peer,
// which registers its new number here and then asks for this replica's inventory (join.go). If the registration comes
// first, the reply to the write carries the new number, and does not count together with the peer's old one.
// If the write comes first, the inventory lists it, and the peer copies it.
func (inc *incarnation) syncBeforeReply() (incarnations []uint64, err error) {
	incarnations = inc.logStore.Metadata().Incarnations
	return incarnations, inc.logStore.Sync()
}

// answer handles a question from a replica, which may be this one. The answer may be sent only after syncBeforeReply has succeeded.
func (inc *incarnation) answer(ctx context.Context, from int, q *pb.Question) (a *pb.Answer, err error) {
	a = &pb.Answer{RunId: inc.runID, CaughtUp: inc.ready()}
	if !a.CaughtUp && !q.Starting {
		return nil, ErrCatchingUp
	}
	switch q := q.Kind.(type) {
	case *pb.Question_Hello:
		inc.serveHello(from, q.Hello, a)
		a.Halted, a.Unused = inc.Halted != nil && inc.Halted(), inc.logStore.IsUnused()
		if !a.CaughtUp {
			a.Stop = inc.redeemed.Load()
		}
	case *pb.Question_Inventory:
		if q.Inventory.GetCold() && !a.CaughtUp {
			inc.cold.Store(true) // By the time that this replica asks, the caller will seem to have been running.
		}
		inc.serveInventory(q.Inventory.GetRoutine(), a)
	case *pb.Question_Survey:
		err = inc.serveSurvey(ctx, q.Survey, a)
	case *pb.Question_Hold:
		err = inc.serveHold(ctx, q.Hold, a)
	case *pb.Question_Copy:
		err = inc.serveCopy(q.Copy, a)
	case *pb.Question_Tile:
		err = inc.serveTile(q.Tile, a)
	case *pb.Question_Prove:
		err = inc.serveProof(q.Prove, a)
	case *pb.Question_PutBlobs:
		err = inc.servePutBlobs(from, q.PutBlobs, a)
	case *pb.Question_GetBlobs:
		inc.serveGetBlobs(q.GetBlobs, a)
	case *pb.Question_ListBlobs:
		a.Data = joinHashes(inc.blobs.List(q.ListBlobs.Epoch))
	case *pb.Question_Handover:
		err = inc.serveHandover(from, q.Handover, a)
	default:
		err = errors.New("an unknown question")
	}
	return a, inc.noteDamage(err)
}

// serveInventory lists all that this replica holds.
func (inc *incarnation) serveInventory(routine bool, a *pb.Answer) {
	// Genesis says that this disk has lost nothing, and must be read before the list is made. Otherwise this replica
	// could finish catching up in between, and send an incomplete list that is marked as a sound disk's.
	a.Genesis = inc.isWhole()
	for _, id := range inc.logStore.Lanes() {
		var state logstore.State
		if routine {
			state = inc.logStore.Glance(id)
		} else {
			state, _ = inc.logStore.Lane(id)
		}
		a.Lanes = append(a.Lanes, wireState(state))
	}
	for _, id := range inc.logStore.Retired() {
		a.Retired = append(a.Retired, wireID(id))
	}
	for _, s := range inc.blobs.Summaries() {
		a.BlobSummaries = append(a.BlobSummaries, &pb.BlobSummary{Epoch: s.Epoch, Sum: slices.Clone(s.Sum[:])})
	}
	a.Dropped = inc.logStore.Metadata().Dropped
}

// checkID rejects the name of a lane that cannot exist, so that it never reaches the log store.
func checkID(id wire.LaneID) error {
	if len(id.Tap) == 0 || len(id.Tap) > 63 || id.Number == 0 {
		return errors.New("not a lane's name")
	}
	// The log store must be able to read back whatever name it writes, so try a round trip through the encoding.
	return wire.Unmarshal(wire.Marshal(&wire.Head{Lane: id}), new(wire.Head))
}

// serveCopy returns the records that the caller lacks. It also compares the caller's own heads with this replica's, to find forks.
func (inc *incarnation) serveCopy(q *pb.Copy, a *pb.Answer) error {
	room := inc.rangeRecords
	for _, item := range q.Items {
		head, err := parseHead(item.Head)
		if err != nil {
			return err
		}
		state, _ := inc.logStore.Lane(head.Lane)
		if theirs, err := parseHead(item.Own); err == nil && theirs.Lane == head.Lane && theirs.Size <= state.Head.Size {
			inc.offer(theirs, logstore.RecordRange{})
		}
		p, err := inc.logStore.ReadRange(head, item.From, room)
		inc.noteDamage(err) // the range is then empty, and the caller turns to another replica
		a.Ranges = append(a.Ranges, wireRange(p))
		room -= uint64(len(p.Records) / wire.RecordSize)
		if room == 0 {
			break
		}
	}
	return nil
}

// serveTile returns a full tile if this replica has it. It also returns the lane's state, from which the caller
// can tell whether this replica's copy of the lane reaches that tile at all.
func (inc *incarnation) serveTile(q *pb.Tile, a *pb.Answer) (err error) {
	id := parseID(q.Lane)
	if err := checkID(id); err != nil {
		return err
	}
	state, tree := inc.logStore.Lane(id)
	a.Lanes = []*pb.Lane{wireState(state)}
	if q.Number < state.Head.Size/tile.Records {
		a.Data, err = tree.Tile(q.Number)
	}
	return err
}
