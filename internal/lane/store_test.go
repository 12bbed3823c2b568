package lane

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node/nodetest"
)

// A rig is replicas in this process, with real disks and real gRPC.
type rig struct {
	*nodetest.Cluster
	t      *testing.T
	hooks  Hooks
	stores []*Store
	stops  []func()
}

func newRig(t *testing.T, replicas int, hooks Hooks) *rig {
	t.Parallel()
	r := &rig{Cluster: nodetest.New(t, nodetest.Counts{audit.Replica: replicas, audit.Tap: 2}), t: t, hooks: hooks}
	r.stores, r.stops = make([]*Store, replicas), make([]func(), replicas)
	for i, name := range r.Accord.Names(audit.Replica) {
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
	srv := self.Server(Access)
	s.Register(srv)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	running.Go(func() { self.Serve(ctx, srv) })
	r.stores[i], r.stops[i] = s, func() { cancel(); running.Wait() }
	r.t.Cleanup(r.stops[i])
}

func (r *rig) ready() {
	r.t.Helper()
	for _, s := range r.stores {
		eventually(r.t, s.self.Name+" catches up", func() bool { return s.Err() == nil })
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timed out until " + what)
		}
	}
}

// A history makes the records of a lane: a frame, then an exchange, in turn.
type history struct {
	salt    uint64
	records []audit.Record
	tally   audit.Tally
}

func (h *history) more(n int) ([]audit.Record, audit.Tally) {
	for range n {
		i := uint64(len(h.records))
		r := audit.Record{Kind: audit.FrameRecord + audit.RecordKind(i%2), Number: i, Size: uint32(i % 7)}
		r.Digest = sha256.Sum256(binary.BigEndian.AppendUint64(nil, i^h.salt<<40))
		r.Totals = h.tally.Totals.After(&r)
		h.records, h.tally.Totals = append(h.records, r), r.Totals
	}
	return h.records[len(h.records)-n:], h.tally
}

// commit appends n records and waits for them, through any spell without a majority.
func commit(t *testing.T, w *Writer, h *history, n int) {
	t.Helper()
	size := w.Append(h.more(n)) + uint64(n)
	eventually(t, "the records commit", func() bool { return w.Wait(t.Context(), size) == nil })
}

func (r *rig) cut(replica int, e Edge) audit.Head {
	r.t.Helper()
	var heads []audit.Head
	eventually(r.t, "a cut succeeds", func() bool {
		heads, _ = r.stores[replica].Cut(r.t.Context(), []Edge{e})
		return heads != nil
	})
	return heads[0]
}

var firstLane = audit.LaneID{Tap: "tap-0", Number: 1}

func TestCommittedRecordsAreCutAndProved(t *testing.T) {
	r, h := newRig(t, 3, Hooks{}), new(history)
	w := NewWriter(t.Context(), r.Self("tap-0"), firstLane)
	for _, n := range []int{1, 2, 300, 40000, 5} {
		commit(t, w, h, n)
	}
	head := r.cut(1, Edge{Previous: audit.Head{Lane: firstLane}})
	must(t, head.Verify(r.Accord))
	if head.Size != uint64(len(h.records)) || head.Tally != h.tally {
		t.Fatalf("the cut is at %d of %d records", head.Size, len(h.records))
	}
	for i := 0; i < len(h.records); i += 997 {
		want, s := h.records[i], r.stores[i%3]
		p, err := s.Record(t.Context(), head, uint64(i))
		if want.Size > 0 && want.Kind == audit.FrameRecord {
			p, err = s.FindByte(t.Context(), head, want.Totals.Bytes-uint64(want.Size))
		} else if want.Size > 0 {
			p, err = s.FindExchange(t.Context(), head, want.Totals.Exchanges-1)
		}
		must(t, err)
		if p.Index != uint64(i) || p.Record != want {
			t.Fatalf("asked for record %d, and got %d", i, p.Index)
		}
		must(t, audit.CheckPath(audit.LeafHash(want.Append(nil)), p.Index, head.Size, p.Path, head.Root))
	}
}
