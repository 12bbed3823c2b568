package raftkv

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/proto/raftkvpb"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestOneOfManyCreatorsWins(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		changed := c.hosts[2].store.Load().Local().Changed()
		var winners atomic.Int32
		var creators sync.WaitGroup
		for i := range 30 {
			creators.Go(func() {
				m := c.hosts[i%3].store.Load()
				results, err := m.Commit(t.Context(), create("k", fmt.Sprint(i)))
				if err != nil {
					t.Error(err)
					return
				}
				stored, _ := m.Local().Get("k")
				if r := results[0]; r.OK && string(stored.Value) == fmt.Sprint(i) {
					winners.Add(1)
				} else if r.OK || string(r.Conflict.Value) != string(stored.Value) {
					t.Errorf("creator %d got %+v, but the ledger holds %q", i, r, stored.Value)
				}
			})
		}
		creators.Wait()
		if n := winners.Load(); n != 1 {
			t.Errorf("%d creators won", n)
		}
		<-changed
	})
}

func TestTensOfThousandsOfFactsInOneCall(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		_, followers := c.roles()
		if n := len(c.commit(followers[0], facts("vote/", 20000, "frozen")...)); n != 20000 {
			t.Fatalf("%d results", n)
		}
		if n := c.read(followers[1]).Count("vote/"); n != 20000 {
			t.Fatalf("%d facts", n)
		}
		if _, err := followers[0].store.Load().Commit(t.Context(), create("big", strings.Repeat("x", kv.MaxTxnBytes))); err == nil {
			t.Error("an oversized transaction was accepted")
		}
	})
}

func TestAPartitionedLeaderNeitherReadsNorCommits(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		leader, followers := c.roles()
		c.isolate(leader)
		lonely := make(chan error)
		go func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := leader.store.Load().Commit(ctx, create("k", "minority"))
			lonely <- err
		}()
		c.commit(followers[0], create("k", "majority"))
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		if _, err := leader.store.Load().Read(ctx); !errors.Is(err, ErrUnavailable) {
			t.Errorf("read: %v", err)
		}
		if err := <-lonely; !errors.Is(err, ErrUnavailable) {
			t.Errorf("commit: %v", err)
		}
		c.heal()
		c.expect("k", "majority", c.hosts...)
	})
}

func TestCommitOutlivesItsLeaderAndIsAppliedOnce(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		leader, followers := c.roles()
		c.isolate(leader)
		results, err := followers[0].store.Load().Commit(t.Context(), Txn{Put: []Entry{{Key: "tick"}}})
		c.must(err)
		c.heal()
		if got := c.read(leader).Revision(); !results[0].OK || got != 1 {
			t.Errorf("%+v, and the ledger is at revision %d", results[0], got)
		}
	})
}

func TestALaggingPeerCatchesUpFromASnapshot(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		leader, followers := c.roles()
		c.isolate(followers[0])
		c.commit(leader, facts("kept/", 8000)...) // more than one chunk
		for range 16 {                            // more than the log keeps
			c.commit(leader, Txn{Put: []Entry{{Key: "churn", Value: make([]byte, kv.MaxTxnBytes-100)}}})
		}
		c.heal()
		if n := c.read(followers[0]).Count("kept/"); n != 8000 {
			t.Fatalf("%d facts", n)
		}
		c.kill(followers[0])
		if v, err := Check(followers[0].dir); err != nil || v.Count("kept/") != 8000 {
			t.Fatalf("its file does not hold them: %v", err)
		}
	})
}

func TestAStoreWaitsForAFullDisk(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		full, others := c.roles()
		full.full.Store(true)
		c.commit(others[0], create("a", "1"))
		c.eventually("it says that its disk is full", func() bool { return errors.Is(full.store.Load().Err(), syscall.ENOSPC) })

		c.kill(others[1]) // a store with a full disk still answers the guard
		c.start(others[1])
		c.expect("a", "1", others...)

		c.kill(full) // and waits there itself
		c.start(full)
		c.eventually("it says so again", func() bool { return errors.Is(full.store.Load().Err(), syscall.ENOSPC) })
		full.full.Store(false)
		c.expect("a", "1", full)

		for _, h := range c.hosts {
			h.full.Store(true)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		if _, err := full.store.Load().Commit(ctx, create("b", "2")); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("with every disk full: %v", err)
		}
		for _, h := range c.hosts {
			h.full.Store(false)
		}
		c.commit(full, create("b", "2"))
		c.expect("b", "2", c.hosts...)
	})
}

// The guard would wait for the dead store. A process that has kept running does not need it.
func TestAFailedWriteIsRepairedFromMemoryWithOnePeerDead(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		full, others := c.roles()
		c.kill(others[1])
		c.commit(full, create("before", "1"))
		c.expect("before", "1", full, others[0])
		old, err := os.ReadFile(full.path())
		c.must(err)
		c.commit(full, create("promised", "2"))

		full.full.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		if _, err := full.store.Load().Commit(ctx, create("unknown", "3")); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("with one replica dead and one full: %v", err)
		}
		c.eventually("it says that its disk is full", func() bool { return errors.Is(full.store.Load().Err(), syscall.ENOSPC) })
		c.must(os.WriteFile(full.path(), old, 0o600)) // nothing in the file may be relied on
		full.full.Store(false)

		c.commit(full, create("after", "4"))
		c.expect("promised", "2", full, others[0])
		c.kill(full)
		v, err := Check(full.dir)
		if err != nil || v.Count("before")+v.Count("promised") != 2 {
			t.Fatalf("its file lacks what it had promised: %v", err)
		}
	})
}

func TestScrubRepairsARunningStoresFile(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.start(c.hosts...)
		c.commit(c.hosts[0], facts("k/", 100)...)
		for _, h := range c.hosts {
			c.read(h)
		}
		c.flip(c.hosts[0], 0.5)
		c.wipe(c.hosts[1])
		c.must(os.Truncate(c.hosts[2].path(), 100))
		for _, h := range c.hosts {
			c.eventually(h.name+"'s file is whole again", func() bool {
				v, err := Check(h.dir)
				return err == nil && v.Count("k/") == 100
			})
		}
	})
}

func TestAMessageThatMakesRaftPanicCostsOnlyAPause(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.lies = true
		c.start(c.hosts...)
		c.serving(c.hosts...)
		leader, followers := c.roles()
		c.commit(leader, create("before", "1"))
		for _, h := range followers {
			s := h.store.Load()
			s.inbox <- &raftpb.Message{
				Type: raftpb.MsgHeartbeat.Enum(), From: new(leader.store.Load().id), To: new(s.id), Term: new(s.state.Load().term), Commit: new(uint64(1000)),
			}
			c.eventually("the failure", func() bool { return strings.Contains(fmt.Sprint(s.Err()), "out of range") })
		}
		c.serving(c.hosts...)
		c.commit(followers[0], create("after", "2"))
		c.expect("before", "1", c.hosts...)
		c.expect("after", "2", c.hosts...)
	})
}

func TestCreatingIsNotOpening(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		h := c.hosts[0]
		if err := Create(disk.Folder(h.dir), c.nodes.Accord.ID()); !errors.Is(err, fs.ErrExist) {
			t.Errorf("a second genesis: %v", err)
		}
		c.wipe(h)
		c.must(Create(disk.Folder(h.dir), audit.Hash{1}))
		if err := New(c.nodes.Self(h.name)).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "another accord") {
			t.Errorf("running on another accord's file: %v", err)
		}
	})
}

func TestOnlyReplicasMayCall(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.start(c.hosts[0])
		peer := raftkvpb.NewPeerClient(c.nodes.Self("office-0").RPC.Dial("replica-0"))
		stream, err := peer.State(t.Context(), &raftkvpb.StateRequest{}, grpc.WaitForReady(true))
		c.must(err)
		if _, err := stream.Recv(); grpcstatus.Code(err) != codes.PermissionDenied {
			t.Errorf("the office asked for the state: %v", err)
		}
	})
}
