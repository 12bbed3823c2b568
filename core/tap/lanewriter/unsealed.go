package lanewriter

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/overwrite"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

const (
	runBytes     = 256 << 10 // the size at which a run takes no more batches
	resendBytes  = 2 << 20   // about the most records in one message
	maxUnwritten = 64 << 20  // while the disk fails, the oldest runs in memory are given up beyond this
	maxSealed    = 16 << 20  // the file is replaced once it has so much that is no longer needed; answers wait for that

	// diskPatience is how long the disk may take to write and sync. After that it counts as failing, until it is quick again.
	diskPatience = 120 * time.Millisecond
)

// Unsealed keeps a tap's signed records until a published seal has them, so that the tap can give them back to replicas
// whose disks have gone back in time. It is safe for concurrent use.
//
// The tap syncs a batch while the replicas do, and its text waits for both. A tap whose disk is failing works on
// without it, and says so in each batch. A loss of those records then gives a finding: see internal/replica/rules/bookmarks.go.
type Unsealed struct {
	self    *node.Self
	changed chan struct{}

	writing sleep.Mutex    // held while the file is written; taken before using
	using   sleep.Mutex    // held while the file is read or replaced
	file    node.File      // nil until it has been written
	end     overwrite.Tail // of file; guarded by writing, as is buffer
	buffer  []byte

	mu        sync.Mutex
	runs      []*run   // in order
	next      runStart // what a new run would begin with
	firstLive uint64   // the first lane that this process has begun, or 0
	unwritten int      // the bytes of all the runs' tails
	sealed    int64    // the bytes that the file has of runs that a seal has made needless
	stale     bool     // the file must be replaced, and not appended to
	unsaved   bool     // something has changed since the last save began

	synced   runStart  // next, as it was when the last sync's data was taken
	began    time.Time // when the save that is under way did, or zero
	failing  bool
	onSynced func() // or nil
}

// report has f called after each attempt to save, in place of any earlier function.
func (u *Unsealed) report(f func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.onSynced = f
}

// progress returns how many of a lane's records are synced, and whether the disk is failing. u may be nil.
func (u *Unsealed) progress(lane wire.LaneID) (synced uint64, failing bool) {
	if u == nil {
		return math.MaxUint64, false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.failing && !u.began.IsZero() && time.Since(u.began) > diskPatience {
		u.failing = true
		sleep.Wake(u.changed)
	}
	if u.synced.claim.Lane == lane {
		synced = u.synced.from
	}
	return synced, u.failing
}

// A run is some consecutive batches of one lane. In the file it is a runStart, and then the batches.
type run struct {
	runStart
	size uint64 // the lane's, after the last batch

	offset, written int64  // where the file has its first bytes
	tail            []byte // the rest
}

type runStart struct {
	claim    wire.LaneClaim
	from     uint64 // the first record
	previous uint64 // how many records of the lane before were committed
}

// Begin notes that the tap has opened a lane, and how many records of the one before it were committed.
func (u *Unsealed) Begin(claim wire.LaneClaim, previous uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.drop(func(r *run) bool { return r.claim.Lane.Number >= claim.Lane.Number }) // Those would look like a fork.
	u.firstLive = min(cmp.Or(u.firstLive, claim.Lane.Number), claim.Lane.Number)
	u.next = runStart{claim: claim, previous: previous}
	u.startRun()
}

func (u *Unsealed) startRun() {
	u.runs = append(u.runs, &run{runStart: u.next, size: u.next.from})
	u.extend(&entry{start: &u.next})
}

// extend adds an entry to the last run.
func (u *Unsealed) extend(e *entry) {
	r := u.runs[len(u.runs)-1]
	u.unwritten -= len(r.tail)
	r.tail, r.size = appendEntry(r.tail, e), r.size+e.count()
	u.unwritten += len(r.tail)
	u.next.from = r.size
	u.wake()
}

// wake has what has changed saved. A save that is under way will see to that, unless it may never end.
func (u *Unsealed) wake() {
	u.unsaved = true
	if u.began.IsZero() || u.failing {
		sleep.Wake(u.changed)
	}
}

// add keeps a copy of a lane's next batch.
func (u *Unsealed) add(lane wire.LaneID, head, records []byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if lane != u.next.claim.Lane {
		return
	}
	if u.unwritten > maxUnwritten {
		u.drop(func(r *run) bool { return len(r.tail) > 0 && u.unwritten > maxUnwritten })
	}
	if n := len(u.runs); n == 0 || !u.runs[n-1].takes(u.next) {
		u.startRun()
	}
	u.extend(&entry{head: head, records: records})
}

func (r *run) takes(next runStart) bool {
	return r.claim.Lane == next.claim.Lane && r.size == next.from && r.written+int64(len(r.tail)) < runBytes
}

func (u *Unsealed) drop(unwanted func(*run) bool) {
	u.runs = slices.DeleteFunc(u.runs, func(r *run) bool {
		if !unwanted(r) {
			return false
		}
		u.unwritten, u.stale, r.tail = u.unwritten-len(r.tail), true, nil
		u.wake()
		return true
	})
}

// Forget gives up what a published seal has, or has made final. The seal may be nil.
func (u *Unsealed) Forget(seal *wire.Seal) {
	if seal == nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	isSealed := func(r *run) bool {
		e := seal.Entry(r.claim.Lane)
		return seal.ClosedEarlier(r.claim.Lane) || e != nil && (e.Closed || r.size <= e.Head.Size)
	}
	u.runs = slices.DeleteFunc(u.runs, func(r *run) bool { // The file may keep those of the present lane for a while.
		lingers := isSealed(r) && r.claim.Lane == u.next.claim.Lane && len(r.tail) == 0 && u.sealed < maxSealed
		if lingers {
			u.sealed += r.written
		}
		return lingers
	})
	u.drop(isSealed)
}

// Kept describes what is kept, given how far the latest lane is committed. It adds the first of the records that a
// replica wants, which may be nil.
func (u *Unsealed) Kept(latest quorum.LaneSize, wanted *pb.WantedRecords) (lanes []*pb.KeptLane) {
	var head, records []byte
	if wanted != nil {
		head, records = u.read(wanted)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for i, r := range u.runs {
		number := r.claim.Lane.Number
		if i == 0 || u.runs[i-1].claim.Lane.Number != number {
			if i > 0 && r.claim.Lane.MayFollow(u.runs[i-1].claim.Lane.Number) {
				lanes[len(lanes)-1].Committed = r.previous
			}
			lanes = append(lanes, &pb.KeptLane{Claim: wire.Marshal(&r.claim), Live: u.firstLive > 0 && number >= u.firstLive})
		}
		l := lanes[len(lanes)-1]
		if l.Size != r.from { // Nothing before a hole leads to the lane's end.
			l.From = r.from
		}
		l.Size = r.size
		if number == latest.Lane {
			l.Committed = latest.Size
		}
		if number == wanted.GetLane() {
			l.Head, l.Records = head, records
		}
	}
	return lanes
}

// read joins whole batches, from the one that has the first wanted record. It gives up a run that it cannot read.
func (u *Unsealed) read(wanted *pb.WantedRecords) (head, records []byte) {
	u.using.Lock()
	defer u.using.Unlock()
	u.mu.Lock()
	next, runs := wanted.From, copiesOf(u.runs)
	u.mu.Unlock()
	for _, r := range runs {
		if r.claim.Lane.Number != wanted.Lane || next < r.from || next >= r.size {
			continue
		}
		data, _ := u.content(r)
		size := r.from
		for e := range Entries(data) {
			size += e.count()
			if size > next {
				head, records, next = e.head, append(records, e.records...), size
			}
			if next >= wanted.Size || len(records) >= resendBytes {
				return head, records
			}
		}
		if size < r.size {
			u.self.Log.Error("cannot read some unsealed records", "lane", r.claim.Lane, "from", size)
			u.mu.Lock()
			u.drop(func(other *run) bool { return other == r.live })
			u.mu.Unlock()
		}
	}
	return head, records
}

// A runCopy is a run as it was at some moment.
type runCopy struct {
	run
	live *run
}

func copiesOf(runs []*run) (copies []runCopy) {
	for _, r := range runs {
		copies = append(copies, runCopy{*r, r})
	}
	return copies
}
