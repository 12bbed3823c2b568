package retention

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// bodyOf returns a request of exactly so many bytes, which hardly compresses.
func bodyOf(size int) string {
	return bubble.Request(string(gibberish(size-len(bubble.Request("", 4, true)))), 4, true)
}

func TestAnAmendmentRaisesMaxBodyOnARunningLink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startAgents(t, "--taps=1", "--vaults=3", "--policy=max_body=100000")
		c.Chat(1)
		wantRefused := func(size int, limit string) {
			t.Helper()
			a := c.Post("tap-0", bodyOf(size))
			if a.Status != http.StatusRequestEntityTooLarge || !strings.Contains(string(a.Response), limit) {
				t.Errorf("%d bytes got status %d: %s", size, a.Status, a.Response)
			}
		}
		c.WaitAnswer("tap-0", bodyOf(100_000))
		wantRefused(100_001, "100000 bytes")
		// Its opening is larger than any that the first terms allowed.
		const raised = 14 << 20
		c.WaitSealed(1 + c.Amend(func(terms *wire.Terms) { terms.Policy.MaxBody = raised }))
		answer := c.WaitAnswer("tap-0", bodyOf(raised))
		wantRefused(raised+1, "14680064 bytes")
		c.WantClean()
		c.WantSealed(answer)
		if _, err := c.TryAmend(func(terms *wire.Terms) { terms.Policy.MaxBody-- }); err == nil {
			t.Error("max_body was lowered")
		}
	})
}

func TestTheLargestBodiesOfSeveralEpochsAreOpenedAndMatch(t *testing.T) {
	longtest.Only(t)
	for name, perByte := range map[string]time.Duration{"a quick network": 0, "100 Mbit a second": 80 * time.Nanosecond} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startLongest(t, "--taps=2", "--vaults=3")
				c.WaitAnswer("tap-0", bodyOf(2<<20))
				c.LimitRate(perByte)
				answers := make([]bubble.Answer, 4)
				var clients sync.WaitGroup
				for i := range answers {
					clients.Go(func() { answers[i] = c.PostAs(bubble.AgentsKey, "tap-0", bodyOf(32<<20-i)) })
					time.Sleep(1500 * time.Millisecond)
				}
				clients.Wait()
				if failed := bubble.History(answers).Failed(); len(failed) > 0 {
					t.Fatalf("%d failed, the first with status %d", len(failed), failed[0].Status)
				}
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}
