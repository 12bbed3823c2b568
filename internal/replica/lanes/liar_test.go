package lanes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
	"github.com/tapseal/tapseal/test/liar"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// TestSimulationWithALiar runs schedules of four and six replicas in which one lies to the taps and to its peers, while
// the others crash, pause and are partitioned. The usual checks count the liar as holding nothing. So the honest replicas
// alone must keep every committed record, and every cut must cover them. A liar may stop progress, so none is required.
func TestSimulationWithALiar(t *testing.T) {
	runSchedules(t, evenKeys(t), 12, simulateALiar)
}

// In this schedule the liar gives a replica a false end for a lane that has expired, and that replica then reads the lane.
func TestALiarCannotMakeAnExpiredRecordSeemBeyondItsLanesEnd(t *testing.T) {
	simulateALiar(t, evenKeys(t), 192, nil)
}

func simulateALiar(t *testing.T, keys [2]*nodetest.Cluster, seed int, logf func(string, ...any)) uint64 {
	s := startSchedule(t, keys, seed, logf, true)
	defer s.stop()
	s.run(200 * time.Millisecond)
	s.liar = s.replicas[0]
	s.after = func() { s.check(); s.checkNothingIsGivenUp() }
	s.injectFaults(12 * time.Second)
	return s.trace
}

// TestSimulationWithALiarInEveryMessage has no other fault, and a liar that changes every question, answer and acknowledgement
// that it sends, with no idea what they mean. The honest replicas must keep every committed record, and no lane may end (P9).
func TestSimulationWithALiarInEveryMessage(t *testing.T) {
	runSchedules(t, evenKeys(t), 6, simulateAnyLies)
}

func simulateAnyLies(t *testing.T, keys [2]*nodetest.Cluster, seed int, logf func(string, ...any)) uint64 {
	s := startSchedule(t, keys, seed, logf, true)
	defer s.stop()
	s.run(200 * time.Millisecond)
	s.liar = s.replicas[0]
	s.anyLies = liar.New(s.keys.Accord, func(st wire.Statement) { s.keys.Sign(st, "replica-0") }, uint64(seed))
	s.after = func() { s.check(); s.checkNothingIsGivenUp(); s.checkNoLaneEnds() }
	s.run(8 * time.Second)
	return s.trace
}

// The liar changes the counters in a true head. The others hold its records, but a seal with that head could never be cosigned.
func TestALiarCannotGetAForgedHeadIntoACut(t *testing.T) {
	s := startSchedule(t, evenKeys(t), 0, nil, true)
	defer s.stop()
	s.run(time.Second)
	l, sealer, done := s.writers[0], s.replicas[1], false
	s.write(l, 5)
	s.idle = true
	s.run(100 * time.Millisecond)
	sealer.process.spawn(func() {
		edges := []Edge{{Previous: wire.Head{Lane: l.Lane()}}}
		replies, err := sealer.inc.surveyMajority(context.Background(), edges)
		if err != nil {
			s.fatalf("%v", err)
		}
		forged, _ := parseHead(replies[0].Lanes[0].Head)
		forged.Counters.Delivered++
		replies[0].Lanes[0].Head = wire.Marshal(forged)
		heads, err := sealer.inc.holdHighest(context.Background(), edges, replies, false)
		if err != nil || heads[0].Size != l.Committed() || heads[0].Verify(s.keys.Accord) != nil {
			t.Errorf("the cut is %+v: %v", heads, err)
		}
		if _, err := sealer.inc.holdHighest(context.Background(), edges, replies, true); !errors.As(err, new(unheldError)) {
			t.Errorf("a seal may use the liar's report: %v", err)
		}
		done = true
	})
	s.run(time.Second)
	if !done {
		t.Error("no cut was made")
	}
}

// anyLie returns a message from one replica to another, or to a tap, which is false if the sender is the liar.
func anyLie[M proto.Message](c *cluster, from *replica, to int, m M) M {
	if c.anyLies == nil || from != c.liar || to == from.index {
		return m
	}
	c.anyLies.Hear(m)
	return c.anyLies.Change(m, fmt.Sprint(to), pick(c.world, liar.Changes...)).(M)
}

// addLedgerHooks gives a replica the hooks that package replica would, from the modelled ledger.
func (c *cluster) addLedgerHooks(h *Hooks, r *replica) {
	h.Report = func(_ context.Context, epoch uint64) *wire.HeadReport { return &wire.HeadReport{Epoch: epoch} }
	h.Sign = func(s wire.Statement) { c.keys.Sign(s, fmt.Sprint("replica-", r.index)) }
	h.Claimed = func(id wire.LaneID) bool {
		return slices.ContainsFunc(c.lanes, func(l *simLane) bool { return l.Lane() == id })
	}
	h.SilenceLimit = func() time.Duration { return c.silence }
	h.TapLied = func(context.Context, wire.LaneID, *wire.Release) bool { return false }
	h.Proved = func() *Proved {
		p := &Proved{Ends: map[wire.LaneID]wire.Head{}, OldestKept: new(wire.Seal), Archived: c.dropped}
		for _, l := range c.lanes {
			p.OldestKept.Cut = append(p.OldestKept.Cut, wire.Entry{Head: l.last(), FromSize: l.pruned})
			if l.ended {
				p.Ends[l.Lane()] = l.last()
			}
		}
		slices.SortFunc(p.OldestKept.Cut, func(x, y wire.Entry) int { return x.Head.Lane.Compare(y.Head.Lane) })
		p.OldestKept.Reports = make([]wire.HeadReport, 1)
		evidence.DeriveSeal(p.OldestKept, nil)
		p.OldestKept.Cut = slices.DeleteFunc(p.OldestKept.Cut, func(e wire.Entry) bool {
			_, ended := p.Ends[e.Head.Lane]
			return ended && e.FromSize == e.Head.Size
		})
		return p
	}
}

// falsify changes the liar's answer to a question, in a way that it picks each time.
func (c *cluster) falsify(q *pb.Question, a *pb.Answer) {
	report := new(wire.HeadReport)
	wire.Unmarshal(a.Report, report)
	report.Lanes = nil
	for _, raw := range a.Lanes {
		head, _ := parseHead(raw.Head)
		l := c.lanes[slices.IndexFunc(c.lanes, func(l *simLane) bool { return l.Lane() == head.Lane })]
		old := pick(c.world, l.sealed...)
		switch c.rand.IntN(6) {
		case 0:
			raw.End = wire.Marshal(&old)
		case 1:
			raw.Pruned = tile.MaxSize
		case 2:
			a.Retired = append(a.Retired, wireID(head.Lane))
		case 3:
			head.Size += 5 // a head that the tap never signed
		default:
			head = &old
		}
		raw.Head = wire.Marshal(head)
		report.Lanes = append(report.Lanes, wire.HeldLane{Lane: head.Lane, Size: head.Size, Fenced: true})
	}
	slices.SortFunc(report.Lanes, func(x, y wire.HeldLane) int { return x.Lane.Compare(y.Lane) })
	c.keys.Sign(report, "replica-0")
	a.Report, a.Dropped = wire.Marshal(report), a.Dropped+c.rand.Uint64N(9)
	a.Pruned = q.GetProve() != nil || q.GetGetBlobs() != nil
	for i := range a.HeadStatuses {
		a.HeadStatuses[i] = pick(c.world, pb.HeadStatus_HELD, pb.HeadStatus_DIVERGED)
	}
	for i, item := range q.GetCopy().GetItems() {
		if head, _ := parseHead(item.Head); i < len(a.Ranges) && c.liar.inc != nil {
			a.Ranges[i] = c.skipAhead(head, a.Ranges[i])
		}
	}
}

// skipAhead replaces the records that the liar was asked for by the last tile alone, as if it had pruned the rest.
func (c *cluster) skipAhead(head *wire.Head, honest *pb.RecordRange) *pb.RecordRange {
	_, tree := c.liar.inc.logStore.Lane(head.Lane)
	if head.Size > tree.Size() || head.Size <= tile.Records {
		return honest
	}
	tree.Base = (head.Size - 1) / tile.Records * tile.Records
	start, _ := tree.Start()
	records, _ := tree.Range(tree.Base, head.Size)
	return wireRange(logstore.RecordRange{From: tree.Base, Start: start, Records: records})
}

// checkNothingIsGivenUp fails if an honest replica has closed or deleted anything that the ledger has not.
func (c *cluster) checkNothingIsGivenUp() {
	for _, r := range c.replicas {
		if r == c.liar || r.inc == nil {
			continue
		}
		if dropped := r.inc.logStore.Metadata().Dropped; dropped > c.dropped {
			c.fatalf("replica %d has deleted the blobs of epoch %d", r.index, dropped)
		}
		for _, l := range c.lanes {
			if expired := l.ended && l.pruned == l.last().Size; expired {
				continue
			}
			s, _ := r.inc.logStore.Lane(l.Lane())
			if s.Pruned > l.pruned || s.End != nil && (!l.ended || *s.End != l.last()) {
				c.fatalf("replica %d has given up records of %s%s", r.index, l.Lane(), c.describe(l))
			}
		}
	}
}
