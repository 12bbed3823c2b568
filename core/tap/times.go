package tap

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file gathers [link.Times] for the operator's request log. They go with the next batch, or at the next heartbeat.
// They flow only inward, and nothing that leaves the site depends on them.

const (
	slowCommit = 10 * time.Millisecond // only such a commit names the replicas that were late
	maxCommits = 4096                  // kept for a gateway that does not read; endings are bounded by the admissions
)

// untoldTimes is what a gateway has yet to be told. Its lock is taken after any other.
type untoldTimes struct {
	mu sync.Mutex
	link.Times
}

// take encodes the times into b, and forgets them.
func (u *untoldTimes) take(b []byte) []byte {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.Commits)+len(u.Endings) == 0 {
		return b[:0]
	}
	b = canon.Append(b[:0], u.Code)
	u.Commits, u.Endings = u.Commits[:0], u.Endings[:0]
	return b
}

// sendTimes is for a connection on which no batch may follow for a while.
func (c *conn) sendTimes() {
	c.times.mu.Lock()
	defer c.times.mu.Unlock()
	if len(c.times.Endings) > 0 || len(c.times.Commits) > maxCommits/4 {
		c.wake()
	}
}

// noteCommit is called when a frame is committed, and before it is handed over.
func (c *conn) noteCommit(m *commit) {
	took := time.Since(m.retained)
	note := link.Commit{Frame: m.frame.Number, Took: link.DelayOf(took)}
	if took > slowCommit {
		for i, lag := range c.session.writer.Lags() {
			if lag > took/2 {
				note.Late |= 1 << i
			}
		}
	}
	c.times.mu.Lock()
	defer c.times.mu.Unlock()
	if len(c.times.Commits) < maxCommits {
		c.times.Commits = append(c.times.Commits, note)
	}
}

// An ending has two halves: the exchange's record, and the end of its response. Either may come first, and the second tells it.
type ending struct {
	halves atomic.Int32
	failed atomic.Bool // its client got an error, whatever its record says
	link.Ending
	to            *untoldTimes
	ended, closed time.Time
	reader        time.Duration
}

// noteEnd is called with an exchange's record, unless its connection has been lost. The caller holds session.mu.
func (x *exchange) noteEnd(finish wire.FinishReason, now time.Time) {
	if x.isSeed() {
		return
	}
	e := link.Ending{Exchange: x.number, Finish: finish, Moved: x.resumed}
	e.Waited, e.Away = link.DelayOf(x.admitted.Sub(x.call.Arrived)), link.DelayOf(now.Sub(x.admitted))
	if x.retries(finish) { // Its response goes on, under another number.
		x.conn.times.add(e)
		return
	}
	x.ending.Ending, x.ending.to, x.ending.ended = e, &x.conn.times, now
	x.ending.addHalf()
}

// ResponseClosed is for [api.Watcher].
func (x *exchange) ResponseClosed(now time.Time, reader time.Duration) {
	x.ending.closed, x.ending.reader = now, reader
	x.ending.addHalf()
}

func (e *ending) addHalf() {
	if e.halves.Add(1) == 2 {
		e.After = link.DelayOf(e.closed.Sub(e.ended))
		e.Reader = min(e.After, link.DelayOf(e.reader))
		if e.failed.Load() && e.Finish.Complete() {
			e.Finish = wire.Uncommitted
		}
		e.to.add(e.Ending)
	}
}

func (u *untoldTimes) add(e link.Ending) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.Endings = append(u.Endings, e)
}
