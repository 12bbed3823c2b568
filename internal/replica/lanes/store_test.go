package lanes

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A rig is replicas in this process, with real disks and real gRPC.
type rig struct {
	*nodetest.Cluster
	t      *testing.T
	hooks  Hooks
	stores []*Store
	stops  []func()
}

func newRig(t *testing.T, replicas int, hooks Hooks) *rig { return newRigOn(t, true, replicas, hooks) }

func newRigOn(t *testing.T, realFolders bool, replicas int, hooks Hooks) *rig {
	r := &rig{Cluster: nodetest.New(t, nodetest.Counts{wire.Replica: replicas, wire.Tap: 2}), t: t, hooks: hooks}
	r.RealFolders = realFolders
	r.stores, r.stops = make([]*Store, replicas), make([]func(), replicas)
	for i, name := range r.Accord.Replicas() {
		must(t, Create(r.Self(name)))
		r.start(i)
	}
	r.ready()
	return r
}

func (r *rig) start(i int) {
	self := r.Self(fmt.Sprint("replica-", i))
	s := NewStore(self, r.hooks)
	s.journal = 1 << 20
	srv := self.RPC.Server(Access)
	s.Register(srv)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	running.Go(func() { self.RPC.Serve(ctx, srv) })
	r.stores[i], r.stops[i] = s, func() { cancel(); running.Wait() }
	r.t.Cleanup(r.stops[i])
}

func (r *rig) ready() {
	r.t.Helper()
	for _, s := range r.stores {
		nodetest.Eventually(r.t, s.self.Name+" catches up", func() bool { return s.Err() == nil })
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A history generates the records of a lane, alternating between frames and exchanges. Histories with different salts differ.
type history struct {
	salt     uint64
	records  []wire.Record
	counters wire.Counters
}

func (h *history) more(n int) ([]wire.Record, wire.Counters) {
	for range n {
		i := uint64(len(h.records))
		r := wire.Record{Kind: wire.FrameRecord + wire.RecordKind(i%2), Number: i, Size: uint32(i % 7)}
		r.Digest = sha256.Sum256(binary.BigEndian.AppendUint64(nil, i^h.salt<<40))
		r.Totals = h.counters.Totals.After(&r)
		h.records, h.counters.Totals = append(h.records, r), r.Totals
	}
	return h.records[len(h.records)-n:], h.counters
}

// commit appends n records and waits for them, through any spell without a majority.
func commit(t *testing.T, w *lanewriter.Writer, h *history, n int) {
	t.Helper()
	size := w.Append(h.more(n)) + uint64(n)
	nodetest.Eventually(t, "the records commit", func() bool { return w.Wait(t.Context(), size) == nil })
}

func (r *rig) cut(replica int, e Edge) wire.Head {
	r.t.Helper()
	var heads []wire.Head
	nodetest.Eventually(r.t, "a cut succeeds", func() bool {
		heads, _ = r.stores[replica].Cut(r.t.Context(), []Edge{e})
		return heads != nil
	})
	return heads[0]
}

var firstLane = wire.LaneID{Tap: "tap-0", Number: 1}

func TestCommittedRecordsAreCutAndProved(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r, h := newRig(t, 3, Hooks{}), new(history)
		w := lanewriter.New(t.Context(), r.Self("tap-0"), firstLane)
		for _, n := range []int{1, 2, 300, 40000, 5} {
			commit(t, w, h, n)
		}
		head := r.cut(1, Edge{Previous: wire.Head{Lane: firstLane}})
		must(t, head.Verify(r.Accord))
		if head.Size != uint64(len(h.records)) || head.Counters != h.counters {
			t.Fatalf("the cut is at %d of %d records", head.Size, len(h.records))
		}
		for i := 0; i < len(h.records); i += 997 {
			want, s := h.records[i], r.stores[i%3]
			p, err := s.Record(t.Context(), head, uint64(i))
			if want.Size > 0 && want.Kind == wire.FrameRecord {
				p, err = s.Find(t.Context(), head, wire.ByByte, want.Totals.Bytes-uint64(want.Size))
			} else if want.Size > 0 {
				p, err = s.Find(t.Context(), head, wire.ByRequest, want.Totals.Exchanges-1)
			}
			must(t, err)
			if p.Index != uint64(i) || p.Record != want {
				t.Fatalf("asked for record %d, and got %d", i, p.Index)
			}
			must(t, wire.CheckPath(wire.LeafHash(want.Append(nil)), p.Index, head.Size, p.Path, head.Root))
		}
	})
}

func TestAWriterRefusesWithoutAMajorityAndResumes(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r, h := newRig(t, 3, Hooks{}), new(history)
		w := lanewriter.New(t.Context(), r.Self("tap-0"), firstLane)
		commit(t, w, h, 10)
		r.stops[0]()
		commit(t, w, h, 10)
		r.stops[1]()
		w.Append(h.more(1))
		if err := w.Wait(t.Context(), 21); err != lanewriter.ErrNoMajority || w.Err() != lanewriter.ErrNoMajority {
			t.Fatalf("with one replica of three, Wait gives %v and Err %v", err, w.Err())
		}
		must(t, w.Wait(t.Context(), 20))

		r.start(0)
		r.start(1)
		nodetest.Eventually(t, "the writer resumes", func() bool { return w.Err() == nil })
		must(t, w.Wait(t.Context(), 21))
	})
}

func TestAWriterKeepsLittleForADeadReplicaWhichCatchesUpAnyway(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r, h := newRig(t, 3, Hooks{}), new(history)
		w := lanewriter.New(t.Context(), r.Self("tap-0"), firstLane)
		r.stops[2]()
		must(t, os.RemoveAll(r.stores[2].self.Dir))
		for range 20 {
			commit(t, w, h, 3000)
		}
		kept, batches := w.Kept()
		if uint64(kept) > lanewriter.DefaultLimits.Backlog || batches > 1 {
			t.Errorf("the writer keeps %d committed records in %d batches", kept, batches)
		}

		r.start(2)
		r.ready()
		r.stops[0]()
		commit(t, w, h, 1)
		r.stops[2]()
		report, err := logstore.Check(r.stores[2].disk, r.Accord, r.stores[2].journal)
		if err != nil || len(report.Problems) > 0 || report.Records != uint64(len(h.records)) {
			t.Fatalf("the wiped replica has %+v, %v", report, err)
		}
	})
}

func TestAStoreStartsOverWhenItsFolderVanishes(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r, h := newRig(t, 3, Hooks{}), new(history)
		w := lanewriter.New(t.Context(), r.Self("tap-0"), firstLane)
		commit(t, w, h, 1000)
		was := r.stores[0].current.Load()
		must(t, os.Rename(r.stores[0].self.Dir, filepath.Join(t.TempDir(), "gone")))
		commit(t, w, h, 1)
		nodetest.Eventually(t, "it has a new incarnation", func() bool { inc, _ := r.stores[0].ready(); return inc != nil && inc != was })
		r.stops[1]()
		commit(t, w, h, 1)
	})
}

func TestAFenceStopsTheWriter(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r, h := newRig(t, 5, Hooks{}), new(history)
		w := lanewriter.New(t.Context(), r.Self("tap-0"), firstLane)
		commit(t, w, h, 7)
		head := r.cut(4, Edge{Previous: wire.Head{Lane: firstLane}, Fence: true})
		w.Append(h.more(1))
		nodetest.Eventually(t, "the writer hears of it", func() bool { return w.Wait(t.Context(), 8) == lanewriter.ErrFenced })
		if _, committed := w.Sizes(); head.Size != 7 || committed != 7 {
			t.Fatalf("fenced at %d, with %d committed", head.Size, committed)
		}
	})
}

func TestThousandsOfBlobs(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t, 3, Hooks{})
		r.stops[2]()
		blobs := make([][]byte, 3000)
		for i := range blobs {
			blobs[i] = bytes.Repeat(fmt.Appendf(nil, "%08d", i), 500)
		}
		start := time.Now()
		hashes, err := r.stores[0].PutBlobs(t.Context(), 7, blobs...)
		must(t, err)
		t.Logf("3,000 blobs of 4 KB took %v", time.Since(start))
		bundle, err := r.stores[1].PutBlobs(t.Context(), Permanent, []byte("a bundle"))
		must(t, err)

		r.start(2)
		r.ready()
		if _, err := r.stores[2].Blob(t.Context(), 7, wire.Hash{1}); !errors.Is(err, ErrNoBlob) && !errors.Is(err, ErrNoMajority) {
			t.Fatalf("a blob that was never put gives %v", err)
		}
		must(t, r.stores[0].DropBlobs(6))
		nodetest.Eventually(t, "the bundle is copied", func() bool { return r.stores[2].current.Load().blobs.Has(Permanent, bundle[0]) })
		r.stops[0]()
		r.stops[1]()
		for i, hash := range hashes {
			if data, err := r.stores[2].Blob(t.Context(), 7, hash); err != nil || !bytes.Equal(data, blobs[i]) {
				t.Fatalf("blob %d: %v", i, err)
			}
		}
		if err := r.stores[2].Writable(t.Context(), Permanent); !errors.Is(err, ErrNoMajority) {
			t.Fatalf("with one replica of three, Writable gives %v", err)
		}
		must(t, r.stores[2].DropBlobs(7))
		if _, err := r.stores[2].Blob(t.Context(), 7, hashes[0]); !errors.Is(err, ErrDropped) {
			t.Fatalf("a dropped blob gives %v", err)
		}
		_, err = r.stores[2].Blob(t.Context(), Permanent, bundle[0])
		must(t, err)
	})
}

func TestBadBatchesAreRejected(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r, h := newRig(t, 3, Hooks{}), new(history)
		good := func() *pb.Batch {
			s := lanewriter.NewSender(firstLane, 3, r.Self("tap-0").Sign, lanewriter.DefaultLimits)
			s.Add(h.records, h.counters, 0)
			return s.Next(0, 0)
		}
		h.more(3)
		miscount := func(change func([]wire.Record, *wire.Counters)) func(*pb.Batch) {
			records, counters := new(history).more(3)
			change(records, &counters)
			s := lanewriter.NewSender(firstLane, 3, r.Self("tap-0").Sign, lanewriter.DefaultLimits)
			s.Add(records, counters, 0)
			signed := s.Next(0, 0)
			return func(b *pb.Batch) { b.Head, b.Records = signed.Head, signed.Records }
		}
		send := func(from string, batch *pb.Batch) (*pb.Ack, error) {
			stream, ack := r.dial(from), new(pb.Ack)
			stream.Post(batch) // a failure shows in RecvMsg
			return ack, stream.RecvMsg(ack)
		}
		for name, tc := range map[string]struct {
			from  string
			spoil func(*pb.Batch)
			code  codes.Code
		}{
			"another tap":      {"tap-1", func(*pb.Batch) {}, codes.InvalidArgument},
			"a checker":        {"checker-0", func(*pb.Batch) {}, codes.PermissionDenied},
			"a bad signature":  {"tap-0", func(b *pb.Batch) { b.Head[len(b.Head)-1] ^= 1 }, codes.InvalidArgument},
			"half a head":      {"tap-0", func(b *pb.Batch) { b.Head = b.Head[:50] }, codes.InvalidArgument},
			"half a record":    {"tap-0", func(b *pb.Batch) { b.Records = b.Records[:100] }, codes.InvalidArgument},
			"too many records": {"tap-0", func(b *pb.Batch) { b.From = 1 }, codes.InvalidArgument},
			"false counters":   {"tap-0", miscount(func(_ []wire.Record, t *wire.Counters) { t.Bytes++ }), codes.InvalidArgument},
			"false totals":     {"tap-0", miscount(func(r []wire.Record, _ *wire.Counters) { r[0].Totals.Exchanges++ }), codes.InvalidArgument},
			"an unknown kind":  {"tap-0", miscount(func(r []wire.Record, _ *wire.Counters) { r[0].Kind = 99 }), codes.InvalidArgument},
			"too few records":  {"tap-0", func(b *pb.Batch) { b.Records = b.Records[:wire.RecordSize] }, codes.OK},
			"a changed record": {"tap-0", func(b *pb.Batch) { b.Records[40] ^= 1 }, codes.OK},
		} {
			batch := good()
			tc.spoil(batch)
			if ack, err := send(tc.from, batch); status.Code(err) != tc.code || err == nil && ack.Status != pb.Ack_DIVERGED {
				t.Errorf("%s: got %v, %v", name, ack, err)
			}
		}
		if _, tree := r.stores[0].current.Load().logStore.Lane(firstLane); tree.Size() != 0 {
			t.Fatal("a bad batch left records behind")
		}
		if ack, err := send("tap-0", good()); ack.GetStatus() != pb.Ack_HELD {
			t.Fatalf("the good batch got %v, %v", ack, err)
		}
		if _, err := pb.NewLanesClient(r.Self("office-0").RPC.Dial("replica-0")).Ask(t.Context(), inventory); status.Code(err) != codes.PermissionDenied {
			t.Fatalf("the office may ask what only replicas may: %v", err)
		}
	})
}

// A hung disk finishes no sync while the test holds its lock.
type hung struct {
	disk.Disk
	sync.RWMutex
}

type hungFile struct {
	disk.File
	*hung
}

func (d *hung) Open(name string, mode disk.Mode) (disk.File, error) {
	file, err := d.Disk.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return hungFile{file, d}, nil
}

func (f hungFile) SyncData() error {
	f.RLock()
	defer f.RUnlock()
	return f.File.SyncData()
}

func TestQuestionsDoNotPileUpBehindAHungDisk(t *testing.T) {
	s, d := NewStore(nodetest.New(t, nil).Self("replica-0"), Hooks{}), &hung{Disk: disktest.New()}
	s.disk, s.limits = d, smallLimits
	inc, err := s.open(1)
	must(t, err)
	s.current.Store(inc)
	d.Lock()
	defer d.Unlock()
	var refused atomic.Int64
	for range 2 * maxQuestions {
		go func() {
			service{store: s}.answer(t.Context(), s.me, &pb.Question{Starting: true, Kind: &pb.Question_PutBlobs{PutBlobs: new(pb.PutBlobs)}})
			refused.Add(1)
		}()
	}
	nodetest.Eventually(t, "the surplus is refused", func() bool { return refused.Load() == maxQuestions })
}
