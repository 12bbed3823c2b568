package retention

import (
	"net/http"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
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
