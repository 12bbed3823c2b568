package retention

import (
	"net/http"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

func TestARequestThatComesAsTheVaultsFailIsRefusedPromptly(t *testing.T) {
	for name, flags := range map[string][]string{
		"plain":     {"--taps=1"},
		"scheduled": {"--taps=1", "--release-tick=100ms", "--pace=50"},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, flags...)
				c.Chat(1)
				c.Pause(vault(0), vault(4), vault(8))
				request, answered := bubble.Request("anyone there?", 10, true), make(chan bubble.Answer)
				go func() { answered <- c.Post("tap-0", request) }()
				time.Sleep(20 * time.Millisecond)
				c.Kill(vault(0), vault(4), vault(8))
				killed := time.Now()
				if a := <-answered; a.Status != http.StatusServiceUnavailable || time.Since(killed) > 2*time.Second {
					t.Fatalf("after %v, the request got %d: %s", time.Since(killed), a.Status, a.Response)
				}
				c.Restart(vault(4))
				c.WaitAnswer("tap-0", request)
				c.WantClean()
			})
		})
	}
}
