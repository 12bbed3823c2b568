package api_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// One key sends 200 requests a second, while the backend's answers are late for three seconds. Another sends four.
func TestWhileAnswersAreLateAFloodIsRefusedAtOnceAndOthersAreServed(t *testing.T) {
	t.Run("http1", func(t *testing.T) { floodWhileLate(t, false) })
	t.Run("http2", func(t *testing.T) { floodWhileLate(t, true) })
}

func floodWhileLate(t *testing.T, second bool) {
	sim.Test(t, func(t *testing.T) {
		network := sim.NetworkOf(t)
		address, machine := network.FreeAddr(), network.Add("machine", "").NewProcess()
		l, err := machine.Listen(address)
		if err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		go api.Serve(t.Context(), l, openaitest.Backend(func(call *api.Call) (func(wire.FinishReason), error) {
			openaitest.To(call).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
			return func(wire.FinishReason) {}, nil
		}), api.Options{
			Behind:     func() bool { return time.Since(began) < 3*time.Second },
			Overloaded: func(_ room.Modesty, full bool, _ time.Duration) bool { return full },
		})
		transport := &http.Transport{Protocols: new(http.Protocols), DialContext: rpc.DialFunc(machine)}
		transport.Protocols.SetHTTP1(!second)
		transport.Protocols.SetUnencryptedHTTP2(second)
		defer transport.CloseIdleConnections()

		var clients sync.WaitGroup
		var refused atomic.Int64
		ask := func(method, path, body, key string) {
			sent := time.Since(began)
			request, _ := http.NewRequest(method, "http://"+address+path, strings.NewReader(body))
			request.Header.Set("Authorization", key)
			response, err := transport.RoundTrip(request)
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			_, _ = io.Copy(io.Discard, response.Body)
			took, ok := time.Since(began)-sent, response.StatusCode == http.StatusOK
			if !ok {
				refused.Add(1)
			}
			if !ok && (key != "flood" || sent > time.Second && took > 20*time.Millisecond || sent > 3100*time.Millisecond) ||
				key != "flood" && took > 250*time.Millisecond || took > 3*time.Second {
				t.Errorf("%q asked after %v, and got %d in %v", key, sent, response.StatusCode, took)
			}
		}
		for i := range 800 {
			clients.Go(func() { ask(http.MethodPost, path, streamed, "flood") })
			if i%50 == 49 {
				clients.Go(func() { ask(http.MethodPost, path, streamed, "modest") })
				clients.Go(func() { ask(http.MethodGet, "/health", "", "") })
			}
			time.Sleep(5 * time.Millisecond)
		}
		clients.Wait()
		if n := refused.Load(); n < 450 || n > 570 {
			t.Errorf("%d were refused", n)
		}
	})
}
