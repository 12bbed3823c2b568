package lanes

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
	pb "github.com/tapseal/tapseal/proto/lanepb"
)

const (
	maxWindow = 4 // batches on their way at once

	// The fastest commit seen ages by a millisecond each second. Otherwise a majority that has
	// moved further away, as when a near site is lost, would look like a busy one for ever.
	forgetting = 1000

	retryAfter  = 100 * time.Millisecond  // before asking a replica again that could not take a batch
	refuseAfter = 1300 * time.Millisecond // without a majority, before the tap refuses
	redialAfter = 3 * time.Second         // without an answer, before a stream is given up
)

// A sender is the rules of a Writer: records and acks in, batches out. It is not safe for concurrent use.
//
// It keeps the records from base to the end of the lane. That is all that are not committed, and at
// most limits.backlog that are. A replica that falls further behind copies from the others.
type sender struct {
	limits
	lane audit.LaneID
	sign func(audit.Statement)

	spine     tile.Spine
	tally     audit.Tally
	base      uint64
	records   []byte
	committed uint64
	batches   []batch       // the last that is committed, which at first is empty, and all that are not
	gathering time.Duration // when the first record after the last batch came
	fenced    bool

	fastest, latest time.Duration // of the times from signing a batch to committing it
	measured        time.Duration // when latest was

	boots    []uint64 // the highest boot id heard of for each replica
	replicas []follower
}

// A batch is a size at which the sender signed a head.
type batch struct {
	size  uint64
	head  []byte
	since time.Duration // when its first record came
	cut   time.Duration // when it was signed
}

// A follower is what the sender knows of one replica.
type follower struct {
	held, boot uint64 // its highest ack, and the boot that gave it, which is the highest heard of

	next    uint64        // the first record not sent to it
	lost    bool          // next is not known: ask, once nothing is in flight
	flying  int           // batches not yet answered
	waiting time.Duration // since when an answer has been due
	pause   time.Duration // until when to send nothing
}

func newSender(lane audit.LaneID, replicas int, sign func(audit.Statement), l limits) *sender {
	return &sender{limits: l, lane: lane, sign: sign, batches: []batch{{}}, boots: make([]uint64, replicas), replicas: make([]follower, replicas)}
}

func (s *sender) signed() uint64 { return s.batches[len(s.batches)-1].size }

// add appends records. A head is only ever signed between two calls.
func (s *sender) add(records []audit.Record, tally audit.Tally, now time.Duration) {
	if s.spine.Size == s.signed() {
		s.gathering = now
	}
	start := len(s.records)
	for i := range records {
		s.records = records[i].Append(s.records)
	}
	s.spine.Add(s.records[start:])
	if s.tally = tally; s.spine.Size-s.signed() >= s.excerpt {
		s.cut(now)
	}
}

func (s *sender) cut(now time.Duration) {
	head := audit.Head{Lane: s.lane, Size: s.spine.Size, Root: s.spine.Root(), Tally: s.tally}
	s.sign(&head)
	s.batches = append(s.batches, batch{head.Size, audit.Marshal(&head), s.gathering, now})
}

// due reports whether next would return a batch for replica i.
func (s *sender) due(i int, now time.Duration) bool {
	f := &s.replicas[i]
	switch {
	case s.fenced || s.spine.Size == 0 || f.flying >= s.window() || now < f.pause:
		return false
	case f.lost:
		return f.flying == 0
	}
	return f.next < s.signed() || s.mayCut(now)
}

// window returns how many batches may be on their way at once. While it is full, records gather into
// the next batch, so batches grow with the load and no timer is needed.
//
// Several batches hide the distance to the replicas. But each costs them a signature check, so when
// commits are slow because replicas are busy, a second batch would only lengthen their queue.
func (s *sender) window() int {
	if s.latest >= 2*s.fastest {
		return 1
	}
	return maxWindow
}

// mayCut spreads a window's batches over the round trip: sent in a bunch, they would hide nothing.
func (s *sender) mayCut(now time.Duration) bool {
	open := len(s.batches) - 1
	return s.spine.Size > s.signed() && (open == 0 || open < s.window() && now-s.batches[open].cut >= s.fastest/maxWindow)
}

// next returns what to send to replica i now, if anything. One signature serves every replica,
// and one that lags gets several batches as one.
func (s *sender) next(i int, now time.Duration) *pb.Batch {
	if !s.due(i, now) {
		return nil
	}
	f := &s.replicas[i]
	if s.signed() == 0 || !f.lost && f.next == s.signed() {
		s.cut(now)
	}
	if f.flying++; f.flying == 1 {
		f.waiting = now
	}
	last := len(s.batches) - 1
	if f.lost {
		return &pb.Batch{Head: s.batches[last].head, From: s.signed()}
	}
	for last > 0 && s.batches[last-1].size > f.next && s.batches[last].size > f.next+s.excerpt {
		last--
	}
	from, b := f.next, s.batches[last]
	f.next = b.size
	return &pb.Batch{Head: b.head, From: from, Records: s.records[(from-s.base)*audit.RecordSize : (b.size-s.base)*audit.RecordSize]}
}

// ack takes replica i's answer to the oldest batch in flight to it.
func (s *sender) ack(i int, ack *pb.Ack, now time.Duration) {
	f, status := &s.replicas[i], ack.Status
	f.flying, f.waiting = max(f.flying-1, 0), now
	if len(ack.Boots) == len(s.boots) {
		s.hear(ack.Boots)
	}
	if status == pb.Ack_HELD && (len(ack.Boots) != len(s.boots) || ack.Boots[i] < s.boots[i]) {
		status = pb.Ack_LATER
	}
	if status == pb.Ack_FENCED || ack.Size > s.signed() { // only a twin can have written more than we did
		s.fenced = true
		return
	}

	next, known := ack.Size, false
	switch status {
	case pb.Ack_HELD:
		f.held, f.boot, known = max(f.held, ack.Size), ack.Boots[i], true
		s.commit(now)
	case pb.Ack_BEHIND:
		f.lost, known = true, next < s.signed()
	case pb.Ack_DIVERGED:
		// With everything that we have, it may be able to prove a fork.
		f.lost, f.pause, next, known = true, now+retryAfter, s.base, s.base < s.signed()
	default:
		f.lost = true
	}
	if f.lost && f.flying == 0 {
		if known && next >= s.base {
			f.lost, f.next = false, next
		} else {
			f.pause = now + retryAfter
		}
	}
}

// hear merges a list of boot ids, and takes back each ack whose boot turns out to be over.
func (s *sender) hear(boots []uint64) {
	for i, id := range boots {
		s.boots[i] = max(s.boots[i], id)
		if f := &s.replicas[i]; f.held > 0 && f.boot < id {
			f.held, f.lost = 0, true
		}
	}
}

// commit advances to what a majority holds, and lets go of what is no longer needed.
func (s *sender) commit(now time.Duration) {
	held := make([]uint64, 0, 5)
	for i := range s.replicas {
		held = append(held, s.replicas[i].held)
	}
	slices.Sort(held)
	s.committed = max(s.committed, held[len(held)/2])
	for len(s.batches) > 1 && s.batches[1].size <= s.committed {
		s.batches = slices.Delete(s.batches, 0, 1)
		s.latest, s.fastest = now-s.batches[0].cut, s.fastest+(now-s.measured)/forgetting
		if s.measured == 0 || s.latest < s.fastest {
			s.fastest = s.latest
		}
		s.measured = now
	}
	base := max(s.base, held[0], s.committed-min(s.committed, s.backlog))
	s.records, s.base = s.records[(base-s.base)*audit.RecordSize:], base
	for i := range s.replicas {
		if f := &s.replicas[i]; f.next < base {
			f.lost = true
		}
	}
}

// stalled reports whether the stream to replica i should be given up.
func (s *sender) stalled(i int, now time.Duration) bool {
	return s.replicas[i].flying > 0 && now-s.replicas[i].waiting > redialAfter
}

// broke notes that the stream to replica i has ended, with whatever was in flight on it.
func (s *sender) broke(i int) { s.replicas[i].flying, s.replicas[i].lost = 0, true }

// err says why the tap must refuse, if it must.
func (s *sender) err(now time.Duration) error {
	oldest := s.gathering
	if len(s.batches) > 1 {
		oldest = s.batches[1].since
	}
	switch {
	case s.fenced:
		return ErrFenced
	case s.committed < s.spine.Size && now-oldest > refuseAfter:
		return ErrNoMajority
	}
	return nil
}
