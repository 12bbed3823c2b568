package raftkv

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/experiments/raftkv/raftkvpb"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A cluster is real stores, talking mutual TLS, with a network and disks that a
// test can break. Only the test's own goroutine starts and kills them.
type cluster struct {
	t     testing.TB
	nodes *nodetest.Cluster
	hosts []*host
	quiet bool
	lies  bool // a test sends messages that no honest store would
}

// A host is one replica's machine: its disk, the store that runs on it, and its faults.
type host struct {
	name            string
	drive           *disktest.Disk
	store           atomic.Pointer[Store] // the latest, running or not
	stop            func()
	partitionedFrom sync.Map     // names of the peers whose surveys and Raft messages do not reach this host
	slow            atomic.Int64 // how long each write waits
	full            atomic.Bool  // the disk refuses writes
	boasts          atomic.Bool  // it tells starting stores that it is in the last term of all
	resumes         bool         // its next start has proved a clean stop
}

func newCluster(t testing.TB, n int) *cluster {
	c := &cluster{t: t, nodes: nodetest.New(t, nodetest.Counts{wire.Replica: n})}
	for _, name := range c.nodes.Accord.Replicas() {
		h := &host{name: name, drive: disktest.New()}
		c.restore(h, genesis.encode())
		c.hosts = append(c.hosts, h)
	}
	return c
}

func startCluster(t testing.TB, n int) *cluster {
	c := newCluster(t, n)
	c.start(c.hosts...)
	c.serving(c.hosts...)
	return c
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) start(hosts ...*host) {
	for _, h := range hosts {
		c.run(h, func(s *Store, ctx context.Context) { s.Run(ctx, func() error { return nil }) })
	}
}

// startUnguarded starts a store as plain Raft would, to show that a scenario needs the guard.
func (c *cluster) startUnguarded(h *host) { c.run(h, (*Store).runRaft) }

func (c *cluster) run(h *host, run func(*Store, context.Context)) {
	self := c.nodes.Self(h.name)
	if c.quiet {
		self.Log = slog.New(slog.DiscardHandler)
	}
	if !c.lies {
		self.Log = slog.New(noFailures{self.Log.Handler(), c.t})
	}
	s := New(self)
	s.disk = faultyDisk{h.drive, h}
	c.must(s.Open())
	if !h.resumes {
		s.Distrust()
	}
	h.resumes = false
	h.store.Store(s)
	stop := c.serve(self, faultyService{service{store: s}, h}, func(ctx context.Context) error { run(s, ctx); return nil })
	h.stop = stop
}

// noFailures is a log that fails the test if the Raft library does. The store would start it again, and so hide the bug.
type noFailures struct {
	slog.Handler
	t testing.TB
}

func (noFailures) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }

func (h noFailures) Handle(ctx context.Context, r slog.Record) error {
	for a := range r.Attrs {
		if strings.Contains(a.Value.String(), "Raft failed") {
			h.t.Error(a.Value)
		}
	}
	return h.Handler.Handle(ctx, r)
}

// serve runs a store's service and f, until the function that it returns is called.
func (c *cluster) serve(self *node.Self, s raftkvpb.PeerServer, f func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	srv := self.RPC.Server(Access)
	raftkvpb.RegisterPeerServer(srv, s)
	var running sync.WaitGroup
	for _, f := range []func(context.Context) error{f, func(ctx context.Context) error { return self.RPC.Serve(ctx, srv) }} {
		running.Go(func() {
			if err := f(ctx); err != nil {
				c.t.Errorf("%s: %v", self.Name, err)
			}
		})
	}
	stop = func() { cancel(); running.Wait(); self.Close() }
	c.t.Cleanup(stop)
	return stop
}

// kill is a crash: a store does nothing on its way out.
func (c *cluster) kill(hosts ...*host) {
	for _, h := range hosts {
		h.stop()
	}
}

func (c *cluster) backup(h *host) []byte {
	b, err := disk.ReadFile(h.drive, fileName)
	c.must(err)
	return b
}

func (c *cluster) restore(h *host, b []byte) { c.must(disk.Replace(h.drive, fileName, b)) }

func (c *cluster) wipe(h *host) { h.drive.Restore(disktest.New()) }

// flip changes one bit in place, a share of the way through the file.
func (c *cluster) flip(h *host, share float64) {
	h.drive.Flip(fileName, int(share*float64(8*len(c.backup(h)))))
}

// isolate partitions a host from all the others, until heal.
func (c *cluster) isolate(h *host) {
	for _, other := range c.hosts {
		h.partitionedFrom.Store(other.name, true)
		other.partitionedFrom.Store(h.name, true)
	}
}

func (c *cluster) heal() {
	for _, h := range c.hosts {
		h.partitionedFrom.Clear()
	}
}

func (c *cluster) eventually(what string, ok func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !ok(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (c *cluster) serving(hosts ...*host) {
	c.t.Helper()
	for _, h := range hosts {
		c.eventually(h.name+" serves", func() bool { return h.store.Load().Err() == nil })
	}
}

// roles returns the leader and the others.
func (c *cluster) roles() (leader *host, followers []*host) {
	c.eventually("there is a leader", func() bool {
		leader, followers = nil, nil
		for _, h := range c.hosts {
			if leader == nil && h.store.Load().IsLeader() {
				leader = h
			} else {
				followers = append(followers, h)
			}
		}
		return leader != nil
	})
	return leader, followers
}

func never(string, []byte) bool { return false }

// create retries until it has an answer.
func (c *cluster) create(h *host, key, value string) {
	c.t.Helper()
	c.eventually(h.name+" commits", func() bool { return h.store.Load().Create(c.t.Context(), key, []byte(value), never) == nil })
}

// read returns a store's values, once it has all that were committed before the call.
func (c *cluster) read(h *host) map[string][]byte {
	c.t.Helper()
	c.create(h, "", "")
	return h.store.Load().state.Load().values
}

func (c *cluster) expect(key, value string, hosts ...*host) {
	c.t.Helper()
	for _, h := range hosts {
		if got := c.read(h)[key]; string(got) != value {
			c.t.Fatalf("%s reads %q for %s, want %q", h.name, got, key, value)
		}
	}
}

// onDisk returns what a host's file says, with its whole log applied.
func (c *cluster) onDisk(h *host) map[string][]byte {
	s, err := decodeState(c.backup(h))
	c.must(err)
	return s.applyTo(s.last().index, func(uint64) {}).values
}

// A faultyDisk fills up in the middle of a write.
type faultyDisk struct {
	disk.Disk
	host *host
}

func (d faultyDisk) Write(name string, offset int64, data []byte) error {
	time.Sleep(time.Duration(d.host.slow.Load()))
	if d.host.full.Load() {
		d.Disk.Write(name, offset, data[:len(data)/2])
		return syscall.ENOSPC
	}
	return d.Disk.Write(name, offset, data)
}

// A faultyService drops surveys and Raft messages from the peers that its host is partitioned from.
type faultyService struct {
	service
	host *host
}

func (s faultyService) hears(ctx context.Context) error {
	if _, deaf := s.host.partitionedFrom.Load(rpc.Caller(ctx).Name); deaf {
		return grpcstatus.Error(codes.Unavailable, "partitioned")
	}
	return nil
}

func (s faultyService) State(ctx context.Context, req *raftkvpb.StateRequest) (*raftkvpb.StateReply, error) {
	if err := s.hears(ctx); err != nil {
		return nil, err
	}
	reply, err := s.service.State(ctx, req)
	if err == nil && s.host.boasts.Load() {
		told, _ := decodeState(reply.State)
		told.term = ^uint64(0) - termLeap
		reply.State = told.encode()
	}
	return reply, err
}

func (s faultyService) Step(stream grpc.ClientStreamingServer[raftkvpb.Message, raftkvpb.Message]) error {
	return s.service.Step(faultyStream{stream, s})
}

type faultyStream struct {
	grpc.ClientStreamingServer[raftkvpb.Message, raftkvpb.Message]
	s faultyService
}

func (f faultyStream) Recv() (*raftkvpb.Message, error) {
	c, err := f.ClientStreamingServer.Recv()
	if err == nil {
		err = f.s.hears(f.Context())
	}
	return c, err
}
