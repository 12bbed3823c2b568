package replicas

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// beforeCalls returns the hooks that run a function before each of a node's calls, which its error fails.
func beforeCalls(before func(ctx context.Context, method string) error) rpc.Hooks {
	return rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, in, out any, conn *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption,
	) error {
		if err := before(ctx, method); err != nil {
			return err
		}
		return call(ctx, method, in, out, conn, o...)
	})}}
}

func TestATapFollowsTheSealsThoughEachReadingIsSlow(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--vaults=3", "--epoch=4s", "--samples=1", "--policy=overdue=4s", "--policy=probe=1000h")
		c.SetHooks("tap-0", beforeCalls(func(ctx context.Context, method string) error {
			if method == replicapb.Replica_Status_FullMethodName || method == replicapb.Replica_Seal_FullMethodName {
				sleep.For(ctx, 1200*time.Millisecond)
			}
			return nil
		}))
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		for range 25 {
			c.Chat(1)
			time.Sleep(2 * time.Second)
		}
		if heard, sealed := c.Self("tap-0").Epoch(), c.Progress().Sealed; heard < sealed {
			t.Errorf("epoch %d is sealed, and the tap believes that %d is open", sealed, heard)
		}
	})
}

func TestSlowReplicasLeaveEachSlotToOneProposer(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--vaults=3", "--epoch=4s", "--policy=probe=1000h")
		var slow atomic.Bool
		var calls atomic.Int64
		for _, name := range c.Names("replica") {
			c.SetHooks(name, beforeCalls(func(ctx context.Context, method string) error {
				if strings.HasSuffix(method, "/Endorse") || strings.HasSuffix(method, "/Vote") {
					calls.Add(1)
				}
				if slow.Load() {
					sleep.For(ctx, 250*time.Millisecond)
				}
				return nil
			}))
		}
		c.Restart(c.Names()...)
		callsInEpochs := func(from, to uint64) int64 {
			c.WaitSealed(from)
			calls.Store(0)
			c.WaitSealed(to)
			return calls.Load()
		}
		usual := callsInEpochs(2, 5)
		slow.Store(true)
		if got := callsInEpochs(8, 11); got > usual*3/2 {
			t.Errorf("three epochs took %d calls for endorsements and ballots, and usually take %d", got, usual)
		}
	})
}

func TestAClientAddsLittleWorkForReplicasThatAreSlowOrFailing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--vaults=3")
		var calls, checks atomic.Int64
		var slow atomic.Bool
		office := c.As("office-0")
		office.RPC.Hooks = beforeCalls(func(ctx context.Context, method string) error {
			if method == replicapb.Replica_Status_FullMethodName {
				checks.Add(1)
				sleep.For(ctx, 2*time.Second)
			} else if slow.Load() {
				<-ctx.Done()
			} else {
				calls.Add(1)
			}
			return status.Error(codes.Unavailable, "overloaded")
		})
		client := ledger.New(office)
		if _, err := client.Links(t.Context()); err == nil || calls.Load() > 50 {
			t.Errorf("one call made %d attempts, and ended with %v", calls.Load(), err)
		}
		slow.Store(true)
		var calling sync.WaitGroup
		for range 30 {
			calling.Go(func() { client.Links(t.Context()) })
		}
		calling.Wait()
		if checks.Load() > 40 {
			t.Errorf("30 calls made %d checks of four replicas", checks.Load())
		}
	})
}

func TestEveryRequestIsServedThoughASlotTakesSeconds(t *testing.T) {
	longtest.Only(t)
	const ms = time.Millisecond
	for _, each := range []struct{ call, sync time.Duration }{{500 * ms, 0}, {0, 400 * ms}, {150 * ms, 200 * ms}} {
		t.Run(fmt.Sprintf("calls of %v, syncs of %v", each.call, each.sync), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.New(t, "--vaults=3", "--epoch=10s", "--samples=4", "--deadline=2m")
				var delay atomic.Int64
				for _, name := range c.Names("replica") {
					c.SetHooks(name, beforeCalls(func(ctx context.Context, _ string) error {
						sleep.For(ctx, time.Duration(delay.Load()))
						return nil
					}))
				}
				c.Restart(c.Names()...)
				c.WaitReady(c.Names()...)
				delay.Store(int64(each.call))
				c.SlowDisk(each.sync, "replica")
				refused := 0
				for range 100 {
					if a := c.Post("tap-0", bubble.Request("Question 0", 40, true)); a.Status == http.StatusServiceUnavailable {
						refused++
					} else if !a.Whole() {
						t.Fatalf("a request got status %d and %q", a.Status, a.Response)
					}
					time.Sleep(2 * time.Second)
				}
				c.WantClean()
				if refused > 0 {
					t.Errorf("%d requests of 100 were refused", refused)
				}
			})
		})
	}
}
