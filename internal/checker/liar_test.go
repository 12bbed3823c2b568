package checker

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node/nodetest"
	"github.com/tapseal/tapseal/internal/rpc"
	pb "github.com/tapseal/tapseal/proto/replicapb"
)

// A rememberingReplica has seen every reveal of epoch 2, and passes on the votes that it is sent.
type rememberingReplica struct {
	pb.UnimplementedReplicaServer
	missed byte // the set of challenges that it says were missed
	sent   chan<- audit.Vote
}

func (r rememberingReplica) Reveals(context.Context, *pb.Empty) (*pb.RevealsReply, error) {
	return &pb.RevealsReply{Archived: 1, Settled: 2, Missed: map[uint64][]byte{2: {r.missed}}}, nil
}

func (r rememberingReplica) Submit(_ context.Context, req *pb.Submission) (*pb.Results, error) {
	for _, data := range req.Facts {
		var vote audit.Vote
		_ = audit.Unmarshal(data, &vote)
		r.sent <- vote
	}
	return &pb.Results{Results: slices.Repeat([]*pb.Result{{Code: pb.Result_STORED}}, len(req.Facts))}, nil
}

// The liar shows the checker an opening of a challenge that was missed, and a miss of one that was opened. It bears both out,
// and so does one honest replica, to which it showed them first (P9).
func TestAVoteLeavesOnlyIfAMajoritySawItsRevealFirst(t *testing.T) {
	t.Parallel()
	nodes, sent := nodetest.New(t, nodetest.Counts{audit.Replica: 4}), make(chan audit.Vote, 1000)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i, name := range nodes.Accord.Names(audit.Replica) {
		self := nodes.Self(name)
		srv := self.RPC.Server(rpc.Access{pb.Replica_Reveals_FullMethodName: {audit.Checker}, pb.Replica_Submit_FullMethodName: {audit.Checker}})
		pb.RegisterReplicaServer(srv, rememberingReplica{missed: []byte{0b0010, 0b1010, 0b1001, 0b1001}[i], sent: sent})
		running.Go(func() { self.RPC.Serve(t.Context(), srv) })
	}
	self := nodes.Self("checker-0")
	c := &checker{self: self, ledger: ledger.New(self), pool: newPool(self), votes: make(chan *audit.Vote, 10)}
	c.registerMetrics()
	opened, missed := decision{reason: audit.Replayed}, decision{reason: audit.DeadlinePassed}
	c.cast(t.Context(), audit.Reveal{Epoch: 1, Index: 0, Blob: audit.Hash{1}}, opened) // nobody remembers an archived epoch
	c.cast(t.Context(), audit.Reveal{Epoch: 2, Index: 0, Blob: audit.Hash{1}}, opened)
	c.cast(t.Context(), audit.Reveal{Epoch: 2, Index: 1}, missed)
	c.cast(t.Context(), audit.Reveal{Epoch: 2, Index: 2, Blob: audit.Hash{1}}, opened)
	c.cast(t.Context(), audit.Reveal{Epoch: 2, Index: 3}, missed) // the liar alone denies this one
	running.Go(func() { c.submit(t.Context()) })

	nodetest.Eventually(t, "two votes", func() bool { return len(sent) >= 2 })
	for range 2 {
		if vote := <-sent; vote.Index < 2 {
			t.Errorf("the checker voted %s on challenge %d of epoch %d", vote.Reason, vote.Index, vote.Epoch)
		}
	}
}
