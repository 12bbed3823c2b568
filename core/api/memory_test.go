package api_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/tap/answer"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// startResponses begins a stream of the Responses API. The channel gives its body.
func (s *stage) startResponses() (*api.Call, <-chan io.ReadCloser) {
	request, _ := http.NewRequestWithContext(s.Context(), "POST", s.url+"/v1/responses",
		strings.NewReader(`{"model":"nano","input":"hi","stream":true,"max_output_tokens":32768}`))
	body := make(chan io.ReadCloser, 1)
	go func() {
		if response, err := s.client.Do(request); err == nil {
			body <- response.Body
		}
	}()
	return await(s.T, s.calls), body
}

// A stream of the Responses API repeats its text at its end, so the server holds all of it until then. A gateway decides how long
// that is, and can make each of thousands of streams 8 MiB.
func TestTheTextOfOpenStreamsCountsAgainstTheServersMemory(t *testing.T) {
	const limit, streams, each = 1 << 20, 8, 1 << 20
	overEachProtocol(t, api.Options{MaxBytes: limit}, func(s *stage) {
		piece, held, first := &link.Piece{Text: bytes.Repeat([]byte("x"), 4<<10)}, 0, 0
		for i := range streams {
			call, begun := s.startResponses()
			openaitest.To(call).Receipts = openaitest.SoFar("so-far")
			openaitest.To(call).Release(piece, nil)
			body, sent := await(s.T, begun), 0
			defer body.Close()
			for ; sent < each && openaitest.To(call).Release(piece, nil); sent += len(piece.Text) {
				io.CopyN(io.Discard, body, int64(len(piece.Text))) // so that the client is never slow
			}
			if sent == each {
				held += sent
				continue
			}
			rest, _ := io.ReadAll(body)
			if why := await(s.T, s.cancels); why != wire.Uncommitted || !bytes.Contains(rest, []byte("so-far\n\nevent: error")) {
				s.Errorf("a stream was cut as %v, and ends with %s", why, rest[max(0, len(rest)-400):])
			}
			if i == 0 {
				first = sent
			} else if sent != first {
				s.Errorf("the first stream had room for %d bytes, and a later one for %d", first, sent)
			}
		}
		if held > 2*limit {
			s.Errorf("the server holds %d MiB of text, with a limit of %d", held>>20, limit>>20)
		}
	})
}

func TestWhenMemoryIsFullOnlyShortAnswersGoOnUntilSomeIsFreed(t *testing.T) {
	const limit = 1 << 20
	overEachProtocol(t, api.Options{MaxBytes: limit}, func(s *stage) {
		hogged := s.post(unstreamed)
		hog := await(s.T, s.calls)
		for openaitest.To(hog).Hold(1 << 10) {
		}
		status := func(size int) int {
			response := s.post(unstreamed)
			openaitest.To(await(s.T, s.calls)).Release(&link.Piece{Text: bytes.Repeat([]byte("x"), size), Finish: wire.Stop}, nil)
			r := await(s.T, response)
			defer r.Body.Close()
			io.Copy(io.Discard, r.Body)
			return r.StatusCode
		}
		if short, long := status(1000), status(100_000); short != 200 || long != 503 {
			s.Errorf("a short answer gets %d, and a long one %d", short, long)
		}
		openaitest.To(hog).Fail(nil)
		await(s.T, hogged).Body.Close()
		for began := time.Now(); status(100_000) != 200; time.Sleep(200 * time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				s.Fatal("the memory was never freed")
			}
		}
	})
}

// Each of these events takes two bytes in a piece, and hundreds in the response.
func TestOnePieceOfManyEventsCannotOvershootTheServersMemory(t *testing.T) {
	s := newStage(t, api.Options{MaxBytes: 1 << 20})
	call, _ := s.startResponses()
	if openaitest.To(call).Release(&link.Piece{Text: bytes.Repeat([]byte("\xf9a\xf8b"), 4<<10)}, nil) {
		t.Error("the piece was encoded")
	}
}

func TestTextThatABackendHasReleasedIsNoLongerHeldAgainstIt(t *testing.T) {
	const limit, piece = 1 << 20, 4 << 10
	overEachProtocol(t, api.Options{MaxBytes: limit}, func(s *stage) {
		response := s.post(unstreamed)
		call := await(s.T, s.calls)
		for sent := 0; sent < 2*limit; sent += piece {
			if !openaitest.To(call).Hold(piece) {
				s.Fatalf("there is no room after %d bytes", sent)
			}
			openaitest.To(call).Release(&link.Piece{Text: bytes.Repeat([]byte("x"), piece)}, nil)
		}
		openaitest.To(call).Fail(nil)
		await(s.T, response).Body.Close()
	})
}

func TestAPieceThatIsTakenBackHoldsNoMemory(t *testing.T) {
	overEachProtocol(t, api.Options{MaxBytes: 1 << 20}, func(s *stage) {
		s.post(unstreamed)
		w := openaitest.To(await(s.T, s.calls))
		defer w.Fail(nil)
		var part answer.Part
		var undo answer.Undo
		w.Encode(nil, &part, &link.Piece{Text: bytes.Repeat([]byte("x"), 150_000), Finish: wire.Stop}, &undo)
		w.Undo(&part, &undo)
		s.post(unstreamed)
		other := openaitest.To(await(s.T, s.calls))
		defer other.Fail(nil)
		if part.Empty() || !other.Hold(950<<10) {
			s.Error("another call lacks the room")
		}
	})
}
