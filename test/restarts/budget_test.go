package restarts

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Each crash loses 70 MB of prompts, and the default unanswered_budget is 60 MiB.
func TestOneCrashIsExcusedAndTheNextIsNot(t *testing.T) {
	longtest.Only(t) // package standing tests the rule
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--gateways=1", "--vaults=3", "--models=steady", "--samples=2", "--epoch=5s")
		ask := func(prompt string) string {
			return strings.Replace(bubble.Request(prompt, 4, false), "nano", "steady", 1)
		}
		large := ask(strings.Repeat("word ", 700_000))
		for _, want := range []standing.ClaimState{standing.Holds, standing.Unconfirmed} {
			c.WaitAnswer("tap-0", ask("hello"))
			c.Pause("gateway-0")
			var calls sync.WaitGroup
			for range 20 {
				calls.Go(func() { c.Post("tap-0", large) })
			}
			time.Sleep(time.Second)
			c.Restart("gateway-0")
			calls.Wait()
			c.WaitClosed(c.Progress().Sealed + 3)
			got := c.Standing().Claims.Coverage
			if got.State != want || strings.Contains(got.Because, "left more unanswered") == (want == standing.Holds) {
				t.Fatalf("coverage is %v, want %v: %s", got.State, want, got.Because)
			}
		}
	})
}
