package api_test

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

const stall = time.Second

var tildes = &link.Piece{Text: bytes.Repeat([]byte("~"), 32<<10)}

// unread begins a stream, and gives it pieces until its connection takes no more or it is cut. It returns their number.
func (s *stage) unread() (call *api.Call, response *http.Response, pieces int) {
	posted := s.post(streamed)
	call = await(s.T, s.calls)
	openaitest.To(call).Receipts = openaitest.SoFar("so-far")
	for untaken := 0; untaken < 50 && openaitest.To(call).Release(tildes, nil); pieces++ {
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
		openaitest.To(call).Release(&link.Piece{Finish: wire.Stop}, []byte("last"))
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
		openaitest.To(call).Hold(300 << 20)
		if openaitest.To(call).Release(tildes, nil) || await(s.T, s.cancels) != wire.SlowReader {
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
	openaitest.To(call).Hold(400 << 20)
	awaitMetric(t, registry, "tapseal_http_long_answer_bytes", 0)
}

func TestClientsThatDoNotReadKeepOnlyHalfOfThePlaces(t *testing.T) {
	s := newStage(t, api.Options{MaxCalls: 4, ClientTimeout: stall})
	c := s.dialHTTP2(window(0))
	for id := range uint32(3) {
		c.post(2*id+1, streamed)
		openaitest.To(await(t, s.calls)).Release(&link.Piece{Text: []byte("a")}, nil)
	}
	if why := await(t, s.cancels); why != wire.SlowReader {
		t.Errorf("a call was cancelled as %v", why)
	}
}

func TestAStalledReaderHoldsUpADrainOnlyBehindABalancer(t *testing.T) {
	for _, linger := range []time.Duration{0, time.Nanosecond} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		s, ended := &stage{T: t, address: l.Addr().String()}, make(chan error, 1)
		backend := openaitest.Backend(func(c *api.Call) (func(wire.FinishReason), error) {
			openaitest.To(c).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
			stop()
			return func(wire.FinishReason) {}, nil
		})
		options := api.Options{Drain: time.Hour, Linger: linger, ClientTimeout: stall}
		go func() { ended <- api.Serve(ctx, l, backend, options) }()
		s.dialHTTP2(window(0)).post(1, streamed)
		if linger == 0 {
			await(t, ended)
			continue
		}
		time.Sleep(3 * stall)
		if len(ended) > 0 {
			t.Error("the reader was cut, though a balancer had taken the other clients away")
		}
	}
}
