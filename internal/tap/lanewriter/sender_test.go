package lanewriter

import (
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	pb "github.com/tapseal/tapseal/proto/lanepb"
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

// streamRecords gives a sender a record every millisecond for ten seconds. Replicas are a round trip away, and
// take work for each batch, after the first second. It returns the mean wait, and the batches sent.
func streamRecords(roundTrip, work time.Duration) (wait time.Duration, batches int) {
	return streamAfter(roundTrip, 0, roundTrip, work)
}

// streamAfter is streamRecords, on a lane that had one commit after another round trip, some time before.
func streamAfter(before, ago, roundTrip, work time.Duration) (wait time.Duration, batches int) {
	const records = 10_000
	w := new(clock)
	s := NewSender(audit.LaneID{Tap: "tap-0", Number: 1}, 3, func(audit.Statement) {}, DefaultLimits)
	var busy [3]time.Duration
	trip := before
	var send func()
	send = func() {
		for i := range busy {
			for batch := s.Next(i, w.now); batch != nil; batch = s.Next(i, w.now) {
				batches++
				if w.now > time.Second {
					busy[i] = max(busy[i], w.now) + work
				}
				ack := &pb.Ack{Status: pb.Ack_HELD, Size: batch.From + uint64(len(batch.Records)/audit.RecordSize), Incarnations: []uint64{1, 1, 1}}
				w.in(max(busy[i]-w.now, 0)+trip, func() { s.Ack(i, ack, w.now); send() })
			}
		}
	}
	if ago > 0 {
		s.Add(make([]audit.Record, 1), audit.Counters{}, w.now)
		send()
		w.run(ago)
	}
	trip = roundTrip
	for range records {
		s.Add(make([]audit.Record, 1), audit.Counters{}, w.now)
		send()
		wait += time.Duration(s.Size()-s.committed) * time.Millisecond
		w.run(time.Millisecond)
	}
	return wait / records, batches / len(busy)
}

func TestBatchesOverlapAcrossADistance(t *testing.T) {
	wait, batches := streamRecords(40*time.Millisecond, 0)
	t.Logf("a mean wait of %v, in %d batches", wait, batches)
	if wait > 47*time.Millisecond {
		t.Error("one batch at a time would wait a round trip and a half")
	}
}

func TestBatchesOverlapAgainOnceTheMajorityHasMovedAway(t *testing.T) {
	if wait, _ := streamAfter(time.Millisecond, time.Minute, 40*time.Millisecond, 0); wait > 47*time.Millisecond {
		t.Errorf("a mean wait of %v: the writer still takes distance for a queue", wait)
	}
}

func TestBatchesDoNotQueueAtBusyReplicas(t *testing.T) {
	wait, batches := streamRecords(time.Millisecond, 20*time.Millisecond)
	t.Logf("a mean wait of %v, in %d batches", wait, batches)
	if wait > 33*time.Millisecond {
		t.Error("a record should wait for the batch before it and its own, and no others")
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
		s := NewSender(audit.LaneID{Tap: "tap-0", Number: 1}, 3, func(audit.Statement) {}, Limits{Batch: 1})
		s.Add(make([]audit.Record, 1), audit.Counters{}, 0)
		s.Add(make([]audit.Record, 1), audit.Counters{}, 0)
		for _, a := range c.acks {
			s.Ack(a.from, &pb.Ack{Status: a.status, Size: a.size, Incarnations: a.numbers}, 0)
		}
		if got := s.Committed(); got != c.want {
			t.Errorf("%s: %d records are committed, want %d", name, got, c.want)
		}
	}
}
