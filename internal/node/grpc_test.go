package node_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/node/nodetest"
	pb "github.com/tapseal/tapseal/proto/replicapb"
)

// serveSubmit starts a server that lets vaults call Submit, and answers that it is unimplemented.
func serveSubmit(t *testing.T) (*nodetest.Cluster, context.Context) {
	c := nodetest.New(t, nil)
	server := c.Self("replica-0")
	srv := server.Server(node.Access{pb.Replica_Submit_FullMethodName: {audit.Vault}})
	pb.RegisterReplicaServer(srv, pb.UnimplementedReplicaServer{})
	go server.Serve(t.Context(), srv)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return c, ctx
}

func TestAWrongRoleIsRefusedBeforeItsMessageIsRead(t *testing.T) {
	c, ctx := serveSubmit(t)
	call, err := c.Self("gateway-0").Dial("replica-0").NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, pb.Replica_Submit_FullMethodName, grpc.WaitForReady(true))
	if err == nil {
		err = call.RecvMsg(new(pb.Results))
	}
	if status.Code(err) != codes.PermissionDenied {
		t.Fatal(err)
	}
}

func TestAMessageOfMillionsOfFieldsIsNotDecoded(t *testing.T) {
	c, ctx := serveSubmit(t)
	client := pb.NewReplicaClient(c.Self("vault-0").Dial("replica-0"))
	for want, blobs := range map[codes.Code][][]byte{
		codes.Internal:      make([][]byte, 2<<20),
		codes.Unimplemented: {make([]byte, 4<<20)},
	} {
		if _, err := client.Submit(ctx, &pb.Submission{Blobs: blobs}, grpc.WaitForReady(true)); status.Code(err) != want {
			t.Errorf("%d blobs: %v", len(blobs), err)
		}
	}
}
