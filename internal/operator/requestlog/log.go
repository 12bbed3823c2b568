// Package requestlog tells the operator what happened to each request at a gateway. A [Conn] (conn.go) joins the gateway's
// own times to those that the tap tells it. Each request that has ended is counted in the metrics (log.go), and then becomes
// a [Line] (line.go) in a file (file.go), and perhaps spans (spans.go).
//
// No answer waits for any of that. If the file is slow or full, lines are dropped and counted.
package requestlog

import (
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
	writeEvery = 100 * time.Millisecond
	maxWaiting = 1 << 16 // requests whose lines have yet to be written
	lastWrite  = time.Second

	// objective is the most that the audit should add to 99 requests in 100.
	objective = 25 * time.Millisecond
	// A stream that waits longer than queued for its first output has been in an engine's queue.
	queued = 10 * time.Second
)

// Options say where the lines go.
type Options struct {
	File string // or "" for none
	// Collector is the URL of an OpenTelemetry collector, or "" for no spans. It is off by default, since a span costs several
	// times what a line does. Turn it on where clients trace their calls. See journal/request-log.md.
	Collector string
}

// A Log is a gateway's request log. It is safe for concurrent use.
type Log struct {
	self       *node.Self
	began      time.Time
	lateVaults func(limit time.Duration) []string
	tenantKey  [16]byte
	file       file
	spans      *sdk.TracerProvider // or nil

	added, firstOutput func(time.Duration)
	outcomes           [wire.Worked]atomic.Int64
	delayed            [Stages]atomic.Int64
	queued, dropped    atomic.Int64

	due     chan struct{}
	mu      sync.Mutex
	waiting []*request
}

var requests = sync.Pool{New: func() any { return new(request) }}

// Open returns a log, and a function that writes what is left of it. lateVaults names the vaults that take longer than a limit.
func Open(self *node.Self, o Options, lateVaults func(limit time.Duration) []string) (_ *Log, finish func(), err error) {
	l := &Log{self: self, lateVaults: lateVaults, file: file{path: o.File}, due: make(chan struct{}, 1)}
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
		if stage.IsAudit() {
			self.Counter(fmt.Sprintf("gateway_delayed_total{stage=%q}", stage),
				"Requests to which the audit added over 25 ms, by their slowest stage.", monitor.Of(l.delayed[stage].Load))
		}
	}
	self.Counter("gateway_queued_total", "Streams that waited over 10 s for an engine's first output.", monitor.Of(l.queued.Load))
	self.Counter("gateway_log_dropped_total", "Lines that the request log was too slow or too full for.", monitor.Of(l.dropped.Load))

	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() { l.write(ctx); close(stopped) }()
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

// add takes over some requests that have ended.
func (l *Log) add(ended []*request) {
	scheduled := l.self.Accord().Limits().Schedule.On()
	for _, r := range ended {
		l.count(r, scheduled)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	fit := min(len(ended), maxWaiting-len(l.waiting))
	if len(l.waiting) == 0 {
		sleep.Wake(l.due)
	} else if fit < len(ended) {
		l.dropped.Add(int64(len(ended) - fit))
	}
	l.waiting = append(l.waiting, ended[:fit]...)
}

func (l *Log) count(r *request, scheduled bool) {
	l.outcomes[min(r.finish, wire.OverAge)].Add(1)
	var added time.Duration
	slowest := Tap
	for stage := range Stages {
		if stage.IsAudit() && (stage != Release || !scheduled) {
			added += r.stages[stage]
			if r.stages[stage] > r.stages[slowest] {
				slowest = stage
			}
		}
	}
	l.added(added)
	if added > objective {
		l.delayed[slowest].Add(1)
	}
	if r.streamed {
		l.firstOutput(r.stages[Engine])
	}
	if r.streamed && r.stages[Engine] > queued {
		l.queued.Add(1)
	}
}

// write writes the lines until ctx ends, and then once more.
func (l *Log) write(ctx context.Context) {
	defer l.file.close()
	e := encoder{gateway: l.self.Name, began: l.began, routes: map[route][]byte{}}
	var taken []*request
	var text []byte
	for failing, more := false, true; more; {
		select {
		case <-l.due:
		case <-ctx.Done():
		}
		more = sleep.Beat(ctx, writeEvery)
		l.mu.Lock()
		taken, l.waiting = l.waiting, taken[:0]
		l.mu.Unlock()

		text, e.began = text[:0], l.self.Machine.Now().Add(-time.Since(l.began)) // The wall clock may have been set.
		for _, r := range taken {
			if l.file.path != "" {
				text = e.append(text, r)
			}
			if l.spans != nil {
				e.span(l.spans.Tracer("tapseal"), r)
			}
			requests.Put(r)
		}
		clear(taken)
		if len(text) == 0 {
			continue
		}
		lost, err := l.file.write(text)
		l.dropped.Add(int64(lost))
		if err != nil && !failing {
			l.self.Log.Warn("the request log drops lines until it can be written again", "err", err)
		}
		failing = err != nil
	}
}
