package lanes

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// TestSimulationWithALiarThatFences runs healthy taps beside a liar that does all it can to end their lanes. It asks for
// fences, says to everybody that the lanes are silent and fenced, stalls commits, and says that the others have restarted.
// Meanwhile an honest replica restarts again and again, and one of six also stays down.
func TestSimulationWithALiarThatFences(t *testing.T) {
	runSchedules(t, evenKeys(t), longtest.Pick(4, 20), func(t *testing.T, keys [2]*nodetest.Cluster, seed int, logf func(string, ...any)) uint64 {
		s := startSchedule(t, keys, seed, logf, true)
		defer s.stop()
		s.fencing = true
		s.run(200 * time.Millisecond)
		s.liar, s.fenceChance = s.replicas[0], 0.5 // Honest sealers are fooled by gaps in the ledger.
		s.after = s.checkNoLaneEnds
		if len(s.replicas) == 6 && s.chance(0.5) {
			s.crash(s.replicas[5])
		}
		slanders := s.chance(0.5)
		for end := s.now + 8*time.Second; s.now < end; s.run(s.upTo(300 * time.Millisecond)) {
			for _, l := range s.lanes {
				s.tellAll(survey(0, []Edge{{Previous: l.last(), Fence: true}}))
				s.tellAll(survey(0, []Edge{{Previous: wire.Head{Lane: nextLane(l)}, Fence: true}}))
			}
			if slanders && s.chance(0.15) {
				numbers := slices.Repeat([]uint64{uint64(s.now)}, len(s.replicas))
				s.tellAll(&pb.Question{Starting: true, Kind: &pb.Question_Hello{Hello: &pb.Hello{Incarnations: numbers}}})
			}
			if s.chance(0.1) {
				s.start(s.replicas[1])
			}
		}
		return s.trace
	})
}

func nextLane(l *simLane) wire.LaneID {
	return wire.LaneID{Tap: l.Lane().Tap, Number: l.Lane().Number + 1}
}

// tellAll puts the liar's question to every other replica.
func (c *cluster) tellAll(q *pb.Question) {
	for _, r := range c.replicas[1:] {
		c.serve(0, r.index, q, func(*pb.Answer) {})
	}
}

// pretendFenced changes the liar's answer, so that every lane seems silent and fenced.
func (c *cluster) pretendFenced(a *pb.Answer) {
	for _, l := range a.Lanes {
		l.Fenced, l.SilentNs = true, int64(time.Hour)
	}
}

func (c *cluster) checkNoLaneEnds() {
	for _, l := range c.lanes {
		if l.Fenced() {
			c.fatalf("the tap has given up %s%s", l.Lane(), c.describe(l))
		}
		for _, r := range c.replicas {
			if r != c.liar && r.inc != nil && (r.inc.isFenced(l.Lane()) || r.inc.isFenced(nextLane(l))) {
				c.fatalf("replica %d has fenced %s or the next lane%s", r.index, l.Lane(), c.describe(l))
			}
		}
	}
}

// scepticalScript returns a script of four replicas that need grounds for a fence, and a tap that sends heartbeats.
func scepticalScript(t *testing.T) script {
	s := newScript(t, 4)
	s.sceptical = true
	for _, r := range s.cluster.replicas {
		s.start(r)
	}
	var heartbeat func()
	heartbeat = func() {
		if s.Err(s.cluster.now) == nil {
			s.write(s.simLane, 1)
		}
		s.simLane.in(250*time.Millisecond, heartbeat)
	}
	s.wait()
	heartbeat()
	must(t, s.sealAt(A, false)) // The replicas now watch the lane.
	return s
}

// fenceAt fences the lane at one replica, as if it alone had found grounds.
func (s script) fenceAt(i int) {
	s.replica(i).inc.logStore.RaiseFlags(s.Lane(), logstore.Flags{Fenced: true})
}

func TestALaneThatOneReplicaHasFencedLastsUntilAnotherDies(t *testing.T) {
	s := scepticalScript(t)
	s.fenceAt(B)
	before := s.Committed()
	s.wait()
	s.want(!s.Fenced() && s.Committed() > before, "the lane should go on with the other three")
	s.crash(s.replica(C))
	s.cluster.run(3500 * time.Millisecond)
	s.want(s.Fenced(), "the tap should give up a lane that has no majority left")
	s.wait()
	must(t, s.sealAt(A, true))
}

func TestALedgerThatCallsALaneClosedDoesNotEndIt(t *testing.T) {
	s := scepticalScript(t)
	for _, r := range s.cluster.replicas {
		r.inc.Admit = func(wire.LaneID) error { return ErrFenced }
	}
	s.wait()
	s.want(!s.Fenced(), "the tap gave up its lane on the ledger's word")
	s.fenceAt(B)
	s.fenceAt(C)
	s.wait()
	s.want(s.Fenced(), "the tap was not told of a real fence")
}

func TestATapThatWasAwayBelievesOneReplica(t *testing.T) {
	s := scepticalScript(t)
	s.simLane.resumes = s.cluster.now + s.silence
	s.cluster.run(s.silence)
	s.fenceAt(B)
	s.cluster.run(time.Second)
	s.want(s.Fenced(), "the lane would go on with no replica to spare")
}

func TestATapThatReachesHalfOfTheReplicasIsFenced(t *testing.T) {
	s := scepticalScript(t)
	s.reach(s.node, A, B)
	s.wait()
	must(t, s.sealAt(A, true))
}

// C takes no records, and the liar A says that it hears nothing. B and D have everything, and so have no batches coming.
func TestATapThatAMajorityAnswersIsNotSilentThoughItCannotCommit(t *testing.T) {
	s := scepticalScript(t)
	s.replica(C).disk.SetFree(0)
	s.liar, s.fencing = s.replica(A), true
	s.after = s.checkNoLaneEnds
	s.reach(s.node, B, C, D)
	s.wait()
	s.want(s.Err(s.cluster.now) != nil, "the tap should be stalled")
	s.want(s.sealAt(B, true) != nil, "the lane was closed")
}

func TestAFenceOutlivesTwoOfItsThreeDisks(t *testing.T) {
	s := scepticalScript(t)
	s.simLane.kill()
	s.crash(s.replica(D))
	s.wait()
	must(t, s.on(A, func(inc *incarnation) error {
		_, err := inc.cut(context.Background(), []Edge{{Previous: wire.Head{Lane: s.Lane()}, Fence: true}})
		return err
	}))
	s.wipe(B)
	s.wipe(C)
	s.start(s.replica(D))
	s.wait()
	s.want(s.replica(B).inc.isFenced(s.Lane()), "B forgot a fence of which A had the last copy")
	s.crash(s.replica(A))
	must(t, s.sealAt(B, true))
}
