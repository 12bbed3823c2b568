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

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/node/nodetest"
	"github.com/tapseal/tapseal/internal/rpc"
	"github.com/tapseal/tapseal/internal/sleep"
	pb "github.com/tapseal/tapseal/proto/replicapb"
)

// A victim is a tap that holds each Submit until it is released, and has a large answer to give.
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

func newVictim(t *testing.T) *victim {
	t.Parallel()
	v := &victim{Cluster: nodetest.New(t, nodetest.Counts{audit.Vault: 2}), t: t, released: make(chan struct{})}
	v.self = v.Self("tap-0")
	v.self.Monitor()
	t.Cleanup(func() {
		if v.metric("tapseal_throttled") != 0 {
			t.Error("the operator left a trace in the tap's metrics")
		}
	})
	srv := v.self.RPC.Server(rpc.Access{
		pb.Replica_Links_FullMethodName: audit.Roles, pb.Replica_Submit_FullMethodName: audit.Roles,
		pb.Replica_Opening_FullMethodName: audit.Roles, pb.Replica_Bundle_FullMethodName: audit.Roles,
	})
	pb.RegisterReplicaServer(srv, v)
	go v.self.RPC.Serve(t.Context(), srv)
	v.mustServe(v.as("office-0"))
	return v
}

// as returns a client with a connection of its own.
func (v *victim) as(name string) pb.ReplicaClient {
	return pb.NewReplicaClient(v.Self(name).RPC.Dial("tap-0"))
}

func (v *victim) mustServe(client pb.ReplicaClient) {
	v.t.Helper()
	nodetest.Eventually(v.t, "an answer", func() bool { _, err := client.Links(v.t.Context(), nil); return err == nil })
}

func (v *victim) metric(name string) float64 {
	families, _ := v.self.Metrics.Gather()
	for _, f := range families {
		if f.GetName() == name {
			return f.Metric[0].Gauge.GetValue()
		}
	}
	return -1
}

func TestOneKeyCannotHoldManyConnections(t *testing.T) {
	v := newVictim(t)
	config := v.Self("gateway-0").RPC.TLS("tap-0")
	config.NextProtos = []string{"h2"}
	var closed atomic.Int64
	for range 40 {
		conn, err := tls.Dial("tcp", v.self.Node().Addr, config)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00")
		go func() { io.Copy(io.Discard, conn); closed.Add(1) }()
	}
	nodetest.Eventually(t, "the oldest to be closed", func() bool { return closed.Load() >= 40-16 })
	v.mustServe(v.as("gateway-0")) // as after a crash that left those open
}

func TestOneKeyCannotFillMemoryWithItsMessages(t *testing.T) {
	v := newVictim(t)
	message := &pb.Submission{Blobs: [][]byte{make([]byte, 4<<20)}}
	clients := []pb.ReplicaClient{v.as("vault-0"), v.as("vault-0")}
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
	v.mustServe(v.as("vault-1"))
	if !sleep.For(t.Context(), 200*time.Millisecond) || v.holding.Load() > 11 {
		t.Errorf("one vault has %d messages of 4 MiB in memory", v.holding.Load())
	}
}

func TestOneKeyCannotCallTooOftenOrKeepManyCallsOpen(t *testing.T) {
	v := newVictim(t)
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
}

func TestOneKeyCannotFillMemoryWithAnswersThatItDoesNotTake(t *testing.T) {
	v := newVictim(t)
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
}
