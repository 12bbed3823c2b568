package overload

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

// The vaults' disks are slow, and one link's clients send several times what they can store.
func TestBusyVaultsStayInServiceAndSlowAdmission(t *testing.T) {
	for name, c := range map[string]struct{ size, rate int }{"large prompts": {80_000, 100}, "small prompts": {50_000, 170}} {
		t.Run(name, func(t *testing.T) { bubble.Test(t, func(t *testing.T) { floodTheVaults(t, c.size, c.rate) }) })
	}
}

func newPrompts(size int) func(n int) string {
	return func(n int) string {
		random, prompt := rand.New(rand.NewPCG(uint64(n), 0)), make([]byte, size)
		for i := range prompt {
			prompt[i] = 'a' + byte(random.IntN(26))
		}
		return bubble.Request(string(prompt), 2, true)
	}
}

func floodTheVaults(t *testing.T, size, rate int) {
	c := bubble.Start(t, "--taps=2", "--vaults=3", "--epoch=30s", "--samples=2")
	c.SlowWrites(500*time.Nanosecond, "vault")
	stopFlood := c.StartLoad(bubble.Load{Rate: float64(rate), To: []string{"tap-0"}, Body: newPrompts(size)})
	stopOther := c.StartLoad(bubble.Load{Rate: 2, To: []string{"tap-1"}})
	time.Sleep(6 * time.Second)
	other, flood := stopOther(), stopFlood()
	c.MendDisk("vault")

	statuses := map[int]int{}
	for _, a := range flood {
		statuses[a.Status]++
	}
	if len(statuses) != 2 || statuses[http.StatusOK] == 0 || statuses[http.StatusTooManyRequests] == 0 {
		t.Errorf("the flood got these statuses: %v", statuses)
	}
	if failed := other.Failed(); len(failed) > 0 {
		t.Errorf("%d requests on the other link failed, the first with status %d", len(failed), failed[0].Status)
	}
	c.WantClean()
}

func TestSlowSyncsAloneRefuseNobody(t *testing.T) {
	for name, load := range map[string]bubble.Load{"chats": {Rate: 150}, "large prompts": {Rate: 30, Body: newPrompts(80_000)}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=30s", "--samples=2")
				c.SlowDisk(400*time.Millisecond, "vault")
				stop := c.StartLoad(load)
				time.Sleep(8 * time.Second)
				if failed := stop().Failed(); len(failed) > 0 {
					t.Errorf("%d requests failed, the first with status %d", len(failed), failed[0].Status)
				}
				c.MendDisk("vault")
			})
		})
	}
}
