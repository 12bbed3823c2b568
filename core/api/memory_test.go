package api_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// A stream of the Responses API repeats its text at its end, so the server holds all of it until then. A gateway decides how long
// that is, and can make each of thousands of streams 8 MiB.
func TestTheTextOfOpenStreamsCountsAgainstTheServersMemory(t *testing.T) {
	const limit, streams, each = 1 << 20, 8, 1 << 20
	s := newStage(t, api.Options{MaxBytes: limit})
	piece, held := &link.Piece{Text: bytes.Repeat([]byte("x"), 64<<10)}, 0
	for range streams {
		request, _ := http.NewRequestWithContext(t.Context(), "POST", s.url+"/v1/responses",
			strings.NewReader(`{"model":"nano","input":"hi","stream":true,"max_output_tokens":32768}`))
		responses := make(chan *http.Response, 1)
		go func() {
			if response, err := s.client.Do(request); err == nil {
				responses <- response
			}
		}()
		call := await(t, s.calls)
		call.Release(piece, nil)
		body := await(t, responses).Body
		defer body.Close()
		for sent := 0; sent < each && call.Release(piece, nil); sent += len(piece.Text) {
			io.CopyN(io.Discard, body, int64(len(piece.Text))) // so that the client is never slow
			held += len(piece.Text)
		}
	}
	var broken error
	if held > 2*limit {
		broken = fmt.Errorf("the server holds %d MiB of text, with a limit of %d", held>>20, limit>>20)
	}
	knownbug.Shows(t, broken, "the server holds")
}
