// Package intake serves many framed streams on one goroutine, which reads all that has arrived, commits it at once and
// starts again. That is how vaults and replicas take their part of a request's path.
//
// With a goroutine for each stream and another for the disk, every message would wake several threads, and that costs
// more than the work. Here a message wakes one thread, or none if it comes during a sync. See journal/intake.md.
package intake

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
)

const (
	// Share is the weight at which a stream's turn ends, so that no peer can keep the others waiting for long.
	Share = 4 << 20
	// heavyBytes is how much a Wary loop's own goroutine reads of a stream, in one turn or towards one item.
	heavyBytes = 128 << 10
	// stuckAfter is how long a pass may take before the loop counts as stuck, as it is behind a hung disk.
	stuckAfter = 100 * time.Millisecond

	forever = -1
)

// A Loop turns its streams' messages into items, and commits those in groups. Its goroutine runs while it has streams.
type Loop[Item any] struct {
	// Unhurried makes it wait through Go's scheduler, and keep no thread of its own. Set it before the first Serve.
	Unhurried bool
	// Wary is for peers that may be hostile. Each has one short turn in a pass, however many streams it opens. A stream
	// that brings more is read and committed aside, so take and commit must be safe for concurrent use.
	Wary bool
	// Lingers lets it wait a moment for other streams, so that they share a commit: see linger.go.
	Lingers bool

	commit func([]Item)
	origin time.Time
	looked atomic.Int64 // when it last looked at every stream, since origin; 0 while it waits for them

	mu      sync.Mutex
	poller  poller // nil unless the goroutine runs
	members map[int32]*member[Item]
	lastID  int32
}

// A poller waits for many streams at once.
type poller interface {
	// add takes over the reading of a stream's connection.
	add(id int32, s *rpc.Stream) (source, error)
	// wake makes the present or the next wait return that id.
	wake(id int32)
	// wait returns the streams that may have something to read, each once. It waits for one for at most limit, which may
	// be 0 or forever.
	wait(limit time.Duration) []int32
	close()
}

// A source reads a connection without waiting, as [rpc.Stream.Poll] asks.
type source interface {
	io.Reader
	// expect is called when the poller has named the source. Until then, one that has run dry need not look again.
	expect()
	// mute says whether the source is being left unread, so that the poller does not name it again and again.
	mute(bool)
}

// New returns a loop that passes each group of items to commit, which must not keep the slice. A stream's items are in
// order.
func New[Item any](commit func([]Item)) *Loop[Item] {
	return &Loop[Item]{commit: commit, origin: time.Now().Add(-1), members: map[int32]*member[Item]{}}
}

// Serve has the loop receive from a stream, until the stream ends or take fails. The caller must then end the stream.
//
// The loop calls take whenever something may have arrived. It calls the stream's RecvMsg, which now never waits. It
// returns an item and its weight, which is about its size in bytes, or else RecvMsg's [rpc.ErrNotYet]. It is not
// running, and is not called again, once Serve has returned.
func (l *Loop[Item]) Serve(s *rpc.Stream, take func() (_ Item, weight int, _ error)) error {
	m := &member[Item]{peer: rpc.Caller(s.Context()).Name, ended: make(chan error, 1)}
	p := l.join(m, s.Socket().Raw != nil && !l.Unhurried)
	defer l.leave(m)
	source, err := p.add(m.id, s)
	if err != nil {
		return err
	}
	s.Poll(m, func() bool { return l.Behind() < stuckAfter && !m.aside.Load() })
	m.taking.Lock()
	m.source, m.take = source, take
	m.taking.Unlock()
	p.wake(m.id) // The stream may have read ahead.
	select {
	case err := <-m.ended:
		return err
	case <-s.Context().Done():
		return context.Cause(s.Context())
	}
}

// Behind returns the longest that a message may have been lying unread. No peer has been silent in that time.
func (l *Loop[Item]) Behind() time.Duration {
	looked := time.Duration(l.looked.Load())
	if looked == 0 {
		return 0
	}
	return time.Since(l.origin) - looked
}

func (l *Loop[Item]) join(m *member[Item], kernels bool) poller {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastID++
	m.id, l.members[l.lastID] = l.lastID, m
	if l.poller == nil {
		l.poller = newPoller(kernels)
		go l.run(l.poller)
	}
	return l.poller
}

func (l *Loop[Item]) leave(m *member[Item]) {
	m.taking.Lock()
	m.take = nil
	m.taking.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.members, m.id)
	l.poller.wake(m.id) // so that the goroutine ends after the last
}

// find appends the members that have those ids. If the loop has no member left, it stops the loop and returns false.
func (l *Loop[Item]) find(found []*member[Item], ids []int32) ([]*member[Item], bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.members) == 0 {
		l.poller.close()
		l.poller = nil
		l.looked.Store(0)
		return nil, false
	}
	for _, id := range ids {
		if m := l.members[id]; m != nil {
			found = append(found, m)
		}
	}
	return found, true
}

func (l *Loop[Item]) run(p poller) {
	var ready []*member[Item]
	var items []Item
	var bursts bursts
	var linger time.Duration
	for running := true; ; {
		limit := linger
		if linger == 0 && l.Behind() < stuckAfter { // After a long commit, the loop is behind until it has read again.
			limit = forever
			l.looked.Store(0)
		}
		ready, running = l.find(ready[:0], p.wait(limit))
		if !running {
			return // Nobody is left to hear of any items.
		}
		now := time.Now()
		began := int64(now.Sub(l.origin))
		l.looked.CompareAndSwap(0, began)
		if l.Wary {
			ready = l.sift(ready, p)
		}
		for _, m := range ready {
			had := len(items)
			items = m.turn(items, p, l.Wary)
			if l.Lingers && len(items) > had {
				bursts.note(&m.attendance, now)
			}
		}
		l.looked.Store(began)
		linger = 0
		if len(items) == 0 {
			continue
		}
		linger = bursts.linger(now)
		if linger > 0 {
			continue
		}
		l.commit(items)
		if l.Lingers {
			bursts.committed(time.Since(now))
		}
		clear(items)
		items = items[:0]
	}
}
