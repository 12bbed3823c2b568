package quorum_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A distantReplica takes longer than any fixed timeout over each upload.
type distantReplica struct {
	pb.UnimplementedReplicaServer
	uploads *atomic.Int32
}

func (distantReplica) Status(context.Context, *pb.StatusRequest) (*pb.Progress, error) {
	return new(pb.Progress), nil
}

func (r distantReplica) Submit(ctx context.Context, _ *pb.Submission) (*pb.Results, error) {
	r.uploads.Add(1)
	sleep.For(ctx, quorum.CallTimeout+time.Second)
	return &pb.Results{Results: []*pb.Result{{Code: pb.Result_STORED}}}, ctx.Err()
}

func TestALargeUploadIsNeitherDoubledNorTimedOutOnASlowLink(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		nodes, uploads := nodetest.New(t, nodetest.Counts{wire.Replica: 4}), new(atomic.Int32)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for _, name := range nodes.Accord.Replicas() {
			self := nodes.Self(name)
			srv := self.RPC.Server(rpc.Access{
				pb.Replica_Submit_FullMethodName: {wire.Tap}, pb.Replica_Status_FullMethodName: {wire.Tap},
			})
			pb.RegisterReplicaServer(srv, distantReplica{uploads: uploads})
			running.Go(func() { self.RPC.Serve(t.Context(), srv) })
		}
		_, err := quorum.New(nodes.Self("tap-0")).Reveal(t.Context(), 1, quorum.Opening{Blob: make([]byte, 16<<20)})
		if err != nil || uploads.Load() != 1 {
			t.Errorf("it was sent %d times: %v", uploads.Load(), err)
		}
	})
}
