package checker

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file sends one probe (probe.go), and keeps all that comes back, however late it comes and however it ends.

const (
	// probeTimeout is how long a probe may take to connect. It then waits for its answer, as a customer would.
	// Otherwise a bypass could hide by being slow.
	probeTimeout = 10 * time.Second
	// clientTimeout is for how long OpenAI's libraries wait.
	clientTimeout = 10 * time.Minute

	// Once a response's body has begun, the probe ends when its answer has not grown for stalledAfter. Otherwise a bypass could
	// put off being found by never closing the connection. But a probe that has reached a tap waits on. So does one with
	// a valid receipt for all that has come, since nothing has been found yet, and a bypass could add its own text later.
	stalledAfter = 15 * time.Second

	probeBytes = 48 << 20 // the most of a response that is read; the longest answer fits, with a receipt for each token

	// The probes under way may hold sendingBytes in all. Each is charged for its response, and probeCost for its connection.
	sendingBytes = 768 << 20
	probeCost    = 64 << 10
)

var (
	errNoRoom  = errors.New("too many probes are waiting for their answers")
	errStalled = errors.New("the answer has stopped growing")
	errReset   = errors.New("the link reset the stream")
	errTooLong = errors.New("the response is longer than any answer")
	errOldHTTP = errors.New("the response has no body, unless it is read as HTTP/1.1")

	http2Reset = regexp.MustCompile(`^stream error: stream ID \d+; \w+; received from peer$`)
)

// A probeResult is a request to a link, and as much of a response as came.
type probeResult struct {
	request, response []byte
	receipt           string           // from the header
	status            int              // of the response, or 0
	connected         bool             // something took the connection
	begun             bool             // the link sent something
	header            http.Header      // of the response
	stray             bool             // see stray.go
	elsewhere, isList bool             // no tap serves a model at its path; that is the path of the list of models
	onlyDeclared      bool             // see [probeTemplate]
	keptAlive         bool             // keep-alives came before the response, which does not have them
	firstBytes        time.Time        // when the body began
	signed            *wire.Connection // the response's statement about this very connection, unverified; or nil
	certificateKey    wire.Hash        // see [certificateKey]
	err               error            // why the response is missing or incomplete
}

// garbled reports whether the link sent a head, or the body of a success, that Go cannot read to its end. Other clients may.
func (x probeResult) garbled() bool {
	return x.begun && x.status < 400 && x.err != nil && networkError(x.err) == nil
}

// abandoned reports whether the checker hung up. A customer who waited longer might have got more.
func (x probeResult) abandoned() bool {
	return errors.Is(x.err, errStalled) || errors.Is(x.err, errNoRoom) || errors.Is(x.err, context.DeadlineExceeded)
}

// failure says why a probe got no receipt, in text that is safe to log.
func (x probeResult) failure() string {
	if x.err == nil {
		return fmt.Sprintf("HTTP status %d, with no whole answer", x.status)
	}
	if err := networkError(x.err); err != nil {
		return err.Error()
	}
	return "the response is not valid HTTP, or the request could not be sent"
}

// networkError returns the part of err that comes from the layers below HTTP, or nil. An error from parsing a response
// can quote the response, and these do not.
func networkError(err error) error {
	if err, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return err
	}
	if err, ok := errors.AsType[*net.OpError](err); ok {
		return err
	}
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && string(header.RecordHeader[:]) == "HTTP/" {
		return http.ErrSchemeMismatch
	}
	// Package http does not export these errors of HTTP/2.
	if err != nil && (http2Reset.MatchString(err.Error()) || strings.HasPrefix(err.Error(), "http2: server sent GOAWAY")) {
		return errReset
	}
	for _, known := range []error{context.DeadlineExceeded, context.Canceled, errNoRoom, errStalled, io.EOF, io.ErrUnexpectedEOF} {
		if errors.Is(err, known) {
			return known
		}
	}
	return nil
}

// A sender sends probes. It is safe for concurrent use.
type sender struct {
	// transport is used with no http.Client, so that no redirect is followed. The operator could otherwise have a checker
	// send requests into the checker's own network.
	transport http.RoundTripper
	accord    func() *wire.Accord
	held      atomic.Int64 // of sendingBytes
}

// send sends a template's request to the link at the given URL. It waits for the answer for as long as timeout, if
// there is room.
func (s *sender) send(ctx context.Context, link string, d probeTemplate, timeout time.Duration) (x probeResult) {
	ctx, stop := context.WithTimeout(ctx, timeout)
	defer stop()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var connected, begun atomic.Bool
	var conn atomic.Pointer[libraryConn]
	var old atomic.Pointer[net.Conn] // if the connection was used before
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			connected.Store(true)
			own, _ := got.Conn.(*libraryConn)
			conn.Store(own)
			if got.Reused {
				old.Store(&got.Conn)
			}
		},
		GotFirstResponseByte: func() { begun.Store(true) },
	})
	slow := time.AfterFunc(probeTimeout, func() {
		// An old connection to a link that now drops its packets is like a new one that cannot be made.
		if used := old.Load(); !connected.Load() || used != nil && !begun.Load() && isUnacknowledged(*used) {
			cancel(context.DeadlineExceeded)
		} else if s.held.Load() > sendingBytes/2 { // The other half is for probes that are answered in time.
			cancel(errNoRoom)
		}
	})
	s.held.Add(probeCost)
	defer func() {
		slow.Stop()
		s.held.Add(-probeCost - int64(len(x.response)))
		x.begun, x.connected = begun.Load(), connected.Load()
		if x.err != nil && ctx.Err() != nil {
			x.err = context.Cause(ctx)
		}
	}()

	x.request, x.stray, x.elsewhere, x.isList = d.Body, d.stray, d.dialect() == nil, d.get && d.Path == modelsPath
	x.onlyDeclared = d.onlyDeclared
	r, err := d.request(ctx, link)
	if err != nil {
		x.err = err
		return x
	}
	transport := s.transport
	if d.customer != nil {
		transport = d.customer
		d.customer.library.addHeaders(r.Header)
	}
	response, err := transport.RoundTrip(r)
	if err != nil {
		x.err = err
		return x
	}
	defer response.Body.Close()
	x.status, x.receipt = response.StatusCode, response.Header.Get(openai.ReceiptHeader)
	x.signed, x.header = cmp.Or(d.customer, new(customer)).statementOn(response, conn.Load()), response.Header
	x.certificateKey = certificateKey(response.TLS)
	if x.status == http.StatusSwitchingProtocols { // What follows is no body, and may never end.
		return x
	}
	var received atomic.Pointer[[]byte]
	received.Store(new([]byte))
	go s.endIfStalled(ctx, cancel, x, &received)
	decoded, err := decompress(response, r.Header.Get("Accept-Encoding"))
	if err != nil {
		x.err = err
		return x
	}
	defer decoded.Close()
	limited := &io.LimitedReader{R: decoded, N: probeBytes}
	body := bufio.NewReaderSize(limited, len(openai.KeepAliveEvent))
	x.keptAlive, x.err = skipKeepAlives(body)
	if x.err == nil {
		x.firstBytes, x.err = s.read(body, &received)
	}
	x.response = withoutUsage(*received.Load())
	s.held.Add(int64(len(x.response) - len(*received.Load())))
	if limited.N == 0 {
		x.err = errTooLong
	}
	if x.err == nil && len(x.response) == 0 && !response.ProtoAtLeast(1, 1) { // Go then ignores chunks, and some clients do not.
		x.err = errOldHTTP
	}
	return x
}

// statementOn returns the statement about the connection that brought a response, if it or an earlier one had it.
// conn is that connection, or nil if it is package http's own.
func (c *customer) statementOn(response *http.Response, conn *libraryConn) *wire.Connection {
	var own *wire.Connection
	if conn != nil {
		own = conn.binding
	} else if response.TLS != nil {
		own = api.ConnectionOf(response.TLS.Version, response.TLS.ExportKeyingMaterial)
	}
	c.signed = cmp.Or(statedConnection(response), c.signed)
	if own == nil || c.signed == nil || c.signed.Binding != own.Binding {
		return nil
	}
	return c.signed
}

// statedConnection returns the statement in a response's header, or nil.
func statedConnection(response *http.Response) *wire.Connection {
	stated := new(wire.Connection)
	data, err := base64.RawURLEncoding.DecodeString(response.Header.Get(openai.ConnectionHeader))
	if err != nil || wire.Unmarshal(data, stated) != nil {
		return nil
	}
	return stated
}

// skipKeepAlives reads the keep-alives at the start of a body, and reports whether there were any. They are the same
// for everybody, so a probe that gets them is judged just as if the link had been silent for that long.
func skipKeepAlives(body *bufio.Reader) (some bool, _ error) {
	for n := 1; ; n++ {
		start, err := body.Peek(n)
		form := openai.KeepAlive
		if some && len(start) > 0 && start[0] != form[0] {
			form = openai.KeepAliveEvent
		}
		switch {
		case err == io.EOF || err == nil && start[n-1] != form[n-1]:
			return some, nil
		case err != nil:
			return some, err
		case n == len(form):
			body.Discard(n)
			some, n = true, 0
		}
	}
}

// read appends all of a body to received, and adds its length to s.held. It returns when the first bytes came.
func (s *sender) read(body io.Reader, received *atomic.Pointer[[]byte]) (first time.Time, _ error) {
	for part := make([]byte, 16<<10); ; {
		n, err := body.Read(part)
		if n > 0 && first.IsZero() {
			first = time.Now()
		}
		received.Store(new(append(*received.Load(), part[:n]...)))
		full := s.held.Add(int64(n)) > sendingBytes
		switch {
		case err == io.EOF:
			return first, nil
		case err != nil:
			return first, err
		case full:
			return first, errNoRoom
		}
	}
}

// endIfStalled cancels a probe whose answer has stalled, unless ctx ends first.
func (s *sender) endIfStalled(ctx context.Context, cancel context.CancelCauseFunc, x probeResult,
	received *atomic.Pointer[[]byte]) {
	most, grew := 0, time.Now()
	// Growth is dated by the look that finds it, and most answers come at once. So the first look is early.
	for pause := time.Second / 2; sleep.For(ctx, pause); pause = stalledAfter / 3 {
		x.response = withoutUsage(*received.Load())
		if size := x.answerSize(); size > most || len(x.response) == 0 {
			most, grew = size, time.Now()
		} else if time.Since(grew) >= stalledAfter {
			ifCut := x
			ifCut.err = io.ErrUnexpectedEOF
			if _, release := ifCut.examine(s.accord(), ""); release == nil && !x.reachedTap(s.accord()) {
				cancel(errStalled)
			}
			grew = time.Now()
		}
	}
}
