package api

import (
	"time"

	"github.com/tapseal/tapseal/core/backlog"
	"github.com/tapseal/tapseal/core/room"
)

// This file has the queue of requests that have been read, and have yet to be parsed and started. Loops read before they start
// anything, so what a busy server has not got to waits here, where it has a length. If it is full, a request is refused unread.
//
// Answers that have begun come before both. While they are late, hardly a request is started. So the queue also fills if the
// server's time goes into streams. See journal/one-queue.md.

const (
	// TargetWait and BurstWait are the settings of each queue of requests in a tap: see [backlog.Queue].
	TargetWait, BurstWait = 50 * time.Millisecond, 500 * time.Millisecond
	// LateAnswer is for how long output may wait for the server, before that holds requests back.
	LateAnswer    = 100 * time.Millisecond
	readsPerStart = 3 // see [starts.account]
)

// starts is that queue. Its crew's lock guards it.
type starts struct {
	backlog.Queue
	lines [2]queue // of ordinary clients' requests and of modest ones', which take turns
	turn  int
	owed  time.Duration // what reading has had beyond its share
	held  bool          // answers are late
	sheds bool          // the start that is due is to be refused
	last  time.Time     // when one was started
}

// due reports whether a request is to be started now, given whether there is something to read. One in TargetWait always is.
func (q *starts) due(now time.Time, unread bool) bool {
	if !unread {
		q.owed = 0
	}
	q.sheds = q.lines[0].len() > 0 && q.Overdue(now, room.Ordinary)
	return q.sheds || q.lines[0].len()+q.lines[1].len() > 0 && (!q.held && (!unread || q.owed > 0) || now.Sub(q.last) >= TargetWait)
}

// account adds time that was spent on reading. While that is never done, it gets as much as all the process's other work, and
// readsPerStart times as much as starting. So refusals are prompt while that costs at most about half of the capacity.
func (q *starts) account(reading time.Duration) {
	q.owed = min(max(q.owed+reading, -TargetWait), TargetWait)
}

func (q *starts) pop(now time.Time) (e entry) {
	if l := &q.lines[0]; q.sheds { // The newest has lost least by waiting.
		e, l.entries = l.entries[len(l.entries)-1], l.entries[:len(l.entries)-1]
		e.stream.dropped = true
		q.Drop(e.stream.ticket)
		return e
	} else if q.lines[1-q.turn].len() > 0 {
		q.turn = 1 - q.turn
	}
	e = q.lines[q.turn].pop()
	if !e.stream.dropped {
		q.last = now
		q.Begin(now, e.stream.ticket)
	}
	return e
}

// queueStart has a stream started soon. Only a loop that reads may call it.
func (k *crew) queueStart(st *stream, now time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	to := &k.starts.lines[min(st.modesty, 1)]
	st.ticket, to.entries = k.starts.Join(now, 1), append(to.entries, entry{conn: st.conn, stream: st})
}

// dropStart notes that a stream has closed while it waited.
func (k *crew) dropStart(st *stream) {
	k.mu.Lock()
	defer k.mu.Unlock()
	st.dropped = true
	k.starts.Drop(st.ticket)
}

// full reports whether the queue has no room for a client, and how long its oldest has waited.
func (k *crew) full(now time.Time, m room.Modesty) (bool, time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.starts.Full(now, m), k.starts.Waited(now)
}

// crowded reports whether light requests are waiting. Were heavy ones to count, probes that share a flood's address would fail.
func (k *crew) crowded() bool {
	lag, _ := k.lag()
	full, _ := k.full(time.Now(), room.Ordinary)
	return full || lag > 2*slice
}
