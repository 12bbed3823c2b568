package relay

import (
	"testing"

	"github.com/tapseal/tapseal/core/link"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestATapKeepsFewNotesAndSaysWhenOneThatCountsIsGone(t *testing.T) {
	r, lane := New(nodetest.New(t, nil).Self("tap-0")), wire.LaneID{Tap: "tap-0", Number: 1}
	want := func(when string, notes int, complete bool) {
		t.Helper()
		reply, _ := service{Relay: r}.Stored(t.Context(), nil)
		if got := reply.Lanes[0]; len(got.Notes) != notes || got.Complete != complete {
			t.Fatalf("%s: %d notes, and complete is %t", when, len(got.Notes), got.Complete)
		}
	}
	r.BeginLane(lane)
	for i := range 1000 {
		r.NoteStored(link.ConnID{Lane: lane, Conn: 1}, 5, []byte("note"), i%2 == 0)
	}
	want("after many checkpoints", maxCheckpoints+1, true)

	settle := func(oldest uint64) {
		r.notes.forget(&wire.Seal{Cut: []wire.Entry{{Head: wire.Head{Lane: lane, Counters: wire.Counters{Oldest: oldest}}}}})
	}
	settle(5)
	want("while their last exchange can be drawn", maxCheckpoints+1, true)
	settle(6)
	want("once it cannot", 0, true)

	for conn := range uint32(maxNotes + 1) {
		r.NoteStored(link.ConnID{Lane: lane, Conn: conn}, 9, []byte("note"), false)
	}
	want("after too many connections", maxNotes, false)
}

func TestOneReplicaCannotHaveTheVaultsLookForAFrame(t *testing.T) {
	var n notes
	invented, real := &pb.LastFrame{Lane: 1, Conn: 1, Frame: 9, TotalBytes: 64}, &pb.LastFrame{Lane: 1, Conn: 1, Frame: 2, TotalBytes: 64}
	n.hearEarlier("tap-0", []*pb.LastFramesReply{{Frames: []*pb.LastFrame{invented, invented}}, {Frames: []*pb.LastFrame{real}}, {Frames: []*pb.LastFrame{real}}})
	if len(n.earlier) != 1 || n.earlier[0] != real {
		t.Errorf("the tap passes on %v", n.earlier)
	}
}
