// Package openai is the client's side of a link: OpenAI's chat API over HTTP,
// and the reverse for whoever checks an answer against its receipt.
//
// A request is parsed once, strictly, into a [link.Request]. A field that would
// change the answer and that the request cannot hold is an error, never
// dropped. Every byte of a response but its text is written here, so a backend
// cannot send anything else out. No client can make a backend wait, or make
// the server's memory grow without bound.
//
// The usual cleartext request takes a short path of our own (conn.go, reply.go, writers.go).
// Everything else, TLS and HTTP/2 included, is served by net/http (handler.go).
package openai

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tapseal/tapseal/audit"
)

const (
	completionsPath = "/v1/chat/completions"
	maxHeader       = 16 << 10
	idleTimeout     = 2 * time.Minute

	// smallBody is how much of a body does not count against Options.MaxBytes,
	// so that huge uploads cannot crowd ordinary requests out.
	smallBody = 32 << 10
)

// Options are a server's settings. Each has a default.
type Options struct {
	TLS     *tls.Config // with it the server also speaks HTTP/2
	Metrics prometheus.Registerer

	MaxBody, MaxTokens int // the accord's limits; by default the most that any allows

	MaxCalls      int           // uploads and answers under way; default 32,768
	MaxBytes      int64         // the size of their bodies, past the first 32 KiB of each; default 512 MiB
	ClientTimeout time.Duration // with a client that neither sends nor reads; default 10 s
	Drain         time.Duration // for calls under way to finish, once the server is stopping; default none
}

type server struct {
	Options
	backend Backend
	writers writers

	calls, bytes atomic.Int64 // held against MaxCalls and MaxBytes
	stopping     atomic.Bool
	rejected     *prometheus.CounterVec
	abandoned    *prometheus.CounterVec
	passed       prometheus.Counter
}

func newServer(backend Backend, o Options) *server {
	o.MaxBody = cmp.Or(o.MaxBody, MaxBody)
	o.MaxTokens = cmp.Or(o.MaxTokens, MaxTokens)
	o.MaxCalls = cmp.Or(o.MaxCalls, 32768)
	o.MaxBytes = cmp.Or(o.MaxBytes, 512<<20)
	o.ClientTimeout = cmp.Or(o.ClientTimeout, 10*time.Second)
	s := &server{Options: o, backend: backend, writers: writers{most: mostWriters()}}

	metrics := promauto.With(o.Metrics)
	gauge := func(name, help string, value func() int64) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("tapseal_http_calls", "Requests being uploaded or answered.", s.calls.Load)
	gauge("tapseal_http_large_body_bytes", "Bytes that large requests hold.", s.bytes.Load)
	gauge("tapseal_http_unwritten_replies", "Replies with output that waits for a writer.", s.writers.waiting)
	s.passed = metrics.NewCounter(prometheus.CounterOpts{
		Name: "tapseal_http_general_connections_total", Help: "Cleartext connections that left the short path."})
	s.rejected = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "tapseal_http_errors_total", Help: "Responses with an error status."}, []string{"code"})
	s.abandoned = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "tapseal_http_cancelled_total", Help: "Calls cancelled for their client's sake."}, []string{"ending"})
	return s
}

// Serve answers clients on l until ctx ends. It then refuses new calls, lets those under way
// finish for up to o.Drain, closes l and every connection, and returns nil.
func Serve(ctx context.Context, l net.Listener, backend Backend, o Options) error {
	s := newServer(backend, o)
	web := &http.Server{
		Handler:           s,
		TLSConfig:         o.TLS.Clone(),
		ReadHeaderTimeout: s.ClientTimeout,
		WriteTimeout:      s.ClientTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeader,
		ErrorLog:          log.New(io.Discard, "", 0), // it would quote what clients send
	}
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, func() { s.drain(web); stop() })()
	var running sync.WaitGroup
	running.Go(func() {
		<-serving.Done()
		web.Close()
		l.Close()
	})
	var err error
	if o.TLS != nil {
		err = web.ServeTLS(l, "", "")
	} else {
		err = web.Serve(s.newSieve(serving, l, &running))
	}
	if ctx.Err() != nil {
		err = nil // and the drain calls stop
	} else {
		stop()
	}
	running.Wait()
	return err
}

// drain returns once no call is under way, or its time is up.
func (s *server) drain(web *http.Server) {
	s.stopping.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), s.Drain)
	defer cancel()
	for s.calls.Load() > 0 && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	_ = web.Shutdown(ctx) // net/http sends the end of a response after its handler has returned
}

// A ticket is one call's hold on the server's memory.
type ticket struct {
	server *server
	bytes  int64
}

func (s *server) admit() (ticket, bool) {
	if s.calls.Add(1) > int64(s.MaxCalls) {
		s.calls.Add(-1)
		return ticket{}, false
	}
	return ticket{server: s}, true
}

// cover makes the ticket good for a body of the given size, if there is room.
func (t *ticket) cover(size int) bool {
	more := int64(size-smallBody) - t.bytes
	if more <= 0 {
		return true
	}
	t.bytes += more
	return t.server.bytes.Add(more) <= t.server.MaxBytes
}

func (t *ticket) release() {
	t.server.calls.Add(-1)
	if t.bytes > 0 {
		t.server.bytes.Add(-t.bytes)
	}
}

// start parses a body, which it does not keep, and gives the call to the backend.
func (s *server) start(body []byte, authorization, receipts string, wake func()) (*Call, *Error) {
	if s.stopping.Load() {
		return nil, ErrUnavailable
	}
	if receipts != "" && receipts != EveryRelease {
		return nil, errReceipts
	}
	request, includeUsage, err := ParseRequest(body, s.MaxTokens)
	if err != nil {
		return nil, public(err)
	}
	if !slices.Contains(s.backend.Models(), request.Model) {
		return nil, ErrUnknownModel
	}
	if int(request.MaxTokens) > s.MaxTokens {
		return nil, errTooLong
	}
	call := &Call{
		Request:       request,
		Authorization: authorization,
		EveryRelease:  request.Stream && receipts != "",
		stream:        request.Stream,
		wake:          wake,
		encoder:       newEncoder(request.Model, request.Stream, includeUsage, request.PromptTokens()),
	}
	cancel, err := s.backend.Start(call)
	if err != nil {
		return nil, public(err)
	}
	call.started(func(why audit.FinishReason) {
		s.abandoned.WithLabelValues(why.String()).Inc()
		cancel(why)
	})
	return call, nil
}

// minUploadRate, in bytes a second, is what a client must keep up once the server's patience is spent.
const minUploadRate = 32 << 10

// readBody reads a body whose size is declared, or is -1. Memory is taken as
// bytes arrive, so a client cannot reserve it by declaring a size and stalling.
func (s *server) readBody(from io.Reader, size int, setDeadline func(time.Time) error, t *ticket) ([]byte, *Error) {
	limit := size
	if size < 0 {
		limit = s.MaxBody + 1
	}
	var body []byte
	for began := time.Now(); len(body) < limit; {
		if len(body) == cap(body) {
			room := min(limit, max(smallBody, 4*len(body)))
			if !t.cover(room) {
				return nil, ErrOverloaded
			}
			body = append(make([]byte, 0, room), body...)
		}
		deadline := began.Add(s.ClientTimeout + time.Duration(len(body))*time.Second/minUploadRate)
		if silence := time.Now().Add(s.ClientTimeout); silence.Before(deadline) {
			deadline = silence
		}
		_ = setDeadline(deadline)
		n, err := from.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
		if err == io.EOF && len(body) >= size {
			break
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, errStalled
		} else if err != nil {
			return nil, errBody
		}
	}
	if len(body) > s.MaxBody {
		return nil, errTooLarge
	}
	return body, nil
}
