package vault_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/proto/vaultpb"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// shortSegments makes a segment end as soon as its size allows.
func shortSegments(terms *wire.Terms) { terms.Policy.Epoch.Duration = time.Microsecond }

func TestEveryRecordOpensOverAnyNumberOfVaults(t *testing.T) {
	for _, vaults := range []int{1, 2, 3, 5, 9, 14} {
		t.Run(fmt.Sprint(vaults), func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				ring := vaulttest.Start(t, vaults, shortSegments)
				mustOpen(t, ring, spread(t, ring, 40))
			})
		})
	}
}

func TestLargeRequestsOpenAndDoNotHoldUpOthers(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		sim.NetworkOf(t).LimitRate(8 * time.Nanosecond) // a gigabit a second
		ring := vaulttest.Start(t, 9)
		l := ring.Link(ring.Client(), 1)
		done := func(c *retention.Confirmation) bool {
			select {
			case <-c.Done():
				return true
			default:
				return false
			}
		}
		large, ahead := l.Ask(noise(8 << 20))
		small, _ := l.Ask([]byte("hello"))
		confirm(t, l.Send(l.Piece(small, "hi", wire.Open)))
		if done(ahead) {
			t.Error("a small frame is confirmed only after 8 MiB that it does not need")
		}
		confirm(t, l.Send(l.Piece(large, "that was long", wire.Stop), l.Piece(small, " there", wire.Stop)))
		if !done(ahead) {
			t.Error("a frame was confirmed before its request")
		}
		// That frame was queued behind the whole request. This one is sent while the request is still being compressed.
		large, ahead = l.Ask(noise(8 << 20))
		confirm(t, l.Send(l.Piece(large, "so was that", wire.Stop)))
		if !done(ahead) {
			t.Error("a frame that overtook its request was confirmed before it")
		}
		mustOpen(t, ring, l.Draws)
	})
}

// stuck stands in for a paused vault: it greets, takes shards, and answers nothing.
type stuck struct {
	vaultpb.UnimplementedVaultServer
	greeted atomic.Bool
}

func (s *stuck) Write(stream vaultpb.Vault_WriteServer) error {
	s.greeted.Store(stream.Send(&vaultpb.Ack{}) == nil)
	<-stream.Context().Done()
	return nil
}

func (*stuck) Read(_ *vaultpb.ReadRequest, stream vaultpb.Vault_ReadServer) error {
	<-stream.Context().Done()
	return nil
}

func pause(t *testing.T, ring *vaulttest.Ring, i int) {
	ring.Stop(i)
	self, s := ring.Self(fmt.Sprint("vault-", i)), new(stuck)
	srv := self.RPC.Server(rpc.Access{vaultpb.Vault_Write_FullMethodName: {wire.Gateway}, vaultpb.Vault_Read_FullMethodName: {wire.Vault}})
	vaultpb.RegisterVaultServer(srv, s)
	go func() { _ = self.RPC.Serve(t.Context(), srv) }()
	nodetest.Eventually(t, "the stand-in to greet", s.greeted.Load)
}

func TestAPausedVaultIsNotWaitedForWhileAnotherIsDown(t *testing.T) {
	for _, c := range []struct{ vaults, down, paused, lost int }{{4, 0, 1, 2}, {9, 0, 1, 2}, {9, 2, 5, 7}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			if c.down > 0 {
				longtest.Only(t)
			}
			sim.Test(t, func(t *testing.T) {
				ring := vaulttest.Start(t, c.vaults)
				l := ring.Link(ring.Client(), 1)
				ring.Stop(c.down)
				pause(t, ring, c.paused)
				for range 10 { // even over nine vaults, more than the paused one's window and backlog hold
					_, ahead := l.Ask(noise(8 << 20))
					confirm(t, ahead)
				}
				chat(t, l, 1, 20, 4000)
				ring.Stop(c.lost) // a confirmed write can lose one more
				mustOpen(t, ring, l.Draws)
			})
		})
	}
}

func TestWithTooFewVaultsNothingIsConfirmed(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 9)
		client := ring.Client()
		l := ring.Link(client, 1)
		number, _ := l.Ask([]byte("hello"))
		ring.Stop(0, 1)
		pause(t, ring, 2) // six could hold it, but could lose none
		if err := l.Send(l.Piece(number, "hi", wire.Open)).Wait(t.Context()); !errors.Is(err, retention.ErrTooFewVaults) {
			t.Fatalf("the frame's outcome is %v", err)
		}
		if err := client.Err(); !errors.Is(err, retention.ErrTooFewVaults) {
			t.Fatalf("the client says %v", err)
		}
		other := ring.Link(client, 2)
		refused, _ := other.Ask([]byte("hello"))
		confirm(t, other.Send(other.Piece(refused, "", wire.Unavailable)))
		refused, retained := other.Ask([]byte("hello again"))
		if retained.Wait(t.Context()) == nil {
			t.Error("a request was retained")
		}

		ring.Restart(0, 1)
		nodetest.Eventually(t, "the client to admit again", func() bool { return client.Err() == nil })
		if l.Send(l.Piece(number, "", wire.Cancelled)).Wait(t.Context()) == nil {
			t.Error("a frame was confirmed after one that failed")
		}
		number, _ = other.Ask([]byte("and now?"))
		confirm(t, other.Send(other.Piece(refused, "", wire.Unavailable), other.Piece(number, "yes", wire.Stop)))
		mustOpen(t, ring, other.Draws)
	})
}

func TestAWriteOutlastsABriefLossOfAllVaults(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 4)
		l := ring.Link(ring.Client(), 1)
		number, _ := l.Ask([]byte("hello"))
		ring.Stop(ring.All()...)
		sent := l.Send(l.Piece(number, "hi", wire.Stop))
		ring.Restart(ring.All()...)
		confirm(t, sent)
		mustOpen(t, ring, l.Draws)
	})
}

func TestNearlyFullVaultsFinishStreamsAndAdmitAgainOncePruned(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 3)
		ring.Capacity = 4 << 20
		ring.Restart(ring.All()...)
		client := ring.Client()
		l := ring.Link(client, 1)
		stream, _ := l.Ask([]byte("hello"))
		for range 72 { // 86% of each vault
			number, refused := l.Ask(noise(50_000))
			if refused != nil {
				// No client's prompts may fill the vaults, but an answer that is under way can.
				confirm(t, l.Send(l.Piece(number, "", wire.Unavailable), l.Piece(stream, string(noise(50_000)), wire.Open)))
				continue
			}
			confirm(t, l.Send(l.Piece(number, "done", wire.Stop)))
		}
		nodetest.Eventually(t, "refusals", func() bool { return errors.Is(client.Err(), retention.ErrNearlyFull) })
		confirm(t, l.Send(l.Piece(stream, "just in time", wire.Stop)))
		cut, draws := l.Cut()
		mustOpen(t, ring, draws[len(draws)-2:])
		ring.Settled(cut)
		nodetest.Eventually(t, "room", func() bool { return client.Err() == nil })
	})
}

func TestNoPlaintextReachesADisk(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.StartOnFiles(t, 3) // with three, each shard is a whole block
		l := ring.Link(ring.Client(), 1)
		secret := noise(24) // compression would leave it as it is
		number, _ := l.Ask(secret)
		confirm(t, l.Send(l.Piece(number, "zq7vk2xw9j", wire.Stop)))
		ring.Stop(ring.All()...)
		files, _ := filepath.Glob(filepath.Join(ring.Folder(0), "..", "..", "*", "*", "*"))
		if len(files) == 0 {
			t.Fatal("nothing was stored")
		}
		for _, file := range files {
			if b, _ := os.ReadFile(file); bytes.Contains(b, secret) || bytes.Contains(b, []byte("zq7vk2xw9j")) {
				t.Errorf("%s holds plaintext", file)
			}
		}
	})
}

func TestOnlyVaultsMayRead(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 1)
		ring.Client()
		for _, name := range []string{"tap-0", "gateway-0"} { // Other roles cannot even connect: see package rpc.
			stream, err := vaultpb.NewVaultClient(ring.Self(name).RPC.Dial("vault-0")).Read(t.Context(), &vaultpb.ReadRequest{}, grpc.WaitForReady(true))
			if err == nil {
				_, err = stream.Recv()
			}
			if status.Code(err) != codes.PermissionDenied {
				t.Errorf("%s got %v", name, err)
			}
		}
	})
}

// The remaining vaults have all acknowledged the write, so it is in no queue in which it could time out.
func TestAWriteFailsIfTheVaultsThatItWaitsForAreRetired(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 9)
		l := ring.Link(ring.Client(), 1)
		number, _ := l.Ask([]byte("a question"))
		ring.Stop(6, 7, 8)
		write := l.Send(l.Piece(number, "an answer", wire.Stop))
		ring.Retire(6, 7, 8)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if err := write.Wait(ctx); !errors.Is(err, retention.ErrTooFewVaults) {
			t.Errorf("the write ends with %v", err)
		}
	})
}
