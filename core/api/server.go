// Package api is the side of a link that faces clients. It serves OpenAI's API over HTTP, in front of a [Backend]: the
// tap, or the bare server, which has no audit. Package openai translates. The server guarantees three things:
//
//   - A request is parsed once, strictly, into a [link.Request]. A field that would change the answer, and
//     that a link.Request cannot hold, causes an error. It is never silently dropped.
//   - Every byte of a response outside its body and its receipt is written by this package. The body is only what
//     the backend has passed to [Call.Write], so this package never holds a byte that is not ready for the client.
//   - No client can make the backend wait, starve it of processor time (loops.go), or make the server's memory
//     grow without bound. A request costs at most a fixed time for each of its bytes.
//
// Read call.go first: [Backend] and [Call] are the whole interface to the tap. loops.go gives each connection its turns,
// conn.go has what a turn is, stream.go follows a request, and closing.go ends a connection. HTTP/1.1 and HTTP/2 are our own, because
// net/http takes a wake-up and a write for each token: see journal/http-server.md.
package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/core/backlog"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

const (
	maxHeader   = 16 << 10
	idleTimeout = 2 * time.Minute

	// The first smallBody bytes of a body do not count against Options.MaxBytes, so that huge uploads
	// cannot crowd out ordinary requests.
	smallBody = wire.SmallBody
)

// Options are a server's settings. Any of them may be left zero.
type Options struct {
	TLS     *tls.Config // if set, the server speaks TLS
	Metrics *monitor.Metrics
	Writers *Writers // for a backend that calls [Writers.Flush]

	// UntilTick, if it is set, returns the time until the next tick of the backend's release schedule. Every response that the
	// backend does not make then waits for one. A prompt refusal would tell a client how busy the process is, which the
	// operator can change at will.
	UntilTick func() time.Duration

	// Overloaded, if it is set, is asked once for each request, before its body is read or parsed. If it returns true, the
	// request is refused with [openai.ErrOverloaded]. It is told for how long requests wait for the server, and whether its queue
	// is full, in which case it must return true. It is asked again if it proves so later. It must not block.
	Overloaded func(m room.Modesty, full bool, waited time.Duration) bool

	// Behind, if it is set, says whether output has waited in the backend for over [LateAnswer]. It must not block.
	Behind func() bool

	// Flush, if it is set, is called after some calls have been started or cancelled, so that the backend can pass them on
	// together. It must not block.
	Flush func()

	// Serves, if it is set, says whether the backend would take a request. While it would not, /health fails, and clients
	// are sent away: see tenure.go. It must not block.
	Serves func() bool

	// Starting, if it is set, says whether the backend has yet to finish its start. Requests wait a moment for that.
	Starting func() bool

	// FieldRules returns what the terms in force say of unknown fields. It must not block.
	FieldRules func() wire.FieldRules

	// ProxyProtocolFrom has the balancers that begin each connection with its client's address, and ForwardedForFrom
	// those that put it in each request: see proxied.go.
	ProxyProtocolFrom, ForwardedForFrom []Network

	// Sign, if it is set, signs each TLS connection for [openai.ConnectionHeader].
	Sign func(wire.Statement)
	// WhoseLink, which Sign needs, says whether a Host is this tap's link, or another's. It must not block.
	WhoseLink func(host string) (own, another bool)

	MaxBody   func() int // bytes in a request, under the terms in force; it must not block; default [wire.MaxBody]
	MaxTokens int        // in an answer; default [wire.MaxTokens]

	// Memory is the process's limit. The next four take their defaults from it, up to those given here.
	Memory        int64
	MaxConns      int           // the most open connections; default: see maxConns
	MaxCalls      int           // the most requests being uploaded or answered at once; default 32,768
	MaxBytes      int64         // held of their bodies, and again of answers, beyond 32 KiB each; default 512 MiB
	MaxOpenBytes  int64         // the same for their whole bodies, which a gateway keeps; default 4 GiB
	ClientTimeout time.Duration // how long one read from or write to a client may stall; default 10 s

	// Drain is how long answers may run on once the server is told to stop. It takes new clients for the first Linger
	// of that: see drain.go. If Hurry is set, it is asked then for a shorter Drain, which has no Linger.
	Drain, Linger time.Duration
	Hurry         func() (time.Duration, bool)
	Balanced      bool   // its clients have other servers to go to, so its port closes after the Linger
	Cut           func() // called after the drain, to have the backend fail the calls that are left

	// Name, if set, lets it find out that it is Balanced. It is the Host of probes, which come once in ProbeGap.
	Name     string
	ProbeGap func() time.Duration
}

// A server holds the state that all connections share. It is safe for concurrent use.
type server struct {
	Options
	backend Backend
	poller  nonblock.Poller
	polled  time.Time                 // when the clients were last looked at, or known to be silent; owned by poll
	waited  atomic.Pointer[time.Time] // when poll last woke from a long wait, or nil; see times.go
	readers crew
	stalls  stallClock
	began   time.Time

	handshakes, large, huge *turns // Huge requests have their own, so that no agent's call waits behind them.
	connPlaces, callPlaces  places
	demand                  demand // guarded by callPlaces.mu

	conns     atomic.Int64 // open sockets
	calls     atomic.Int64 // reservations
	panics    atomic.Int64 // in the parsers
	unproxied atomic.Int64 // named balancers' connections that had no PROXY header

	bytes, openBytes, answerBytes memory // of the reservations, and of the calls' charges

	lastDate     atomic.Pointer[date]
	failingSince atomic.Pointer[time.Time] // nil unless Serves was false when it was last asked
	lastHealth   atomic.Pointer[time.Time] // when somebody last asked for /health
	lastHAProxy  atomic.Pointer[time.Time] // and for haproxyPath
	hurried      atomic.Bool               // it is draining, with no linger
	ownAhead     atomic.Int64              // in Unix nanoseconds; see [server.noteHost]
	ownCalls     atomic.Int64              // under its Name; not even probes have that, if a proxy replaces it

	// These are the stages of [server.drain], in order.
	draining atomic.Bool
	leaving  context.Context
	leave    func()      // ends leaving
	closed   atomic.Bool // its port
	halfway  atomic.Bool
	stopping atomic.Bool

	opened chan struct{} // see [server.awaitBackend]

	rejected, abandoned func(why string) // each adds one to a metric
}

func newServer(backend Backend, o Options) *server {
	o.Writers = cmp.Or(o.Writers, new(Writers))
	o.MaxTokens = cmp.Or(o.MaxTokens, openai.MaxTokens)
	budget := cmp.Or(o.Memory, math.MaxInt64)
	o.MaxConns = cmp.Or(o.MaxConns, int(min(int64(maxConns()), budget/(32<<10))))
	o.MaxCalls = cmp.Or(o.MaxCalls, int(min(wire.MaxOpenCalls, budget/(4*smallBody))))
	o.MaxBytes = cmp.Or(o.MaxBytes, min(512<<20, budget/8))
	o.MaxOpenBytes = cmp.Or(o.MaxOpenBytes, min(wire.MaxOpenBytes, budget/4))
	o.ClientTimeout = cmp.Or(o.ClientTimeout, 10*time.Second)
	if o.MaxBody == nil {
		o.MaxBody = func() int { return wire.MaxBody }
	}
	if o.FieldRules == nil {
		o.FieldRules = func() (none wire.FieldRules) { return none }
	}
	if o.Flush == nil {
		o.Flush = func() {}
	}
	if o.TLS != nil {
		o.TLS = o.TLS.Clone()
		o.TLS.NextProtos = []string{"h2", "http/1.1"}
		o.TLS.DynamicRecordSizingDisabled = true // small records would cost a system call each
		o.TLS.GetConfigForClient = sparingNode(o.TLS, refuseIfGone)
	}
	s := &server{Options: o, backend: backend, began: time.Now(), opened: make(chan struct{})}
	s.leaving, s.leave = context.WithCancel(context.Background())
	s.connPlaces = places{limit: o.MaxConns, shares: map[client]*share{}}
	s.callPlaces = places{limit: o.MaxCalls, shares: map[client]*share{}}
	s.bytes, s.openBytes = memory{limit: o.MaxBytes}, memory{limit: o.MaxOpenBytes, kind: 1}
	s.answerBytes = memory{limit: o.MaxBytes, kind: 2}
	s.handshakes, s.large, s.huge = newTurns(1), newTurns(2), newTurns(2)
	s.readers.late = func() bool { _, lag := o.Writers.lag(); return lag > LateAnswer || o.Behind != nil && o.Behind() }
	s.readers.reads, s.readers.starts.Queue = true, backlog.Queue{Target: TargetWait, Burst: BurstWait}
	if s.Overloaded == nil { // Such a server, like the bare one, refuses nobody for being slow.
		s.Overloaded, s.readers.starts.Target = func(room.Modesty, bool, time.Duration) bool { return false }, time.Hour
	}

	o.Metrics.Gauge("http_connections", "Open connections of clients.", monitor.Of(s.conns.Load))
	o.Metrics.Gauge("http_waiting_steps", "Connections that wait for their turn to be read.", monitor.Of(s.readers.waiting))
	o.Metrics.Gauge("http_calls", "Requests being uploaded or answered.", monitor.Of(s.calls.Load))
	o.Metrics.Gauge("http_client_addresses", "Addresses that those requests come from. A balancer that hides its clients is one.",
		monitor.Of(s.callPlaces.addresses.Load))
	o.Metrics.Gauge("http_large_body_bytes", "Bytes that large requests hold.", monitor.Of(s.bytes.Load))
	o.Metrics.Gauge("http_open_body_bytes", "Bytes of open large requests. Near a quarter of the memory, or 4 GiB, more get 429.",
		monitor.Of(s.openBytes.Load))
	o.Metrics.Gauge("http_long_answer_bytes", "Bytes that long answers hold. Near an eighth of the memory, or 512 MiB, they are cut.", monitor.Of(s.answerBytes.Load))
	o.Metrics.Gauge("http_unwritten_replies", "Connections with output that waits for a writer.", monitor.Of(s.Writers.waiting))
	o.Metrics.Counter("http_missing_proxy_headers_total", "Connections from --proxy-protocol-from that were closed for lack of a PROXY header.",
		monitor.Of(s.unproxied.Load))
	o.Metrics.Counter("http_parser_panics_total", "Requests that failed on a bug in a parser.", monitor.Of(s.panics.Load))
	s.rejected = o.Metrics.CounterBy("code", "http_errors_total", "Responses with an error status.",
		openai.ErrorCodes...)
	s.abandoned = o.Metrics.CounterBy("finish_reason", "http_cancelled_total",
		"Calls cancelled because their client left or read too slowly, or for lack of memory.",
		wire.ClientGone.String(), wire.SlowReader.String(), wire.Uncommitted.String())
	return s
}

// maxConns returns how many connections clients may have. That leaves the process some files, without which it could not
// connect to a replica again, and bounds the memory that idle connections take.
func maxConns() int {
	const most, slack = 1 << 17, 1024
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return most
	}
	return int(min(files.Cur-min(files.Cur/2, slack), most))
}

// Serve answers clients on l until ctx ends. It then drains, closes l and every connection, and returns nil.
func Serve(ctx context.Context, l net.Listener, backend Backend, o Options) error {
	s := newServer(backend, o)
	var err error
	if s.poller, err = nonblock.NewPoller(l); err != nil {
		l.Close()
		return err
	}
	s.polled = time.Now()
	go s.poll()
	defer s.poller.Close()
	// The serving context outlives ctx by the length of the drain. Its end closes every connection.
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop() // l may fail just as ctx ends, and Serve return before the drain has begun
	defer context.AfterFunc(ctx, func() { s.drain(l); stop() })()
	context.AfterFunc(serving, func() { l.Close() })
	var running sync.WaitGroup
	defer running.Wait()
	go s.stalls.run(serving, &s.readers)
	go s.dismissStranded(serving)
	go s.awaitBackend(ctx)
	for work := 0; ; work++ {
		if work >= 256 { // about a slice, if those that are kept count eightfold
			work = 0
			sleep.Precisely(shortestBreak)
		}
		accepted, err := l.Accept()
		if errno, ok := errors.AsType[syscall.Errno](err); ok && errno.Temporary() { // such as a lack of files
			time.Sleep(10 * time.Millisecond)
			continue
		} else if err != nil && ctx.Err() != nil {
			<-serving.Done() // at the end of the drain
			return nil
		} else if err != nil {
			stop()
			return err
		}
		if c := s.newConn(accepted); c != nil {
			work += 7
			running.Add(1)
			c.closeAt(serving, running.Done)
			running.Go(c.open)
		}
	}
}

// awaitBackend closes s.opened, for which requests wait, once the backend has started or has had shortNotice to do so.
// A balancer with no health checks sends clients as soon as the port is open, and passes their refusals on.
func (s *server) awaitBackend(ctx context.Context) {
	defer close(s.opened)
	for s.Starting != nil && s.Starting() && time.Since(s.began) < shortNotice && sleep.For(ctx, 20*time.Millisecond) {
	}
}

func (s *server) isOpen() bool {
	select {
	case <-s.opened:
		return true
	default:
		return false
	}
}

// awaitTick waits for the next tick, if there is a release schedule.
func (s *server) awaitTick() {
	if s.UntilTick != nil {
		time.Sleep(s.UntilTick())
	}
}

// start parses a stream's body, which it does not keep, and hands the call to the backend. fit is the stream's
// [reservation.fit]. It does not need the connection's lock.
func (s *server) start(st *stream, body []byte, fit func(int) bool) (*Call, *openai.Error) {
	h, socket := &st.head, &st.conn.socket
	salt := openai.NewSalt(time.Now())
	h.id = openai.IDOf(salt)
	switch {
	case s.stopping.Load():
		return nil, openai.ErrUnavailable
	case h.receipts != "" && h.receipts != openai.EveryRelease:
		return nil, errReceipts
	case h.usage != "" && h.usage != openai.RunningUsage:
		return nil, errUsage
	}
	if len(body) > smallBody && s.UntilTick == nil { // Under a schedule, its time could be a signal.
		socket.acknowledge()
	}
	d := openai.DialectAt(h.path, h.agent)
	request, model, e := s.parse(d, body)
	if e != nil {
		return nil, e
	}
	defer request.Discard()
	if len(request.Prompt) > s.MaxBody() {
		return nil, openai.ErrPromptSize
	} else if len(request.Prompt) > max(len(body), smallBody) && !fit(len(request.Prompt)) {
		return nil, openai.ErrOverloaded
	}
	call := &st.own
	*call = Call{
		Salt:         salt,
		Arrived:      st.arrived,
		Request:      request.Request,
		Shape:        request.Shape(),
		Headers:      h.headers,
		Client:       st.place.charged(),
		Modesty:      h.modesty,
		Heavy:        s.openBytes.heavy(&st.place, int64(len(body))),
		EveryRelease: request.Stream && h.receipts != "",
		WantsLeases:  h.receipts != "",
		Unsigned:     request.Stream && !s.isDirect(h, socket),
		WantsCounts:  request.Stream && (request.ContinuousUsage || h.usage != ""),
		stream:       request.Stream,
		Metered:      h.usage != "" && request.Task.Kind != link.Count, // A count runs no model.
		Path:         h.path,
		Model:        model,
		Dialect:      d,
		Parsed:       request,
		Body:         body,
		changed:      request.Changed,
		to:           st,
		server:       s,
		place:        &st.place,
	}
	cancel, err := s.backend.Start(call)
	call.Dialect, call.Parsed, call.Body = nil, nil, nil
	if err != nil {
		return nil, clientError(err)
	}
	call.otherName = s.noteHost(h.host) && (socket.nearby || s.Balanced)
	call.started(cancel)
	return call, nil
}

func (s *server) model(name string) *wire.Model {
	for _, m := range s.backend.Models() {
		if m.Name == name {
			return m
		}
	}
	return nil
}
