package lanes

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// FuzzMessages gives any bytes to a replica as a batch and as a question, and to a writer as an ack.
// Nothing may panic, and the replica may never hold a record that the tap did not write.
func FuzzMessages(f *testing.F) {
	keys := nodetest.New(f, nil)
	setUp := func(t testing.TB) (*cluster, *simLane) {
		c := newCluster(keys, 1, t.Fatalf)
		t.Cleanup(c.stop)
		for _, r := range c.replicas {
			c.start(r)
		}
		l := c.open(0, 1)
		c.write(l, 300)
		c.run(300 * time.Millisecond)
		c.after = func() {}
		return c, l
	}
	c, l := setUp(f)
	held, _ := c.replicas[0].inc.logStore.Lane(l.Lane())
	head, id := wire.Marshal(&held.Head), wireID(l.Lane())
	for _, m := range []proto.Message{
		&pb.Batch{Head: head, From: 299, Records: l.history.records[299].Append(nil)},
		&pb.Ack{Status: pb.Ack_BEHIND, Size: 2, Incarnations: []uint64{1, 2, 3}},
		inventory,
		&pb.Question{Kind: &pb.Question_Hello{Hello: &pb.Hello{Incarnations: []uint64{1, 2, 3, 4}}}},
		&pb.Question{Kind: &pb.Question_Survey{Survey: &pb.Survey{Items: []*pb.Survey_Item{{Lane: id, Fence: true}, {}}}}},
		&pb.Question{Kind: &pb.Question_Hold{Hold: &pb.Hold{Items: []*pb.Hold_Item{{Head: head, Previous: head, Source: 1}}}}},
		&pb.Question{Kind: &pb.Question_Copy{Copy: &pb.Copy{Items: []*pb.Copy_Item{{Head: head, From: 3, Own: head}}}}},
		&pb.Question{Kind: &pb.Question_Tile{Tile: &pb.Tile{Lane: id}}},
		&pb.Question{Kind: &pb.Question_Prove{Prove: &pb.Prove{Head: head, By: pb.Prove_BYTE, K: 99}}},
		&pb.Question{Kind: &pb.Question_PutBlobs{PutBlobs: &pb.PutBlobs{Blobs: [][]byte{{}, {1}, {1}}}}},
		&pb.Question{Kind: &pb.Question_GetBlobs{GetBlobs: &pb.GetBlobs{Hashes: make([]byte, 40)}}},
	} {
		data, err := proto.Marshal(m)
		must(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c, l := setUp(t)
		r := c.replicas[0]
		inc := r.inc
		if batch := new(pb.Batch); proto.Unmarshal(data, batch) == nil {
			inc.appendBatch("tap-0", batch)
		}
		if q := new(pb.Question); proto.Unmarshal(data, q) == nil {
			r.spawn(func() { inc.answer(context.Background(), 1, q) })
		}
		if ack := new(pb.Ack); proto.Unmarshal(data, ack) == nil {
			l.Ack(0, ack, c.now)
			c.write(l, 1)
		}
		c.run(200 * time.Millisecond)
		state, tree := inc.logStore.Lane(l.Lane())
		if tree.Root() != l.rootAt(tree.Size()) || state.Head.Verify(keys.Accord) != nil || state.Head == (wire.Head{Lane: l.Lane()}) {
			t.Fatal("the lane has changed")
		}
	})
}
