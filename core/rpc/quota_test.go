package rpc_test

import (
	"context"
	"crypto/tls"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/node"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/metrictest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A victim is a node that holds each Submit until it is released, and has a large answer to give.
type victim struct {
	pb.UnimplementedReplicaServer
	*nodetest.Cluster
	t        *testing.T
	self     *node.Self
	holding  atomic.Int64
	released chan struct{}
}

var large = &pb.Data{Data: make([]byte, 12<<20)} // more than a stream's window

func (v *victim) Links(context.Context, *pb.Empty) (*pb.LinkList, error) { return nil, nil }

func (v *victim) Opening(context.Context, *pb.OpeningRequest) (*pb.OpeningReply, error) {
	return &pb.OpeningReply{Blob: large.Data}, nil
}

func (v *victim) Bundle(_ *pb.Epoch, out grpc.ServerStreamingServer[pb.Data]) error {
	return out.Send(large)
}

func (v *victim) Submit(ctx context.Context, _ *pb.Submission) (*pb.Results, error) {
	v.holding.Add(1)
	select {
	case <-v.released:
	case <-ctx.Done():
	}
	return new(pb.Results), nil
}

// newVictim starts a tap, which the operator's nodes call, or a replica, which taps call.
// Only the replica may report that it held a caller back, and it must.
func newVictim(t *testing.T, name string) *victim { return newVictimOf(t, name, 8<<20) }

// newVictimOf takes the accord's max_body. Quotas stretch beyond 8 MiB.
func newVictimOf(t *testing.T, name string, maxBody uint32) *victim {
	c := nodetest.New(t, nodetest.Counts{wire.Vault: 2, wire.Tap: 2}, func(terms *wire.Terms) { terms.Policy.MaxBody = maxBody })
	v := &victim{Cluster: c, t: t, released: make(chan struct{})}
	v.self = v.Self(name)
	v.self.Monitor()
	t.Cleanup(func() {
		throttled := v.metric("tapseal_throttled_total")
		if role := v.self.Node().Role; role == wire.Tap && throttled != 0 {
			t.Error("the operator left a trace in the tap's metrics")
		} else if role == wire.Replica && throttled <= 0 {
			t.Error("the replica's metrics do not show that a caller was held back")
		}
	})
	srv := v.self.RPC.Server(rpc.Access{
		pb.Replica_Links_FullMethodName: wire.Roles, pb.Replica_Submit_FullMethodName: wire.Roles,
		pb.Replica_Opening_FullMethodName: wire.Roles, pb.Replica_Bundle_FullMethodName: wire.Roles,
	})
	pb.RegisterReplicaServer(srv, v)
	go v.self.RPC.Serve(t.Context(), srv)
	v.mustServe(v.as("office-0"))
	return v
}

// as returns a client with a connection of its own.
func (v *victim) as(name string) pb.ReplicaClient {
	return pb.NewReplicaClient(v.Self(name).RPC.Dial(v.self.Name))
}

func (v *victim) mustServe(client pb.ReplicaClient) {
	v.t.Helper()
	nodetest.Eventually(v.t, "an answer", func() bool { _, err := client.Links(v.t.Context(), nil); return err == nil })
}

func (v *victim) metric(name string) float64 {
	if value, ok := metrictest.Value(v.self.Metrics, name); ok {
		return value
	}
	return -1
}

func TestOneKeyCannotHoldManyConnections(t *testing.T) {
	t.Parallel()
	t.Run("at a tap", func(t *testing.T) {
		sim.Test(t, func(t *testing.T) { holdManyConnections(t, newVictim(t, "tap-0"), "gateway-0") })
	})
	t.Run("at a replica", func(t *testing.T) {
		sim.Test(t, func(t *testing.T) { holdManyConnections(t, newVictim(t, "replica-0"), "tap-0") })
	})
}

func holdManyConnections(t *testing.T, v *victim, caller string) {
	config := v.Self(caller).RPC.TLS(v.self.Name)
	config.NextProtos = []string{"h2"}
	var closed atomic.Int64
	for range 40 {
		plain, err := v.Machine(caller).Dial(t.Context(), v.self.Node().Addr)
		if err != nil {
			t.Fatal(err)
		}
		conn := tls.Client(plain, config)
		defer conn.Close()
		if err := conn.Handshake(); err != nil {
			t.Fatal(err)
		}
		io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00")
		go func() { io.Copy(io.Discard, conn); closed.Add(1) }()
	}
	nodetest.Eventually(t, "the oldest to be closed", func() bool { return closed.Load() >= 40-16 })
	v.mustServe(v.as(caller)) // as after a crash that left those open
}

func TestOneKeyCannotFillMemoryWithItsMessages(t *testing.T) {
	t.Parallel()
	t.Run("at a tap", func(t *testing.T) {
		sim.Test(t, func(t *testing.T) { sendManyMessages(t, newVictim(t, "tap-0"), "vault-0", "vault-1") })
	})
	t.Run("at a replica", func(t *testing.T) {
		sim.Test(t, func(t *testing.T) { sendManyMessages(t, newVictim(t, "replica-0"), "tap-0", "tap-1") })
	})
}

func sendManyMessages(t *testing.T, v *victim, caller, bystander string) {
	message := &pb.Submission{Blobs: [][]byte{make([]byte, 4<<20)}}
	clients := []pb.ReplicaClient{v.as(caller), v.as(caller)}
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(v.released)
	for i := range int64(13) {
		calls.Go(func() {
			if _, err := clients[i%2].Submit(t.Context(), message, grpc.WaitForReady(true)); err != nil {
				t.Errorf("a call that only had to wait: %v", err)
			}
		})
		nodetest.Eventually(t, "the message to be read, or held back", func() bool { return v.holding.Load() > i || i >= 10 })
	}
	v.mustServe(v.as(bystander))
	// The limit on bytes a second would let the last three messages through in 0.3 s, so wait for well over that.
	if !sleep.For(t.Context(), time.Second) || v.holding.Load() > 11 {
		t.Errorf("%s has %d messages of 4 MiB in memory", caller, v.holding.Load())
	}
}

func TestTwoOfTheLargestOpeningsAreReadAndAThirdWaits(t *testing.T) {
	for name, caller := range map[string]string{"tap-0": "vault-0", "replica-0": "tap-0"} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				v := newVictimOf(t, name, 32<<20)
				client, message := v.as(caller), &pb.Submission{Blobs: [][]byte{make([]byte, v.Accord.MaxOpening()-1<<20)}}
				var calls sync.WaitGroup
				defer calls.Wait()
				defer close(v.released)
				for range 3 {
					calls.Go(func() { client.Submit(t.Context(), message, grpc.WaitForReady(true)) })
					time.Sleep(2 * time.Second)
				}
				if n := v.holding.Load(); n != 2 {
					t.Errorf("%s has %d openings in the memory of %s", caller, n, name)
				}
			})
		})
	}
}

func TestOneReplicaCannotFillAnothersMemory(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		v := newVictim(t, "replica-0")
		liar, message := v.as("replica-1"), &pb.Submission{Blobs: [][]byte{make([]byte, 64<<20-1<<10)}}
		var calls sync.WaitGroup
		defer calls.Wait()
		defer close(v.released)
		for range 6 {
			calls.Go(func() { liar.Submit(t.Context(), message, grpc.WaitForReady(true)) })
			time.Sleep(time.Second)
		}
		v.mustServe(v.as("replica-2"))
		if n := v.holding.Load(); n < 3 || n > 4 {
			t.Errorf("one replica has %d messages of 64 MiB in another's memory", n)
		}
	})
}

func TestOneKeyCannotCallTooOftenOrKeepManyCallsOpen(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		v := newVictim(t, "tap-0")
		gateway, began := v.as("gateway-0"), time.Now()
		for range 3 * 256 {
			v.mustServe(gateway)
		}
		if took := time.Since(began); took < 1900*time.Millisecond {
			t.Errorf("three seconds' worth of calls took %v", took)
		}
		var refused atomic.Int64
		for range 300 {
			go func() {
				if _, err := gateway.Submit(t.Context(), nil); status.Code(err) == codes.ResourceExhausted {
					refused.Add(1)
				}
			}()
		}
		nodetest.Eventually(t, "every call to be held or refused", func() bool { return v.holding.Load()+refused.Load() == 300 })
		if v.holding.Load() > 256 {
			t.Errorf("one gateway has %d calls open", v.holding.Load())
		}
		v.mustServe(v.as("vault-0"))
		close(v.released)
		v.mustServe(gateway)
	})
}

func TestAVaultIsHeardWhileAnotherProcessUsesUpItsQuota(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		v := newVictim(t, "tap-0")
		vault, flood := v.as("vault-0"), v.as("vault-0")
		v.mustServe(vault)
		for range 2000 {
			go flood.Submit(t.Context(), nil)
		}
		time.Sleep(time.Second)
		for range 10 {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, err := vault.Links(ctx, nil)
			cancel()
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(200 * time.Millisecond)
		}
		if held := v.holding.Load(); held > 256 {
			t.Errorf("the flood has %d calls open", held)
		}
	})
}

func TestOneKeyCannotFillMemoryWithAnswersThatItDoesNotTake(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		v := newVictim(t, "tap-0")
		conn := v.Self("gateway-0").RPC.Dial("tap-0")
		gateway := pb.NewReplicaClient(conn)
		for _, method := range []string{pb.Replica_Opening_FullMethodName, pb.Replica_Bundle_FullMethodName} {
			ctx, hangUp := context.WithCancel(t.Context())
			for range 2 {
				call, err := conn.NewStream(ctx, new(grpc.StreamDesc), method, grpc.WaitForReady(true))
				if err != nil {
					t.Fatal(err)
				}
				call.SendMsg(new(pb.Empty))
				call.Header()
			}
			if _, err := gateway.Opening(ctx, nil); status.Code(err) != codes.ResourceExhausted {
				t.Errorf("after 24 MiB from %s that were not taken: %v", method, err)
			}
			v.mustServe(v.as("vault-0"))
			hangUp()
			v.mustServe(gateway)
			for range 4 { // what it takes is no longer held against it
				nodetest.Eventually(t, "a large answer", func() bool { _, err := gateway.Opening(t.Context(), nil); return err == nil })
			}
		}
	})
}
