package lanes

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/replica/lanes/blob"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/sleep"
	pb "github.com/tapseal/tapseal/proto/lanepb"
)

const (
	antiEntropyEvery = time.Second
	repairEvery      = time.Second      // between attempts, so that a disk which keeps failing is mostly left out
	scrubRate        = 16 << 20         // bytes a second: the full load's receipt window in a quarter of an hour
	scrubStep        = 256 << 10        // bytes at once, so that no batch waits for it
	scrubEvery       = 10 * time.Second // between passes
)

// folder returns where a replica with the given data folder keeps its lanes and blobs.
func folder(dir string) disk.Folder { return disk.Folder(filepath.Join(dir, "lanes")) }

// Create writes a replica's genesis. It is run once for each, when the cluster is made, and never at a start.
func Create(self *node.Self) error {
	if err := folder(self.Dir).Make(); err != nil {
		return err
	}
	return logstore.Create(folder(self.Dir), self.Accord().ID())
}

// A Store is one replica's part in keeping lanes and blobs. It is safe for concurrent use.
// Until it has caught up, its methods fail with ErrCatchingUp.
type Store struct {
	environment
	self        *node.Self
	current     atomic.Pointer[incarnation]
	notReady    atomic.Pointer[error] // why it has not caught up
	syncSeconds prometheus.Histogram
	stopped     *incarnation // the last one, if its disk was sound when Run was told to return

	questions atomic.Int64 // being answered
}

// NewStore returns a store that does nothing until it is run.
func NewStore(self *node.Self, hooks Hooks) *Store {
	names := self.Accord().Names(audit.Replica)
	s := &Store{self: self, environment: environment{
		limits: defaultLimits, Hooks: hooks, me: slices.Index(names, self.Name), replicas: len(names),
		accord: self.Accord, disk: folder(self.Dir), log: self.Log, behind: make(chan struct{}, 1),
	}}
	s.notReady.Store(new(errors.New("checking its disk")))
	s.registerMetrics()
	return s
}

// Run checks the disk, catches up and serves, until ctx ends. After a failure of the disk that
// it cannot repair from memory, it starts over just as a new process would.
func (s *Store) Run(ctx context.Context) error {
	defer s.connect()()
	for ctx.Err() == nil {
		if err := s.runIncarnation(ctx); ctx.Err() == nil {
			s.report(err)
			sleep.For(ctx, time.Second)
		}
	}
	return nil
}

// connect gives the store new connections to the other replicas, and returns the function that closes them.
func (s *Store) connect() (disconnect func()) {
	net := make(peers, s.replicas)
	var conns []*grpc.ClientConn
	for i, name := range s.accord().Names(audit.Replica) {
		if i == s.me {
			net[i] = service{store: s}.Ask
			continue
		}
		conn := s.self.RPC.DialNew(name) // so that copying never holds up the ledger's heartbeats
		conns = append(conns, conn)
		client := pb.NewLanesClient(conn)
		net[i] = func(ctx context.Context, q *pb.Question) (*pb.Answer, error) { return client.Ask(ctx, q) }
	}
	s.net = net
	return func() {
		for _, conn := range conns {
			conn.Close()
		}
	}
}

// report logs why the store is not ready, once for each reason in a row.
func (s *Store) report(err error) {
	if was := *s.notReady.Swap(&err); was.Error() != err.Error() {
		s.log.Warn("lanes are not being served", "reason", err)
	}
}

// runIncarnation runs one boot until it ends.
func (s *Store) runIncarnation(running context.Context) error {
	if err := folder(s.self.Dir).Make(); err != nil {
		return err
	}
	b, err := s.open(rand.Uint64())
	if err != nil {
		return err
	}
	s.current.Store(b)
	ctx, cancel := context.WithCancelCause(running)
	var workers sync.WaitGroup
	repeat := func(pause time.Duration, work func() error) {
		workers.Go(func() {
			for ; ctx.Err() == nil; sleep.For(ctx, pause) {
				if err := work(); err != nil {
					cancel(err)
				}
			}
		})
	}
	last := time.Now()
	repeat(tick, func() error {
		now := time.Now()
		b.addUptime(min(now.Sub(last), 4*tick)) // a longer wait was our own pause, and no writer's silence
		last = now
		return b.measureSpace()
	})
	repeat(tick, func() error { return s.maintain(ctx, b) })
	repeat(tick, func() error { s.keepUp(ctx, b); return nil })
	repeat(scrubEvery, func() error { b.scrub(ctx, rate.NewLimiter(scrubRate, scrubStep)); return nil })
	workers.Wait()
	s.current.Store(nil)
	if running.Err() != nil && b.logs.Err() == nil {
		s.stopped = b
	}
	return b.end(context.Cause(ctx))
}

// maintain makes a snapshot if one is due, and repairs the disk if a write has failed. An error ends the boot.
func (s *Store) maintain(ctx context.Context, b *incarnation) error {
	err := b.snapshotIfDue()
	if err == nil {
		return nil
	}
	for err != nil {
		s.report(err)
		if errors.Is(err, logstore.ErrBeyondRepair) || !sleep.For(ctx, repairEvery) {
			return err
		}
		err = b.repairFromMemory()
	}
	s.log.Info("lanes were written again from memory, and are served as before")
	s.notReady.Store(new(errors.New("checking its disk")))
	return nil
}

// keepUp takes one step in keeping up with the other replicas.
func (s *Store) keepUp(ctx context.Context, b *incarnation) {
	if !b.ready() {
		if err := b.join(ctx); err == nil {
			s.log.Info("lanes have caught up", "boot", b.number.Load())
			s.notReady.Store(new(errors.New("checking its disk")))
		} else if ctx.Err() == nil {
			s.report(err)
		}
		return
	}
	select {
	case <-ctx.Done():
		return
	case <-s.behind:
	case <-time.After(antiEntropyEvery):
	}
	if err := b.antiEntropy(ctx); err != nil {
		s.log.Debug("could not copy from another replica", "err", err)
	}
}

// ready returns the boot, if it has caught up.
func (s *Store) ready() (*incarnation, error) {
	if b := s.current.Load(); b != nil && b.ready() && b.logs.Err() == nil {
		return b, nil
	}
	return nil, fmt.Errorf("%w: %w", ErrCatchingUp, *s.notReady.Load())
}

// Err returns nil if the store has caught up, and otherwise says what it waits for.
func (s *Store) Err() error {
	_, err := s.ready()
	return err
}

// Full returns an error while new work is refused for lack of space. The audit of what is held goes on.
func (s *Store) Full() error {
	if b := s.current.Load(); b != nil && b.full() {
		return ErrFull
	}
	return nil
}

// Cut returns a head for each lane, which a majority holds. It is not below Previous, and covers
// every record committed before the call; if the lane was to be fenced, every record that ever will be.
// It fails with ErrFenced if one of the lanes is already closed: the caller has missed a seal.
func (s *Store) Cut(ctx context.Context, edges []Edge) ([]audit.Head, error) {
	b, err := s.ready()
	if err != nil {
		return nil, err
	}
	return b.cut(ctx, edges)
}

// Silence returns, for each lane, a time for which every one of a majority has not heard from its writer.
// A replica counts only time for which it was running and caught up, and since it was first asked about the lane.
func (s *Store) Silence(ctx context.Context, lanes []audit.LaneID) ([]time.Duration, error) {
	b, err := s.ready()
	if err != nil {
		return nil, err
	}
	return b.silences(ctx, lanes)
}

// Size returns how many records of a lane this replica holds, under a head that its tap signed.
func (s *Store) Size(id audit.LaneID) (uint64, error) {
	b, err := s.ready()
	if err != nil {
		return 0, err
	}
	state, _ := b.logs.Lane(id)
	return state.Head.Size, nil
}

// Close ends each lane at the head where a seal closed it. Records beyond are never served again.
// Like Prune and DropBlobs, it acts on this replica, may be repeated, and spreads to the others by itself.
func (s *Store) Close(heads ...audit.Head) error {
	b, err := s.ready()
	if err != nil {
		return err
	}
	return b.raiseFlags(heads, closedAt)
}

// Prune lets each lane's records expire, up to the size of a sealed head. A lane that is closed and wholly
// pruned is forgotten, once its tap's earlier lanes are.
func (s *Store) Prune(heads ...audit.Head) error {
	b, err := s.ready()
	if err != nil {
		return err
	}
	return b.raiseFlags(heads, prunedTo)
}

func closedAt(h *audit.Head) logstore.Flags { return logstore.Flags{End: h} }
func prunedTo(h *audit.Head) logstore.Flags { return logstore.Flags{Pruned: h.Size} }

// Record returns the record at an index, proved against head. If this replica lags or is damaged,
// it comes from another. An expired record gives ErrPruned.
func (s *Store) Record(ctx context.Context, head audit.Head, index uint64) (audit.Proof, error) {
	return s.prove(ctx, query{&head, pb.Prove_INDEX, index})
}

// Find is like Record, for the record that holds the lane's k-th exchange with output or k-th byte, counted from 0.
func (s *Store) Find(ctx context.Context, head audit.Head, by audit.Basis, k uint64) (audit.Proof, error) {
	if by == audit.ByByte {
		return s.prove(ctx, query{&head, pb.Prove_BYTE, k})
	}
	return s.prove(ctx, query{&head, pb.Prove_EXCHANGE, k})
}

func (s *Store) prove(ctx context.Context, q query) (audit.Proof, error) {
	b, err := s.ready()
	if err != nil {
		return audit.Proof{}, err
	}
	return b.prove(ctx, q)
}

// PutBlobs stores blobs of an epoch on a majority, and returns their SHA-256 hashes.
// The caller must not change them afterwards, since the slowest replicas may still be receiving them.
func (s *Store) PutBlobs(ctx context.Context, epoch uint64, blobs ...[]byte) ([]audit.Hash, error) {
	b, err := s.ready()
	if err != nil {
		return nil, err
	}
	if err := b.putBlobs(ctx, epoch, blobs); err != nil {
		return nil, err
	}
	hashes := make([]audit.Hash, len(blobs))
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

// Blob returns a blob from any replica that has it, or ErrDropped, or ErrNoBlob.
func (s *Store) Blob(ctx context.Context, epoch uint64, hash audit.Hash) ([]byte, error) {
	b, err := s.ready()
	if err != nil {
		return nil, err
	}
	return b.getBlob(ctx, epoch, hash)
}

// BlobSize returns the size of a blob without reading it, or 0 if this replica has no copy of its own.
func (s *Store) BlobSize(epoch uint64, hash audit.Hash) int {
	b, err := s.ready()
	if err != nil {
		return 0
	}
	return b.blobs.Size(epoch, hash)
}

// DropBlobs deletes the blobs of every epoch up to the given one.
func (s *Store) DropBlobs(through uint64) error {
	b, err := s.ready()
	if err != nil {
		return err
	}
	return b.dropBlobs(through)
}

// A Report is the result of Check.
type Report struct {
	Lanes     int
	Records   uint64
	BlobBytes int64
	Problems  []error
}

// Check rehashes all the records and blobs in the data folder of a replica that is not running.
// It changes nothing. A replica repairs whatever it finds by itself, from the others.
func Check(dir string, a *audit.Accord) (Report, error) {
	bytes, inBlobs, err := blob.Check(folder(dir))
	if err != nil {
		return Report{}, err
	}
	r, err := logstore.Check(folder(dir), a)
	return Report{r.Lanes, r.Records, bytes, append(r.Problems, inBlobs...)}, err
}

// tick is how often a store does its periodic work.
const tick = 50 * time.Millisecond

// signal wakes whoever waits on c, unless a signal is already pending.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
