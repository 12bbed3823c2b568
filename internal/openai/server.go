// Package openai is the client's side of a link: OpenAI's chat API over HTTP,
// and the reverse for whoever checks an answer against its receipt.
//
// A request is parsed once, strictly, into a [link.Request]. A field that would
// change the answer and that the request cannot hold is an error, never
// dropped. Every byte of a response but its text is written here, so a backend
// cannot send anything else out. No client can make a backend wait, or make
// the server's memory grow without bound.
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
	"slices"
	"strconv"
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

	MaxCalls int           // uploads and answers under way; default 32,768
	MaxBytes int64         // the size of their bodies, past the first 32 KiB of each; default 512 MiB
	Patience time.Duration // with a client that neither sends nor reads; default 10 s
}

type server struct {
	Options
	backend Backend

	calls, bytes atomic.Int64 // held against MaxCalls and MaxBytes
	rejected     *prometheus.CounterVec
	abandoned    *prometheus.CounterVec
}

func newServer(backend Backend, o Options) *server {
	o.MaxBody = cmp.Or(o.MaxBody, MaxBody)
	o.MaxTokens = cmp.Or(o.MaxTokens, MaxTokens)
	o.MaxCalls = cmp.Or(o.MaxCalls, 32768)
	o.MaxBytes = cmp.Or(o.MaxBytes, 512<<20)
	o.Patience = cmp.Or(o.Patience, 10*time.Second)
	s := &server{Options: o, backend: backend}

	metrics := promauto.With(o.Metrics)
	gauge := func(name, help string, v *atomic.Int64) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(v.Load()) })
	}
	gauge("tapseal_http_calls", "Requests being uploaded or answered.", &s.calls)
	gauge("tapseal_http_large_body_bytes", "Bytes that large requests hold.", &s.bytes)
	s.rejected = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "tapseal_http_errors_total", Help: "Responses with an error status."}, []string{"code"})
	s.abandoned = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "tapseal_http_cancelled_total", Help: "Calls cancelled for their client's sake."}, []string{"ending"})
	return s
}

// Serve answers clients on l until ctx ends, then closes l and every connection and returns nil.
func Serve(ctx context.Context, l net.Listener, backend Backend, o Options) error {
	s := newServer(backend, o)
	web := &http.Server{
		Handler:           s,
		TLSConfig:         o.TLS.Clone(),
		ReadHeaderTimeout: s.Patience,
		WriteTimeout:      s.Patience,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeader,
		ErrorLog:          log.New(io.Discard, "", 0), // it would quote what clients send
	}
	defer context.AfterFunc(ctx, func() { web.Close() })()
	defer web.Close()
	var err error
	if o.TLS != nil {
		err = web.ServeTLS(l, "", "")
	} else {
		err = web.Serve(l)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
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
func (s *server) start(body []byte, authorization, receipts string, wake func()) (*Call, func(audit.Ending), *Error) {
	if receipts != "" && receipts != EveryRelease {
		return nil, nil, errReceipts
	}
	request, includeUsage, err := ParseRequest(body, s.MaxTokens)
	if err != nil {
		return nil, nil, public(err)
	}
	if !slices.Contains(s.backend.Models(), request.Model) {
		return nil, nil, ErrUnknownModel
	}
	if int(request.MaxTokens) > s.MaxTokens {
		return nil, nil, errTooLong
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
		return nil, nil, public(err)
	}
	return call, func(why audit.Ending) {
		s.abandoned.WithLabelValues(why.String()).Inc()
		cancel(why)
	}, nil
}

func (s *server) reject(w http.ResponseWriter, e *Error) {
	s.rejected.WithLabelValues(e.Code).Inc()
	if e.Status == http.StatusTooManyRequests || e.Status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	writeJSON(w, e.Status, e.appendJSON(nil))
}

func writeJSON(w http.ResponseWriter, status int, body []byte) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(body) // a client that has gone needs nothing more
}
