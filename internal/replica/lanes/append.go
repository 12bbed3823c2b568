package lanes

import (
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
)

// This file is a replica's part of a request's path. Each tap's stream has a goroutine, which checks batches and applies
// them in memory without waiting for the disk. One more goroutine syncs, and then sends the acknowledgements.
// So every batch that arrives during one sync is in the next.

// A tap's stream is not read while its unanswered batches hold unansweredBytes. Each counts as batchOverhead more than its records.
const (
	unansweredBytes = 1 << 20
	batchOverhead   = 4 << 10
)

// Append answers one tap's batches in order.
func (s service) Append(call pb.Lanes_AppendServer) error {
	ctx := call.Context()
	tap, stream := rpc.Caller(ctx).Name, rpc.StreamOf(ctx)
	if stream == nil {
		return status.Error(codes.Unimplemented, "batches are taken only on a framed stream")
	}
	unanswered := semaphore.NewWeighted(unansweredBytes)
	for batch, count := range joinedBatches(stream) {
		a := queuedAck{ack: &pb.Ack{Status: pb.Ack_LATER}, count: count, stream: stream, unanswered: unanswered}
		a.weight = int64(min(batchOverhead+len(batch.Records), unansweredBytes))
		err := unanswered.Acquire(ctx, a.weight)
		if err != nil {
			return err
		}
		a.inc = s.store.current.Load()
		if a.inc != nil {
			if a.ack, err = a.inc.appendBatch(tap, batch); err != nil {
				return status.Error(codes.InvalidArgument, err.Error())
			}
		}
		s.store.acks.add(a)
	}
	return nil
}

// joinedBatches yields a stream's batches until it ends. Consecutive ones that are already waiting to be read come as one
// batch, under the last head, with their count. So a replica that has fallen behind checks one signature for them all.
func joinedBatches(stream *rpc.Stream) iter.Seq2[*pb.Batch, int] {
	return func(yield func(*pb.Batch, int) bool) {
		var joined *pb.Batch
		for count := 0; ; {
			batch := new(pb.Batch)
			if stream.RecvMsg(batch) != nil {
				return
			}
			switch {
			case joined == nil:
				joined, count = batch, 1
			case batch.From == joined.From+uint64(len(joined.Records)/wire.RecordSize):
				joined.Head, joined.Records = batch.Head, append(joined.Records, batch.Records...)
				count++
			case yield(joined, count):
				joined, count = batch, 1
			default:
				return
			}
			if stream.Arrived() {
				continue
			}
			if !yield(joined, count) {
				return
			}
			joined = nil
		}
	}
}

// A queuedAck is an acknowledgement that may be sent once its incarnation has synced.
type queuedAck struct {
	inc    *incarnation // nil if there was none, and the answer is LATER
	ack    *pb.Ack
	count  int // how many batches it answers; it is sent that many times
	stream *rpc.Stream
	since  time.Time

	unanswered *semaphore.Weighted // the stream's, to which weight is returned
	weight     int64
}

// An ackQueue syncs, and sends acknowledgements in the order in which they were added. A tap relies on that order,
// since it counts a replica's highest size together with the incarnation numbers that came last.
type ackQueue struct {
	synced func(since time.Time) // adds a measurement to a histogram

	mu      sync.Mutex
	waiting []queuedAck
	running bool // a goroutine is in run

	sending sync.Mutex // held from the end of a sync until its acknowledgements are sent
}

func (q *ackQueue) add(a queuedAck) {
	q.mu.Lock()
	defer q.mu.Unlock()
	a.since = time.Now()
	q.waiting = append(q.waiting, a)
	if !q.running {
		q.running = true
		go q.run()
	}
}

// take empties the queue. If it returns nothing, its caller must stop running.
func (q *ackQueue) take() (acks []queuedAck) {
	q.mu.Lock()
	defer q.mu.Unlock()
	acks, q.waiting = q.waiting, nil
	q.running = len(acks) > 0
	return acks
}

// fewAcks is how many acknowledgements take less time to send than another thread takes to wake.
const fewAcks = 4

// run syncs again and again, until no acknowledgement is waiting.
func (q *ackQueue) run() {
	for acks := q.take(); len(acks) > 0; acks = q.take() {
		var synced *incarnation
		var numbers []uint64
		var err error
		for _, a := range acks {
			if a.inc == nil {
				continue
			}
			if a.inc != synced { // One sync covers all of an incarnation's, since their work was done before take.
				synced = a.inc
				numbers, err = synced.syncBeforeReply()
			}
			a.ack.Incarnations = numbers
			if err != nil {
				*a.ack = pb.Ack{Status: pb.Ack_LATER}
			}
		}
		q.sending.Lock()
		if len(acks) <= fewAcks {
			q.send(acks)
		} else {
			go q.send(acks) // so that the next sync starts at once
		}
	}
}

// send posts acknowledgements, with one write for each stream, and unlocks q.sending. It never waits for a tap.
func (q *ackQueue) send(acks []queuedAck) {
	defer q.sending.Unlock()
	unsent := map[*rpc.Stream][]proto.Message{}
	for _, a := range acks {
		for range a.count {
			unsent[a.stream] = append(unsent[a.stream], a.ack)
		}
	}
	for _, a := range acks {
		a.stream.Post(unsent[a.stream]...)
		delete(unsent, a.stream)
		a.unanswered.Release(a.weight)
		q.synced(a.since)
	}
}
