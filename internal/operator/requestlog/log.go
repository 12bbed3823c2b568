// Package requestlog tells the operator what happened to each request at a gateway. A [Conn] (conn.go) only notes events. The log's
// goroutine joins them with the times that the tap has told (join.go). Each request that has ended is counted in the metrics
// (log.go), and becomes a [Line] (line.go), and perhaps spans (spans.go). A second goroutine writes the lines (file.go).
//
// No answer waits for any of that. If the file is slow or full, lines are dropped and counted.
package requestlog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	sdk "go.opentelemetry.io/otel/sdk/trace"

	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

const (
	writeEvery   = 100 * time.Millisecond
	largestWrite = 256 << 10
	maxWaiting   = 128 // writes: 12 s of them, or 90,000 lines
	lastWrite    = time.Second

	// objective is the most that the audit should add to 99 requests in 100.
	objective = 25 * time.Millisecond
	// A stream that waits longer than queued for its first output has been in an engine's queue.
	queued = 10 * time.Second
)

// Options say where the lines go.
type Options struct {
	File string // or "" for none
	// Collector is the URL of an OpenTelemetry collector, or "" for no spans. It is off by default, since spans cost ten
	// times what lines do. Turn it on where clients trace their calls. See journal/request-log.md.
	Collector string
}

// A Log is a gateway's request log. It is safe for concurrent use.
type Log struct {
	self       *node.Self
	began      time.Time
	lateVaults func(limit time.Duration) []string
	tenantKey  [16]byte
	scheduled  bool
	file       file
	spans      *sdk.TracerProvider // or nil

	added, firstOutput func(time.Duration)
	outcomes           [wire.Worked]atomic.Int64
	delayed            [Stages]atomic.Int64
	queued, dropped    atomic.Int64

	conns        sync.Map      // its keys are each *Conn, until its last event has been taken
	due, overdue chan struct{} // some Conn has events, or many
	full, empty  chan []byte   // buffers of lines, on their way to the file and back

	// These belong to the log's goroutine.
	encoder encoder
	lines   []byte
}

// Open returns a log, and a function that writes what is left of it. lateVaults names the vaults that take longer than a limit.
func Open(self *node.Self, o Options, lateVaults func(limit time.Duration) []string) (_ *Log, finish func(), err error) {
	l := &Log{self: self, lateVaults: lateVaults, file: file{path: o.File}, due: make(chan struct{}, 1)}
	l.overdue, l.full, l.empty = make(chan struct{}, 1), make(chan []byte, maxWaiting), make(chan []byte, 2)
	l.encoder = encoder{gateway: self.Name, routes: map[route][]byte{}}
	l.scheduled = self.Accord().Limits().Schedule.On()
	if o.Collector != "" {
		if l.spans, err = newProvider(self, o.Collector); err != nil {
			return nil, nil, err
		}
	}
	key := sha256.Sum256(append([]byte(wire.TagPrefix+"tenant-key\n"), self.Secrets.Retention[:]...))
	l.tenantKey = [16]byte(key[:])         // the same at all the site's gateways
	l.began = time.Now().Add(-time.Second) // so that no time is 0
	l.added = self.Histogram("gateway_added", "What the audit added to each request, but for a release schedule's wait.")
	l.firstOutput = self.Histogram("gateway_first_output", "From giving an engine a streamed request to its first output.")
	for finish := wire.Stop; finish < wire.Worked; finish++ {
		self.Counter(fmt.Sprintf("gateway_requests_total{outcome=%q,by=%q}", finish, endedBy(finish)),
			"Requests that have ended, by how, and by whose doing.", monitor.Of(l.outcomes[finish].Load))
	}
	for stage := range Stages {
		if stage.IsAudit() && stage != Schedule {
			self.Counter(fmt.Sprintf("gateway_delayed_total{stage=%q}", stage),
				"Requests to which the audit added over 25 ms, by their slowest stage.", monitor.Of(l.delayed[stage].Load))
		}
	}
	self.Counter("gateway_queued_total", "Streams that waited over 10 s for an engine's first output.", monitor.Of(l.queued.Load))
	self.Counter("gateway_log_dropped_total", "Lines that the request log was too slow or too full for.", monitor.Of(l.dropped.Load))

	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() { l.follow(ctx); close(l.full) }()
	go func() { l.write(); close(stopped) }()
	return l, func() {
		stop()
		last, cancel := context.WithTimeout(context.Background(), lastWrite)
		defer cancel()
		select {
		case <-stopped:
		case <-last.Done():
		}
		if l.spans != nil {
			_ = l.spans.Shutdown(last)
		}
	}, nil
}

func endedBy(finish wire.FinishReason) string {
	if finish.Complete() {
		return "model"
	}
	return finish.By().String()
}

// follow takes the connections' events until ctx ends, and then once more. It never waits for anything else.
func (l *Log) follow(ctx context.Context) {
	var taken events
	for more := true; more; {
		select {
		case <-l.due:
		case <-ctx.Done():
		}
		select {
		case <-sleep.NextBeat(writeEvery):
		case <-l.overdue:
		case <-ctx.Done():
			more = false
		}
		l.encoder.began = l.self.Machine.Now().Add(-time.Since(l.began)) // The wall clock may have been set.
		for key := range l.conns.Range {
			c := key.(*Conn)
			c.take(&taken)
			if c.join.replay(taken) {
				l.conns.Delete(c)
			}
		}
		l.passLines()
	}
}

// add takes a request that has ended, and does not keep it.
func (l *Log) add(r *request) {
	l.count(r)
	if l.spans != nil {
		l.encoder.span(l.spans.Tracer("tapseal"), r)
	}
	if l.file.path != "" {
		l.lines = l.encoder.append(l.lines, r)
	}
	if len(l.lines) >= largestWrite {
		l.passLines()
	}
}

func (l *Log) passLines() {
	if len(l.lines) == 0 {
		return
	}
	select {
	case l.full <- l.lines:
		l.lines = nil
		if len(l.empty) > 0 {
			l.lines = <-l.empty
		}
	default:
		l.dropped.Add(int64(bytes.Count(l.lines, []byte("\n"))))
	}
	l.lines = l.lines[:0]
}

func (l *Log) count(r *request) {
	l.outcomes[min(r.finish, wire.OverAge)].Add(1)
	var added time.Duration
	slowest := Tap
	for stage := range Stages {
		if stage.IsAudit() && stage != Schedule {
			added += r.stages[stage]
			if r.stages[stage] > r.stages[slowest] {
				slowest = stage
			}
		}
	}
	l.added(added)
	if added > objective && r.finish != wire.Overloaded && r.finish != wire.Unavailable { // Those count as errors.
		l.delayed[slowest].Add(1)
	}
	if r.streamed {
		l.firstOutput(r.stages[Engine])
	}
	if r.streamed && r.stages[Engine] > queued {
		l.queued.Add(1)
	}
}

func (l *Log) write() {
	defer l.file.close()
	failing := false
	for lines := range l.full {
		lost, err := l.file.write(lines)
		l.dropped.Add(int64(lost))
		if err != nil && !failing {
			l.self.Log.Warn("the request log drops lines until it can be written again", "err", err)
		}
		failing = err != nil
		if len(l.empty) < cap(l.empty) {
			l.empty <- lines
		}
	}
}
