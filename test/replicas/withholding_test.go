package replicas

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestASourceThatWithholdsWhatItListsKeepsNoCrashedReplicaOut(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--epoch=1m")
		liar, invented := c.Node("replica-1"), bytes.Repeat([]byte{1}, 32)
		lie := func(
			ctx context.Context, method string, in, out any, conn *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption,
		) error {
			err := call(ctx, method, in, out, conn, o...)
			isLiar := strings.HasSuffix(conn.Target(), liar.Name) || strings.HasSuffix(conn.Target(), liar.Addr)
			if a, ok := out.(*lanepb.Answer); ok && isLiar && in.(*lanepb.Question).GetListBlobs() != nil {
				a.Data = invented
			} else if ok && isLiar {
				a.BlobSummaries = append(a.BlobSummaries, &lanepb.BlobSummary{Epoch: 1, Sum: invented})
			}
			return err
		}
		c.SetHooks("replica-0", rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(lie)}})
		c.Restart("replica-0")
		if !bubble.Within(15*time.Second, func() bool { return c.Ready("replica-0") == nil }) {
			t.Error(c.Ready("replica-0"))
		}
	})
}
