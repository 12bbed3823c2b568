package api_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

const stall = time.Second

var tildes = &link.Piece{Text: bytes.Repeat([]byte("~"), 32<<10)}

// unread begins a stream, and gives it pieces until its connection takes no more or it is cut. It returns their number.
func (s *stage) unread() (call *api.Call, response *http.Response, pieces int) {
	posted := s.post(streamed)
	call = await(s.T, s.calls)
	call.ReceiptSoFar = func() []byte { return []byte("so-far") }
	for untaken := 0; untaken < 50 && call.Release(tildes, nil); pieces++ {
		time.Sleep(2 * time.Millisecond)
		untaken++
		if !call.Backlogged() && untaken > 1 {
			untaken = 0
		}
	}
	return call, await(s.T, posted), pieces
}

func TestAClientThatStopsReadingGetsItsWholeAnswerLater(t *testing.T) {
	overEachProtocol(t, api.Options{ClientTimeout: stall}, func(s *stage) {
		s.Parallel()
		call, response, pieces := s.unread()
		time.Sleep(2 * stall)
		call.Release(&link.Piece{Finish: wire.Stop}, []byte("last"))
		body := s.body(response)
		if strings.Count(body, "~") != pieces*len(tildes.Text) || !strings.HasSuffix(body, "last\n\ndata: [DONE]\n\n") {
			s.Errorf("%d pieces gave %d bytes, ending with %s", pieces, len(body), body[len(body)-300:])
		}
	})
}

func TestASlowReaderThatMustBeCutGetsItsReceiptAndAnErrorEvent(t *testing.T) {
	overEachProtocol(t, api.Options{ClientTimeout: stall}, func(s *stage) {
		s.Parallel()
		call, response, _ := s.unread()
		call.Hold(300 << 20)
		if call.Release(tildes, nil) || await(s.T, s.cancels) != wire.SlowReader {
			s.Error("it was not cut as a slow reader")
		}
		time.Sleep(2 * stall)
		if _, end, _ := strings.Cut(s.body(response), "so-far\n\n"); !strings.Contains(end, openai.ErrSlow.Code) {
			s.Errorf("after its receipt the stream has %q", end)
		}
	})
}

func TestAClientThatDoesNotReadGivesUpMemoryThatOthersNeed(t *testing.T) {
	registry := new(monitor.Metrics)
	s := newStage(t, api.Options{ClientTimeout: stall, Metrics: registry})
	call, response, _ := s.unread()
	defer response.Body.Close()
	call.Hold(400 << 20)
	awaitMetric(t, registry, "tapseal_http_long_answer_bytes", 0)
}
