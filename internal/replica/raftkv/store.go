package raftkv

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/proto/raftkvpb"
)

// requestTimeout is how long a read, or a megabyte of transactions, waits for a majority.
const requestTimeout = 5 * time.Second

// ErrUnavailable means that this replica cannot answer now, though another may. A transaction
// that failed with it may have been committed, or may still be.
var ErrUnavailable = errors.New("the ledger is unavailable")

var (
	errStarting   = fmt.Errorf("%w: starting", ErrUnavailable)
	errCatchingUp = fmt.Errorf("%w: catching up", ErrUnavailable)
	errNoLeader   = fmt.Errorf("%w: no leader", ErrUnavailable)
	errStopped    = fmt.Errorf("%w: stopped", ErrUnavailable)
)

// Access lets only replicas call a store. Peers know each other by name alone, so an
// amendment can change a replica's key or host without Raft noticing.
var Access = rpc.Access{
	raftkvpb.Peer_Position_FullMethodName: {audit.Replica},
	raftkvpb.Peer_State_FullMethodName:    {audit.Replica},
	raftkvpb.Peer_Step_FullMethodName:     {audit.Replica},
	raftkvpb.Peer_Handover_FullMethodName: {audit.Replica},
}

// A Store is one replica's copy of the ledger. Its methods may be called from any goroutine, even before Run.
// Only Run's goroutine touches Raft and the file. The other goroutines reach it through channels, and
// read what it publishes in the atomic fields.
type Store struct {
	self    *node.Self
	cluster []byte     // the accord's identity
	names   []string   // of all replicas, sorted
	id      uint64     // in Raft: the index of this replica's name in names, plus 1
	runID   uint64     // random, so that peers can tell that this replica has restarted
	disk    *stateFile // owned by Run
	metrics metrics

	// state is everything that this store has promised its peers: the entries that it acknowledged, and its vote. It
	// is made durable, and published here, before any message that depends on it is sent. It is nil until the file has
	// been read.
	state  atomic.Pointer[persistentState]
	view   atomic.Pointer[View] // the ledger as far as it has been applied
	status atomic.Pointer[status]
	// lost is true if the file was missing or damaged at the start, until the start-up guard (guard.go) has replaced
	// the file. What a crash or a power loss can leave in an unsynced record does not count as damage.
	lost atomic.Bool

	loadedDigest func() audit.Hash // of the state that was loaded from the file; only the guard may call it
	tokens       handover.Keeper   // the tokens given to peers when they stopped

	proposals chan *proposal
	reads     chan *read
	inbox     chan *raftpb.Message // Raft messages from peers
	voting    chan struct{}        // closed once the guard has been passed
	stopped   chan struct{}        // closed when Run returns
}

// A status is what Err and IsLeader report.
type status struct {
	err    error
	leader bool
}

// New returns a store that does nothing until it is registered and run.
func New(self *node.Self) *Store {
	cluster := self.Accord().ID()
	s := &Store{
		self:      self,
		cluster:   cluster[:],
		names:     slices.Sorted(slices.Values(self.Accord().Names(audit.Replica))),
		runID:     rand.Uint64(),
		disk:      &stateFile{folder: nodedisk.Of(self)},
		proposals: make(chan *proposal, 256),
		reads:     make(chan *read, 256),
		inbox:     make(chan *raftpb.Message, 256),
		voting:    make(chan struct{}),
		stopped:   make(chan struct{}),
	}
	s.id = s.idOf(self.Name)
	s.loadedDigest = sync.OnceValue(func() audit.Hash { return s.state.Load().digest() })
	s.view.Store(kv.Empty())
	s.status.Store(&status{err: errStarting})
	s.metrics = newMetrics(s)
	return s
}

// idOf returns a replica's id in Raft, or 0 if the name is not a replica's.
func (s *Store) idOf(name string) uint64 { return uint64(slices.Index(s.names, name) + 1) }

// Register adds the service that peers call on each other. The service must be
// running while Run waits at the guard, since the peers may be waiting there too.
func (s *Store) Register(srv grpc.ServiceRegistrar) {
	raftkvpb.RegisterPeerServer(srv, service{store: s})
}

// Run passes the start-up guard and then takes part in Raft, until ctx ends. It repairs a damaged file, and
// waits for a disk that is full or failing. It fails only on a file that a person should look at,
// which is one that belongs to another accord or to a later version of Tapseal.
func (s *Store) Run(ctx context.Context) error {
	defer close(s.stopped)
	defer s.setStatus(status{err: errStopped})
	defer s.disk.close()
	if s.id == 0 {
		return fmt.Errorf("%s is not one of the accord's replicas", s.self.Name)
	}
	if err := s.load(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	if !s.guard(ctx) {
		return nil
	}
	s.runRaft(ctx)
	return nil
}

// Err is nil while the store is serving. Otherwise it says what the store is waiting for.
func (s *Store) Err() error { return s.status.Load().err }

// IsLeader reports whether this store believes that it is Raft's leader. Nothing may depend on
// that for safety, because a deposed leader goes on believing it for up to a second.
func (s *Store) IsLeader() bool { return s.status.Load().leader }

// setStatus publishes and logs a status, if it has changed.
func (s *Store) setStatus(next status) {
	old := s.status.Load()
	if old.leader == next.leader && fmt.Sprint(old.err) == fmt.Sprint(next.err) {
		return
	}
	s.status.Store(&next)
	if next.err != nil {
		s.self.Log.Info("ledger not serving", "reason", next.err)
	} else {
		s.self.Log.Info("ledger serving", "leader", next.leader)
	}
}

// Local returns the ledger as this store last saw it, without asking anyone. Everything in the view is committed,
// but the view may be old, and it is empty until the guard has been passed. It reflects every
// call of this store's Commit and Read that has returned successfully.
func (s *Store) Local() *View { return s.view.Load() }

// Read returns a view that includes every transaction that was committed before the call, through any
// replica. It costs one round trip to a majority, which concurrent callers share.
func (s *Store) Read(ctx context.Context) (*View, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	r := &read{ctx: ctx, done: make(chan struct{})}
	if err := request(ctx, s, s.reads, r, r.done); err != nil {
		return nil, err
	}
	return s.Local(), nil
}

// Commit applies the transactions in order, and returns their results once a majority has synced them. Each is
// atomic by itself, and is applied at most once. After an error, any prefix of the transactions may have been applied.
func (s *Store) Commit(ctx context.Context, txns ...Txn) ([]Result, error) {
	var batches [][]*raftkvpb.Txn
	room := -1 // bytes left in the last batch
	for _, t := range txns {
		if slices.Contains(t.DeletePrefix, "") {
			return nil, errors.New("a transaction may not delete the whole ledger")
		}
		p := txnToProto(t)
		size := proto.Size(p) + 4 // with its tag and length
		if size > kv.MaxTxnBytes {
			return nil, fmt.Errorf("a transaction of %d bytes is over the limit of %d", size, kv.MaxTxnBytes)
		}
		if size > room {
			batches, room = append(batches, nil), kv.MaxTxnBytes
		}
		room -= size
		batches[len(batches)-1] = append(batches[len(batches)-1], p)
	}
	var results []Result
	for _, batch := range batches {
		some, err := s.propose(ctx, batch)
		if err != nil {
			return nil, err
		}
		results = append(results, some...)
	}
	return results, nil
}

// propose commits one log entry, which may hold no transactions, and waits until this store has applied it.
func (s *Store) propose(ctx context.Context, txns []*raftkvpb.Txn) ([]Result, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	p := &proposal{ctx: ctx, txns: txns, done: make(chan struct{})}
	if err := request(ctx, s, s.proposals, p, p.done); err != nil {
		return nil, err
	}
	return p.results, p.err
}

// isVoting reports whether the store has passed the guard.
func (s *Store) isVoting() bool {
	select {
	case <-s.voting:
		return true
	default:
		return false
	}
}

// request hands req to the Raft loop and waits for done. While there is no leader, or the store is catching up with
// one, it waits, because that is usually brief. It fails at once while the store is at the guard or is waiting for its
// disk.
func request[T any](ctx context.Context, s *Store, queue chan<- T, req T, done <-chan struct{}) error {
	if err := s.Err(); err != nil && err != errNoLeader && err != errCatchingUp {
		return err
	}
	for {
		select {
		case queue <- req:
			queue = nil // so that it is sent only once
		case <-done:
			return nil
		case <-s.stopped:
			return errStopped
		case <-ctx.Done():
			return fmt.Errorf("%w: no majority answered: %w", ErrUnavailable, ctx.Err())
		}
	}
}
