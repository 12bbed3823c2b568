package followups

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/test/bubble"
)

// A failingStream cannot ask for one epoch.
type failingStream struct {
	grpc.ClientStream
	epoch *atomic.Uint64
}

func (s failingStream) SendMsg(m any) error {
	if asked, is := m.(*pb.Epoch); is && asked.Epoch == s.epoch.Load() {
		return errors.New("that bundle cannot be read")
	}
	return s.ClientStream.SendMsg(m)
}

func TestOneUnreadableBundleStopsNoOtherFailureFromBeingFollowedUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--policy=hold=100", "--cheat=other-model")
		var unreadable atomic.Uint64
		fail := func(ctx context.Context, d *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer,
			options ...grpc.CallOption) (grpc.ClientStream, error) {
			s, err := open(ctx, d, conn, method, options...)
			return failingStream{s, &unreadable}, err
		}
		c.SetHooks("office-0", rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainStreamInterceptor(fail)}})
		c.Restart("office-0")
		open := c.Progress().Sealed + 2
		unreadable.Store(open)
		c.WaitSealed(open - 1)
		c.WaitAnswer("tap-0", bubble.Request("first", 20, false))
		c.WaitSealed(open)
		c.WaitAnswer("tap-1", bubble.Request("second", 20, false))
		bubble.Eventually(t, "the order", func() bool { return strings.Contains(c.Log("office-0"), "link=tap-1") })
	})
}
