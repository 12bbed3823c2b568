package lanes

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
	pb "github.com/tapseal/tapseal/proto/lanepb"
)

// appendBatch applies a tap's batch. The ack may be sent only after settle.
func (b *incarnation) appendBatch(tap string, batch *pb.Batch) (*pb.Ack, error) {
	head, err := parseHead(batch.Head)
	if err != nil {
		return nil, err
	}
	if head.Lane.Tap != tap {
		return nil, fmt.Errorf("%s may not write lane %s", tap, head.Lane)
	}
	if !b.ready() {
		return &pb.Ack{Status: pb.Ack_LATER}, nil
	}
	b.heardFrom(head.Lane)
	if b.Admit != nil {
		err = b.Admit(head.Lane)
	}
	if err == nil && b.full() {
		err = ErrFull
	}
	var out logstore.Outcome
	if err == nil {
		if err := head.Verify(b.accord()); err != nil {
			return nil, err
		}
		out, err = b.logs.Append(head, batch.From, batch.Records)
	}
	switch {
	case errors.Is(err, ErrFenced):
		return &pb.Ack{Status: pb.Ack_FENCED}, nil
	case errors.Is(err, logstore.ErrBadRecords):
		return nil, err
	case b.noteDamage(err) != nil:
		return &pb.Ack{Status: pb.Ack_LATER}, nil
	case b.fenceIfForked(out.Fork):
		return &pb.Ack{Status: pb.Ack_FENCED}, nil
	case out.Diverged:
		return &pb.Ack{Status: pb.Ack_DIVERGED}, nil
	case !out.Held:
		signal(b.behind)
		return &pb.Ack{Status: pb.Ack_BEHIND, Size: out.Have}, nil
	}
	b.counters.batches.Add(1)
	b.counters.records.Add(head.Size - batch.From)
	return &pb.Ack{Status: pb.Ack_HELD, Size: head.Size}, nil
}

// fenceIfForked fences a lane that f proves to have two writers.
func (b *incarnation) fenceIfForked(f *audit.Fork) bool {
	if f == nil || f.Verify(b.accord()) != nil {
		return false
	}
	b.logs.RaiseFlags(f.Long.Lane, logstore.Flags{Fenced: true})
	if b.Fork != nil {
		b.Fork(f)
	}
	return true
}

// syncBeforeReply is the last step before any reply leaves, and returns the boot ids for it.
//
// They are read after the work is done. So of a write and a peer's new boot id, whichever comes
// second sees the first: the writer hears that the peer's old ack is void, or the peer copies the write.
func (b *incarnation) syncBeforeReply() (incarnations []uint64, err error) {
	id := b.number.Load()
	incarnations = b.logs.Metadata().Incarnations
	if id != 0 && incarnations[b.me] != id {
		return nil, b.end(fmt.Errorf("boot %d is over: another replica has heard of a later one", id))
	}
	return incarnations, b.logs.Sync()
}

// answer does what another replica asks, or this one. The answer may be sent only after settle.
func (b *incarnation) answer(ctx context.Context, q *pb.Question) (a *pb.Answer, err error) {
	a = &pb.Answer{RunId: b.runID, CaughtUp: b.ready()}
	if !a.CaughtUp && !q.Starting {
		return nil, ErrCatchingUp
	}
	switch q := q.Kind.(type) {
	case *pb.Question_Hello:
		a.Prior = b.mergeIncarnations(q.Hello.Incarnations)
	case *pb.Question_Inventory:
		b.serveInventory(a)
	case *pb.Question_Survey:
		err = b.serveSurvey(q.Survey, a)
	case *pb.Question_Hold:
		err = b.serveHold(ctx, q.Hold, a)
	case *pb.Question_Copy:
		err = b.serveCopy(q.Copy, a)
	case *pb.Question_Tile:
		err = b.serveTile(q.Tile, a)
	case *pb.Question_Prove:
		err = b.serveProof(q.Prove, a)
	case *pb.Question_PutBlobs:
		err = b.servePutBlobs(q.PutBlobs, a)
	case *pb.Question_GetBlobs:
		b.serveGetBlobs(q.GetBlobs, a)
	case *pb.Question_ListBlobs:
		a.Data = joinHashes(b.blobs.List(q.ListBlobs.Epoch))
	case *pb.Question_Handover:
		b.serveHandover(q.Handover, a)
	default:
		err = errors.New("an unknown question")
	}
	return a, b.noteDamage(err)
}

// mergeIncarnations merges a list of boot ids, and returns those known before.
func (b *incarnation) mergeIncarnations(incarnations []uint64) (prior []uint64) {
	return b.logs.RaiseMetadata(logstore.Metadata{Incarnations: incarnations[:min(len(incarnations), b.replicas)]}).Incarnations
}

func (b *incarnation) serveInventory(a *pb.Answer) {
	a.Genesis = b.logs.Metadata().Genesis // first, so that it vouches only for a list made after catching up
	for _, id := range b.logs.Lanes() {
		state, _ := b.logs.Lane(id)
		a.Lanes = append(a.Lanes, wireState(state))
	}
	for _, id := range b.logs.Retired() {
		a.Retired = append(a.Retired, wireID(id))
	}
	for _, s := range b.blobs.Summaries() {
		a.BlobSummaries = append(a.BlobSummaries, &pb.BlobSummary{Epoch: s.Epoch, Sum: slices.Clone(s.Sum[:])})
	}
	a.Dropped = b.logs.Metadata().Dropped
}

// checkID keeps lanes that cannot exist off the shelf.
func checkID(id audit.LaneID) error {
	if len(id.Tap) == 0 || len(id.Tap) > 63 || id.Number == 0 {
		return errors.New("not a lane's name")
	}
	return audit.Unmarshal(audit.Marshal(&audit.Head{Lane: id}), new(audit.Head))
}

// serveCopy answers a Copy. It also tries the asker's own head against this replica's, to find a fork.
func (b *incarnation) serveCopy(q *pb.Copy, a *pb.Answer) error {
	room := b.rangeRecords
	for _, item := range q.Items {
		head, err := parseHead(item.Head)
		if err != nil {
			return err
		}
		state, _ := b.logs.Lane(head.Lane)
		if theirs, err := parseHead(item.Own); err == nil && theirs.Lane == head.Lane && theirs.Size <= state.Head.Size {
			b.offer(theirs, logstore.RecordRange{})
		}
		p, err := b.logs.ReadRange(head, item.From, room)
		b.noteDamage(err) // the excerpt is empty, and the asker turns to another replica
		a.Ranges = append(a.Ranges, wireRange(p))
		room -= uint64(len(p.Records) / audit.RecordSize)
		if room == 0 {
			break
		}
	}
	return nil
}

func (b *incarnation) serveTile(q *pb.Tile, a *pb.Answer) (err error) {
	id := parseID(q.Lane)
	if err := checkID(id); err != nil {
		return err
	}
	state, tree := b.logs.Lane(id)
	a.Lanes = []*pb.Lane{wireState(state)}
	if q.Number < state.Head.Size/tile.Records {
		a.Data, err = tree.Tile(q.Number)
	}
	return err
}
