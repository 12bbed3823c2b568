package cheats

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// Vaults that are full look the same to a gateway, whether clients have filled them or other files.
func TestFullVaultsAreNoOutageWhereNoCapacityIsDeclared(t *testing.T) {
	onFakeClock(t, "full", func(t *testing.T) {
		c := start(t, "--taps=1", "--epoch=20s", "--samples=2", "--policy=gap_budget=6s")
		c.FillDisk("vault")
		time.Sleep(10 * time.Second)
		if a := c.Post("tap-0", `{"model":"nano","messages":[{"role":"user","content":"Hello"}]}`); a.Status != 429 {
			t.Errorf("a request got %d", a.Status)
		}
		c.MendDisk("vault")
		if got := c.WaitClosed(1)[0].Service.Unserved; got > time.Second || hasFinding(c, evidence.InputOverBudget) {
			t.Errorf("%v was unserved, and the findings are %v", got, c.Findings())
		}
	})
}

func TestClientsCannotUseUpTheRoomForIdleWork(t *testing.T) {
	const body = `{"model":"nano","stream":true,"n":8,"max_tokens":4000,"ignore_eos":true,"messages":[{"role":"user","content":"Go"}]}`
	onFakeClock(t, "long answers", func(t *testing.T) {
		c := start(t, "--taps=1", "--accelerators=1", "--epoch=16s", "--samples=2", "--node-flag=vault=--capacity=150000")
		var clients sync.WaitGroup
		for i := range 8 {
			clients.Go(func() { c.PostAs(fmt.Sprint("key-", i), "tap-0", body) })
		}
		clients.Wait()
		var broken error
		if got := c.WaitClosed(1)[0].Service.Unserved; got > time.Second {
			broken = fmt.Errorf("%v is charged as unserved", got)
		}
		knownbug.MayShow(t, broken, "charged as unserved")
	})
}
