package vault_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// A block can be read only with the earlier blocks of its segment.
func TestWhatIsConfirmedAfterALossDoesNotDependOnWhatWasLost(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 9)
		l := ring.Link(ring.Client(), 1)
		answer := func() {
			t.Helper()
			number, _ := l.Ask([]byte("question"))
			if err := l.Send(l.Piece(number, "answer", wire.Stop)).Wait(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		answer()
		time.Sleep(10 * time.Millisecond) // for the slowest vaults
		l.Cut()
		began := time.Now()
		ring.Wipe(ring.All()...)
		ring.Restart(ring.All()...)
		time.Sleep(10 * time.Millisecond) // for the gateway to notice
		ring.AwaitGreetings()
		if time.Since(began) > time.Second {
			t.Fatal("the segment has ended for being idle")
		}
		answer()
		if err := ring.Open(l.Draws...); err != nil {
			t.Error(err)
		}
	})
}
