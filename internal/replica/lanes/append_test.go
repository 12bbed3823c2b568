package lanes

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// dial opens a node's stream of batches to replica-0.
func (r *rig) dial(from string) *rpc.Stream {
	stream, err := r.Self(from).RPC.Stream(r.t.Context(), "replica-0", pb.Lanes_Append_FullMethodName)
	must(r.t, err)
	return stream
}

// batches returns the first n batches of firstLane, each with that many records.
func (r *rig) batches(n, records int) (batches []proto.Message) {
	s, h := lanewriter.NewSender(firstLane, 1, r.Self("tap-0").Sign, lanewriter.DefaultLimits), new(history)
	for range n {
		added, counters := h.more(records)
		s.Add(added, counters, 0)
		batches = append(batches, s.Next(0, 0))
		s.Ack(0, &pb.Ack{Status: pb.Ack_HELD, Size: s.Size(), Incarnations: []uint64{1}}, 0)
	}
	return batches
}

// acksOf returns a channel with all that a replica answers.
func acksOf(stream *rpc.Stream) <-chan *pb.Ack {
	acks := make(chan *pb.Ack, 1000)
	go func() {
		for ack := new(pb.Ack); stream.RecvMsg(ack) == nil; ack = new(pb.Ack) {
			acks <- ack
		}
	}()
	return acks
}

func TestBatchesThatHaveQueuedUpAreJoinedIfConsecutive(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t, 3, Hooks{})
		stream, b := r.dial("tap-0"), r.batches(6, 10)
		acks := acksOf(stream)
		stream.Post(b[0], b[1], b[2], b[4], b[3], b[4], b[5])
		const held, behind = pb.Ack_HELD, pb.Ack_BEHIND
		for i, want := range []struct {
			status pb.Ack_Status
			size   uint64
		}{{held, 30}, {held, 30}, {held, 30}, {behind, 30}, {held, 60}, {held, 60}, {held, 60}} {
			if ack := <-acks; ack.Status != want.status || ack.Size != want.size || len(ack.Incarnations) != 3 {
				t.Errorf("batch %d got %v, want %v", i, ack, want)
			}
		}
		if n := r.stores[0].counters.batches.Load(); n != 2 {
			t.Errorf("they were taken as %d batches, want 2", n)
		}
	})
}

func TestBehindAHungDiskNoBatchIsAcknowledgedOrPilesUpAndNoTapIsSilent(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const count, each = 100, 200
		r := newRigOn(t, false, 3, Hooks{})
		stream, machine := r.dial("tap-0"), r.Machine("replica-0").(*sim.Process)
		acks := acksOf(stream)
		inc := r.stores[0].current.Load()
		inc.silence(firstLane)
		machine.SetHung(true)
		for _, batch := range r.batches(count, each) {
			stream.Post(batch)
			time.Sleep(10 * time.Millisecond)
		}
		head, err := r.stores[0].Head(firstLane)
		must(t, err)
		if size := head.Size; size != each || len(acks) > 0 {
			t.Fatalf("it took %d records, and sent %d acknowledgements", size, len(acks))
		}
		time.Sleep(time.Minute) // longer than a silent peer keeps its stream
		if silence, _ := inc.silence(firstLane); silence > tick {
			t.Errorf("it finds the tap silent for %v", silence)
		}
		machine.SetHung(false)
		nodetest.Eventually(t, "all are answered", func() bool { return len(acks) == count })
		for i, last := uint64(1), uint64(0); i <= count; i++ {
			ack := <-acks
			if ack.Status != pb.Ack_HELD || ack.Size < max(i*each, last) {
				t.Fatalf("batch %d got %v, after a size of %d", i, ack, last)
			}
			last = ack.Size
		}
	})
}

func TestABatchWhoseSyncFailsIsNotAcknowledged(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRigOn(t, false, 3, Hooks{})
		stream, machine, b := r.dial("tap-0"), r.Machine("replica-0").(*sim.Process), r.batches(3, 10)
		acks := acksOf(stream)
		machine.SetHung(true)
		for _, batch := range b { // The first is in the sync that fails, and the others wait for the next.
			stream.Post(batch)
			time.Sleep(10 * time.Millisecond)
		}
		machine.Drive.FailAfter(0, false)
		machine.SetHung(false)
		for i := range b {
			if ack := <-acks; ack.Status != pb.Ack_LATER {
				t.Errorf("batch %d got %v", i, ack)
			}
		}
	})
}

func TestAnUnsignedHeadReachesNoCutAndEndsItsStream(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t, 3, Hooks{})
		b := r.batches(3, 200)
		head, err := parseHead(b[2].(*pb.Batch).Head)
		must(t, err)
		head.Signature[0]++
		b[2].(*pb.Batch).Head = wire.Marshal(head)
		var stream *rpc.Stream
		for _, name := range r.Accord.Replicas() {
			stream, err = r.Self("tap-0").RPC.Stream(t.Context(), name, pb.Lanes_Append_FullMethodName)
			must(t, err)
			for _, batch := range b {
				stream.Post(batch)
				must(t, stream.RecvMsg(new(pb.Ack)))
			}
		}
		heads, err := r.stores[0].Cut(t.Context(), []Edge{{Previous: wire.Head{Lane: firstLane}}})
		must(t, err)
		if err := heads[0].Verify(r.Accord); err != nil || heads[0].Size != 400 {
			t.Errorf("the cut is at %d: %v", heads[0].Size, err)
		}
		time.Sleep(time.Second) // The cut did not wait for the last replica.
		stream.Post(b[2])
		if err := stream.RecvMsg(new(pb.Ack)); status.Code(err) != codes.InvalidArgument {
			t.Errorf("sent again, it gave %v", err)
		}
	})
}

func TestATapWhoseSignatureIsSpoiledReleasesNothingThatACutWouldLack(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r, h := newRig(t, 3, Hooks{}), new(history)
		tap := r.Self("tap-0")
		w := lanewriter.New(t.Context(), tap, firstLane)
		commit(t, w, h, 10)
		time.Sleep(time.Second)
		tap.Key = r.Self("tap-1").Key
		err := w.Wait(t.Context(), w.Append(h.more(10))+10)
		time.Sleep(time.Second) // for the acknowledgements
		_, committed := w.Sizes()
		if head := r.cut(0, Edge{Previous: wire.Head{Lane: firstLane}}); head.Size < committed {
			t.Errorf("%d records are committed, and the cut has %d", committed, head.Size)
		}
		if err != lanewriter.ErrFenced {
			t.Errorf("the wait gave %v", err)
		}
	})
}

func TestAHeadThatATapSignsWithItsReplacedKeyIsNeverShown(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t, 3, Hooks{ByLanesKey: func(h *wire.Head) bool { return h.Size < 30 }})
		stream := r.dial("tap-0")
		for _, batch := range r.batches(3, 10) {
			stream.Post(batch)
			must(t, stream.RecvMsg(new(pb.Ack)))
		}
		if head, err := r.stores[0].Head(firstLane); err != nil || head.Size != 20 {
			t.Errorf("the replica shows a head at %d, which no seal may have: %v", head.Size, err)
		}
	})
}
