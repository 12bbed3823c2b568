package vault_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/proto/vaultpb"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// Four vaults hang in the middle of a connection's segments, and lose what they are sent. The later blocks of those
// segments are left with five shards, so they can be confirmed and read only through their twins.
func TestNeighboursThatHangStallNoWriteOnAWideRing(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const vaults = 18
		ring := vaulttest.Start(t, vaults)
		ring.Hedge = true
		gateway, die := context.WithCancel(t.Context())
		defer die()
		l := ring.Link(ring.ClientUntil(gateway), 1)
		chat(t, l, 1, 5, 4000)
		var neighbours []int
		nodetest.Eventually(t, "four vaults in a row to have shards", func() bool {
			return slices.ContainsFunc(ring.All(), func(i int) bool {
				neighbours = []int{i, (i + 1) % vaults, (i + 2) % vaults, (i + 3) % vaults}
				return !slices.ContainsFunc(neighbours, func(i int) bool { return ring.Metric(i, "bytes") == 0 })
			})
		})

		var hanging sync.WaitGroup
		ring.Stop(neighbours...)
		for _, i := range neighbours {
			self, s := ring.Self(fmt.Sprint("vault-", i)), new(stuck)
			srv := self.RPC.Server(rpc.Access{vaultpb.Vault_Write_FullMethodName: {wire.Gateway}})
			vaultpb.RegisterVaultServer(srv, s)
			hanging.Go(func() { _ = self.RPC.Serve(gateway, srv) })
			nodetest.Eventually(t, "the stand-in to greet", s.greeted.Load)
		}
		ring.AwaitGreetings()
		large, ahead := l.Ask(noise(600_000))
		chat(t, l, 2, 20, 4000)
		confirm(t, ahead)
		confirm(t, l.Send(l.Piece(large, "long", wire.Stop)))

		die()
		hanging.Wait()
		ring.Restart(neighbours...)
		ring.Stop((neighbours[0] + vaults/2) % vaults) // a confirmed write can lose one more
		mustOpen(t, ring, l.Draws)
	})
}
