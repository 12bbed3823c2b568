package lanewriter

import (
	"slices"
	"sort"
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
)

// A clock is simulated time, with the events that are scheduled in it.
type clock struct {
	now    time.Duration
	events []event // earliest first
}

type event struct {
	at time.Duration
	do func()
}

// in schedules do after d, behind any other event for the same instant.
func (c *clock) in(d time.Duration, do func()) {
	i := sort.Search(len(c.events), func(i int) bool { return c.events[i].at > c.now+d })
	c.events = slices.Insert(c.events, i, event{c.now + d, do})
}

// run lets d pass.
func (c *clock) run(d time.Duration) {
	end := c.now + d
	for len(c.events) > 0 && c.events[0].at <= end {
		next := c.events[0]
		c.events, c.now = c.events[1:], next.at
		next.do()
	}
	c.now = end
}

// A model replica takes some work for all the batches that have queued up for it, and then syncs them.
type model struct {
	*clock
	work, sync time.Duration

	working, syncing stage
}

// A stage handles together everything that arrived while it was busy.
type stage struct {
	busy    bool
	waiting []func()
}

func (s *stage) add(c *clock, takes time.Duration, done func()) {
	s.waiting = append(s.waiting, done)
	if !s.busy {
		s.run(c, takes)
	}
}

func (s *stage) run(c *clock, takes time.Duration) {
	taken := s.waiting
	s.waiting, s.busy = nil, len(taken) > 0
	if s.busy {
		c.in(takes, func() {
			for _, done := range taken {
				done()
			}
			s.run(c, takes)
		})
	}
}

func (m *model) take(answer func()) {
	m.working.add(m.clock, m.work, func() { m.syncing.add(m.clock, m.sync, answer) })
}

// streamRecords gives a sender a record at each interval, for ten seconds. It returns the mean wait, and the batches sent.
func streamRecords(interval, roundTrip, work, sync time.Duration) (wait time.Duration, batches int) {
	const duration, step = 10 * time.Second, 100 * time.Microsecond
	w := new(clock)
	s := NewSender(wire.LaneID{Tap: "tap-0", Number: 1}, 3, func(wire.Statement) {}, DefaultLimits)
	replicas := slices.Repeat([]model{{clock: w, work: work, sync: sync}}, 3)
	var send func()
	send = func() {
		for i := range replicas {
			for batch := s.Next(i, w.now); batch != nil; batch = s.Next(i, w.now) {
				batches++
				ack := &pb.Ack{Status: pb.Ack_HELD, Size: batch.From + uint64(len(batch.Records)/wire.RecordSize), Incarnations: []uint64{1, 1, 1}}
				replicas[i].take(func() { w.in(roundTrip, func() { s.Ack(i, ack, w.now); send() }) })
			}
		}
	}
	for ; w.now < duration; w.run(step) {
		if w.now%interval == 0 {
			s.Add(make([]wire.Record, 1), wire.Counters{}, w.now)
			send()
		}
		wait += time.Duration(s.Size()-s.committed) * step
	}
	return wait / time.Duration(s.Size()), batches / len(replicas)
}

func TestARecordDoesNotWaitForTheBatchBeforeIt(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		interval, roundTrip, work, sync time.Duration
		wait                            time.Duration
		batches                         int
	}{
		// One batch at a time would wait a round trip and a half.
		"across a distance": {interval: ms, roundTrip: 40 * ms, wait: 47 * ms, batches: 4000},
		// A record should wait for the work in progress and its own, and no other.
		"at busy replicas": {interval: ms, roundTrip: ms, work: 20 * ms, wait: 33 * ms, batches: 5000},
		"on slow disks":    {interval: 2 * ms, roundTrip: 2 * ms, sync: 5 * ms, wait: 10 * ms, batches: 5000},
		"on quick disks":   {interval: 2 * ms, roundTrip: 2 * ms, sync: ms, wait: 3 * ms, batches: 5000},
	} {
		wait, batches := streamRecords(c.interval, c.roundTrip, c.work, c.sync)
		t.Logf("%s: a mean wait of %v, in %d batches", name, wait, batches)
		if wait > c.wait || batches > c.batches {
			t.Errorf("%s: want at most %v, and %d batches", name, c.wait, c.batches)
		}
	}
}

func TestOnlyAcknowledgementsThatAgreeOnIncarnationsCountTogether(t *testing.T) {
	type ack struct {
		from    int
		status  pb.Ack_Status
		size    uint64
		numbers []uint64
	}
	const held, later = pb.Ack_HELD, pb.Ack_LATER
	for name, c := range map[string]struct {
		acks []ack
		want uint64
	}{
		"two agree":                  {[]ack{{0, held, 2, []uint64{1, 1, 1}}, {1, held, 2, []uint64{1, 1, 1}}}, 2},
		"one doubts the other":       {[]ack{{0, held, 2, []uint64{1, 1, 1}}, {1, held, 2, []uint64{2, 1, 1}}}, 0},
		"a third doubts them both":   {[]ack{{2, held, 2, []uint64{9, 9, 1}}, {0, held, 2, []uint64{1, 1, 1}}, {1, held, 2, []uint64{1, 1, 1}}}, 2},
		"one comes back with less":   {[]ack{{0, held, 2, []uint64{1, 1, 1}}, {0, held, 1, []uint64{2, 1, 1}}, {1, held, 2, []uint64{2, 1, 1}}}, 1},
		"the doubter loses its disk": {[]ack{{1, held, 2, []uint64{2, 1, 1}}, {1, later, 0, []uint64{1, 1, 1}}, {0, held, 2, []uint64{1, 1, 1}}}, 0},
	} {
		s := NewSender(wire.LaneID{Tap: "tap-0", Number: 1}, 3, func(wire.Statement) {}, Limits{Batch: 1})
		s.Add(make([]wire.Record, 1), wire.Counters{}, 0)
		s.Add(make([]wire.Record, 1), wire.Counters{}, 0)
		for _, a := range c.acks {
			s.Ack(a.from, &pb.Ack{Status: a.status, Size: a.size, Incarnations: a.numbers}, 0)
		}
		if got := s.Committed(); got != c.want {
			t.Errorf("%s: %d records are committed, want %d", name, got, c.want)
		}
	}
}

// The tap may stand still again at any moment, so the replicas must hear from it before its next record is due.
func TestATapThatHasStoodStillKeepsItsStreamsAndIsHeardAtOnce(t *testing.T) {
	const replicas, woke = 4, redialAfter + time.Second
	held := &pb.Ack{Status: pb.Ack_HELD, Size: 1, Incarnations: []uint64{1, 1, 1, 1}}
	for answering, want := range map[int]int{4: 4, 3: 3, 2: 0} { // A tap that is cut off from a majority must be found silent.
		s := NewSender(wire.LaneID{Tap: "tap-0", Number: 1}, replicas, func(wire.Statement) {}, DefaultLimits)
		send := func(now time.Duration) (sent int) {
			for i := range replicas {
				for s.Next(i, now) != nil {
					sent++
				}
			}
			return sent
		}
		s.Add([]wire.Record{{Kind: wire.HeartbeatRecord}}, wire.Counters{}, 0)
		send(0)
		s.HeldUp(woke-tick, woke)
		if s.Stalled(0, woke) {
			t.Error("it gives up a replica whose answer it has yet to read")
		}
		for i := range answering {
			s.Ack(i, held, woke)
		}
		if sent := send(woke); sent != want {
			t.Errorf("with %d replicas answering, it sends %d messages", answering, sent)
		}
		for i := range want {
			s.Ack(i, held, woke)
		}
		if send(woke) > 0 || answering < replicas && !s.Stalled(replicas-1, woke+redialAfter) {
			t.Errorf("with %d replicas answering, it goes on sending, or waits for ever for the others", answering)
		}
	}
}
