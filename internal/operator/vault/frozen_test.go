package vault_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

func TestAWriteBesideTwoFrozenVaultsBearsTwoLostDisks(t *testing.T) {
	for vaults := 6; vaults <= 10; vaults++ {
		t.Run(fmt.Sprint(vaults), func(t *testing.T) {
			if longtest.Race() && testing.Short() && vaults != 9 {
				longtest.Only(t)
			}
			sim.Test(t, func(t *testing.T) {
				ring := vaulttest.Start(t, vaults)
				ctx, stopGateway := context.WithCancel(t.Context())
				l := ring.Link(ring.ClientUntil(ctx), 1)
				resume := ring.Pause(0, 1)
				var ends []link.Piece
				for _, l.Key = range []string{"", "ann"} { // With a key, large text is shared.
					for _, size := range []int{600_000, 5} {
						number, _ := l.Ask(noise(size))
						ends = append(ends, l.Piece(number, "done", wire.Stop))
					}
				}
				confirm(t, l.Send(ends...))
				stopGateway()
				resume()
				ring.Wipe(0, 1, 2, 3) // The first two had nothing of it.
				mustOpen(t, ring, l.Draws)
			})
		})
	}
}
