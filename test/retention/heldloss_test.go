package retention

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestALossOfAuditedTextStopsNoServiceThoughTheTapRestarts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--epoch=1s", "--samples=2", "--policy=hold=100", "--policy=probe=1000h")
		c.AllowHalt()
		c.Chat(4)
		c.WaitClosed(c.Progress().Published + 2)
		four := []string{vault(0), vault(1), vault(2), vault(3)}
		c.Kill("tap-0")
		c.Wipe(four...)
		c.Restart(append(four, "tap-0")...)
		time.Sleep(5 * time.Second)
		if a := c.Post("tap-0", bubble.Request("anyone there?", 10, false)); a.Status != http.StatusOK {
			t.Errorf("a request got %d: %s", a.Status, a.Response)
		}
	})
}

// The old disks then come back together, and hide all that their stand-ins had stored.
func TestALossOfAuditedTextStopsNoServiceWhileOneDiskIsLeft(t *testing.T) {
	for _, lost := range []int{5, 8} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			if longtest.Race() && testing.Short() {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=1", "--epoch=1s", "--samples=8", "--policy=hold=100", "--policy=probe=1000h")
				c.AllowHalt()
				c.Chat(4)
				c.WaitClosed(c.Progress().Published + 2)
				gone := c.Names("vault")[:lost]
				restore := backUp(c, gone...)
				c.Wipe(gone...)
				c.Restart(gone...)
				time.Sleep(5 * time.Second)
				a := c.Post("tap-0", bubble.Request("anyone there?", 10, false))
				if !a.Whole() {
					t.Fatalf("a request got %d: %s", a.Status, a.Response)
				}
				restore()
				c.Restart(gone...)
				c.WantClean()
				c.WantSealed(a)
			})
		})
	}
}
