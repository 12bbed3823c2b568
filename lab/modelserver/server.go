// Package modelserver serves the stand-in model as an outside engine: it speaks what the engine adapter asks of vLLM 0.32 with
// the plugin, in events of the same size. A benchmark or a test can then use the path that is really deployed, at loads for
// which nobody has the accelerators. It chats, with tools and formats, and refuses other tasks.
//
// server.go has the HTTP, request.go reads a chat, batch.go steps the streams, and events.go writes their tokens.
// shared.go has the connection that they may share.
package modelserver

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/internal/engine/streams"
	"github.com/tapseal/tapseal/lab/model"
)

// Model is the name of the model that every server has.
const Model = "nano"

// Options say how a server works. The zero value answers everything at once.
type Options struct {
	Pace     float64       `help:"Steps a second. In each, every stream of the batch gets a token. With 0, answers come at once."`
	Batch    int           `help:"With a pace, the most streams in a server's batch. Further requests wait their turn. The default is no limit."`
	Queue    int           `help:"The most requests that may wait for a place in the batch. Further ones get 503. The default is no limit, as in vLLM."`
	ReadTime time.Duration `help:"How long a prompt of over 32 KiB waits before its first token."`
	Stock    bool          `help:"Share no connection between streams, like a vLLM with an older plugin or none."`
}

const (
	chatPath   = "/v1/chat/completions"
	runHeader  = "Tapseal-Run"
	longPrompt = 32 << 10
	maxBody    = 64 << 20
)

// A Server imitates one run of one inference server.
type Server struct {
	Options
	model *model.Model
	run   string // see runHeader
	list  string // the body of /v1/models
	batch batch

	promptTokens atomic.Int64
}

// New returns a server, which uses no time while it has no stream.
func New(o Options) *Server {
	s := &Server{Options: o, model: model.Named(Model)}
	declared := s.model.Declaration()
	s.run = fmt.Sprintf("%s loaded=%x", rand.Text(), declared.Weights[:8])
	s.list = fmt.Sprintf(`{"object":"list","data":[{"id":%q,"owned_by":"vllm","max_model_len":%d,"tapseal_weights":"%x"}]}`,
		Model, declared.Context, declared.Weights[:])
	s.batch.init(o)
	return s
}

// Serve answers on l until ctx ends, and then cuts its streams.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	server := &http.Server{Handler: s, BaseContext: func(net.Listener) context.Context { return ctx }}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(runHeader, s.run)
	w.Header().Set("Content-Type", "application/json")
	if !s.mayAnswer(r.Header) {
		errOtherRun.send(w)
		return
	}
	if !s.Stock {
		w.Header().Set(streams.Offer, "1")
	}
	switch r.URL.Path {
	case chatPath:
		s.chat(w, r)
	case "/v1/models":
		io.WriteString(w, s.list)
	case "/version":
		io.WriteString(w, `{"version":"0.32.0+stand-in"}`)
	case "/metrics":
		s.writeMetrics(w)
	case "/health", "/v1/pulse":
	default:
		if r.URL.Path == streams.Path && !s.Stock {
			s.share(w, r)
			return
		}
		io.Copy(io.Discard, r.Body)
		errNotFound.send(w)
	}
}

// mayAnswer reports whether a request names no other run than this one.
func (s *Server) mayAnswer(h http.Header) bool {
	return h.Get(runHeader) == "" || h.Get(runHeader) == s.run
}

func (s *Server) writeMetrics(w http.ResponseWriter) {
	running, waiting := s.batch.count()
	w.Header().Set("Content-Type", "text/plain")
	fmt.Fprintf(w, "vllm:num_requests_running %d\nvllm:num_requests_waiting %d\n", running, waiting)
	fmt.Fprintf(w, "vllm:prompt_tokens_total %d\nvllm:generation_tokens_total %d\n", s.promptTokens.Load(), s.batch.tokens.Load())
}

// chat answers a request that has a connection to itself.
func (s *Server) chat(w http.ResponseWriter, r *http.Request) {
	body, err := readBody(r)
	if err != nil {
		badRequest("the body was cut off, or is too long").send(w)
		return
	}
	st, refused := s.begin(body, r.Header)
	if refused != nil {
		refused.send(w)
		return
	}
	raw, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	c := &ownConn{}
	c.Init(raw, 0)
	c.SetMode(nonblock.Direct)
	defer c.Close()
	defer context.AfterFunc(r.Context(), func() { c.Close() })()
	c.Write([]byte(s.streamHead()))
	st.out = c
	s.start(st, len(body))
	io.Copy(io.Discard, raw) // until the client hangs up, or the answer has ended
	s.batch.cancel(st)
}

func readBody(r *http.Request) ([]byte, error) {
	if r.ContentLength < 0 || r.ContentLength > maxBody {
		return io.ReadAll(http.MaxBytesReader(nil, r.Body, maxBody))
	}
	body := make([]byte, r.ContentLength)
	_, err := io.ReadFull(r.Body, body)
	return body, err
}

func (s *Server) streamHead() string {
	return "HTTP/1.1 200 OK\r\nserver: uvicorn\r\ncontent-type: text/event-stream; charset=utf-8\r\ntapseal-run: " + s.run +
		"\r\nconnection: close\r\ntransfer-encoding: chunked\r\n\r\n"
}

// start gives the batch a stream whose request had so many bytes.
func (s *Server) start(st *stream, size int) {
	s.promptTokens.Add(int64(st.promptTokens))
	if size > longPrompt && s.ReadTime > 0 {
		time.AfterFunc(s.ReadTime, func() { s.batch.add(st) })
	} else {
		s.batch.add(st)
	}
}

// A refusal is a response with an error, in vLLM's form.
type refusal struct {
	status        int
	kind, message string
}

var (
	errOtherRun = &refusal{http.StatusPreconditionFailed, "PreconditionFailed", "This is another run of the server."}
	errNotFound = &refusal{http.StatusNotFound, "NotFoundError", "Not Found"}
	errFull     = &refusal{http.StatusServiceUnavailable, "ServiceUnavailableError", "The request queue is full."}
)

func badRequest(message string) *refusal {
	return &refusal{http.StatusBadRequest, "BadRequestError", message}
}

func (r *refusal) body() []byte {
	return fmt.Appendf(openai.AppendString([]byte(`{"error":{"message":`), r.message), `,"type":%q,"code":%d}}`, r.kind, r.status)
}

func (r *refusal) send(w http.ResponseWriter) {
	w.WriteHeader(r.status)
	w.Write(r.body())
}
