package link

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// At each tick the schedule would release several times what the client's windows can carry.
func TestUnderAScheduleStreamsThatOverfillTheirWindowsAreSlowedAndNotCut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const streams, size = 2, 3200
		r := newRig(t, withSchedule)
		transport := r.http.Transport.(*http.Transport)
		transport.Protocols, transport.HTTP2, transport.MaxConnsPerHost = new(http.Protocols), &http.HTTP2Config{MaxReceiveBufferPerStream: 128}, 1
		transport.Protocols.SetUnencryptedHTTP2(true)
		nodetest.Eventually(t, "the tap to be ready", func() bool { return r.nodes["tap-0"].Ready() == nil })
		var clients sync.WaitGroup
		var pieces []link.Piece
		var x exchange
		for range streams {
			clients.Go(func() {
				request, _ := http.NewRequestWithContext(t.Context(), "POST", r.url, strings.NewReader(`{"model":"nano","stream":true,"max_tokens":4000,"messages":[{"role":"user","content":"hi"}]}`))
				request.Header.Set(openai.ReceiptsHeader, openai.EveryRelease)
				response, err := r.http.Do(request)
				if err != nil {
					t.Error(err)
					return
				}
				defer response.Body.Close()
				body, err := io.ReadAll(response.Body)
				if !bytes.HasSuffix(body, []byte("data: [DONE]\n\n")) {
					t.Errorf("a stream ends with %q: %v", body[max(0, len(body)-40):], err)
				}
			})
			x = <-r.started
			pieces = append(pieces, x.piece(strings.Repeat("x", size), wire.Stop))
		}
		_ = x.conn.send(x.conn.frame(pieces...))
		clients.Wait()
	})
}
