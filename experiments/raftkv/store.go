package raftkv

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/experiments/raftkv/raftkvpb"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
)

// fileName is the store's file, in the replica's data folder.
const fileName = "raft"

// requestTimeout is how long a command waits for a majority.
const requestTimeout = 5 * time.Second

// ErrUnavailable means that this store cannot commit now. A command that failed with it may have been committed, or may still be.
var ErrUnavailable = errors.New("the Raft log is unavailable")

var errNoLeader = fmt.Errorf("%w: no leader", ErrUnavailable)

// Access lets only replicas call a store. Peers know each other by name alone, so an
// amendment can change a replica's key or host without Raft noticing.
var Access = rpc.Access{raftkvpb.Peer_State_FullMethodName: {wire.Replica}, raftkvpb.Peer_Step_FullMethodName: {wire.Replica}}

// A Store is one replica's copy of the map. Its methods may be called from any goroutine, once Open has returned.
// Only Run's goroutine touches Raft and the file.
type Store struct {
	self  *node.Self
	disk  disk.Disk
	names []string // of all replicas, sorted
	id    uint64   // in Raft: the index of this replica's name in names, plus 1
	runID uint64   // random, so that peers can tell that this replica has restarted

	state   atomic.Pointer[published] // no message leaves before the promises that it makes are durable, and here
	status  atomic.Pointer[status]
	digest  atomic.Pointer[wire.Hash]
	resumes atomic.Bool // the file was final, and nothing has yet cast doubt on that
	voting  atomic.Bool // the guard has been passed

	pace pace

	proposals chan *proposal
	inbox     chan *raftpb.Message // from peers
}

// A published is a state, with a channel that is closed once there is a later one.
type published struct {
	state
	changed chan struct{}
}

type status struct {
	err    error
	leader bool
	since  time.Time
}

// A proposal is a command on its way through Raft. It is proposed again and again until it has been applied, since twice does no harm.
type proposal struct {
	ctx     context.Context
	id      uint64
	command []byte
	due     time.Time // when to propose it next
	done    chan struct{}
}

// New returns a store that does nothing until it is opened, registered and run.
func New(self *node.Self) *Store {
	s := &Store{
		self: self, disk: nodedisk.Of(self), names: slices.Sorted(slices.Values(self.Accord().Replicas())), runID: rand.Uint64(),
		proposals: make(chan *proposal, 256), inbox: make(chan *raftpb.Message, 256),
	}
	s.id = s.idOf(self.Name)
	s.state.Store(&published{genesis, make(chan struct{})})
	s.status.Store(&status{err: fmt.Errorf("%w: starting", ErrUnavailable)})
	self.Gauge("raft_term", "The Raft term, which rises with each election.", func() float64 { return float64(s.state.Load().term) })
	self.Gauge("raft_leader", "Whether this replica leads Raft.", func() float64 { return map[bool]float64{true: 1}[s.IsLeader()] })
	return s
}

// idOf returns a replica's id in Raft, or 0 if the name is not a replica's.
func (s *Store) idOf(name string) uint64 { return uint64(slices.Index(s.names, name) + 1) }

// Open reads the file. One that is missing or damaged is just the oldest of copies, so the only error is a read that failed.
func (s *Store) Open() error {
	data, err := disk.ReadFile(s.disk, fileName)
	if err != nil && disk.Classify(err) != disk.Absent {
		return err
	}
	loaded, err := decodeState(data)
	if err != nil && data != nil {
		s.self.Log.Warn("Raft's file is damaged, and will be copied from the other replicas")
	}
	s.resumes.Store(loaded.final)
	loaded.final = false
	s.publish(loaded)
	s.digest.Store(new(wire.Hash(sha256.Sum256(data))))
	return nil
}

// Check reads the file in the data folder of a replica that is not running. It may be missing, as it is until the guard is first passed.
func Check(d disk.Disk) error {
	data, err := disk.ReadFile(d, fileName)
	if err == nil {
		_, err = decodeState(data)
	} else if disk.Classify(err) == disk.Absent {
		return nil
	}
	return err
}

// SetAside renames a file that cannot be read, so that Open finds none.
func (s *Store) SetAside() error { return s.disk.Rename(fileName, fileName+disk.Damaged) }

// Distrust says that this start does not resume from a clean stop, whatever the file says.
func (s *Store) Distrust() { s.resumes.Store(false) }

// Close writes the file for a clean stop. Call it after Run has returned.
func (s *Store) Close() error {
	last := s.state.Load().state
	last.final = s.voting.Load() || s.resumes.Load()
	data := last.encode()
	s.digest.Store(new(wire.Hash(sha256.Sum256(data))))
	return s.write(data)
}

func (s *Store) write(data []byte) error {
	defer s.pace.begin()()
	return cmp.Or(s.disk.Mkdir(), disk.Replace(s.disk, fileName, data))
}

// Digest returns the hash of the file as Open found it, or as Close left it.
func (s *Store) Digest() wire.Hash { return *s.digest.Load() }

// Register adds the service that peers call on each other. The service must be
// running while Run waits at the guard, since the peers may be waiting there too.
func (s *Store) Register(srv grpc.ServiceRegistrar) {
	raftkvpb.RegisterPeerServer(srv, service{store: s})
}

// Run passes the start-up guard and then takes part in Raft, until ctx ends. It first waits for back to return nil. By then the
// replica must either have proved that its disk is the one that it stopped with, or have called Distrust.
func (s *Store) Run(ctx context.Context, back func() error) {
	defer s.setStatus(status{err: fmt.Errorf("%w: stopped", ErrUnavailable)})
	if s.guard(ctx, back) {
		s.runRaft(ctx)
	}
}

// Err is nil while the store has a leader. Otherwise it says what the store is waiting for.
func (s *Store) Err() error { return s.status.Load().err }

// IsLeader reports whether this store believes that it is Raft's leader.
func (s *Store) IsLeader() bool { return s.status.Load().leader }

// setStatus publishes and logs a status, if it has changed.
func (s *Store) setStatus(next status) {
	if old := s.status.Load(); old.leader != next.leader || fmt.Sprint(old.err) != fmt.Sprint(next.err) {
		next.since = time.Now()
		s.status.Store(&next)
		s.self.Log.Info("Raft's status has changed", "leader", next.leader, "problem", next.err)
	}
}

func (s *Store) publish(next state) {
	close(s.state.Swap(&published{next, make(chan struct{})}).changed)
}

// Get returns a key's value, without asking anyone. It is committed, but other stores may know more. The channel is
// closed once the answer may have changed.
func (s *Store) Get(key string) (value []byte, ok bool, changed <-chan struct{}) {
	now := s.state.Load()
	value, ok = now.values[key]
	return value, ok, now.changed
}

// Create gives a key a value unless it has one, and returns once [Store.Get] shows the outcome. It first removes the keys that
// spent picks.
func (s *Store) Create(ctx context.Context, key string, value []byte, spent func(key string, value []byte) bool) error {
	c := &raftkvpb.Command{Key: key, Value: value}
	for key, value := range s.state.Load().values {
		if spent(key, value) {
			c.Forget = append(c.Forget, key)
		}
	}
	return s.commit(ctx, c)
}

// commit waits until this store has applied a command. While there is no leader it waits, because that is usually brief.
// Once that has lasted longer than an election it fails: the others may have a leader, and the caller should turn to them.
func (s *Store) commit(ctx context.Context, c *raftkvpb.Command) error {
	c.Id = rand.Uint64()
	command, err := proto.Marshal(c)
	if err := cmp.Or(err, s.cannotCommit()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	p := &proposal{ctx: ctx, id: c.Id, command: command, done: make(chan struct{})}
	look := time.NewTicker(heartbeat)
	defer look.Stop()
	for queue := s.proposals; ; {
		select {
		case queue <- p:
			queue = nil
		case <-look.C:
			if err := s.cannotCommit(); err == errNoLeader {
				return err
			}
		case <-p.done:
			return nil
		case <-ctx.Done():
			return fmt.Errorf("%w: no majority answered: %w", ErrUnavailable, ctx.Err())
		}
	}
}

// cannotCommit is like Err, but passes over an election that has not yet lasted long.
func (s *Store) cannotCommit() error {
	now := s.status.Load()
	if now.err == errNoLeader && time.Since(now.since) <= longElection*s.pace.tick() {
		return nil
	}
	return now.err
}
