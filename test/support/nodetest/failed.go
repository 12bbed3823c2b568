package nodetest

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
)

// MismatchedEpoch returns the bundle of an epoch 1 that has one answer, and in which every challenge is a mismatch.
func (c *Cluster) MismatchedEpoch() *evidence.Bundle {
	records := []wire.Record{{Kind: wire.FrameRecord, Size: 100}, {Kind: wire.ExchangeRecord, Size: 100}}
	var totals wire.Totals
	var leaves []wire.Hash
	for i := range records {
		totals = totals.After(&records[i])
		records[i].Totals = totals
		leaves = append(leaves, wire.LeafHash(records[i].Append(nil)))
	}
	tree := wire.NewTree(leaves)
	head := wire.Head{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Size: 2, Root: tree.Root(), Counters: wire.Counters{Totals: totals}}
	c.Sign(&head, "tap-0")
	b := new(evidence.Bundle)
	seal := &b.Published.Seal
	*seal = wire.Seal{Epoch: 1, Previous: c.Accord.ID(), Length: time.Second, Cut: []wire.Entry{{Head: head}}}
	c.Justify(seal, nil)
	c.Sign(seal, "replica-1")
	for _, replica := range []string{"replica-1", "replica-2"} {
		cosignature := *seal.Cosignature()
		c.Sign(&cosignature, replica)
		b.Published.Cosignatures = append(b.Published.Cosignatures, cosignature)
	}
	draw, err := evidence.NewDraw(c.Accord, seal, c.Secrets["office-0"].Draw, accord.CheckersDrawKey(c.Secrets["checker-0"]))
	if err != nil {
		c.t.Fatal(err)
	}
	c.Sign(draw, "replica-1")
	b.Draw = *draw
	samples, err := draw.Samples(c.Accord, seal)
	if err != nil {
		c.t.Fatal(err)
	}
	for _, sample := range samples {
		at := slices.IndexFunc(records, func(r wire.Record) bool { return sample.Holds(&r) })
		challenge := evidence.Challenge{
			Proof:  wire.Proof{Index: uint64(at), Record: records[at], Path: tree.AppendPath(nil, at)},
			Reveal: &wire.Reveal{Epoch: 1, Index: sample.Index, Blob: wire.Hash{1}},
		}
		c.Sign(challenge.Reveal, "tap-0")
		for _, checker := range c.Accord.Checkers() {
			vote := evidence.Vote{Epoch: 1, Index: sample.Index, Blob: wire.Hash{1}, Reason: evidence.TextDiffers}
			c.Sign(&vote, checker)
			challenge.Votes = append(challenge.Votes, vote)
		}
		b.Challenges = append(b.Challenges, challenge)
	}
	c.Sign(b, "replica-1")
	return b
}

// Certified returns a value with a majority's cosignatures for a slot.
func (c *Cluster) Certified(slot evidence.Slot, value []byte) *evidence.Certificate {
	f := &evidence.Certificate{Slot: slot, Value: value, Cosigned: true}
	var signatures []wire.Signed
	for _, name := range c.Accord.Replicas()[:c.Accord.Majority()] {
		e := f.Endorsement()
		c.Sign(e, name)
		signatures = append(signatures, e.Signed)
	}
	f.SetSignatures(signatures)
	return f
}

// ServeBundle plays a replica that answers only for epoch 1, until the test ends. As its bundle, it sends the chunks that send
// gives it. If send is nil, the epoch is not drawn.
func (c *Cluster) ServeBundle(name string, send iter.Seq[[]byte]) {
	self, access := c.Self(name), rpc.Access{pb.Replica_Status_FullMethodName: wire.Roles, pb.Replica_Bundle_FullMethodName: wire.Roles}
	server := self.RPC.Server(access)
	pb.RegisterReplicaServer(server, bundleOnly{send: send})
	listener, err := self.Machine.Listen(self.Node().Addr)
	if err != nil {
		c.t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(func() { server.Serve(listener) })
	c.t.Cleanup(func() { server.Stop(); running.Wait() })
}

// Chunks returns a bundle as [Cluster.ServeBundle] takes it.
func Chunks(b *evidence.Bundle) iter.Seq[[]byte] { return slices.Chunk(wire.Marshal(b), 1<<18) }

type bundleOnly struct {
	pb.UnimplementedReplicaServer
	send iter.Seq[[]byte]
}

func (bundleOnly) Status(context.Context, *pb.StatusRequest) (*pb.Progress, error) {
	return new(pb.Progress), nil
}

func (s bundleOnly) Bundle(_ *pb.Epoch, out grpc.ServerStreamingServer[pb.Data]) error {
	if s.send == nil {
		return status.Error(codes.FailedPrecondition, "the epoch is not drawn")
	}
	for chunk := range s.send {
		if err := out.Send(&pb.Data{Data: chunk}); err != nil {
			return err
		}
	}
	return nil
}
