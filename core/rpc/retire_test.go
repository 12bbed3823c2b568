package rpc_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestARetiredTapIsAdmittedOnlyUntilItsEpochIsSealedOrItsKeyIsReplaced(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const from = 5
		for _, ending := range []string{"sealed", "replaced"} {
			c := nodetest.New(t, nodetest.Counts{wire.Tap: 2})
			server, tap := c.Self("replica-0"), c.Self("tap-1")
			desc := grpc.StreamDesc{StreamName: "Echo", ClientStreams: true, ServerStreams: true, Handler: func(_ any, s grpc.ServerStream) error {
				for m := new(emptypb.Empty); s.RecvMsg(m) == nil; {
					s.SendMsg(m)
				}
				return nil
			}}
			srv := server.RPC.Server(rpc.Access{"/test/Echo": {wire.Tap}})
			srv.RegisterService(&grpc.ServiceDesc{ServiceName: "test", Streams: []grpc.StreamDesc{desc}}, nil)
			go server.RPC.Serve(t.Context(), srv)
			open := func() (works func() bool) {
				ctx, cancel := context.WithCancel(t.Context())
				defer time.AfterFunc(5*time.Second, cancel).Stop()
				stream, err := tap.RPC.Stream(ctx, "replica-0", "/test/Echo")
				return func() bool { return err == nil && echoes(stream) }
			}
			amend := func(nodes []wire.Node) {
				a := server.Accord()
				number := uint64(len(a.Amendments()))
				m := &wire.Amendment{Number: number + 1, From: from + number, Terms: *a.Latest()}
				m.Terms.Nodes = nodes
				m.Agree(a, c.Secrets[accord.OperatorName].SigningKey())
				c.Sign(m, "office-0")
				if _, err := server.Adopt(append(a.Amendments(), *m)); err != nil {
					t.Fatal(err)
				}
			}
			others := slices.DeleteFunc(slices.Clone(c.Accord.Own().Nodes), func(n wire.Node) bool { return n.Name == tap.Name })
			amend(others)
			if open()() {
				t.Error("a node that does not know the epoch admits a retired key")
			}
			server.Advance(wire.Progress{Sealed: from - 1})
			works := open()
			if !works() {
				t.Fatal("the tap cannot finish its answers in the stated epoch")
			}

			if ending == "sealed" {
				server.Advance(wire.Progress{Sealed: from})
				server.Advance(wire.Progress{}) // a stale answer must not let it in again
			} else {
				again := tap.Node()
				again.Key = wire.Key{1}
				amend(append(slices.Clip(others), again))
			}
			nodetest.Eventually(t, "the open stream to be cut", func() bool { return !works() })
			if server.Admits(tap.Name) != (ending == "replaced") || ending == "sealed" && open()() {
				t.Errorf("%s: the retired key is still admitted", ending)
			}
		}
	})
}
