package cheats

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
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
