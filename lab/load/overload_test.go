package load

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/support/sim"
)

// onFakeClock returns a load of streams for a server on the test's simulated network.
func onFakeClock(t *testing.T, handler http.HandlerFunc) Config {
	network := sim.NetworkOf(t)
	l, err := network.Add("server", "").NewProcess().Listen(network.FreeAddr())
	if err != nil {
		t.Fatal(err)
	}
	go http.Serve(l, handler)
	t.Cleanup(func() { l.Close() })
	return Config{Links: []string{"http://" + l.Addr().String()}, Dial: network.Add("client", "").NewProcess().Dial, Rate: 20, Duration: 2 * time.Second}
}

func TestARefusedChatIsSentAgainWithItsKeyOnANewConnection(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		var otherKeys atomic.Int64
		c := onFakeClock(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "Bearer tenant-7" {
				otherKeys.Add(1)
			}
			io.Copy(io.Discard, r.Body)
			time.Sleep(30 * time.Millisecond)
			http.Error(w, "{}", http.StatusTooManyRequests)
		})
		c.Tenant = 7
		once := run(t, c).Group(Ordinary).Refused
		c.Retries, c.Reconnect = 2, true
		r := run(t, c)
		chats, link := r.Group(Ordinary), r.Links[c.Links[0]]
		if once == 0 || chats.Refused != 3*once || otherKeys.Load() > 0 {
			t.Errorf("%d were refused, and %d with retries; %d had another key", once, chats.Refused, otherKeys.Load())
		}
		if opened := int64(c.Rate * overlap.Seconds()); link.Dials < chats.Refused-opened || link.Handshake.h == nil {
			t.Errorf("%d requests took %d connections", chats.Refused, link.Dials)
		}
		if late := chats.Between(2, 100); late.Refused == 0 || late.Refusal.At(50) < 30*time.Millisecond || late.Refusal.At(100) > 100*time.Millisecond {
			t.Errorf("%d were refused after the load's end, in up to %v from their own tries", late.Refused, late.Refusal.At(100))
		}
	})
}

func TestAStreamThatIsCutIsCountedAndNotSentAgain(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		c := onFakeClock(t, func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			io.Copy(io.Discard, r.Body)
			w.Header().Set("Content-Type", "text/event-stream")
			io.WriteString(w, `data: {"object":"chat.completion.chunk","choices":[{"index":0,"delta":{"content":"a"}}]}`+"\n\n")
			http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		})
		c.Retries = 2
		if chats := run(t, c).Group(Ordinary); chats.Cut == 0 || chats.Cut != requests.Load() {
			t.Errorf("%d of %d were counted as cut: %v", chats.Cut, requests.Load(), chats.Reasons)
		}
	})
}
