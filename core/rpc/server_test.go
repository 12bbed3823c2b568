package rpc_test

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// serveSubmit starts a server that lets taps call Submit, and answers that it is unimplemented.
func serveSubmit(t *testing.T) (*nodetest.Cluster, context.Context) {
	c := nodetest.New(t, nil)
	server := c.Self("replica-0")
	srv := server.RPC.Server(rpc.Access{pb.Replica_Submit_FullMethodName: {wire.Tap}})
	pb.RegisterReplicaServer(srv, pb.UnimplementedReplicaServer{})
	go server.RPC.Serve(t.Context(), srv)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return c, ctx
}

func TestAWrongRoleIsRefusedBeforeItsMessageIsRead(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, ctx := serveSubmit(t)
		call, err := c.Self("checker-0").RPC.Dial("replica-0").NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, pb.Replica_Submit_FullMethodName, grpc.WaitForReady(true))
		if err == nil {
			err = call.RecvMsg(new(pb.Results))
		}
		if status.Code(err) != codes.PermissionDenied {
			t.Fatal(err)
		}
	})
}

// The operator need not run our code, so this caller dials for itself and accepts any server.
func TestOnlyTapsAcceptTheOperatorsKeys(t *testing.T) {
	c := nodetest.New(t, nil)
	config := c.Self("vault-0").RPC.TLS("")
	config.VerifyConnection, config.NextProtos = nil, []string{"h2"}
	for name, want := range map[string]bool{"tap-0": true, "gateway-0": true, "replica-0": false, "checker-0": false} {
		server := c.Self(name)
		go server.RPC.Serve(t.Context(), server.RPC.Server())
		var conn *tls.Conn
		nodetest.Eventually(t, name+" to listen", func() bool {
			conn, _ = tls.Dial("tcp", server.Node().Addr, config)
			return conn != nil
		})
		defer conn.Close()
		if _, err := conn.Read(make([]byte, 1)); (err == nil) != want {
			t.Errorf("a vault read from %s, and got %v", name, err)
		}
	}
}

func TestAMessageOfMillionsOfFieldsIsNotDecoded(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, ctx := serveSubmit(t)
		client := pb.NewReplicaClient(c.Self("tap-0").RPC.Dial("replica-0"))
		for want, blobs := range map[codes.Code][][]byte{
			codes.Internal:      make([][]byte, 2<<20),
			codes.Unimplemented: {make([]byte, 4<<20)},
		} {
			if _, err := client.Submit(ctx, &pb.Submission{Blobs: blobs}, grpc.WaitForReady(true)); status.Code(err) != want {
				t.Errorf("%d blobs: %v", len(blobs), err)
			}
		}
	})
}

func TestARefusedCallLeavesNothingBehindHoweverFarOffItsDeadline(t *testing.T) {
	c, _ := serveSubmit(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	client := pb.NewReplicaClient(c.Self("replica-1").RPC.Dial("replica-0"))
	objectsAfter := func(calls int) int {
		for range calls {
			if _, err := client.Submit(ctx, nil, grpc.WaitForReady(true)); status.Code(err) != codes.PermissionDenied {
				t.Fatal(err)
			}
		}
		var heap runtime.MemStats
		runtime.GC()
		runtime.GC() // the first only ages what is pooled
		runtime.ReadMemStats(&heap)
		return int(heap.HeapObjects)
	}
	const calls = 3000
	before := objectsAfter(1)
	if kept := objectsAfter(calls) - before; kept >= calls {
		t.Errorf("%d refused calls left %d objects", calls, kept)
	}
}

func TestStoppingDoesNotWaitForAStrangersHandshake(t *testing.T) {
	c := nodetest.New(t, nil)
	server, stopped := c.Self("replica-0"), make(chan error)
	serving, stop := context.WithCancel(t.Context())
	go func() { stopped <- server.RPC.Serve(serving, server.RPC.Server()) }()
	var conn net.Conn
	nodetest.Eventually(t, "the server to listen", func() bool {
		conn, _ = net.Dial("tcp", server.Node().Addr)
		return conn != nil
	})
	defer conn.Close()

	var took time.Duration
	tls.Client(conn, &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(tls.ConnectionState) error {
		began := time.Now()
		stop()
		<-stopped
		took = time.Since(began)
		return nil
	}}).Handshake()
	if took == 0 || took > 12*time.Second { // a handshake may take 15
		t.Errorf("it took %v", took)
	}
}

func TestAStreamIsOnlyForTheRolesOfItsMethod(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, ctx := serveSubmit(t)
		call, err := pb.NewReplicaClient(c.Self("tap-0").RPC.Dial("replica-0")).Bundle(ctx, nil, grpc.WaitForReady(true))
		if err == nil {
			_, err = call.Recv()
		}
		if status.Code(err) != codes.PermissionDenied {
			t.Fatal(err)
		}
	})
}
