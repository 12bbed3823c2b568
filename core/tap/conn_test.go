package tap

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

type talkativeGateway struct{ linkpb.UnimplementedLinkServer }

func (talkativeGateway) Connect(linkpb.Link_ConnectServer) error {
	return status.Error(codes.Internal, "PLAINTEXT")
}

// The log says why a connection ended, with the error that receive returns. The tap's other tests are in test/link.
func TestTheOperatorsLastWordsAreNotForTheLog(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		cluster := nodetest.New(t, nil)
		gateway := cluster.Self("gateway-0")
		srv := gateway.RPC.Server(rpc.Access{linkpb.Link_Connect_FullMethodName: {wire.Tap}})
		linkpb.RegisterLinkServer(srv, talkativeGateway{})
		ctx, stop := context.WithCancel(t.Context())
		done := make(chan error)
		go func() { done <- gateway.RPC.Serve(ctx, srv) }()
		defer func() { stop(); <-done }()

		stream, err := cluster.Self("tap-0").RPC.Stream(ctx, "gateway-0", linkpb.Link_Connect_FullMethodName)
		if err != nil {
			t.Fatal(err)
		}
		c, ended := &conn{session: new(session), stream: stream}, []error(nil)
		c.drop, c.pending = func(err error) { ended = append(ended, err) }, make(chan struct{}, 1)
		c.drop(c.receive(t.Context()))
		for len(ended) == 1 { // until a write has failed too
			c.wake()
			sending, stop := context.WithTimeout(ctx, time.Second)
			c.sendWaiting(sending)
			stop()
		}
		for _, err := range ended {
			if err == nil || strings.Contains(err.Error(), "PLAINTEXT") {
				t.Errorf("the connection ended with %v", err)
			}
		}
	})
}

func TestAConnectionThatTheQuotaHeldUpIsNotLostByTheOperator(t *testing.T) {
	self := nodetest.New(t, nil).Self("tap-0")
	for held, want := range map[time.Time]wire.Party{{}: wire.ByOperator, time.Now(): wire.ByTap} {
		s, dropped := &session{tap: &tap{self: self}}, false
		s.behind = held
		c := &conn{session: s, open: map[uint64]*exchange{}, drop: func(error) { dropped = true }}
		c.backlog.Usual = &s.usualWait
		old := &exchange{call: new(api.Call), admitted: time.Now().Add(-self.Accord().Limits().MaxAge.Duration - 2*wire.CancelTime)}
		young := &exchange{call: new(api.Call), admitted: time.Now()}
		c.begin(old, new(link.Exchange))
		c.begin(young, new(link.Exchange))
		s.expire()
		if got := c.end(young, wire.Disconnected, wire.Nonce{}, wire.Hash{}).Finish; !dropped || got.By() != want {
			t.Errorf("dropped: %t; the other exchange ends as %v, want one by the %v", dropped, got, want)
		}
	}
}

func TestAGatewayThatKeepsHangingUpIsLoggedOnce(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		cluster := nodetest.New(t, nil)
		gateway, self := cluster.Self("gateway-0"), cluster.Self("tap-0")
		amended := *cluster.Accord.Latest()
		amended.Nodes = slices.Clone(amended.Nodes)
		amended.Nodes[slices.IndexFunc(amended.Nodes, func(n wire.Node) bool { return n.Name == self.Name })].Key = wire.Key{1}
		withoutTheTap, err := wire.NewAccord(amended)
		if err != nil {
			t.Fatal(err)
		}
		gateway.SetAccord(withoutTheTap)
		srv := gateway.RPC.Server(rpc.Access{linkpb.Link_Connect_FullMethodName: {wire.Tap}})
		linkpb.RegisterLinkServer(srv, talkativeGateway{})
		var serving sync.WaitGroup
		serving.Go(func() { gateway.RPC.Serve(t.Context(), srv) })
		t.Cleanup(serving.Wait)

		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		self.Log = slog.New(slog.NewTextHandler(log, nil))
		ctx, stop := context.WithCancel(t.Context())
		s := (&tap{self: self}).newSession(ctx, quorum.VouchedLane{ID: wire.LaneID{Tap: self.Name, Number: 1}})
		nodetest.Eventually(t, "three connections to end", func() bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.lastConn > 3
		})
		stop()
		s.connections.Wait()
		logged, _ := os.ReadFile(log.Name())
		if got := string(logged); strings.Count(got, "gateway=") != 1 || !strings.Contains(got, "may lack this tap's key") {
			t.Errorf("the log is:\n%s", got)
		}
	})
}
