package rpc_test

import (
	"net"
	"sync/atomic"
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

// A mute answers no call, and says when one has ended.
type mute struct {
	pb.UnimplementedReplicaServer
	ended chan struct{}
}

func (m mute) Bundle(_ *pb.Epoch, out grpc.ServerStreamingServer[pb.Data]) error {
	<-out.Context().Done()
	m.ended <- struct{}{}
	return nil
}

func TestAGRPCConnectionIsClosedIfItIsSilentButNotIfItIsIdle(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, ended := nodetest.New(t, nil), make(chan struct{}, 2)
		server := c.Self("replica-0")
		l, err := server.Machine.Listen(server.Node().Addr)
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		host, _, _ := net.SplitHostPort(server.Node().Addr)
		server.RPC.Bind = host + ":6999"
		srv := server.RPC.Server(rpc.Access{pb.Replica_Bundle_FullMethodName: {wire.Checker}})
		pb.RegisterReplicaServer(srv, mute{ended: ended})
		go server.RPC.Serve(t.Context(), srv)
		var shut atomic.Bool
		go relay(server.Machine, l, server.RPC.Bind, &shut)

		call, err := pb.NewReplicaClient(c.Self("checker-0").RPC.Dial("replica-0")).Bundle(t.Context(), new(pb.Epoch), grpc.WaitForReady(true))
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			if _, err := call.Recv(); status.Code(err) == codes.Unavailable {
				ended <- struct{}{}
			}
		}()
		time.Sleep(time.Minute)
		if len(ended) > 0 {
			t.Fatal("an idle connection was closed")
		}
		shut.Store(true)
		time.Sleep(17 * time.Second)
		if len(ended) != 2 {
			t.Errorf("%d of its two ends have given a silent connection up", len(ended))
		}
	})
}
