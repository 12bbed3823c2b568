package rpc_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func answersCalls(t *testing.T, caller, server *node.Self) bool {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	conn := caller.RPC.DialNew(server.Name)
	defer conn.Close()
	for ctx.Err() == nil {
		if _, err := grpc_health_v1.NewHealthClient(conn).Check(ctx, new(grpc_health_v1.HealthCheckRequest)); err == nil {
			return true
		}
		time.Sleep(50 * time.Millisecond)
	}
	return false
}

func TestNodesOfTwoAccordsWithTheSameKeysRefuseEachOther(t *testing.T) {
	for _, path := range [][2]string{{"vault-0", "vault-1"}, {"replica-0", "replica-1"}, {"vault-0", "tap-0"}, {"office-0", "replica-0"}, {"checker-0", "replica-0"}} {
		t.Run(path[0]+" calls "+path[1], func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := nodetest.New(t, nodetest.Counts{wire.Vault: 2})
				server, late := c.Successor().Self(path[1]), c.Self(path[0])
				serveCount(t, server)
				if answersCalls(t, late, server) {
					t.Error("a call was answered across the accords")
				}
				for _, err := range []error{late.RPC.Incompatible(server.Name), server.RPC.Incompatible(late.Name)} {
					if !errors.Is(err, rpc.ErrOtherAccord) {
						t.Errorf("one end explains the refusal with: %v", err)
					}
				}
				if !answersCalls(t, c.Successor().Self(path[0]), server) || server.RPC.Incompatible(late.Name) != nil {
					t.Error("the caller is still refused once it has switched")
				}
			})
		})
	}
}

func TestAReplayerOfAnotherAccordIsRefused(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		checker, late := c.Successor().Self("checker-0"), c.Replayer("checker-0")
		serveCount(t, checker)
		answersCalls(t, late, checker)
		if !errors.Is(checker.RPC.Incompatible("checker-0"), rpc.ErrOtherAccord) {
			t.Error("the checker admitted it")
		}
		if late.RPC.LearnAmendments(t.Context()) {
			t.Error("it took the checker's word that it has every amendment")
		}
	})
}

func TestAVaultWithOtherTermsKeepsNoGatewayUnready(t *testing.T) {
	fewerSamples := func(t *wire.Terms) { t.Policy.Samples-- }
	for name, test := range map[string]struct {
		successor  bool
		amendments int
		wait       time.Duration
	}{
		"of another accord":                {successor: true, amendments: 2},
		"with as many amendments":          {amendments: 1},
		"with more, once it is not called": {amendments: 2, wait: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := nodetest.New(t, nil)
				other := new(*c)
				if test.successor {
					other = c.Successor()
				}
				c.Amend(moreSamples)
				for range test.amendments {
					other.Amend(fewerSamples)
				}
				gateway := c.Self("gateway-0")
				gateway.SetReady(func() error { return nil })
				serveCount(t, other.Self("vault-0"))
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if s, err := gateway.RPC.Stream(ctx, "vault-0", streamMethod); err == nil && askCount(s) >= 0 {
					t.Error("the vault answered")
				}
				time.Sleep(test.wait)
				if err := gateway.Ready(); err != nil {
					t.Error(err)
				}
			})
		})
	}
}
