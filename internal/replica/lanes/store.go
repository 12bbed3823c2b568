package lanes

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/node"
	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/intake"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/lanes/blob"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

// This file is the package's interface. Most methods only find the current incarnation (incarnation.go), check
// that it is ready, and pass the call on to it. doc.go explains the protocol and its words.

var (
	// ErrNoMajority means that too few replicas answered. The operation may still take effect.
	ErrNoMajority = errors.New("no majority of replicas is answering")
	// ErrFenced means that the lane takes no more records, so its tap must open the next lane.
	ErrFenced = logstore.ErrFenced
	// ErrPruned means that a record has expired: its epoch is past the receipt window (see Store.Prune).
	ErrPruned = tile.ErrPruned
	// ErrDropped means that an epoch's blobs have been deleted.
	ErrDropped = blob.ErrDropped
	// ErrNoBlob means that every replica answered, and none has the blob.
	ErrNoBlob = errors.New("there is no such blob")
	// ErrUnreadable is like ErrNoBlob, but the blob may be in a file that gives errors, which may pass.
	ErrUnreadable = errors.New("no replica can read the blob now, because of disk errors")
	// ErrCatchingUp means that this replica cannot answer yet. Another one may.
	ErrCatchingUp = errors.New("this replica is catching up with the others")

	errCheckingDisk = errors.New("checking its disk")
)

// Permanent is the epoch under which to put blobs that are never dropped, such as evidence bundles.
const Permanent = blob.Permanent

// Hooks tie a Store to the ledger. They are called concurrently, must not block, and may be nil.
type Hooks struct {
	// Admit says whether a lane may take a batch. It returns nil if so, ErrFenced if the lane never will again,
	// and any other error to make the tap retry. A tap that is made to retry does not count as silent.
	Admit func(wire.LaneID) error
	// Fork is given verified proof that a lane has two histories. It may be called many times for one lane.
	// This replica has already fenced the lane.
	Fork func(*wire.Fork)
	// Exposed is called for each batch in which a tap says that it releases the lane's text without waiting for its own disk.
	Exposed func(wire.LaneID)
	// Report returns this replica's report for an epoch, with no lanes or signature yet, or nil if that epoch
	// is not the open one. Unlike the other hooks, it may wait a moment. Sign signs the finished report.
	Report func(ctx context.Context, epoch uint64) *wire.HeadReport
	Sign   func(wire.Statement)
	// Proved returns what this replica has verified to be closed or expired. It gives up no records or blobs
	// beyond that on another replica's word. If the hook is nil, other replicas are believed.
	Proved func() *Proved
	// The last three give a replica its own grounds for a fence (fence.go). If they are nil, it fences
	// whatever it is asked to. Claimed reports whether the tap has signed its claim to a lane. SilenceLimit is how long a tap
	// may go unheard. TapLied reports whether the tap is proved to have forked a lane or to have signed a release that
	// the lane lacks. It is given the asker's evidence, unverified, or nil. It may wait for other replicas.
	Claimed      func(wire.LaneID) bool
	SilenceLimit func() time.Duration
	TapLied      func(ctx context.Context, id wire.LaneID, shown *wire.Release) bool

	// ByLanesKey reports whether a verified head is signed with a key that may write its lane, and not with one that was replaced.
	ByLanesKey func(*wire.Head) bool

	// MayGiveUp reports whether to set the snapshot and the journal aside, and count the disk as lost, given why it has not been possible
	// to open it since a certain time. It may wait.
	MayGiveUp func(ctx context.Context, err error, since time.Time) bool

	// ColdStart is called just before the store becomes ready, if so few replicas have kept running that all the disks could
	// be old copies. It is given the size of each lane, and the replicas that were no sources. It may wait, and the attempt to catch
	// up fails if it does.
	ColdStart func(sizes map[wire.LaneID]uint64, absent []string) error
	// MayOmit reports whether to catch up without some replicas, from sources that are starting too. It is asked with nil
	// before the attempt, and with the size of each lane at its end. The hook may be nil.
	MayOmit func(sizes map[wire.LaneID]uint64) bool
	// Halted reports whether the doubt from a cold start still stands. This replica then does not count as having kept running.
	Halted func() bool

	// Unnamed returns those of an epoch's blobs that no certificate names. If it is nil, shares.go sets no limit.
	Unnamed func(epoch uint64, hashes []wire.Hash) []wire.Hash

	// Facts is the replica's other store, which catches up and resumes together with this one.
	Facts Companion
}

// A Companion is a store that must come back after a start as the lanes do. A [Store] is ready only once both have.
type Companion interface {
	// Copy takes all that the named replicas hold. MarkWhole then syncs that nothing is missing any more.
	Copy(ctx context.Context, sources []string) error
	MarkWhole() error
	// IsWhole reports false if the store was found missing or damaged, and has not been marked since.
	IsWhole() bool
	// HasPast reports whether the store shows that the cluster has been in use.
	HasPast() bool
	// Digest returns a hash of the store as it was when it was opened or, once it has been closed, as it is.
	Digest() wire.Hash
}

// folder is where in its data folder a replica keeps its lanes and blobs.
const folder = "lanes"

// Create writes a replica's genesis: an empty store that is marked as having lost nothing.
// It is run once for each replica when the cluster is founded, and never at a start.
func Create(self *node.Self) error {
	if err := disk.Make(nodedisk.Of(self, folder)); err != nil {
		return err
	}
	return logstore.Create(nodedisk.Of(self, folder), self.Accord().ID())
}

// A Store is one replica's part in keeping lanes and blobs. It is safe for concurrent use.
// Unless a method says otherwise, it fails with ErrCatchingUp while the replica is not ready.
type Store struct {
	environment
	self      *node.Self
	current   atomic.Pointer[incarnation] // nil while the disk is being opened, and once Run has returned
	notReady  atomic.Pointer[error]       // the latest reason for not being ready
	questions atomic.Int64                // how many questions from replicas are being answered (see service.Ask)

	observeSynced func(since time.Time)

	failingSince time.Time // since when Run has been unable to open the disk, or zero

	// stopped is the last incarnation, if nothing was wrong with it when Run was told to return.
	// Run writes it, and HandOver reads it afterwards.
	stopped *incarnation
}

// NewStore returns a store that does nothing until it is run.
func NewStore(self *node.Self, hooks Hooks) *Store {
	names := self.Accord().Replicas()
	s := &Store{self: self, environment: environment{
		limits: defaultLimits, Hooks: hooks, me: slices.Index(names, self.Name), replicas: len(names),
		accord: self.Accord, disk: nodedisk.Of(self, folder), log: self.Log, behind: make(chan struct{}, 1),
	}}
	s.acks.sync, s.acks.answer = syncBatches, s.acknowledge
	s.batches = intake.New(s.commitBatches)
	s.batches.Wary = true
	s.notReady.Store(&errCheckingDisk)
	s.registerMetrics()
	return s
}

// ready returns the current incarnation, provided that it has caught up and that its disk has not failed.
func (s *Store) ready() (*incarnation, error) {
	if inc := s.current.Load(); inc != nil && inc.ready() && inc.logStore.Err() == nil {
		return inc, nil
	}
	return nil, fmt.Errorf("%w: %w", ErrCatchingUp, *s.notReady.Load())
}

// Err returns nil if the store has caught up, and otherwise says what it waits for.
func (s *Store) Err() error {
	_, err := s.ready()
	return err
}

// Full returns ErrFull while new work is refused for lack of space, and otherwise nil.
// A full replica still takes the writes that finish the audit of its oldest epoch: see space.go.
func (s *Store) Full() error {
	if inc := s.current.Load(); inc != nil && inc.full() {
		return ErrFull
	}
	return nil
}

// HasRoom returns nil if this replica has caught up and would take some more of an epoch's blobs. It asks no other replica.
func (s *Store) HasRoom(epoch uint64) error {
	inc, err := s.ready()
	if err == nil && !inc.hasRoomForBlobs(epoch, 0) {
		return ErrFull
	}
	return err
}

// Cut finds the heads at which an epoch can end. Each [Edge] asks about one lane, and gets one head, in the same order.
// A majority of replicas holds that head's records. The head is not below the edge's Previous, and covers every record
// that was committed before the call. If the edge asks for a fence, the head covers every record that ever will be committed.
//
// Cut fails with ErrFenced if one of the lanes is already closed, which means that the caller has missed a seal.
// It fails with ErrNoMajority if too few replicas see a reason for a fence. The other lanes may then be fenced already.
func (s *Store) Cut(ctx context.Context, edges []Edge) ([]wire.Head, error) {
	inc, err := s.ready()
	if err != nil {
		return nil, err
	}
	return inc.cut(ctx, edges)
}

// CutForSeal is like [Store.Cut], but also returns the signed reports that call for those heads, of which there are at
// least a majority. It leaves out any report that usable refuses, or whose records cannot be fetched.
func (s *Store) CutForSeal(ctx context.Context, epoch uint64, edges []Edge, usable func(*wire.HeadReport) bool) ([]wire.Head, []wire.HeadReport, error) {
	inc, err := s.ready()
	if err != nil {
		return nil, nil, err
	}
	return inc.cutForSeal(ctx, epoch, edges, usable)
}

// Hold returns nil once this replica has synced every record under each of the heads, which it copies from the others if
// need be. It fails if heads[i] does not extend previous[i].
func (s *Store) Hold(ctx context.Context, heads, previous []wire.Head) error {
	inc, err := s.ready()
	if err != nil {
		return err
	}
	return inc.holdAll(ctx, heads, previous)
}

// TakeBack syncs records that a lane's tap has sent again, and that end at a head. That commits nothing, so it works on
// a fenced lane too. It reports false if the tap need not try again: the records are invalid, or the lane is closed.
func (s *Store) TakeBack(head *wire.Head, records []byte) (sound bool, _ error) {
	inc, err := s.ready()
	if err != nil {
		return false, err
	}
	count := uint64(len(records) / wire.RecordSize)
	if count > head.Size || !inc.isGenuine(head) {
		return false, nil
	}
	if !inc.hasRoom(inc.copyPriority(), len(records)) {
		return false, ErrFull
	}
	out, err := inc.logStore.Offer(head, logstore.RecordRange{From: head.Size - count, Records: records})
	if out.Diverged || errors.Is(err, ErrFenced) || errors.Is(err, logstore.ErrBadRecords) {
		inc.fenceIfForked(out.Fork)
		return false, nil
	}
	if out.Held { // The tap has kept them, so it may have released them.
		inc.logStore.RaiseReleased(head.Lane, head.Size)
	}
	return true, cmp.Or(inc.noteDamage(err), inc.logStore.Sync())
}

// Silence returns, for each lane, how long its tap has been silent. It asks a majority, and takes the shortest answer,
// or the second shortest if there are four or six replicas.
// A replica starts to measure when it is first asked about a lane, and counts only the time in which it is running and ready.
//
// So one that has restarted, and has not heard the tap since, knows only a lower bound. In atMost its silence counts as endless.
func (s *Store) Silence(ctx context.Context, lanes []wire.LaneID) (atLeast, atMost []time.Duration, _ error) {
	inc, err := s.ready()
	if err != nil {
		return nil, nil, err
	}
	return inc.silences(ctx, lanes)
}

// Head returns the signed head up to which this replica holds a lane's records. Its size is 0 if there are none.
func (s *Store) Head(id wire.LaneID) (wire.Head, error) {
	inc, err := s.ready()
	if err != nil {
		return wire.Head{}, err
	}
	state, _ := inc.logStore.Lane(id)
	return state.Head, nil
}

// HasAtLeast reports whether this replica has so many records of a lane, taking the tap's latest head on trust.
func (s *Store) HasAtLeast(id wire.LaneID, records uint64) bool {
	inc, err := s.ready()
	return err == nil && inc.logStore.Size(id) >= records
}

// Sizes returns how many records this replica has of each lane, or nil if it is not ready. Some may not be synced yet.
func (s *Store) Sizes() map[wire.LaneID]uint64 {
	inc, err := s.ready()
	if err != nil {
		return nil
	}
	return inc.sizes()
}

// Released is like Sizes, but counts only the records whose text a client may have got, by the tap's word.
func (s *Store) Released() map[wire.LaneID]uint64 {
	inc, err := s.ready()
	if err != nil {
		return nil
	}
	released := map[wire.LaneID]uint64{}
	for _, id := range inc.logStore.Lanes() {
		state, _ := inc.logStore.Lane(id)
		released[id] = min(state.Released, state.Head.Size)
	}
	return released
}

// Sync makes all those records durable.
func (s *Store) Sync() error {
	inc, err := s.ready()
	if err != nil {
		return err
	}
	return inc.logStore.Sync()
}

// FencedHead returns this replica's head of a lane, if it has fenced the lane on grounds that it checked for itself.
// Other replicas may hold a higher head.
func (s *Store) FencedHead(id wire.LaneID) (wire.Head, bool) {
	inc, err := s.ready()
	if err != nil || !inc.checksGrounds() {
		return wire.Head{}, false
	}
	state, _ := inc.logStore.Lane(id)
	return state.Head, state.Fenced && state.End == nil
}

// Close ends each lane at the head where a seal closed it. It does not close the store. Records beyond that head are
// never served again. Like Prune and DropBlobs, it acts on this replica alone and may be repeated. The other replicas
// learn of the change when they next compare their state with this one's (antientropy.go).
func (s *Store) Close(heads ...wire.Head) error {
	inc, err := s.ready()
	if err != nil {
		return err
	}
	return inc.raiseFlags(heads, closedAt)
}

// Prune lets the records under each of the given sealed heads expire. A lane that is closed and wholly
// pruned is forgotten, once the same tap's earlier lanes have been.
func (s *Store) Prune(heads ...wire.Head) error {
	inc, err := s.ready()
	if err != nil {
		return err
	}
	return inc.raiseFlags(heads, prunedTo)
}

func closedAt(h *wire.Head) logstore.Flags { return logstore.Flags{End: h} }
func prunedTo(h *wire.Head) logstore.Flags { return logstore.Flags{Pruned: h.Size} }

// Record returns the record at an index, with its proof of inclusion under head. If this replica lags or
// is damaged, it fetches the record from another. It returns ErrPruned if the record has expired.
// It works while this replica is catching up.
func (s *Store) Record(ctx context.Context, head wire.Head, index uint64) (wire.Proof, error) {
	return s.prove(ctx, query{head: &head, by: pb.Prove_INDEX, k: index})
}

// Find is like Record, but looks for the record in which a sample falls. Depending on by, that is the record of the
// lane's k-th exchange that had output, of its k-th byte of output, or of its k-th microsecond of credit, counted from 0.
func (s *Store) Find(ctx context.Context, head wire.Head, by wire.Basis, k uint64) (wire.Proof, error) {
	return s.Finder(head)(ctx, by, k)
}

// Finder returns a function like Find, for one goroutine. It is much quicker for samples that come in order.
func (s *Store) Finder(head wire.Head) func(context.Context, wire.Basis, uint64) (wire.Proof, error) {
	cache := new(tile.Cache)
	queries := [...]pb.Prove_By{
		wire.ByRequest: pb.Prove_EXCHANGE, wire.ByByte: pb.Prove_BYTE,
		wire.ByCredit: pb.Prove_CREDIT, wire.ByWork: pb.Prove_WORK,
	}
	return func(ctx context.Context, by wire.Basis, k uint64) (wire.Proof, error) {
		return s.prove(ctx, query{&head, queries[by], k, cache})
	}
}

// LastFrame returns the record of the last frame with output that this replica holds of a lane, or nil if there is none.
func (s *Store) LastFrame(ctx context.Context, id wire.LaneID) (*wire.Record, error) {
	inc, err := s.ready()
	if err != nil {
		return nil, err
	}
	state, _ := inc.logStore.Lane(id)
	head := cmp.Or(state.End, &state.Head)
	if head.Counters.Bytes == 0 {
		return nil, nil
	}
	proof, err := s.Find(ctx, *head, wire.ByByte, head.Counters.Bytes-1)
	return &proof.Record, err
}

// prove works while this replica is catching up. A proof is checked against its head, so none can be out of date.
func (s *Store) prove(ctx context.Context, q query) (wire.Proof, error) {
	inc := s.current.Load()
	if inc == nil {
		return wire.Proof{}, ErrCatchingUp
	}
	return inc.prove(ctx, q)
}

// PutBlobs stores blobs of an epoch on a majority, and returns their SHA-256 hashes.
// The caller must not change the blobs afterwards, since the slowest replicas may still be receiving them.
func (s *Store) PutBlobs(ctx context.Context, epoch uint64, blobs ...[]byte) ([]wire.Hash, error) {
	inc, err := s.ready()
	if err != nil {
		return nil, err
	}
	if err := inc.putBlobs(ctx, epoch, blobs); err != nil {
		return nil, err
	}
	hashes := make([]wire.Hash, len(blobs))
	for i, data := range blobs {
		hashes[i] = sha256.Sum256(data)
	}
	return hashes, nil
}

// Writable returns nil if a majority has room for an epoch's blobs, and has just synced a write.
// It returns ErrFull if a majority answered, but too few of them have room.
func (s *Store) Writable(ctx context.Context, epoch uint64) error {
	_, err := s.PutBlobs(ctx, epoch)
	return err
}

// Blob returns a blob from any replica that has it. It fails with ErrDropped if the epoch's blobs have been
// deleted, with ErrNoBlob or ErrUnreadable if no replica gives it, and with ErrNoMajority if one that might have it is silent.
func (s *Store) Blob(ctx context.Context, epoch uint64, hash wire.Hash) ([]byte, error) {
	inc, err := s.ready()
	if err != nil {
		return nil, err
	}
	return inc.getBlob(ctx, epoch, hash)
}

// PermanentBlob is like Blob for the epoch [Permanent], but works while this replica is catching up. A blob is
// checked against its hash, so no answer can be out of date.
func (s *Store) PermanentBlob(ctx context.Context, hash wire.Hash) ([]byte, error) {
	inc := s.current.Load()
	if inc == nil {
		return nil, ErrCatchingUp
	}
	return inc.getBlob(ctx, Permanent, hash)
}

// BlobSize returns the size of a blob without reading it, or 0 if this replica has no copy of its own.
func (s *Store) BlobSize(epoch uint64, hash wire.Hash) int {
	inc, err := s.ready()
	if err != nil {
		return 0
	}
	return inc.blobs.Size(epoch, hash)
}

// DropBlobs deletes the blobs of every epoch up to the given one.
func (s *Store) DropBlobs(through uint64) error {
	inc, err := s.ready()
	if err != nil {
		return err
	}
	return inc.dropBlobs(through)
}

// A Report is the result of Check: how much it read, and the damage that it found.
type Report struct {
	Lanes     int
	Records   uint64
	BlobBytes int64
	Problems  []error
}

// Check rehashes all the records and blobs in the data folder of a replica that is not running. It changes
// nothing. Once the replica runs again, it repairs whatever Check finds by copying from the others.
func Check(dir string, a *wire.Accord) (Report, error) { return check(dir, a, defaultLimits.journal) }

func check(dir string, a *wire.Accord, journalSize int64) (Report, error) {
	files := disk.Folder(filepath.Join(dir, folder))
	bytes, inBlobs, err := blob.Check(files)
	if err != nil {
		return Report{}, err
	}
	r, err := logstore.Check(files, a, journalSize)
	return Report{r.Lanes, r.Records, bytes, append(r.Problems, inBlobs...)}, err
}

// PermanentBlobs returns the names of the permanent blobs in the data folder of a replica that is not running.
func PermanentBlobs(dir string) (map[wire.Hash]bool, error) {
	return blob.Listed(disk.Folder(filepath.Join(dir, folder)), Permanent)
}
