package checker

import (
	"context"
	"crypto/sha256"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/openaitest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A laggingReplica rejects every vote until it has the reveal's certificate.
type laggingReplica struct {
	pb.UnimplementedReplicaServer
	certified time.Time
	saved     *atomic.Int64
}

func (r laggingReplica) Save(context.Context, *pb.Submission) (*pb.Results, error) {
	if time.Now().Before(r.certified) {
		return &pb.Results{Results: []*pb.Result{{Code: pb.Result_REJECTED}}, Run: 1}, nil
	}
	r.saved.Add(1)
	return &pb.Results{Results: []*pb.Result{{Code: pb.Result_STORED}}, Run: 1}, nil
}

func (laggingReplica) Status(context.Context, *pb.StatusRequest) (*pb.Progress, error) {
	return new(pb.Progress), nil
}

// The liar shows a batch's certificate to the checker, and to no replica (P9).
func TestAVoteThatComesBeforeItsCertificateIsSentAgain(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		nodes := nodetest.New(t, nodetest.Counts{wire.Replica: 4})
		replica := laggingReplica{certified: time.Now().Add(5 * time.Second), saved: new(atomic.Int64)}
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for _, name := range nodes.Accord.Replicas() {
			self := nodes.Self(name)
			srv := self.RPC.Server(rpc.Access{
				pb.Replica_Save_FullMethodName: {wire.Checker}, pb.Replica_Status_FullMethodName: {wire.Checker},
			})
			pb.RegisterReplicaServer(srv, replica)
			running.Go(func() { self.RPC.Serve(t.Context(), srv) })
		}
		self := nodes.Self("checker-0")
		c := &checker{self: self, ledger: ledger.New(self), pool: newPool(self), votes: make(chan *evidence.Vote, 10)}
		c.registerMetrics()
		c.queue = c.ledger.Unvoted()
		c.cast(t.Context(), wire.Reveal{Epoch: 1}, decision{reason: evidence.DeadlinePassed})
		running.Go(func() { c.submit(t.Context()) })
		nodetest.Eventually(t, "the vote is saved", func() bool { return replica.saved.Load() >= 6 })
	})
}

// A boastingReplica holds one blob. If it lies, it says at once that the blob is larger than whatever the checker has room for.
type boastingReplica struct {
	pb.UnimplementedReplicaServer
	blob []byte
	lies bool
}

func (r boastingReplica) Opening(_ context.Context, req *pb.OpeningRequest) (*pb.OpeningReply, error) {
	if r.lies {
		return &pb.OpeningReply{Size: req.Limit + 1}, nil
	}
	return &pb.OpeningReply{Size: uint32(len(r.blob)), Blob: r.blob}, nil
}

// A size cannot be verified, so the liar's answers count as successes. A checker that stayed with it would be called absent (P9).
func TestACheckerLeavesAReplicaThatGivesFalseSizes(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		nodes, blob := nodetest.New(t, nodetest.Counts{wire.Replica: 4}), []byte("opening")
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for _, name := range nodes.Accord.Replicas() {
			self := nodes.Self(name)
			srv := self.RPC.Server(rpc.Access{pb.Replica_Opening_FullMethodName: {wire.Checker}})
			pb.RegisterReplicaServer(srv, boastingReplica{blob: blob, lies: name == "replica-0"})
			running.Go(func() { self.RPC.Serve(t.Context(), srv) })
		}
		self := nodes.Self("checker-0")
		c := &checker{self: self, ledger: ledger.New(self), fetching: semaphore.NewWeighted(1), openings: semaphore.NewWeighted(openingBytes), downloads: semaphore.NewWeighted(downloadBytes)}
		c.ledger.Preferred.Store(0)
		var err error
		for range 2 {
			_, _, err = c.fetch(t.Context(), &wire.Reveal{Epoch: 1, Blob: sha256.Sum256(blob)})
		}
		if err != nil {
			t.Error("the second attempt fails too:", err)
		}
	})
}

// A temptingReplica says that epoch 1 waits for its draw, and counts the halves that it gets.
type temptingReplica struct {
	pb.UnimplementedReplicaServer
	seal   *atomic.Pointer[pb.Facts]
	halves *atomic.Int64
}

func (r temptingReplica) Status(ctx context.Context, req *pb.StatusRequest) (*pb.Progress, error) {
	if req.Known != nil {
		sleep.For(ctx, quorum.PollHold)
	}
	return &pb.Progress{Sealed: 1, Published: 1}, nil
}

func (r temptingReplica) Seal(context.Context, *pb.Epoch) (*pb.Facts, error) {
	return r.seal.Load(), nil
}

func (r temptingReplica) Draw(context.Context, *pb.Data) (*pb.Facts, error) {
	r.halves.Add(1)
	return new(pb.Facts), nil
}

// Until a majority has cosigned a seal, another could take its place. So a half for it would let a liar try seals.
func TestACheckerGivesNoHalfOfADrawBeforeAMajorityHasCosigned(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		nodes := nodetest.New(t, nodetest.Counts{wire.Replica: 4})
		seal := &wire.Seal{Epoch: 1, Previous: nodes.Accord.ID(), Length: time.Second}
		nodes.Justify(seal, nil)
		nodes.Sign(seal, "replica-0")
		replica := temptingReplica{seal: new(atomic.Pointer[pb.Facts]), halves: new(atomic.Int64)}
		cosignedBy := func(names ...string) {
			reply := &pb.Facts{Facts: [][]byte{wire.Marshal(seal)}}
			for _, name := range names {
				cosignature := seal.Cosignature()
				nodes.Sign(cosignature, name)
				reply.Facts = append(reply.Facts, wire.Marshal(cosignature))
			}
			replica.seal.Store(reply)
		}
		cosignedBy("replica-0", "replica-1", "replica-0")
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for _, name := range nodes.Accord.Replicas() {
			self := nodes.Self(name)
			srv := self.RPC.Server(rpc.Access{
				pb.Replica_Status_FullMethodName: wire.Roles, pb.Replica_Seal_FullMethodName: wire.Roles, pb.Replica_Draw_FullMethodName: wire.Roles,
			})
			pb.RegisterReplicaServer(srv, replica)
			running.Go(func() { self.RPC.Serve(t.Context(), srv) })
		}
		self := nodes.Self("checker-0")
		c := &checker{self: self, pool: newPool(self)}
		c.registerMetrics()
		running.Go(func() { c.draw(t.Context()) })

		time.Sleep(3 * time.Second)
		if n := replica.halves.Load(); n > 0 {
			t.Errorf("the checker gave out %d halves for a seal that two replicas of four had cosigned", n)
		}
		cosignedBy("replica-0", "replica-1", "replica-2")
		nodetest.Eventually(t, "a half for each replica", func() bool { return replica.halves.Load() >= 4 })
	})
}

// A linkingReplica lists the links that it is given, and passes on the probes that it is sent.
type linkingReplica struct {
	pb.UnimplementedReplicaServer
	links []*pb.Link
	lanes *sync.Map // that any probe has named
}

func (r linkingReplica) Amendments(context.Context, *pb.AccordVersion) (*pb.Facts, error) {
	return new(pb.Facts), nil
}

func (r linkingReplica) Links(context.Context, *pb.Empty) (*pb.LinkList, error) {
	return &pb.LinkList{Links: r.links}, nil
}

func (r linkingReplica) Save(_ context.Context, req *pb.Submission) (*pb.Results, error) {
	var probe evidence.Probe
	_ = wire.Unmarshal(req.Facts[0], &probe)
	r.lanes.Store(probe.Lane.Number, nil)
	return &pb.Results{Results: []*pb.Result{{Code: pb.Result_STORED}}, Run: 1}, nil
}

// replica-0 lists no links, or says that tap-0 is in a gap, on a lane which the others would refuse a probe of. replica-3 is
// down, so the liar is in every majority (P9).
func TestALyingReplicaCannotKeepABypassFromBeingReported(t *testing.T) {
	t.Parallel()
	t.Run("no links", func(t *testing.T) { wantBypassReported(t, nil) })
	t.Run("a false lane and gap", func(t *testing.T) {
		wantBypassReported(t, slices.Repeat([]*pb.Link{{Tap: "tap-0", Lane: 99, Gap: true}}, 2))
	})
}

func wantBypassReported(t *testing.T, lie []*pb.Link) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	nodes := nodetest.New(t, nodetest.Counts{wire.Replica: 4}, func(terms *wire.Terms) {
		terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Role == wire.Tap })].Public = "http://" + listener.Addr().String()
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	noReceipt, lanes := new(atomic.Pointer[func(*api.Call)]), new(sync.Map)
	noReceipt.Store(new(func(c *api.Call) {
		openaitest.To(c).Release(&link.Piece{Text: []byte("hello"), Finish: wire.Stop}, nil)
	}))
	go api.Serve(t.Context(), listener, scriptedTap{[]*wire.Model{&nodes.Accord.Latest().Models[0]}, noReceipt}, api.Options{})
	for _, name := range nodes.Accord.Replicas()[:3] {
		self, replica := nodes.Self(name), linkingReplica{links: []*pb.Link{{Tap: "tap-0", Lane: 2}}, lanes: lanes}
		if name == "replica-0" {
			replica.links = lie
		}
		srv := self.RPC.Server(rpc.Access{
			pb.Replica_Amendments_FullMethodName: wire.Roles, pb.Replica_Links_FullMethodName: wire.Roles, pb.Replica_Save_FullMethodName: wire.Roles,
		})
		pb.RegisterReplicaServer(srv, replica)
		running.Go(func() { self.RPC.Serve(t.Context(), srv) })
	}

	self := nodes.Self("checker-0")
	p := newProber(self, ledger.New(self), nil)
	running.Go(func() { p.watch(t.Context()) })
	nodetest.Eventually(t, "the checker knows the links", func() bool { return len(p.links.Load().links) > 0 })
	link := p.links.Load().links[0]
	if link != (quorum.Link{Tap: "tap-0", Lane: 2}) {
		t.Fatalf("the checker believes %+v", link)
	}
	nodetest.Eventually(t, "a probe names the true lane", func() bool {
		p.probe(t.Context(), link)
		_, named := lanes.Load(uint64(2))
		return named
	})
}
