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

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/internal/replica/lanes/blob"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

const (
	// startCheck bounds the permanent blobs that a start rehashes. The scrubber takes the years before.
	startCheck = 256 << 20
	// journalPerLane spaces out snapshots, each of which costs a sync for every busy lane.
	journalPerLane = 256 << 10
)

// A environment is what a replica is given from outside, and keeps from one boot to the next.
type environment struct {
	limits
	Hooks
	me, replicas int // its place among the accord's replicas, and their number
	accord       func() *audit.Accord
	disk         disk.Disk
	net          network
	log          *slog.Logger
	behind       chan struct{} // signalled when there is something to copy from the others
	counters     counters
}

type counters struct{ batches, records, copied, repaired, rewrites atomic.Uint64 }

// A incarnation is one run of a replica's lanes: from opening the disk until a crash, or until
// something happens after which the disk cannot be vouched for. A failed write alone is not
// that: the replica is silent until it is repaired, which to the others is just a pause. It is safe for concurrent use.
type incarnation struct {
	*environment
	logs  *logstore.Store
	blobs *blob.Store
	runID uint64 // random, so that others can tell that it restarted before it has a boot id

	number atomic.Uint64         // its boot id; zero until it has caught up
	space  atomic.Pointer[space] // as last measured

	storing sync.Mutex // held from finding room for blobs until they have taken it

	predecessor predecessor
	tokens      handover.Keeper // for other replicas' clean stops

	mu        sync.Mutex
	uptime    time.Duration                  // time for which it has been running and caught up
	lastHeard map[audit.LaneID]time.Duration // when, by awake, each writer last spoke
	damaged   map[tile.Damage]bool
}

// open starts a boot: it recovers what the disk holds, and checks it.
func (s *environment) open(random uint64) (*incarnation, error) {
	b := &incarnation{environment: s, runID: random, lastHeard: map[audit.LaneID]time.Duration{}, damaged: map[tile.Damage]bool{}}
	var inLanes, inBlobs []error
	var err error
	if b.logs, inLanes, err = logstore.Open(s.disk, s.accord().ID(), s.journal, random); err != nil {
		return nil, err
	}
	if b.blobs, inBlobs, err = blob.Open(s.disk); err != nil {
		return nil, err
	}
	if err := disk.SyncAll(s.disk); err != nil { // it is about to vouch for files that it did not write
		return nil, err
	}
	for _, problem := range append(inLanes, inBlobs...) {
		s.log.Warn("what is missing here will be copied from the other replicas", "problem", problem)
	}
	b.logs.RaiseMetadata(logstore.Metadata{Incarnations: make([]uint64, s.replicas)})
	if err := b.blobs.Drop(b.logs.Metadata().Dropped); err != nil {
		return nil, err
	}
	for _, damage := range b.logs.Scan() {
		b.noteDamage(damage)
	}
	budget := int64(startCheck)
	for _, pack := range b.blobs.Packs() {
		if pack.Epoch == Permanent && budget < 0 {
			break
		}
		read := b.scrubPack(pack)
		if pack.Epoch == Permanent {
			budget -= read
		}
	}
	b.predecessor = b.readPredecessor()
	return b, b.measureSpace()
}

func (b *incarnation) ready() bool { return b.number.Load() != 0 }

// end ends the boot: it sends no more replies.
func (b *incarnation) end(why error) error {
	b.logs.Stop(why)
	return why
}

// noteDamage remembers the damage that err reports, if it does, and returns err.
func (b *incarnation) noteDamage(err error) error {
	if damage, ok := errors.AsType[tile.Damage](err); ok {
		b.mu.Lock()
		defer b.mu.Unlock()
		if !b.damaged[damage] {
			b.damaged[damage] = true
			b.log.Warn("a tile will be copied from another replica", "problem", damage)
			signal(b.behind)
		}
	}
	return err
}

// damagedTiles lists the damaged tiles, each lane's last first, since a copy is checked against the tile after it.
func (b *incarnation) damagedTiles() []tile.Damage {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.SortedFunc(maps.Keys(b.damaged), func(x, y tile.Damage) int {
		return cmp.Or(x.Lane.Compare(y.Lane), cmp.Compare(y.Tile, x.Tile))
	})
}

// addUptime counts time towards silence. The caller leaves out time for which the process did not run.
func (b *incarnation) addUptime(d time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ready() {
		b.uptime += d
	}
}

// heardFrom ends a writer's silence. It keeps nothing about a lane that no replica has asked about, since a tap can name any.
func (b *incarnation) heardFrom(id audit.LaneID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, watched := b.lastHeard[id]; watched {
		b.lastHeard[id] = b.uptime
	}
}

// silence returns for how long a writer has not spoken, counting from the first call.
func (b *incarnation) silence(id audit.LaneID) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, ok := b.lastHeard[id]; !ok {
		b.lastHeard[id] = b.uptime
	}
	return b.uptime - b.lastHeard[id]
}

// snapshotIfDue makes one if the journal has nearly used its space.
func (b *incarnation) snapshotIfDue() error {
	if bytes, lanes := b.logs.Journalled(); bytes < max(b.journal*3/4, min(int64(lanes)*journalPerLane, 8*b.journal)) {
		return b.logs.Err()
	}
	return b.logs.Snapshot()
}

// repairFromMemory makes one attempt to go on after a failed write. The process has kept running, so it still knows
// all that it has promised, and needs no other replica. After logstore.ErrBeyondRepair the boot is over.
func (b *incarnation) repairFromMemory() error {
	if b.space.Load().free == 0 {
		return b.logs.Err() // the snapshot would fail, after every tile had been read
	}
	err := b.logs.Repair(func() error {
		err := b.blobs.CheckPresent()
		if disk.Classify(err).NeedsRepair() {
			return fmt.Errorf("%w: %w", logstore.ErrBeyondRepair, err)
		}
		return err
	})
	if err != nil {
		return err
	}
	b.counters.rewrites.Add(1)
	signal(b.behind)
	return b.sweep() // of whatever expired meanwhile
}

// raiseFlags durably sets marks on the lanes of some heads.
func (b *incarnation) raiseFlags(heads []audit.Head, marks func(*audit.Head) logstore.Flags) error {
	expired := false
	for _, head := range heads {
		was, _ := b.logs.Lane(head.Lane)
		now := b.logs.RaiseFlags(head.Lane, marks(&head))
		expired = expired || now.Pruned != was.Pruned || now.Gone() != was.Gone()
	}
	if expired {
		return b.sweep()
	}
	return b.logs.Sync()
}

// sweep gives back the disk and memory that expired lanes took.
func (b *incarnation) sweep() error {
	err := b.logs.Sweep()
	lanes := b.logs.Lanes()
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.lastHeard, func(id audit.LaneID, _ time.Duration) bool {
		_, kept := slices.BinarySearchFunc(lanes, id, audit.LaneID.Compare)
		return !kept
	})
	return err
}

// dropBlobs deletes the blobs of every epoch up to the given one. It deletes before it syncs, since the sync
// may need the room. After a crash in between, the ledger or another replica says again that they are finished.
func (b *incarnation) dropBlobs(through uint64) error {
	b.logs.RaiseMetadata(logstore.Metadata{Dropped: through})
	if err := b.blobs.Drop(through); err != nil {
		return err
	}
	return b.logs.Sync()
}

// scrub rehashes everything once, at a pace in bytes, unless ctx ends first.
func (b *incarnation) scrub(ctx context.Context, pace *rate.Limiter) {
	b.logs.Snapshot() // replaces the snapshot and the journal, rot and all; a failure leads to a repair
	for _, id := range b.logs.Lanes() {
		_, tree := b.logs.Lane(id)
		for n, end := tree.Full(); n < end; n++ {
			_, tree := b.logs.Lane(id) // afresh, or pruning would look like damage
			b.noteDamage(tree.Verify(n))
			if pace.WaitN(ctx, tile.Bytes) != nil {
				return
			}
		}
	}
	for _, pack := range b.blobs.Packs() {
		for owed := b.scrubPack(pack); owed >= 0; owed -= scrubStep {
			if pace.WaitN(ctx, int(min(owed, scrubStep))) != nil {
				return
			}
		}
	}
}

func (b *incarnation) scrubPack(pack blob.Pack) (read int64) {
	read, damaged, err := b.blobs.Scrub(pack)
	if damaged {
		b.counters.repaired.Add(1)
		b.log.Warn("blobs will be copied from another replica", "problem", errors.Join(fmt.Errorf("%s is damaged", pack.File), err))
		signal(b.behind)
	}
	return read
}
