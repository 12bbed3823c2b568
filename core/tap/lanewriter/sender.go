package lanewriter

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/merkle"
	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
)

const (
	// window is how many batches may be on their way at once. While it is full, records gather into the next batch.
	window = 32
	// overlap is about how many batches a busy lane signs in the time of one commit. See maySign.
	overlap = 16

	retryAfter  = 100 * time.Millisecond  // the pause before resending to a replica that could not take a batch
	refuseAfter = 1300 * time.Millisecond // how long a record may wait for a majority before the tap refuses requests
	redialAfter = 3 * time.Second         // how long a replica may leave a batch unanswered before its stream is closed

	// CutAfter is how long open answers wait. It covers an outage of 20 s, and the replicas' recovery from it.
	CutAfter = 30 * time.Second
)

// Limits bound a Sender's messages, memory and silence. Simulations shrink them, so that short runs reach them.
type Limits struct {
	Batch   uint64 // records that may gather before they are signed as a batch
	Backlog uint64 // committed records that are kept for a replica that lags

	Silence time.Duration // how long the replicas let a tap go unheard before they fence its lane
}

// DefaultLimits are those of a real tap, but for Silence, which is in the accord.
var DefaultLimits = Limits{Batch: 16 << 10, Backlog: 16 << 10}

// A Sender is the protocol of a [Writer] with no I/O and no clock: records and acknowledgements go in,
// and batches come out. Each method's now is the time since the lane was opened. It is not safe for
// concurrent use.
//
// It keeps the records from index base to the end of the lane. Those are all the records that are not
// committed, and at most Limits.Backlog that are. A replica that falls further behind than that
// copies what it lacks from the other replicas.
type Sender struct {
	limits Limits
	lane   wire.LaneID
	sign   func(wire.Statement)

	tree      merkle.CompactRange // of every record added
	counters  wire.Counters       // as of the last record added
	base      uint64              // the index of the first record in records
	records   []byte              // encoded, wire.RecordSize bytes each
	committed uint64              // how many records a majority has synced
	released  uint64              // how many of those need not wait for the tap's own disk either; the Writer sets it
	exposed   bool                // text is being released without that disk; the Writer sets it
	batches   []batch             // the last committed batch (at first an empty one), then every later batch
	gathering time.Duration       // when the first record that is in no batch yet was added
	fenced    bool
	lapsed    bool // at some time a majority went unheard for as long as justifies a fence

	// A replica takes a higher incarnation number each time it comes back into service, perhaps with an older disk.
	// incarnations[i] has the numbers that came with replicas[i].held, or nil. They decide which answers count together.
	incarnations [][]uint64
	replicas     []follower
}

// A batch is the records between one signed head and the next. A head is the tap's signed statement of
// the lane's size, Merkle root and counters.
type batch struct {
	size   uint64
	head   []byte        // the head at the batch's end, encoded; size is the lane's size there
	since  time.Duration // when its first record came
	signed time.Duration // when it was signed
}

// A follower is what the sender knows of one replica.
//
// After a broken stream or a refused batch, the sender does not know which records the replica has. It
// then probes: it sends the latest head with no records, and the answer says where to go on from.
type follower struct {
	held uint64 // the highest size that its latest incarnation has acknowledged

	next         uint64        // the first record not sent to it
	probing      bool          // next is unknown, so probe once nothing is in flight
	inFlight     int           // batches not yet answered
	waitingSince time.Duration // since when an answer has been outstanding
	retryAt      time.Duration // nothing is sent before this time

	answeredAt time.Duration // when it last answered, whatever it said
	fenced     bool          // it has said that the lane is fenced
	warned     bool          // the last batch told it that the lane is exposed
	neglected  bool          // the tap has stood still since the last batch
}

// NewSender returns the sender of an empty lane. It signs heads by calling sign.
func NewSender(lane wire.LaneID, replicas int, sign func(wire.Statement), l Limits) *Sender {
	return &Sender{limits: l, lane: lane, sign: sign, batches: []batch{{}}, incarnations: make([][]uint64, replicas), replicas: make([]follower, replicas)}
}

// Lane returns the lane that the sender writes.
func (s *Sender) Lane() wire.LaneID { return s.lane }

// Size returns how many records have been added.
func (s *Sender) Size() uint64 { return s.tree.Size }

// Committed returns how many records a majority of replicas has synced.
func (s *Sender) Committed() uint64 { return s.committed }

// Fenced reports whether the lane will never take another record.
func (s *Sender) Fenced() bool { return s.fenced }

// signed returns the size of the latest signed head.
func (s *Sender) signed() uint64 { return s.batches[len(s.batches)-1].size }

// Add appends records. No head is ever signed in the middle of them, so they all fall in one epoch.
func (s *Sender) Add(records []wire.Record, counters wire.Counters, now time.Duration) {
	if s.tree.Size == s.signed() {
		s.gathering = now
	}
	if s.tree.Size == 0 {
		for i := range s.replicas {
			s.replicas[i].answeredAt = now // nothing was asked of it before
		}
	}
	start := len(s.records)
	for i := range records {
		s.records = records[i].Append(s.records)
	}
	s.tree.Add(s.records[start:])
	s.counters = counters
	if s.tree.Size-s.signed() >= s.limits.Batch {
		s.signBatch(now)
	}
}

// signBatch signs a head that covers every record added so far.
func (s *Sender) signBatch(now time.Duration) {
	head := wire.Head{Lane: s.lane, Size: s.tree.Size, Root: s.tree.Root(), Counters: s.counters}
	s.sign(&head)
	s.batches = append(s.batches, batch{head.Size, wire.Marshal(&head), s.gathering, now})
}

// due reports whether Next would return a batch for replica i.
func (s *Sender) due(i int, now time.Duration) bool {
	f := &s.replicas[i]
	switch {
	case s.fenced || s.tree.Size == 0 || f.inFlight >= window || now < f.retryAt:
		return false
	case f.probing:
		return f.inFlight == 0
	}
	return f.next < s.signed() || s.maySign(now) || s.owesKeepAlive(f, now) || s.exposed && !f.warned
}

// maySign reports whether to start a new batch. A record does not wait for the batches before its own, since a replica
// takes in new ones while it syncs, and joins those that have queued up.
//
// But when commits are slow, batches are spread out, so that they neither fill the window in a bunch nor cost
// more than they save. A record that is held back leaves with the next record or acknowledgement, so no timer is needed.
func (s *Sender) maySign(now time.Duration) bool {
	uncommitted := s.batches[1:]
	switch {
	case s.tree.Size == s.signed():
		return false
	case len(uncommitted) == 0:
		return true
	}
	sinceOldest, sinceLatest := now-uncommitted[0].signed, now-uncommitted[len(uncommitted)-1].signed
	heard := sinceOldest < keepAliveAfter || s.majorityAnswers(now) // A tap that is cut off must fall silent.
	return len(uncommitted) < window && heard && sinceLatest >= sinceOldest/overlap
}

// Next returns what to send to replica i now, or nil. It signs a new head if the replica has been sent
// everything that is signed, and the other replicas then get the same head. A replica that lags gets
// several batches joined into one message.
func (s *Sender) Next(i int, now time.Duration) *pb.Batch {
	if !s.due(i, now) {
		return nil
	}
	f := &s.replicas[i]
	if s.signed() == 0 || !f.probing && f.next == s.signed() && s.maySign(now) {
		s.signBatch(now)
	}
	f.inFlight++
	if f.inFlight == 1 {
		f.waitingSince = now
	}
	f.warned, f.neglected = s.exposed, false
	last := len(s.batches) - 1
	if f.probing {
		return &pb.Batch{Head: s.batches[last].head, From: s.signed(), Released: s.released, Exposed: s.exposed}
	}
	// Stop at an earlier head if the latest one would make the message too large.
	for last > 0 && s.batches[last-1].size > f.next && s.batches[last].size > f.next+s.limits.Batch {
		last--
	}
	from, b := f.next, s.batches[last]
	f.next = b.size
	records := s.records[(from-s.base)*wire.RecordSize : (b.size-s.base)*wire.RecordSize]
	return &pb.Batch{Head: b.head, From: from, Records: records, Released: s.released, Exposed: s.exposed}
}

// Ack processes replica i's answer to the oldest batch in flight to it. core/proto/lanepb/lane.proto defines
// the statuses.
func (s *Sender) Ack(i int, ack *pb.Ack, now time.Duration) {
	f, status := &s.replicas[i], ack.Status
	s.noteLapse(now)
	f.inFlight, f.waitingSince, f.answeredAt = max(f.inFlight-1, 0), now, now
	if status == pb.Ack_HELD && len(ack.Incarnations) != len(s.replicas) {
		status = pb.Ack_LATER
	}
	if status == pb.Ack_FENCED || ack.Size > s.signed() { // a longer lane means that another process is writing with our key
		f.fenced, status = true, pb.Ack_LATER
		s.fenced = s.fenced || s.believesFence(now)
		if s.fenced {
			return
		}
	}

	// Work out from the ack where sending could go on, and whether the ack shows that at all. The result is
	// used only if the replica is being probed.
	next, known := ack.Size, false
	switch status {
	case pb.Ack_HELD:
		s.noteHeld(i, ack)
		known = true
		s.commit()
	case pb.Ack_BEHIND:
		f.probing, known = true, next < s.signed()
	case pb.Ack_DIVERGED:
		// The replica holds a different history. Send it all our records, from which it may be able to prove the fork.
		f.probing, f.retryAt, next, known = true, now+retryAfter, s.base, s.base < s.signed()
	default:
		f.probing = true
	}
	if f.probing && f.inFlight == 0 {
		if known && next >= s.base {
			f.probing, f.next = false, next
		} else {
			f.retryAt = now + retryAfter
		}
	}
}

// noteHeld records that replica i holds some records. Only such an answer's incarnation numbers are kept, since any
// other may come from a replica that has not caught up, and that has forgotten some.
func (s *Sender) noteHeld(i int, ack *pb.Ack) {
	f := &s.replicas[i]
	if f.held > 0 && s.incarnations[i][i] != ack.Incarnations[i] {
		f.held = 0 // it has restarted
	}
	f.held, s.incarnations[i] = max(f.held, ack.Size), append(s.incarnations[i][:0], ack.Incarnations...)
}

// heldBy returns how many records every replica of a set has acknowledged.
func (s *Sender) heldBy(set pb.Set) uint64 {
	held := s.signed()
	for i := range s.replicas {
		if set.Has(i) {
			held = min(held, s.replicas[i].held)
		}
	}
	return held
}

// commit advances the committed size to what a majority holds, and frees the records that are no longer needed. An
// acknowledgement does not count beside one which says that its sender has since restarted (see [pb.ConsistentSets]).
func (s *Sender) commit() {
	for set := range pb.ConsistentSets(s.incarnations) {
		if s.isMajority(set.Len()) {
			s.committed = max(s.committed, s.heldBy(set))
		}
	}
	for len(s.batches) > 1 && s.batches[1].size <= s.committed {
		s.batches = slices.Delete(s.batches, 0, 1)
	}
	// Drop the committed records that every replica has, and any beyond the backlog.
	base := max(s.base, min(s.heldBy(pb.Everyone), s.committed), s.committed-min(s.committed, s.limits.Backlog))
	s.records, s.base = s.records[(base-s.base)*wire.RecordSize:], base
	for i := range s.replicas {
		if f := &s.replicas[i]; f.next < base {
			f.probing = true
		}
	}
}

// Stalled reports whether the stream to replica i should be given up.
func (s *Sender) Stalled(i int, now time.Duration) bool {
	return s.replicas[i].inFlight > 0 && now-s.replicas[i].waitingSince > redialAfter
}

// Disconnected notes that the stream to replica i has ended, with whatever was in flight on it.
func (s *Sender) Disconnected(i int) { s.replicas[i].inFlight, s.replicas[i].probing = 0, true }

// HeldUp notes that the tap's own process has just stood still for some time. It has not waited for the replicas then,
// whose answers may be there to read. They have not heard from it either, so each is owed a message: see owesKeepAlive.
func (s *Sender) HeldUp(lost, now time.Duration) {
	s.gathering = min(s.gathering+lost, now)
	for i := range s.batches {
		s.batches[i].since = min(s.batches[i].since+lost, now)
	}
	for i := range s.replicas {
		f := &s.replicas[i]
		f.waitingSince, f.neglected = min(f.waitingSince+lost, now), f.neglected || lost >= keepAliveAfter
	}
}

// waited returns for how long the oldest record that is not committed has waited, or 0.
func (s *Sender) waited(now time.Duration) time.Duration {
	switch {
	case s.committed == s.tree.Size:
		return 0
	case len(s.batches) > 1:
		return now - s.batches[1].since
	}
	return now - s.gathering
}

// Err returns ErrFenced or ErrNoMajority if the tap must refuse new requests, and otherwise nil.
func (s *Sender) Err(now time.Duration) error {
	switch {
	case s.fenced:
		return ErrFenced
	case s.waited(now) > refuseAfter:
		return ErrNoMajority
	}
	return nil
}
