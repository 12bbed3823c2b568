package rpc_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func moreSamples(t *wire.Terms) { t.Policy.Samples++ }

func amendments(self *node.Self) int { return len(self.Accord().Amendments()) }

// serveCount has a node answer each message with the number of amendments that it had when it got that message.
func serveCount(t *testing.T, server *node.Self) {
	serveStream(t.Context(), server, func(s grpc.ServerStream) error {
		for {
			if err := s.RecvMsg(new(wrapperspb.Int64Value)); err != nil {
				return err
			}
			s.SendMsg(wrapperspb.Int64(int64(amendments(server))))
		}
	})
}

func dial(t *testing.T, from, to *node.Self) *rpc.Stream {
	t.Helper()
	s, err := from.RPC.Stream(t.Context(), to.Name, streamMethod)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// askCount makes one round trip to serveCount. It returns -1 if the stream has ended.
func askCount(s *rpc.Stream) int {
	count := wrapperspb.Int64(-1)
	s.Post(count)
	s.RecvMsg(count)
	return int(count.Value)
}

func TestNoMessageIsHandledUnderAnOlderAccordThanItsSenders(t *testing.T) {
	for _, path := range []struct{ caller, server, ahead string }{
		{"tap-0", "replica-0", "replica-0"},
		{"tap-0", "gateway-0", "tap-0"},
		{"gateway-0", "vault-0", "gateway-0"},
		{"gateway-0", "vault-0", "vault-0"},
	} {
		t.Run(path.caller+" calls "+path.server+", and "+path.ahead+" is ahead", func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := nodetest.New(t, nil)
				selves := map[string]*node.Self{path.caller: c.Self(path.caller), path.server: c.Self(path.server)}
				caller, server := selves[path.caller], selves[path.server]
				serveCount(t, server)
				c.Amend(moreSamples)
				selves[path.ahead].SetAccord(c.Amend(moreSamples))
				stream := dial(t, caller, server)
				for want := 2; want <= 4; want++ { // The first two came before the stream, and the others come while it is open.
					if got := askCount(stream); got != want || amendments(caller) != want {
						t.Fatalf("of %d amendments, the server had %d and the caller has %d", want, got, amendments(caller))
					}
					selves[path.ahead].SetAccord(c.Amend(moreSamples))
				}
			})
		})
	}
}

// The operator and the office may have signed an amendment that the ledger refused. And if a tap's state followed a
// gateway's, the operator could signal with it (P8).
func TestAmendmentsNeverFlowOutward(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		for _, path := range []struct{ server, ahead, behind string }{{"gateway-0", "gateway-0", "tap-0"}, {"replica-0", "tap-0", "replica-0"}} {
			c := nodetest.New(t, nil)
			selves := map[string]*node.Self{"tap-0": c.Self("tap-0"), path.server: c.Self(path.server)}
			selves[path.ahead].SetAccord(c.Amend(moreSamples))
			serveCount(t, selves[path.server])
			if askCount(dial(t, selves["tap-0"], selves[path.server])) < 0 {
				t.Errorf("the stream to %s ended", path.server)
			}
			if behind := selves[path.behind]; amendments(behind) > 0 || behind.RPC.Behind() != nil {
				t.Errorf("%s took the word of %s", path.behind, path.ahead)
			}
		}
	})
}

func TestANodeWithOtherAmendmentsGetsNoMessageAndIsNotReady(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		for extra := range 2 {
			c := nodetest.New(t, nil)
			tap, gateway, first := c.Self("tap-0"), c.Self("gateway-0"), c.Accord
			gateway.SetReady(func() error { return nil })
			gateway.SetAccord(c.Amend(func(t *wire.Terms) { t.Policy.Samples-- }))
			c.Accord = first
			for range 1 + extra {
				tap.SetAccord(c.Amend(moreSamples))
			}
			serveStream(t.Context(), gateway, func(s grpc.ServerStream) error {
				err := s.RecvMsg(new(wrapperspb.Int64Value))
				if err == nil {
					t.Error("the gateway got a message")
				}
				return err
			})
			askCount(dial(t, tap, gateway))
			nodetest.Eventually(t, "the gateway to say that it is behind", func() bool {
				err := gateway.Ready()
				return err != nil && strings.Contains(err.Error(), "behind the accord: tap-0")
			})

			gateway.SetAccord(tap.Accord())
			if err := gateway.Ready(); err != nil {
				t.Errorf("with the tap's accord, the gateway says: %v", err)
			}
		}
	})
}

// The node that is behind refuses the other's new key, and can reach nobody else. It takes itself to be ready.
func TestAStreamOpensThoughOneEndHasNotHeardOfTheOthersKey(t *testing.T) {
	for _, path := range []struct{ caller, server, rekeyed string }{
		{"tap-0", "gateway-0", "tap-0"},
		{"gateway-0", "vault-0", "gateway-0"},
		{"gateway-0", "vault-0", "vault-0"},
	} {
		t.Run(path.caller+" calls "+path.server+", and "+path.rekeyed+" has a new key", func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := nodetest.New(t, nil)
				selves := map[string]*node.Self{path.caller: c.Self(path.caller), path.server: c.Self(path.server)}
				c.Secrets[path.rekeyed] = nodetest.New(t, nil).Secrets[path.rekeyed]
				c.Amend(func(t *wire.Terms) {
					t.Nodes[slices.IndexFunc(t.Nodes, func(n wire.Node) bool { return n.Name == path.rekeyed })].Key = c.Secrets[path.rekeyed].Public()
				})
				selves[path.rekeyed] = c.Self(path.rekeyed)
				selves[path.server].SetReady(func() error { return nil })
				serveCount(t, selves[path.server])
				nodetest.Eventually(t, "a stream to open", func() bool { return askCount(dial(t, selves[path.caller], selves[path.server])) == 1 })
			})
		})
	}
}
