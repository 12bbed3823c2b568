package age

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/grpc"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

const (
	answers = 32               // on each link in each epoch
	outage  = 12 * time.Second // of the inspection, just before epoch 10
	failed  = 20               // the epoch that has a mismatch, if any has
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A history is a signed past of hourly epochs, whose last seal was half an hour ago. It answers as every replica.
type history struct {
	pb.UnimplementedReplicaServer
	*nodetest.Cluster
	mismatch bool
	began    time.Time

	records      []wire.Record // every lane has the same
	hashes       tree
	seals        []*wire.Published // epoch n is at index n
	summaries    [][]byte          // likewise
	observations [][][]byte        // likewise

	mu       sync.Mutex
	bundles  map[uint64][]byte // each is made when it is first needed
	fetched  map[uint64]bool   // the bundles that a reader has asked for
	oldest   uint64            // the earliest epoch whose observations a reader has asked for
	slow     time.Duration     // how long a bundle takes to send
	runs     map[string]uint64 // how often each replica has restarted
	slowPage time.Duration     // how long a full page of observations takes to send
}

type tree []tlog.Hash

func (t tree) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, i := range indexes {
		hashes = append(hashes, t[i])
	}
	return hashes, nil
}

func newHistory(t *testing.T, epochs, links int, samples uint32, mismatch bool) *history {
	h := &history{mismatch: mismatch, runs: map[string]uint64{}, bundles: map[uint64][]byte{}, seals: []*wire.Published{nil}, summaries: [][]byte{nil}, observations: [][][]byte{nil}}
	h.Cluster = nodetest.New(t, nodetest.Counts{wire.Replica: 4, wire.Tap: links}, func(t *wire.Terms) {
		t.Policy = accord.DefaultPolicy(time.Hour, samples, 10*time.Minute)
		t.Policy.Probe.Duration = time.Hour
		t.Nodes[slices.IndexFunc(t.Nodes, func(n wire.Node) bool { return n.Role == wire.Office })].Public = consoleURL
	})
	h.began = time.Now().Add(-time.Duration(epochs)*time.Hour - 30*time.Minute).Truncate(time.Second)
	for epoch := range uint64(epochs) {
		h.seal(epoch + 1)
		h.observations = append(h.observations, append(h.reports(epoch+1), h.timesheet(epoch+1)))
	}
	h.forgetReaders()
	access := rpc.Access{}
	for _, method := range pb.Replica_ServiceDesc.Methods {
		access["/"+pb.Replica_ServiceDesc.ServiceName+"/"+method.MethodName] = wire.Roles
	}
	access[pb.Replica_Bundle_FullMethodName] = wire.Roles
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, name := range h.Accord.Replicas() {
		self := h.Self(name)
		server := self.RPC.Server(access)
		pb.RegisterReplicaServer(server, map[bool]pb.ReplicaServer{false: watcher{h, name},
			true: boaster{watcher{h, name}}}[name == "replica-0"])
		running.Go(func() { self.RPC.Serve(t.Context(), server) })
	}
	return h
}

func (h *history) last() uint64 { return uint64(len(h.seals) - 1) }

func (h *history) forgetReaders() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.fetched, h.oldest = map[uint64]bool{}, h.last()
}

// seal adds an epoch's records, its seal and its summary.
func (h *history) seal(epoch uint64) {
	var from wire.Totals
	fromSize, seal := uint64(len(h.records)), &wire.Seal{Epoch: 1, Previous: h.Accord.ID()}
	var before *wire.Seal
	if epoch > 1 {
		before = &h.seals[epoch-1].Seal
		from, seal = h.records[fromSize-1].Totals, before.Next()
	}
	totals := from
	for i := range 2 * answers {
		r := wire.Record{Kind: wire.FrameRecord + wire.RecordKind(i%2), Size: 100}
		totals = totals.After(&r)
		r.Totals = totals
		h.hashes = append(h.hashes, must(tlog.StoredHashes(int64(len(h.records)), r.Append(nil), h.hashes))...)
		h.records = append(h.records, r)
	}
	head := wire.Head{Size: uint64(len(h.records)), Root: wire.Hash(must(tlog.TreeHash(int64(len(h.records)), h.hashes)))}
	head.Counters.Totals, head.Counters.Begun, head.Counters.Delivered = totals, totals.Exchanges, totals.Bytes
	seal.Length, seal.UnixMilli, seal.Cut = time.Hour, uint64(h.began.Add(time.Duration(epoch)*time.Hour).UnixMilli()), nil
	for _, tap := range slices.Sorted(slices.Values(h.Accord.Own().Names(wire.Tap))) {
		head.Lane = wire.LaneID{Tap: tap, Number: 1}
		h.Sign(&head, tap)
		seal.Cut = append(seal.Cut, wire.Entry{Head: head, FromSize: fromSize, From: from})
	}
	h.Justify(seal, before)
	h.Sign(seal, "replica-0")
	p := &wire.Published{Seal: *seal}
	for _, replica := range h.Accord.Replicas() {
		cosignature := seal.Cosignature()
		h.Sign(cosignature, replica)
		p.Cosignatures = append(p.Cosignatures, *cosignature)
	}
	summary := evidence.SummaryOf(p) // A reader takes no count from it.
	summary.Drawn, summary.Bundle = true, sha256.Sum256(summary.Root[:])
	h.Sign(summary, "replica-0")
	h.seals, h.summaries = append(h.seals, p), append(h.summaries, wire.Marshal(summary))
}

// timesheet returns an epoch's certificate.
func (h *history) timesheet(epoch uint64) []byte {
	end := h.began.Add(time.Duration(epoch) * time.Hour)
	sheet := &evidence.Timesheet{Epoch: epoch, Start: end.Add(-time.Hour), End: end,
		Gaps: evidence.Gaps{Length: time.Hour}}
	if epoch == 9 {
		sheet.Down = evidence.Stretches{{From: time.Hour - outage, To: time.Hour}}
	}
	return wire.Marshal(h.Certified(evidence.Slot{Matter: evidence.Time, Epoch: epoch},
		(&evidence.Timing{Timesheet: sheet}).Marshal()))
}

// reports returns an epoch's probe reports.
func (h *history) reports(epoch uint64) (facts [][]byte) {
	links := len(h.Accord.Own().Names(wire.Tap))
	for _, checker := range h.Accord.Checkers() {
		r := &evidence.ProbeReport{Epoch: epoch, Delivered: uint32(links), Links: slices.Repeat([]evidence.LinkProbes{{Sent: 1, Receipted: 1}}, links)}
		h.Sign(r, checker)
		facts = append(facts, wire.Marshal(r))
	}
	return facts
}

// bundle returns an epoch's encoded evidence.
func (h *history) bundle(epoch uint64) []byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.bundles[epoch] != nil {
		return h.bundles[epoch]
	}
	b := &evidence.Bundle{Previous: h.seals[epoch-1], Published: *h.seals[epoch]}
	seal := &b.Published.Seal
	b.Draw = *must(evidence.NewDraw(h.Accord, seal, h.Secrets["office-0"].Draw, accord.CheckersDrawKey(h.Secrets["checker-0"])))
	h.Sign(&b.Draw, "replica-0")
	e := &seal.Cut[0]
	for _, sample := range must(b.Draw.Samples(h.Accord, seal)) {
		at := e.FromSize + uint64(slices.IndexFunc(h.records[e.FromSize:], func(r wire.Record) bool { return sample.Holds(&r) }))
		ch := evidence.Challenge{Proof: wire.Proof{Index: at, Record: h.records[at]}, Reveal: &wire.Reveal{Epoch: epoch, Index: sample.Index, Blob: wire.Hash{1}}}
		for _, hash := range must(tlog.ProveRecord(int64(e.Head.Size), int64(at), h.hashes)) {
			ch.Proof.Path = append(ch.Proof.Path, wire.Hash(hash))
		}
		h.Sign(ch.Reveal, "tap-0")
		for _, checker := range h.Accord.Checkers() {
			vote := evidence.Vote{Epoch: epoch, Index: sample.Index, Blob: ch.Reveal.Blob, Reason: evidence.Replayed}
			if h.mismatch && epoch == failed && sample.Index == 0 {
				vote.Reason = evidence.TextDiffers
			}
			h.Sign(&vote, checker)
			ch.Votes = append(ch.Votes, vote)
		}
		b.Challenges = append(b.Challenges, ch)
	}
	h.Sign(b, "replica-0")
	h.bundles[epoch] = wire.Marshal(b)
	return h.bundles[epoch]
}

func (h *history) Status(context.Context, *pb.StatusRequest) (*pb.Progress, error) {
	n := h.last()
	return quorum.Status{Time: time.Since(h.began), Sealed: n, Published: n, Drawn: n, Settled: n, Frozen: n}.Message(), nil
}

func (h *history) Archived(context.Context, *pb.Empty) (*pb.Facts, error) {
	return &pb.Facts{Facts: [][]byte{wire.Marshal(h.Certified(evidence.Slot{Matter: evidence.Archive, Epoch: h.last()}, nil))}}, nil
}

// A boaster says that far more epochs are archived than there are, and signs that itself. If a reader believed it, the
// reader would take every epoch before its period for closed (P9).
type boaster struct{ watcher }

func (b boaster) Status(ctx context.Context, req *pb.StatusRequest) (*pb.Progress, error) {
	status, err := b.history.Status(ctx, req)
	status.Frozen += 1000
	return status, err
}

func (b boaster) Archived(context.Context, *pb.Empty) (*pb.Facts, error) {
	f := &evidence.Certificate{Slot: evidence.Slot{Matter: evidence.Archive, Epoch: b.last() + 1000}, Cosigned: true}
	own := f.Endorsement()
	b.Sign(own, "replica-0")
	f.SetSignatures(slices.Repeat([]wire.Signed{own.Signed}, b.Accord.Majority()))
	return &pb.Facts{Facts: [][]byte{wire.Marshal(f)}}, nil
}

func (h *history) Incidents(context.Context, *pb.Cursor) (*pb.Facts, error) {
	return new(pb.Facts), nil
}
func (h *history) Links(context.Context, *pb.Empty) (*pb.LinkList, error) {
	return new(pb.LinkList), nil
}

func (h *history) Epochs(_ context.Context, req *pb.Cursor) (*pb.Facts, error) {
	rest := h.summaries[min(req.After, h.last())+1:]
	return &pb.Facts{Facts: rest[:min(len(rest), int(req.Limit))]}, nil
}

// A watcher is the history as one replica tells it.
type watcher struct {
	*history
	name string
}

// Observations starts again if the cursor is from before a restart.
func (h watcher) Observations(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	h.mu.Lock()
	run, slow := h.runs[h.name]<<32, h.slowPage
	h.mu.Unlock()
	req.After = max(req.After, run) - run
	reply, err := h.observationsAfter(req)
	reply.Cursor += run
	if !ledger.IsLastPage(reply.Facts) {
		sleep.For(ctx, slow)
	}
	return reply, err
}

// observationsAfter has an epoch for its cursor. It ends a listing with the open epoch's, which are new each time.
func (h watcher) observationsAfter(req *pb.Cursor) (*pb.Facts, error) {
	if req.Date != nil {
		epoch := min(uint64(max(time.UnixMicro(*req.Date).Sub(h.began), 0)/time.Hour)+1, h.last())
		return &pb.Facts{Facts: [][]byte{h.timesheet(epoch)}}, nil
	}
	h.mu.Lock()
	h.oldest = min(h.oldest, req.Skip+1)
	h.mu.Unlock()
	epochs, open := ledger.EpochRange{Skip: req.Skip, Through: req.Through}, h.last()+1
	reply := &pb.Facts{Cursor: max(req.After, req.Skip)}
	if reply.Cursor == open {
		return &pb.Facts{Cursor: open - 1}, nil
	}
	for reply.Cursor < open && epochs.Has(reply.Cursor+1) && len(reply.Facts) < quorum.MaxBatch {
		reply.Cursor++
		if reply.Cursor < open {
			reply.Facts = append(reply.Facts, h.observations[reply.Cursor]...)
		} else {
			w := &evidence.Watch{Epoch: open, Date: time.Now()}
			w.Length = time.Since(h.began) - time.Duration(h.last())*time.Hour
			h.Sign(w, h.name)
			reply.Facts = append(append(reply.Facts, h.reports(open)...), wire.Marshal(w))
		}
	}
	if ledger.IsLastPage(reply.Facts) {
		reply.Cursor = min(reply.Cursor, open-1)
	}
	return reply, nil
}

func (h *history) Bundle(req *pb.Epoch, out grpc.ServerStreamingServer[pb.Data]) error {
	h.mu.Lock()
	h.fetched[req.Epoch] = true
	h.mu.Unlock()
	time.Sleep(h.slow)
	for chunk := range slices.Chunk(h.bundle(req.Epoch), 1<<20) {
		if err := out.Send(&pb.Data{Data: chunk}); err != nil {
			return err
		}
	}
	return nil
}
