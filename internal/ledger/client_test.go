package ledger

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A fake is a replica that answers Seal in one way. Tests against real ones are in package replica.
type fake struct {
	pb.UnimplementedReplicaServer
	paused bool
	held   bool // it holds a long poll of its status
	delay  time.Duration
	facts  [][]byte
	bundle []byte
	sealed bool // it has every release, in epoch 0
	err    error
	calls  atomic.Int32
}

func (f *fake) Status(ctx context.Context, req *pb.StatusRequest) (*pb.Progress, error) {
	if f.held && req.GetKnown() != nil {
		time.Sleep(quorum.PollHold)
	}
	if f.paused {
		<-ctx.Done()
	}
	return &pb.Progress{}, ctx.Err()
}

func (f *fake) Seal(ctx context.Context, _ *pb.Epoch) (*pb.Facts, error) {
	f.calls.Add(1)
	time.Sleep(f.delay)
	_, err := f.Status(ctx, nil)
	return &pb.Facts{Facts: f.facts}, errors.Join(err, f.err)
}

func (f *fake) Releases(context.Context, *pb.ReleasesRequest) (*pb.ReleaseStatuses, error) {
	state := pb.ReleaseStatus_MISSING
	if f.sealed {
		state = pb.ReleaseStatus_SEALED
	}
	return &pb.ReleaseStatuses{Statuses: []*pb.ReleaseStatus{{State: state}}}, f.err
}

func (f *fake) Bundle(_ *pb.Epoch, out pb.Replica_BundleServer) error {
	return out.Send(&pb.Data{Data: f.bundle})
}

// serve runs the fakes, of which nil is a replica that is down, and returns a client that starts with the first.
func serve(t *testing.T, c *nodetest.Cluster, fakes ...*fake) *Client {
	for i, f := range fakes {
		if f == nil {
			continue
		}
		self := c.Self(c.Accord.Replicas()[i])
		srv := self.RPC.Server(rpc.Access{pb.Replica_Status_FullMethodName: wire.Roles, pb.Replica_Seal_FullMethodName: wire.Roles, pb.Replica_Bundle_FullMethodName: wire.Roles, pb.Replica_Releases_FullMethodName: wire.Roles, pb.Replica_Unvoted_FullMethodName: wire.Roles, pb.Replica_Opening_FullMethodName: wire.Roles})
		pb.RegisterReplicaServer(srv, f)
		l, err := self.Machine.Listen(self.Node().Addr)
		if err != nil {
			t.Fatal(err)
		}
		var running sync.WaitGroup
		running.Go(func() { srv.Serve(l) })
		t.Cleanup(func() { srv.Stop(); running.Wait() })
	}
	client := New(c.Self("office-0"))
	client.Preferred.Store(0)
	return client
}

// published returns the facts of an epoch 1 of the given length.
func published(c *nodetest.Cluster, length time.Duration, cosigners ...string) [][]byte {
	seal := &wire.Seal{Epoch: 1, Previous: c.Accord.ID(), Length: length}
	c.Justify(seal, nil)
	c.Sign(seal, "replica-0")
	facts := [][]byte{wire.Marshal(seal)}
	for _, name := range cosigners {
		co := seal.Cosignature()
		c.Sign(co, name)
		facts = append(facts, wire.Marshal(co))
	}
	return facts
}

func TestACallGetsPastReplicasThatAreDownPausedOrWrong(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nodetest.Counts{wire.Replica: 5})
		majority := []string{"replica-0", "replica-1", "replica-2"}
		paused, good := &fake{paused: true}, &fake{facts: published(c, time.Second, majority...)}
		otherRoot := append(published(c, time.Hour), good.facts[1:]...)
		client := serve(t, c, nil, paused, &fake{facts: published(c, time.Hour, majority[:2]...)}, &fake{facts: otherRoot}, good)

		if p, err := client.Seal(t.Context(), 1); err != nil || p.Seal.Length != time.Second {
			t.Fatal(p, err)
		}
		if client.Preferred.Load() != 4 {
			t.Fatal("the next call would not start with the replica that answered")
		}
		for _, name := range []string{"replica-0", "replica-2", "replica-3"} {
			if _, err := client.Pinned(name).Seal(t.Context(), 1); !errors.Is(err, quorum.ErrUnavailable) {
				t.Errorf("pinned to %s: %v", name, err)
			}
		}
		if _, err := client.Pinned("replica-4").Seal(t.Context(), 2); err == nil {
			t.Error("the seal of one epoch passed for another's")
		}
	})
}

func TestOneReplicaWithABadBundleCannotBlockAnExport(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		good := &fake{facts: published(c, time.Second, "replica-0", "replica-1")}
		client := serve(t, c, &fake{bundle: []byte("not a bundle")}, good, nil)

		// An epoch with no traffic has no challenges, so its evidence is only the seal and the draw.
		sealed, err := client.Pinned("replica-1").Seal(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		draw, err := evidence.NewDraw(c.Accord, &sealed.Seal, c.Secrets["office-0"].Draw, accord.CheckersDrawKey(c.Secrets["checker-0"]))
		if err != nil {
			t.Fatal(err)
		}
		c.Sign(draw, "replica-1")
		bundle := &evidence.Bundle{Published: *sealed, Draw: *draw}
		c.Sign(bundle, "replica-1")
		good.bundle = wire.Marshal(bundle)

		if _, err := client.Bundle(t.Context(), 1); err != nil {
			t.Error(err)
		}
		if _, err := client.Pinned("replica-0").Bundle(t.Context(), 1); err == nil {
			t.Error("a bad bundle was accepted")
		}
	})
}

func TestPinnedClientsVerifyEachFactOnceBetweenThem(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nil)
	client, checks, forged := New(c.Self("office-0")).VerifyingOnce(), 0, errors.New("forged")
	for _, replica := range c.Accord.Replicas() {
		for data, want := range map[string]error{"sound": nil, "unsound": forged} {
			got := client.Pinned(replica).Verify(c.Accord, []byte(data), func(*wire.Accord) error { checks++; return want })
			if got != want {
				t.Errorf("the %s fact from %s gave %v", data, replica, got)
			}
		}
	}
	if checks != 2 {
		t.Errorf("two facts from three replicas took %d verifications", checks)
	}
}

func TestASlowAnswerIsStillTaken(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		slow := &fake{delay: 4 * quorum.CheckEvery, facts: published(c, time.Second, "replica-0", "replica-1")}
		if _, err := serve(t, c, slow, nil, nil).Seal(t.Context(), 1); err != nil || slow.calls.Load() != 1 {
			t.Fatal(err, slow.calls.Load())
		}
	})
}

func TestARefusalByTwoReplicasIsFinal(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		notYet := status.Error(codes.FailedPrecondition, "epoch 1 is not published")
		client := serve(t, c, &fake{err: notYet}, &fake{err: notYet}, nil)
		if _, err := client.Seal(t.Context(), 1); !errors.Is(err, quorum.ErrNotYet) {
			t.Fatal(err)
		}
	})
}

func TestACallGivesUpWhenEveryReplicaIsPaused(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		client, start := serve(t, nodetest.New(t, nil), &fake{paused: true}, &fake{paused: true}, &fake{paused: true}), time.Now()
		if _, err := client.Seal(t.Context(), 1); !errors.Is(err, quorum.ErrUnavailable) || time.Since(start) >= quorum.CallTimeout {
			t.Fatal(err, time.Since(start))
		}
	})
}

func FuzzParseProofs(f *testing.F) {
	f.Add(quorum.MarshalProofs([]wire.Proof{{Index: 1, Path: []wire.Hash{{2}}}, {}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if proofs, err := quorum.ParseProofs(data); err == nil && !bytes.Equal(quorum.MarshalProofs(proofs), data) {
			t.Fatal("two encodings of one value")
		}
	})
}
