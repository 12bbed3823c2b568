// Package raftkv is one replica's share of the ledger: a small ordered map, kept identical on
// all replicas by etcd's Raft library, and changed only by conditional transactions.
//
// It guarantees that a committed transaction is never lost or changed, and that [Member.Read]
// sees every transaction committed before it was called, provided that at any one time only a
// minority of members have an old, empty or damaged disk. Kills, pauses, partitions and full
// disks, of any number of members, cost time and nothing else.
//
// An old copy of a disk looks like a good one, so every start goes through the guard (guard.go),
// which needs a running majority, an answer from all other members, or proof of a clean stop
// (handover.go). It lets nobody pass once a majority of disks are empty or damaged. After the guard,
// memory is the truth and the file a checksummed copy of it (disk.go), written again whenever it is
// damaged or has grown.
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
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/rpc"
	"github.com/tapseal/tapseal/proto/raftkvpb"
)

// requestTimeout is how long a read, or a megabyte of transactions, waits for a majority.
const requestTimeout = 5 * time.Second

// ErrUnavailable means that this member cannot answer now; another may. A transaction that
// returned it may have been committed, or may still be.
var ErrUnavailable = errors.New("the ledger is unavailable")

var (
	errStarting   = fmt.Errorf("%w: starting", ErrUnavailable)
	errCatchingUp = fmt.Errorf("%w: catching up", ErrUnavailable)
	errNoLeader   = fmt.Errorf("%w: no leader", ErrUnavailable)
	errStopped    = fmt.Errorf("%w: stopped", ErrUnavailable)
)

// Access lets only replicas call a member. Members know each other by name alone, so an
// amendment can change a replica's key or host without Raft noticing.
var Access = rpc.Access{
	raftkvpb.Peer_Position_FullMethodName: {audit.Replica},
	raftkvpb.Peer_State_FullMethodName:    {audit.Replica},
	raftkvpb.Peer_Step_FullMethodName:     {audit.Replica},
	raftkvpb.Peer_Handover_FullMethodName: {audit.Replica},
}

// A Store's methods may be called from any goroutine, before Run too.
type Store struct {
	self    *node.Self
	cluster []byte   // the accord's identity
	names   []string // of all members, sorted
	id      uint64   // in Raft: the place of its name, from 1
	runID   uint64
	disk    *stateFile // owned by Run
	metrics metrics

	// held is everything this member has promised. It is stored before any message that
	// depends on it is sent. It is nil until the file has been read.
	state  atomic.Pointer[persistentState]
	view   atomic.Pointer[View]
	status atomic.Pointer[status]
	// lost is set from when the file is found missing or damaged at the start until the guard is passed.
	lost atomic.Bool

	readNoteOnce func() (handover.Note, error) // of its own clean stop; read once, at the guard
	tokens       handover.Keeper               // for the others' clean stops

	proposals chan *proposal
	reads     chan *read
	inbox     chan *raftpb.Message
	voting    chan struct{} // closed once the guard has been passed
	stopped   chan struct{} // closed when Run returns
}

type status struct {
	err    error
	leader bool
}

// New returns a member that does nothing until it is registered and run.
func New(self *node.Self) *Store {
	cluster := self.Accord().ID()
	m := &Store{
		self:      self,
		cluster:   cluster[:],
		names:     slices.Sorted(slices.Values(self.Accord().Names(audit.Replica))),
		runID:     rand.Uint64(),
		disk:      newStateFile(self.Dir),
		proposals: make(chan *proposal, 256),
		reads:     make(chan *read, 256),
		inbox:     make(chan *raftpb.Message, 256),
		voting:    make(chan struct{}),
		stopped:   make(chan struct{}),
	}
	m.id = m.idOf(self.Name)
	m.readNoteOnce = sync.OnceValues(m.readNote)
	m.view.Store(kv.Empty())
	m.status.Store(&status{err: errStarting})
	m.metrics = newMetrics(m)
	return m
}

// idOf returns 0 for a name that is no member's.
func (m *Store) idOf(name string) uint64 { return uint64(slices.Index(m.names, name) + 1) }

// Register adds the service that members call on each other. It must be served while Run
// waits at the guard, since the others may be waiting there too.
func (m *Store) Register(s grpc.ServiceRegistrar) {
	raftkvpb.RegisterPeerServer(s, service{m: m})
}

// Run passes the guard and then takes part in the ledger, until ctx ends. It repairs a damaged
// file and outwaits a disk that is full or failing. It fails only on a file that a person should
// look at: one that belongs to another cluster or a later version.
func (m *Store) Run(ctx context.Context) error {
	defer close(m.stopped)
	defer m.setStatus(status{err: errStopped})
	defer m.disk.close()
	if m.id == 0 {
		return fmt.Errorf("%s is not a member of the ledger", m.self.Name)
	}
	if err := m.load(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	if !m.guard(ctx) {
		return nil
	}
	return m.runRaft(ctx)
}

// Err is nil while the member is serving. Otherwise it says what the member is waiting for.
func (m *Store) Err() error { return m.status.Load().err }

// IsLeader reports whether this member believes that it leads. It is for people and tests:
// a deposed leader goes on believing so for up to a second.
func (m *Store) IsLeader() bool { return m.status.Load().leader }

func (m *Store) setStatus(s status) {
	old := m.status.Load()
	if old.leader == s.leader && fmt.Sprint(old.err) == fmt.Sprint(s.err) {
		return
	}
	m.status.Store(&s)
	if s.err != nil {
		m.self.Log.Info("ledger not serving", "reason", s.err)
	} else {
		m.self.Log.Info("ledger serving", "leader", s.leader)
	}
}

// Local returns the ledger as this member last saw it, without asking anyone. All of it was
// committed, but it may be old, and it is empty until the guard has been passed. It includes
// whatever this member's Commit and Read have returned.
func (m *Store) Local() *View { return m.view.Load() }

// Read returns a view that includes every transaction committed, through any member, before the
// call. It costs one round trip to a majority, shared among concurrent callers.
func (m *Store) Read(ctx context.Context) (*View, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	r := &read{ctx: ctx, done: make(chan struct{})}
	if err := request(ctx, m, m.reads, r, r.done); err != nil {
		return nil, err
	}
	return m.Local(), nil
}

// Commit applies the transactions in order, each at most once and atomically by itself, and
// returns their results once a majority has synced them. After an error, any number of the
// leading transactions may have been applied.
func (m *Store) Commit(ctx context.Context, txns ...Txn) ([]Result, error) {
	var batches [][]*raftkvpb.Txn
	room := -1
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
		some, err := m.propose(ctx, batch)
		if err != nil {
			return nil, err
		}
		results = append(results, some...)
	}
	return results, nil
}

// propose commits one log entry, which may hold no transactions, and waits until this member has applied it.
func (m *Store) propose(ctx context.Context, txns []*raftkvpb.Txn) ([]Result, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	p := &proposal{ctx: ctx, txns: txns, done: make(chan struct{})}
	if err := request(ctx, m, m.proposals, p, p.done); err != nil {
		return nil, err
	}
	return p.results, p.err
}

// isVoting reports whether the member has passed the guard.
func (m *Store) isVoting() bool {
	select {
	case <-m.voting:
		return true
	default:
		return false
	}
}

// request hands req to the Raft loop and waits for done. It waits out an election, which is
// brief, but not the guard or a full disk.
func request[T any](ctx context.Context, m *Store, queue chan<- T, req T, done <-chan struct{}) error {
	if err := m.Err(); err != nil && err != errNoLeader && err != errCatchingUp {
		return err
	}
	for {
		select {
		case queue <- req:
			queue = nil
		case <-done:
			return nil
		case <-m.stopped:
			return errStopped
		case <-ctx.Done():
			return fmt.Errorf("%w: no majority answered: %w", ErrUnavailable, ctx.Err())
		}
	}
}
