// Package lanewriter is the tap's side of the lane protocol. A lane is an append-only Merkle log that
// one tap writes. This package sends the lane's records to every replica, and reports them committed
// once a majority has synced them. There is no leader, so losing a replica causes no pause.
//
// Records travel in batches. Each batch ends at a head, which is the tap's signed statement of the
// lane's size, Merkle root and counters.
//
// [Sender] holds the rules, and [Writer] adds the sockets and the clock. The replicas' side, and
// the simulation that runs both sides together, are in internal/replica/lanes.
package lanewriter

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/node"
	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

var (
	// ErrNoMajority means that records have waited too long for a majority. They may still commit.
	ErrNoMajority = errors.New("no majority of replicas is answering")
	// ErrRefused explains an ErrNoMajority for which the network is not to blame. Only [Writer.Reason] returns it.
	ErrRefused = errors.New("the replicas answer, but too few take records: they are catching up or full, or the audit is overdue")
	// ErrFenced means that the lane takes no more records, so the tap must open its next lane. The
	// replicas fence a lane, for example, when they have not heard from its tap for too long.
	ErrFenced = errors.New("the lane is fenced")
)

// tick is how often timeouts are checked while answers are under way, or anything is late. No batch waits for it.
// Otherwise they are checked at each [sleep.Tick], when the process wakes anyway.
const tick = 50 * time.Millisecond

// A Writer appends to one lane, which must never have had another writer. It is safe for concurrent use.
type Writer struct {
	start  time.Time
	accord func() *wire.Accord
	err    atomic.Pointer[error] // changed only under mu
	safe   atomic.Uint64         // likewise

	hurry chan struct{} // wakes watch when hurried is set

	mu      sync.Mutex
	hurried bool // timeouts are checked at every tick
	busy    bool // more than heartbeats has been appended since the last check
	sender  *Sender
	checker *headChecker
	checked uint64        // the size of the last head that checkHeads has seen
	stepped time.Duration // when step last ran, which it does at every tick
	grew    time.Duration // when the committed size last did
	ended   error         // the context's error, once it has ended
	changed sleep.Signal  // given when safe or err changes
	streams []stream      // one for each replica, in the accord's order
	lags    []lag         // likewise
	keep    *Unsealed     // or nil
	notify  func()        // or nil
}

// A stream is the connection to one replica. It is zero while disconnected.
type stream struct {
	conn   *rpc.Stream
	hangUp context.CancelFunc
}

// New starts a writer, which runs until ctx ends or the lane is fenced.
func New(ctx context.Context, self *node.Self, id wire.LaneID) *Writer {
	replicas := self.Accord().Replicas()
	limits := DefaultLimits
	limits.Silence = self.Policy().Silence.Duration
	w := &Writer{start: time.Now(), sender: NewSender(id, len(replicas), self.Sign, limits), streams: make([]stream, len(replicas))}
	w.accord, w.checker, w.hurry = self.Accord, newHeadChecker(self.Key), make(chan struct{}, 1)
	w.lags = make([]lag, len(replicas))
	w.err.Store(new(error))
	ctx, cancel := context.WithCancel(ctx)
	for i, name := range replicas {
		go w.follow(ctx, self, i, name)
	}
	go func() {
		defer cancel()
		w.watch(ctx)
	}()
	return w
}

// Keep has u keep the lane's records until they are sealed. It must be called before the first Append.
func (w *Writer) Keep(u *Unsealed) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.keep = u
	u.report(func() { w.step(func(time.Duration) {}) })
}

// Notify has f called whenever Safe has grown or Err has changed. It must be called before the first Append.
// f runs on the goroutine that caused the change, with no lock of the writer's held, and never within Append or Flush.
// Calls may overlap, and must not block.
func (w *Writer) Notify(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.notify = f
}

// Append adds records to the lane, and returns the index of the first. The counters are the lane's as
// they stand after those records. Append copies the records, and leaves the signing and sending to [Writer.Flush],
// so that the caller need not hold a lock of its own during those.
//
// An epoch can end only at a signed head, and no head is signed in the middle of one Append's records.
// So they all fall in one epoch.
//
// Records stay in memory until they are committed, so the caller must stop admitting work while Err is not nil.
func (w *Writer) Append(records []wire.Record, counters wire.Counters) (first uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	first = w.sender.Size()
	if len(records) > 0 {
		if records[0].Kind != wire.HeartbeatRecord {
			w.busy = true
			w.wake()
		}
		w.sender.Add(records, counters, time.Since(w.start))
	}
	return first
}

// Flush sends what has been appended, and never waits for the network. Without it, records leave with the next
// call of Wait, or the next check of timeouts.
func (w *Writer) Flush() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.send(time.Since(w.start))
}

// Safe returns how many records' text may be released: a majority of replicas has synced them, and so has any
// [Unsealed], unless its disk is failing.
func (w *Writer) Safe() uint64 { return w.safe.Load() }

// IsSafe reports whether Safe has reached a size.
func (w *Writer) IsSafe(size uint64) bool { return w.Safe() >= size }

// Wait returns nil once Safe has reached a size. It returns Err if the lane ends before that, or if the records wait too
// long for a majority. After ErrNoMajority the records may still commit.
func (w *Writer) Wait(ctx context.Context, size uint64) error {
	w.Flush()
	for {
		w.mu.Lock()
		committed, safe, err, changed := w.sender.committed, w.Safe(), w.Err(), w.changed.Next()
		w.mu.Unlock()
		if safe >= size {
			return nil
		} else if err != nil && (committed < size || err != ErrNoMajority) {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Err returns nil if the tap may admit requests. It is ErrNoMajority while some record has waited for a
// majority for longer than refuseAfter, while the tap was running. It is ErrFenced for good once the lane is fenced, and the
// context's error once the writer's context has ended.
func (w *Writer) Err() error { return *w.err.Load() }

// WorthWaiting reports whether open answers should go on waiting for their records, even if Err is ErrNoMajority.
func (w *Writer) WorthWaiting() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Err() == nil || w.Err() == ErrNoMajority && w.sender.waited(w.stepped) < CutAfter
}

// LastCommit returns when records were last committed.
func (w *Writer) LastCommit() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.start.Add(w.grew)
}

// Reason is Err, for people to read.
func (w *Writer) Reason() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.Err() == ErrNoMajority && w.sender.majorityAnswers(time.Since(w.start)) {
		return ErrRefused
	}
	return w.Err()
}

// Sizes returns how many records have been appended, and how many of them are committed.
func (w *Writer) Sizes() (appended, committed uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.sender.Size(), w.sender.committed
}

// Kept returns how many records and signed batches the writer holds in memory.
func (w *Writer) Kept() (records, batches int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.sender.records) / wire.RecordSize, len(w.sender.batches)
}

// InStep returns how many replicas are acknowledging promptly. For example, if that is four of five,
// one more could fail without interrupting the lane.
func (w *Writer) InStep() (n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Since(w.start)
	for _, f := range w.sender.replicas {
		if !f.probing && f.held > 0 && (f.inFlight == 0 || now-f.waitingSince < refuseAfter) {
			n++
		}
	}
	return n
}

// send posts every batch that is due. Posting never blocks, but a stream's queue stays short, because the
// sender allows only a few unanswered batches to each replica. The caller holds mu.
func (w *Writer) send(now time.Duration) {
	for i, s := range w.streams {
		for s.conn != nil && w.sender.due(i, now) {
			s.conn.Post(w.sender.Next(i, now))
		}
	}
	w.timeReplicas(now)
	w.checkHeads()
}

// checkHeads verifies new heads while the replicas sync them, and gives the lane up if a signature is spoiled. Replicas
// acknowledge a head on trust, and would later drop its records. The caller has held mu since it sent the heads.
func (w *Writer) checkHeads() {
	for _, b := range w.sender.batches {
		if b.size > w.checked {
			var head wire.Head
			if wire.Unmarshal(b.head, &head) != nil || w.checker.verify(w.accord(), &head) != nil {
				w.sender.fenced = true
			} else if s := w.sender; w.keep != nil && !s.fenced {
				w.keep.add(s.lane, b.head, s.records[(w.checked-s.base)*wire.RecordSize:(b.size-s.base)*wire.RecordSize])
			}
			w.checked = b.size
		}
	}
}

// wake starts the ticks, if they have stopped. The caller holds mu.
func (w *Writer) wake() {
	if !w.hurried {
		w.hurried, w.stepped = true, time.Since(w.start)
		sleep.Wake(w.hurry)
	}
}

// step calls change under the lock, and sends whatever is then due. If Safe or Err has changed, it tells those who wait.
func (w *Writer) step(change func(now time.Duration)) {
	w.mu.Lock()
	s, now, period := w.sender, time.Since(w.start), w.period()
	if lost := now - w.stepped - period; lost > tick {
		s.HeldUp(lost, now)
	}
	w.stepped = now
	committed := s.committed
	change(now)
	if s.committed > committed {
		w.grew = now
	}
	copied, failing := w.keep.progress(s.lane)
	if failing {
		s.released = s.committed
	}
	s.released = max(s.released, min(s.committed, copied))
	s.exposed = failing || s.released > copied
	w.send(now) // so that the replicas are told of a failing disk before any text leaves without it
	if w.isLate(now) {
		w.wake()
	}
	err, notify := cmp.Or(w.ended, s.Err(now)), w.notify
	news := s.released > w.Safe() || err != w.Err()
	if err != w.Err() {
		w.err.Store(new(err))
	}
	if news {
		w.safe.Store(s.released)
		w.changed.Broadcast()
	}
	w.mu.Unlock()
	if news && notify != nil {
		notify()
	}
}

// period returns the longest that step goes uncalled, while the process runs. The caller holds mu.
func (w *Writer) period() time.Duration {
	if w.hurried {
		return tick
	}
	return sleep.Tick
}

// isLate reports whether something may soon time out, or is to be tried again. The caller holds mu.
func (w *Writer) isLate(now time.Duration) bool {
	for i, s := range w.streams {
		if f := &w.sender.replicas[i]; s.conn != nil && (f.probing || f.inFlight > 0 && now-f.waitingSince > tick) {
			return true
		}
	}
	return w.sender.fenced || w.sender.waited(now) > tick
}

// watch closes stalled streams and keeps Err up to date, until ctx ends or the lane is fenced.
func (w *Writer) watch(ctx context.Context) {
	for period := tick; w.Err() != ErrFenced; {
		select {
		case <-ctx.Done():
			w.step(func(time.Duration) { w.ended = ctx.Err() })
			return
		case <-w.hurry:
			period = tick
			continue
		case <-sleep.NextBeat(period):
		}
		w.step(func(now time.Duration) {
			for i := range w.streams {
				if w.sender.Stalled(i, now) {
					w.streams[i].hangUp()
				}
			}
			w.hurried, w.busy = w.busy || w.isLate(now) || w.hurried && w.sender.released < w.sender.committed, false
			period = w.period()
		})
	}
}

// follow keeps a stream open to replica i, and passes the replica's acknowledgements to the sender.
func (w *Writer) follow(ctx context.Context, self *node.Self, i int, name string) {
	for ctx.Err() == nil {
		call, hangUp := context.WithCancel(ctx)
		if conn, err := self.RPC.Stream(call, name, pb.Lanes_Append_FullMethodName); err == nil {
			w.step(func(time.Duration) { w.streams[i] = stream{conn, hangUp} })
			for ack := new(pb.Ack); conn.RecvMsg(ack) == nil; {
				w.step(func(now time.Duration) {
					if !w.sender.fenced { // or the answer may be to a spoiled head
						w.sender.Ack(i, ack, now)
					}
				})
			}
		}
		hangUp()
		w.step(func(time.Duration) {
			w.streams[i] = stream{}
			w.sender.Disconnected(i)
		})
		sleep.For(ctx, retryAfter)
	}
}
