package vault_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// A laggingTap says that some epoch is frozen, but that only an earlier one is settled. A real tap that has just started
// does so while it depends on a replica that has just started too.
type laggingTap struct {
	pb.UnimplementedReplicaServer
	pb.UnimplementedRelayServer
	frozen  uint64
	settled atomic.Pointer[pb.SettledSeal]
}

func (l *laggingTap) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.Progress, error) {
	sleep.For(ctx, 50*time.Millisecond) // in place of the long poll
	return &pb.Progress{Settled: l.settled.Load().GetEpoch(), Frozen: l.frozen}, nil
}

func (l *laggingTap) Prunable(context.Context, *pb.Epoch) (*pb.SettledSeal, error) {
	if seal := l.settled.Load(); seal != nil {
		return seal, nil
	}
	return nil, status.Error(codes.Unavailable, "no epoch is settled")
}

// settle makes the tap say that the epoch after prev is settled, and returns its seal, which lets the vaults prune
// nothing. For the first epoch, prev is nil.
func (l *laggingTap) settle(c *nodetest.Cluster, prev *wire.Seal) *wire.Seal {
	seal := &wire.Seal{Epoch: 1, Previous: c.Accord.ID(), Length: time.Second}
	if prev != nil {
		seal.Epoch, seal.Previous, seal.Earlier = prev.Epoch+1, prev.Root(), prev.Next().Earlier
	}
	c.Justify(seal, prev)
	c.Sign(seal, "replica-0")
	facts := [][]byte{wire.Marshal(seal)}
	for _, replica := range c.Accord.Replicas() {
		cosignature := seal.Cosignature()
		c.Sign(cosignature, replica)
		facts = append(facts, wire.Marshal(cosignature))
	}
	proof := canon.Encode(c.Reminder(seal.Epoch, seal.Epoch).Code)
	l.settled.Store(&pb.SettledSeal{Epoch: seal.Epoch, Seal: &pb.Facts{Facts: facts}, Reminder: proof})
	return seal
}

// All vaults restart, and so forget what they have pruned. Only the last still has its shards of some confirmed blocks.
// Whether the others pruned or lost theirs, only the latest settled seal can tell.
func TestNoLossIsReportedUntilTheSettledEpochHasReachedTheFrozenOne(t *testing.T) {
	restartAfterPruning(t, 2, 0)
}

// The same, while no epoch is frozen. Only the vaults themselves remember that they have pruned by epoch 2.
func TestNoLossIsReportedUntilTheSettledEpochHasReachedThePrunedOne(t *testing.T) {
	restartAfterPruning(t, 0, 2)
}

func restartAfterPruning(t *testing.T, frozen, pruned uint64) {
	sim.Test(t, func(t *testing.T) {
		const last = 4
		ring := vaulttest.Start(t, last+1, shortSegments)
		gateway, die := context.WithCancel(t.Context())
		l := ring.Link(ring.ClientUntil(gateway), 1)
		filler(t, l, 10)
		l.Close()
		ring.AwaitRepair(ring.All()...)
		die()
		ring.Stop(last)
		cut, _ := l.Cut()
		cut.Closed = true
		ring.SettledAt(pruned, cut)
		for i := range last {
			nodetest.Eventually(t, "the vaults to prune", func() bool { return ring.Metric(i, "bytes") == 0 })
		}
		ring.Stop(ring.All()...)

		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		tap, tapNode := &laggingTap{frozen: frozen}, ring.Self("tap-0")
		srv := tapNode.RPC.Server(rpc.Access{pb.Replica_Status_FullMethodName: {wire.Vault}, pb.Relay_Prunable_FullMethodName: {wire.Vault}})
		pb.RegisterReplicaServer(srv, tap)
		pb.RegisterRelayServer(srv, tap)
		running.Go(func() { _ = tapNode.RPC.Serve(ctx, srv) })
		var vaults []*node.Self
		for i := range ring.All() {
			self := ring.Self(fmt.Sprint("vault-", i))
			vaults = append(vaults, self)
			running.Go(func() { _ = vault.Run(ctx, self, vault.Options{}) })
		}
		metric := func(name string) float64 { return ring.MetricOf(vaults[0], "vault_"+name) }
		wantNoAlarm := func(settled float64) {
			t.Helper()
			nodetest.Eventually(t, "the vaults to take the tap's answer", func() bool {
				return metric("repair_backlog") > 0 &&
					!slices.ContainsFunc(vaults, func(v *node.Self) bool { return ring.MetricOf(v, "vault_pruned_epoch") != settled })
			})
			rounds := metric("repair_rounds_total")
			nodetest.Eventually(t, "more rounds of repair", func() bool { return metric("repair_rounds_total") >= rounds+8 })
			if lost := metric("lost_blocks"); lost > 0 {
				t.Errorf("%v blocks are called lost, while epoch %v is settled", lost, settled)
			}
		}
		wantNoAlarm(0)
		first := tap.settle(ring.Cluster, nil)
		wantNoAlarm(1)

		tap.settle(ring.Cluster, first) // This seal is current and does not cover the blocks, so they count as lost.
		nodetest.Eventually(t, "the alarm", func() bool { return metric("lost_blocks") > 0 })
	})
}
