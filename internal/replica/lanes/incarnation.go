package lanes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/intake"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/internal/replica/lanes/blob"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

const (
	// startCheckBytes bounds the permanent blobs that a start rehashes. Years of evidence bundles would take too
	// long, so the rest are left to scrub. They are taken in the order of their files' names, and not by age.
	startCheckBytes = 256 << 20
	// journalPerLane is how many bytes the log store's journal may hold for each lane before a snapshot is due.
	// A snapshot costs an fsync for each busy lane, so with many lanes snapshots must be rarer. See snapshotIfDue.
	journalPerLane = 256 << 10
)

// limits are sizes that the simulation shrinks, so that short runs reach them.
type limits struct {
	journal      int64  // bytes reserved for each of the journal's two files
	rangeRecords uint64 // records in one message
	blobBytes    int    // bytes of blobs in one message, which a single blob may exceed
}

var defaultLimits = limits{journal: 16 << 20, rangeRecords: 16 << 10, blobBytes: 4 << 20}

// An environment is what a replica is given from outside, and keeps from one
// incarnation to the next. The simulation supplies its own disk and network.
type environment struct {
	limits
	Hooks
	me       int // this replica's index among the accord's replicas
	replicas int // how many there are
	accord   func() *wire.Accord
	disk     disk.Disk
	net      network
	batches  *intake.Loop[queuedAck] // reads the taps' streams; nil in the simulation
	acks     acker
	log      *slog.Logger
	behind   chan struct{} // signalled when there is something to copy from the others, which wakes anti-entropy
	counters counters
}

// counters are exported as metrics. metrics.go says what each counts.
type counters struct{ batches, records, copied, repairs, rewrites atomic.Uint64 }

// An incarnation is a replica's lanes and blobs, from the opening of the disk until the process stops or can no
// longer vouch for the disk. It is safe for concurrent use.
//
// Each incarnation of a replica has a number, by which others can tell that an acknowledgement came from an
// earlier one (rule 3 in doc.go). An incarnation starts without its number. In that state it answers only replicas
// that are starting too, and counts in no quorum. It becomes ready when join gives it a new number, or when resume
// gives it the number of a predecessor which stopped cleanly.
//
// A failed write does not end an incarnation. It is only silent until repairFromMemory succeeds.
type incarnation struct {
	*environment
	logStore *logstore.Store
	blobs    *blob.Store

	// runID is random. By it, other replicas can tell that this one has restarted, even before it has a number.
	runID  uint64
	number atomic.Uint64         // zero until it is ready, and then constant
	cold   atomic.Bool           // it is starting together with most of the others; see join
	space  atomic.Pointer[space] // the free space on the disk, as last measured

	failedJoins map[int]int // by source, how many attempts to catch up it has failed; only join uses it

	scrubbed map[wire.LaneID]scrubbedTiles // by the last pass; only scrub uses it

	storing sleep.Mutex // held from checking that blobs fit on the disk until they are written

	shares     shares
	wantsSweep atomic.Bool
	lagging    atomic.Bool // a tap's batch has not followed on from its lane, since the last round of anti-entropy

	predecessor predecessor             // set by open, and then constant
	redeemed    atomic.Pointer[pb.Stop] // set by resumeInPair
	tokens      handover.Keeper         // the tokens given to other replicas when they stopped (handover.go)

	mu        sync.Mutex              // guards the fields below
	uptime    time.Duration           // for how long it has been ready and not paused
	lastHeard map[wire.LaneID]hearing // of each watched lane
	damaged   map[tile.Damage]bool    // tiles that await a copy from another replica
	raises    []uint64                // for each replica, how often raiseNumber was called (numbers.go)
}

// A hearing is the uptime at which a lane's tap last sent a batch. If it has sent none, it is when the watch began.
type hearing struct {
	at    time.Duration
	heard bool
}

// open starts an incarnation, which is not yet ready. It recovers what the disk holds, and checks it.
// The random number becomes the run id, and also makes this start's journal distinct (see logstore.Open).
func (env *environment) open(random uint64) (*incarnation, error) {
	inc := &incarnation{
		environment: env, runID: random, failedJoins: map[int]int{},
		lastHeard: map[wire.LaneID]hearing{}, damaged: map[tile.Damage]bool{}, raises: make([]uint64, env.replicas),
	}
	var inLanes, inBlobs []error
	var err error
	inc.logStore, inLanes, err = logstore.Open(env.disk, env.accord().ID(), inc.checkHead, env.journal, random)
	if err != nil {
		return nil, err
	}
	if inc.blobs, inBlobs, err = blob.Open(env.disk); err != nil {
		return nil, err
	}
	// The files may have just been copied from a backup, and not be durable yet.
	if err := disk.SyncAll(env.disk); err != nil {
		return nil, err
	}
	for _, problem := range append(inLanes, inBlobs...) {
		env.log.Warn("what is missing here will be copied from the other replicas", "problem", problem)
	}
	// Give every replica an entry in the list of incarnation numbers, so that the list can be indexed.
	if len(inc.logStore.Metadata().Incarnations) < env.replicas {
		inc.logStore.SetIncarnation(env.replicas-1, 0)
	}
	if err := inc.blobs.Drop(inc.logStore.Metadata().Dropped); err != nil {
		return nil, err
	}
	for _, damage := range inc.logStore.Scan() {
		inc.noteDamage(damage)
	}
	// Rehash every epoch's blobs, and then as many of the permanent ones, which are listed last, as the budget allows.
	budget := int64(startCheckBytes)
	for _, pack := range inc.blobs.Packs() {
		if pack.Epoch == Permanent && budget < 0 {
			break
		}
		read := inc.scrubPack(pack)
		if pack.Epoch == Permanent {
			budget -= read
		}
	}
	inc.predecessor = inc.readPredecessor()
	return inc, inc.measureSpace()
}

// ready reports whether the incarnation has caught up or resumed, and so may count in quorums.
func (inc *incarnation) ready() bool { return inc.number.Load() != 0 }

// end makes every later sync fail, so that the incarnation sends no more replies. It returns its argument.
func (inc *incarnation) end(why error) error {
	inc.logStore.Stop(why)
	return why
}

// noteDamage queues a tile for repair, if err says that the tile is damaged. It returns err.
func (inc *incarnation) noteDamage(err error) error {
	if damage, ok := errors.AsType[tile.Damage](err); ok {
		inc.mu.Lock()
		defer inc.mu.Unlock()
		if !inc.damaged[damage] {
			inc.damaged[damage] = true
			inc.log.Warn("a tile will be copied from another replica", "problem", damage)
			sleep.Wake(inc.behind)
		}
	}
	return err
}

// damagedTiles lists the tiles that await repair. Within a lane, later tiles come
// first, because a copy of a tile is checked against the tile after it.
func (inc *incarnation) damagedTiles() []tile.Damage {
	inc.mu.Lock()
	defer inc.mu.Unlock()
	return slices.SortedFunc(maps.Keys(inc.damaged), func(x, y tile.Damage) int {
		return cmp.Or(x.Lane.Compare(y.Lane), cmp.Compare(y.Tile, x.Tile))
	})
}

// addUptime advances the clock by which taps' silence is measured. The caller leaves out time for which the process was paused.
func (inc *incarnation) addUptime(d time.Duration) {
	inc.mu.Lock()
	defer inc.mu.Unlock()
	if inc.ready() {
		inc.uptime += d
	}
}

// heardFrom notes that a lane's tap has just sent a batch. It ignores a lane that is not watched, that is,
// one whose silence no replica has asked for. A tap could otherwise fill memory with made-up lanes.
func (inc *incarnation) heardFrom(id wire.LaneID) {
	inc.mu.Lock()
	defer inc.mu.Unlock()
	if _, watched := inc.lastHeard[id]; watched {
		inc.lastHeard[id] = hearing{inc.uptime, true}
	}
}

// silence returns for how long a lane's tap has sent nothing. The first call for a lane starts watching it, and returns zero.
// unheard says that the silence has lasted since that call.
func (inc *incarnation) silence(id wire.LaneID) (_ time.Duration, unheard bool) {
	inc.mu.Lock()
	defer inc.mu.Unlock()
	if _, ok := inc.lastHeard[id]; !ok {
		inc.lastHeard[id] = hearing{inc.uptime, false}
	}
	silence := inc.uptime - inc.lastHeard[id].at
	if inc.batches != nil { // Behind a hung disk, it is this replica that does not listen.
		silence = max(0, silence-max(inc.batches.Behind(), inc.acks.behind()))
	}
	return silence, !inc.lastHeard[id].heard
}

// snapshotIfDue makes a snapshot of the log store once its journal fills three quarters of the space reserved for it.
// With many lanes it waits longer, up to eight times that space. It returns an error if any write has failed.
func (inc *incarnation) snapshotIfDue() error {
	bytes, lanes := inc.logStore.Journalled()
	forBusyLanes := min(int64(lanes)*journalPerLane, 8*inc.journal)
	if bytes < inc.staggered(max(inc.journal*3/4, forBusyLanes)) {
		return inc.logStore.Err()
	}
	return inc.logStore.Snapshot()
}

// staggered shortens the interval between snapshots, by a different part for each replica. A snapshot slows a replica's
// syncs, which no commit notices unless others are slow too. But all replicas get the same bytes, and would fall due together.
func (env *environment) staggered(interval int64) int64 { return interval - interval*int64(env.me)/16 }

// repairFromMemory makes one attempt to go on after a failed write. The process has kept running, so it still knows
// all that it has acknowledged, and needs no other replica. If the error is logstore.ErrBeyondRepair,
// the caller must end the incarnation.
func (inc *incarnation) repairFromMemory() error {
	if inc.space.Load().free == 0 {
		return inc.logStore.Err() // the repair would read every tile, and then fail for lack of space
	}
	err := inc.logStore.Repair(func() error {
		err := inc.blobs.CheckPresent()
		if disk.Classify(err).NeedsRepair() {
			return fmt.Errorf("%w: %w", logstore.ErrBeyondRepair, err)
		}
		return err
	})
	if err != nil {
		return err
	}
	inc.counters.rewrites.Add(1)
	sleep.Wake(inc.behind)
	return inc.sweep() // files of lanes that expired during the failure are still there
}

// raiseFlags durably marks the lane of each head as closed or pruned, whichever flags returns for that head.
// It deletes the records that thereby expire.
func (inc *incarnation) raiseFlags(heads []wire.Head, flags func(*wire.Head) logstore.Flags) error {
	expired := false
	for _, head := range heads {
		was, _ := inc.logStore.Lane(head.Lane)
		now := inc.logStore.RaiseFlags(head.Lane, flags(&head))
		expired = expired || now.Pruned != was.Pruned || now.Gone() != was.Gone()
	}
	if expired {
		return inc.sweep()
	}
	return inc.logStore.Sync()
}

// sweep frees the files and the memory of expired records and lanes.
func (inc *incarnation) sweep() error {
	for _, id := range inc.logStore.Lanes() { // The store cannot tell by itself that the numbers before these were skipped.
		if id.IsDated() && inc.believeRetired(id) {
			inc.logStore.Retire(id)
		}
	}
	err := inc.logStore.Sweep()
	lanes := inc.logStore.Lanes()
	inc.mu.Lock()
	defer inc.mu.Unlock()
	maps.DeleteFunc(inc.lastHeard, func(id wire.LaneID, _ hearing) bool {
		_, kept := slices.BinarySearchFunc(lanes, id, wire.LaneID.Compare)
		return !kept
	})
	return err
}

// dropBlobs deletes the blobs of every epoch up to the given one. It deletes the files before it syncs Metadata.Dropped,
// since the sync may need their space. If the replica crashes in between, the ledger or another replica
// tells it again to drop them.
func (inc *incarnation) dropBlobs(through uint64) error {
	inc.logStore.RaiseMetadata(logstore.Metadata{Dropped: through})
	if err := inc.blobs.Drop(through); err != nil {
		return err
	}
	return inc.logStore.Sync()
}

// scrub checks all records and blobs once, unless ctx ends first. The limiter counts bytes.
// Whatever is damaged is left for anti-entropy to copy from another replica.
func (inc *incarnation) scrub(ctx context.Context, limiter *rate.Limiter) {
	// The snapshot and the journal need no check, because a new snapshot replaces
	// both from memory. If it fails, Store.maintain notices and repairs the disk.
	inc.logStore.Snapshot()
	before := inc.scrubbed
	inc.scrubbed = map[wire.LaneID]scrubbedTiles{}
	for _, id := range inc.logStore.Lanes() {
		_, tree := inc.logStore.Lane(id)
		first, end := tree.Full()
		sums := make([]uint32, end-first)
		inc.scrubbed[id] = scrubbedTiles{first, sums}
		for n := first; n < end; n++ {
			tree := inc.logStore.Tree(id) // fetched again, because a tile that was pruned meanwhile would look damaged
			sum, err := tree.VerifyAgain(n, before[id].sum(n))
			sums[n-first] = sum
			inc.noteDamage(err)
			if limiter.WaitN(ctx, tile.Bytes) != nil {
				return
			}
		}
	}
	inc.blobs.Revive()
	for _, pack := range inc.blobs.Packs() {
		for owed := inc.scrubPack(pack); owed >= 0; owed -= scrubStep {
			if limiter.WaitN(ctx, int(min(owed, scrubStep))) != nil {
				return
			}
		}
	}
}

// scrubbedTiles has the checksums with which a lane's tiles passed, from some tile on: see [tile.Tree.VerifyAgain].
type scrubbedTiles struct {
	first uint64
	sums  []uint32
}

func (s scrubbedTiles) sum(n uint64) uint32 {
	if n < s.first || n-s.first >= uint64(len(s.sums)) {
		return 0
	}
	return s.sums[n-s.first]
}

// scrubPack rehashes one file of blobs, and returns how many bytes it read.
// The blob store forgets damaged blobs, so anti-entropy finds them missing.
func (inc *incarnation) scrubPack(pack blob.Pack) (read int64) {
	read, damaged, err := inc.blobs.Scrub(pack)
	if damaged {
		inc.counters.repairs.Add(1)
		inc.log.Warn("blobs will be copied from another replica", "problem", errors.Join(fmt.Errorf("%s is damaged", pack.File), err))
		sleep.Wake(inc.behind)
	}
	return read
}
