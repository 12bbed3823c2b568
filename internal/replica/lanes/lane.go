// Package lanes keeps each tap's log, and the ledger's blobs, on a majority of replicas, with no leader.
//
// A tap has a [Writer], and a replica a [Store]. Whatever a Writer reports as committed, a Store
// as cut, or PutBlobs as stored, survives any crashes, pauses and partitions, as long as at no
// moment a majority of disks is old, empty or damaged. Four rules give that:
//
//  1. No reply leaves a replica before all that it reports is synced (answer.go).
//  2. A replica that starts registers a new boot id with enough others, and copies from them,
//     before it takes part in any majority (join.go).
//  3. Replies make a majority only if none comes from a boot that another knows to be over
//     (majority.go, sender.go). So an acknowledgement cannot outlive its disk.
//  4. A lane closes at the highest head of a majority that has stopped taking its batches (cut.go).
//
// The rules touch no clock, socket or goroutine: those are in writer.go, store.go and service.go.
// The tests run the rest in a seeded simulation.
package lanes

import (
	"errors"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/lanes/blob"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

var (
	// ErrNoMajority means that too few replicas answered. What was asked may yet take effect.
	ErrNoMajority = errors.New("no majority of replicas is answering")
	// ErrFenced means that the lane takes no more records, so its tap must open the next.
	ErrFenced = logstore.ErrFenced
	// ErrPruned means that a record has expired.
	ErrPruned = tile.ErrPruned
	// ErrDropped means that an epoch's blobs have been deleted.
	ErrDropped = blob.ErrDropped
	// ErrNoBlob means that no replica has such a blob.
	ErrNoBlob = errors.New("there is no such blob")
	// ErrCatchingUp means that this replica cannot answer yet.
	ErrCatchingUp = errors.New("this replica is catching up with the others")
)

// Permanent is the epoch under which to put blobs that are never dropped.
const Permanent = blob.Permanent

// Hooks tie a Store to the ledger. They are called concurrently, must not block, and may be nil.
type Hooks struct {
	// Admit says whether a lane may take a batch: nil if so, ErrFenced if never again, and any
	// other error if not now. A writer that is told "not now" keeps asking, and is not silent.
	Admit func(audit.LaneID) error
	// Fork hears of a verified fork, perhaps many times. The lane is already fenced.
	Fork func(*audit.Fork)
}

// limits are sizes that the simulation shrinks, so that short runs cross them.
type limits struct {
	journal      int64  // bytes reserved for each of the journal's files
	rangeRecords uint64 // records in one message
	blobBytes    int    // bytes of blobs in one message, but for its last
}

var defaultLimits = limits{journal: 16 << 20, rangeRecords: 16 << 10, blobBytes: 4 << 20}
