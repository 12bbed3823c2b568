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

// A setting is what a replica is given from outside, and keeps from one boot to the next.
type setting struct {
	limits
	Hooks
	me, replicas int // its place among the accord's replicas, and their number
	accord       func() *audit.Accord
	disk         disk.Disk
	net          network
	log          *slog.Logger
	behind       chan struct{} // signalled when there is something to copy from the others
	counts       counts
}

type counts struct{ batches, records, copied, mended, rewrites atomic.Uint64 }

// A boot is one run of a replica's lanes: from opening the disk until a crash, or until
// something happens after which the disk cannot be vouched for. A failed write alone is not
// that: the replica is silent until it is repaired, which to the others is just a pause. It is safe for concurrent use.
type boot struct {
	*setting
	shelf *logstore.Store
	blobs *blob.Store
	life  uint64 // random, so that others can tell that it restarted before it has a boot id

	id    atomic.Uint64         // its boot id; zero until it has caught up
	space atomic.Pointer[space] // as last measured

	storing sync.Mutex // held from finding room for blobs until they have taken it

	predecessor predecessor
	tokens      handover.Keeper // for other replicas' clean stops

	mu      sync.Mutex
	awake   time.Duration                  // time for which it has been running and caught up
	heard   map[audit.LaneID]time.Duration // when, by awake, each writer last spoke
	damaged map[tile.Damage]bool
}

// open starts a boot: it recovers what the disk holds, and checks it.
func (s *setting) open(random uint64) (*boot, error) {
	b := &boot{setting: s, life: random, heard: map[audit.LaneID]time.Duration{}, damaged: map[tile.Damage]bool{}}
	var inLanes, inBlobs []error
	var err error
	if b.shelf, inLanes, err = logstore.Open(s.disk, s.accord().ID(), s.journal, random); err != nil {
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
	b.shelf.RaiseMetadata(logstore.Metadata{Incarnations: make([]uint64, s.replicas)})
	if err := b.blobs.Drop(b.shelf.Metadata().Dropped); err != nil {
		return nil, err
	}
	for _, damage := range b.shelf.Scan() {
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
	return b, b.measure()
}

func (b *boot) ready() bool { return b.id.Load() != 0 }

// end ends the boot: it sends no more replies.
func (b *boot) end(why error) error {
	b.shelf.Stop(why)
	return why
}

// noteDamage remembers the damage that err reports, if it does, and returns err.
func (b *boot) noteDamage(err error) error {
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

// damage lists the damaged tiles, each lane's last first, since a copy is checked against the tile after it.
func (b *boot) damage() []tile.Damage {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.SortedFunc(maps.Keys(b.damaged), func(x, y tile.Damage) int {
		return cmp.Or(x.Lane.Compare(y.Lane), cmp.Compare(y.Tile, x.Tile))
	})
}

// age counts time towards silence. The caller leaves out time for which the process did not run.
func (b *boot) age(d time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ready() {
		b.awake += d
	}
}

// hear ends a writer's silence. It keeps nothing about a lane that no replica has asked about, since a tap can name any.
func (b *boot) hear(id audit.LaneID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, watched := b.heard[id]; watched {
		b.heard[id] = b.awake
	}
}

// silence returns for how long a writer has not spoken, counting from the first call.
func (b *boot) silence(id audit.LaneID) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, ok := b.heard[id]; !ok {
		b.heard[id] = b.awake
	}
	return b.awake - b.heard[id]
}

// snapshot makes one if the journal has nearly used its space.
func (b *boot) snapshot() error {
	if bytes, lanes := b.shelf.Journalled(); bytes < max(b.journal*3/4, min(int64(lanes)*journalPerLane, 8*b.journal)) {
		return b.shelf.Err()
	}
	return b.shelf.Snapshot()
}

// repair makes one attempt to go on after a failed write. The process has kept running, so it still knows
// all that it has promised, and needs no other replica. After logstore.ErrBeyondRepair the boot is over.
func (b *boot) repair() error {
	if b.space.Load().free == 0 {
		return b.shelf.Err() // the snapshot would fail, after every tile had been read
	}
	err := b.shelf.Repair(func() error {
		err := b.blobs.CheckPresent()
		if err != nil && !disk.Inconclusive(err) {
			return fmt.Errorf("%w: %w", logstore.ErrBeyondRepair, err)
		}
		return err
	})
	if err != nil {
		return err
	}
	b.counts.rewrites.Add(1)
	signal(b.behind)
	return b.sweep() // of whatever expired meanwhile
}

// mark durably sets marks on the lanes of some heads.
func (b *boot) mark(heads []audit.Head, marks func(*audit.Head) logstore.Flags) error {
	expired := false
	for _, head := range heads {
		was, _ := b.shelf.Lane(head.Lane)
		now := b.shelf.RaiseFlags(head.Lane, marks(&head))
		expired = expired || now.Pruned != was.Pruned || now.Gone() != was.Gone()
	}
	if expired {
		return b.sweep()
	}
	return b.shelf.Sync()
}

// sweep gives back the disk and memory that expired lanes took.
func (b *boot) sweep() error {
	err := b.shelf.Sweep()
	lanes := b.shelf.Lanes()
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.heard, func(id audit.LaneID, _ time.Duration) bool {
		_, kept := slices.BinarySearchFunc(lanes, id, audit.LaneID.Compare)
		return !kept
	})
	return err
}

// drop deletes the blobs of every epoch up to the given one. It deletes before it syncs, since the sync
// may need the room. After a crash in between, the ledger or another replica says again that they are finished.
func (b *boot) drop(through uint64) error {
	b.shelf.RaiseMetadata(logstore.Metadata{Dropped: through})
	if err := b.blobs.Drop(through); err != nil {
		return err
	}
	return b.shelf.Sync()
}

// scrub rehashes everything once, at a pace in bytes, unless ctx ends first.
func (b *boot) scrub(ctx context.Context, pace *rate.Limiter) {
	b.shelf.Snapshot() // replaces the snapshot and the journal, rot and all; a failure leads to a repair
	for _, id := range b.shelf.Lanes() {
		_, tree := b.shelf.Lane(id)
		for n, end := tree.Full(); n < end; n++ {
			_, tree := b.shelf.Lane(id) // afresh, or pruning would look like damage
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

func (b *boot) scrubPack(pack blob.Pack) (read int64) {
	read, damaged, err := b.blobs.Scrub(pack)
	if damaged {
		b.counts.mended.Add(1)
		b.log.Warn("blobs will be copied from another replica", "problem", errors.Join(fmt.Errorf("%s is damaged", pack.File), err))
		signal(b.behind)
	}
	return read
}
