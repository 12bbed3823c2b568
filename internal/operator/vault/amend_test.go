package vault_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// Four of nine vaults leave the accord while a gateway has a segment open on them. They keep running, and neither they
// nor the gateway are told. Five shards cannot be read, so the gateway must confirm no write.
func TestAGatewayThatMissedAmendmentsConfirmsNothingThatCannotBeRead(t *testing.T) {
	move := func(n *wire.Node) { n.Addr = strings.Replace(n.Addr, ":", ":1", 1) }
	for name, change := range map[string]func(*wire.Node){
		"replaced": func(n *wire.Node) { n.Name += "-new"; n.Key[0]++; move(n) },
		"moved":    move,
	} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				ring := vaulttest.Start(t, 9)
				l := ring.Link(ring.Client(), 1)
				number, _ := l.Ask([]byte("hello"))
				confirm(t, l.Send(l.Piece(number, "before", wire.Open)))
				for i := range 4 {
					ring.Amend(editNode(fmt.Sprint("vault-", i), change))
				}
				ring.Tell(4, 5, 6, 7, 8)
				if err := l.Send(l.Piece(number, " and after", wire.Stop)).Wait(t.Context()); !errors.Is(err, retention.ErrTooFewVaults) {
					t.Errorf("a write that only five vaults of the accord can hold gave %v", err)
				}
			})
		})
	}
}

// The gateway hears of the amendment only from the vaults, in the middle of its writes.
func TestRetiringAVaultFailsNoWrite(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 10)
		l := ring.Link(ring.Client(), 1)
		chat(t, l, 1, 50, 4000)
		ring.Amend(func(terms *wire.Terms) {
			terms.Nodes = slices.DeleteFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == "vault-9" })
		})
		var telling sync.WaitGroup
		telling.Go(func() { ring.Tell(0, 1, 2, 3, 4, 5, 6, 7, 8) })
		chat(t, l, 2, 200, 4000)
		telling.Wait()
		ring.Stop(9)
		mustOpen(t, ring, l.Draws)
	})
}

func editNode(name string, edit func(*wire.Node)) func(*wire.Terms) {
	return func(terms *wire.Terms) {
		edit(&terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == name })])
	}
}
