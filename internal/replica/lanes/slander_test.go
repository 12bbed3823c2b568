package lanes

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// TestSimulationWithALiarAboutIncarnations runs the usual schedules, old and empty disks included, while one replica
// tells the taps and its peers that the others have restarted. It never stops, and yet nothing may be lost, and
// everything must heal.
func TestSimulationWithALiarAboutIncarnations(t *testing.T) {
	runSchedules(t, evenKeys(t), 12, func(t *testing.T, keys [2]*nodetest.Cluster, seed int, logf func(string, ...any)) uint64 {
		s := startSchedule(t, keys, seed, logf, true)
		s.slanderer, s.slanderPauses = s.replicas[0], pick(s.world, 0, 0, 0.5)
		s.keepSlandering()
		return s.play(seed)
	})
}

// A replica that catches up outbids a liar whose numbers vary, sooner or later. This one cannot be outbid.
func TestSimulationWithALiarAboutIncarnationsWhoAlwaysClaimsTheMost(t *testing.T) {
	runSchedules(t, evenKeys(t), 24, func(t *testing.T, keys [2]*nodetest.Cluster, seed int, logf func(string, ...any)) uint64 {
		s := startSchedule(t, keys, seed, logf, true)
		s.slanderer, s.slanderMost = s.replicas[0], true
		s.keepSlandering()
		return s.play(seed)
	})
}

// keepSlandering has the slanderer register false numbers for the others, several times a second.
func (c *cluster) keepSlandering() {
	if r := c.slanderer; r.inc != nil {
		numbers := c.slander(r, r.inc.logStore.Metadata().Incarnations)
		c.tellAll(&pb.Question{Starting: true, Kind: &pb.Question_Hello{Hello: &pb.Hello{Incarnations: numbers}}})
	}
	c.in(c.upTo(500*time.Millisecond), c.keepSlandering)
}

// slander returns a replica's list of incarnation numbers. If it is the slanderer's, the others' are raised.
func (c *cluster) slander(r *replica, numbers []uint64) []uint64 {
	if r != c.slanderer {
		return numbers
	}
	numbers = slices.Clone(numbers)
	for i := range numbers {
		if i != r.index && c.slanderMost {
			numbers[i] = ^uint64(0)
		} else if i != r.index && !c.chance(c.slanderPauses) {
			numbers[i] = pick(c.world, numbers[i]+1, numbers[i]+uint64(c.now), ^uint64(0))
		}
	}
	return numbers
}

func TestOneReplicasWordThatOthersHaveRestartedCostsNoTime(t *testing.T) {
	s := scepticalScript(t)
	s.slanderer, s.antiEntropy = s.replica(A), true
	s.keepSlandering()
	was := []*incarnation{s.replica(B).inc, s.replica(C).inc, s.replica(D).inc}
	s.after = func() {
		s.check()
		s.want(s.Err(s.cluster.now) == nil, "the tap refuses requests")
	}
	for range 5 {
		must(t, s.sealAt(B, false))
	}
	s.want(slices.Equal(was, []*incarnation{s.replica(B).inc, s.replica(C).inc, s.replica(D).inc}), "an honest replica was put out of service")
}

func TestAReplicaThatCatchesUpFromALiarRepeatsNoneOfItsNumbers(t *testing.T) {
	s := scepticalScript(t)
	s.slanderer = s.replica(A)
	s.wipe(B)
	s.wait()
	s.want(s.replica(B).ready(), "B should have caught up")
	got, want := s.replica(B).inc.logStore.Metadata().Incarnations, s.replica(C).inc.logStore.Metadata().Incarnations
	if !slices.Equal(got, want) {
		t.Errorf("B knows the numbers %v, and C knows %v", got, want)
	}
}

// B's first ack is in the tap's count when B loses its disk. C, which B told of that, then loses its own.
func TestANumberOutlivesTheDiskOnWhichItWasRegistered(t *testing.T) {
	s := newScript(t, 3)
	s.append(3, B)
	s.reach(s.node)
	for _, i := range []int{B, C} {
		s.wipe(i)
		s.wait()
	}
	s.append(0, C)
	s.want(s.holds(C) == 3 && s.Committed() == 0, "the tap would release on C's copy alone")
}

// An attempt of B's to catch up reached only C, with a higher number than the one that B took in the end.
func TestANumberThatWasRegisteredButNeverUsedDoesNotStallALane(t *testing.T) {
	s := newScript(t, 3)
	s.crash(s.replica(A))
	s.serve(B, C, s.replica(B).inc.registration(B, 99), func(*pb.Answer) {})
	s.wait()
	s.append(3, B, C)
	s.want(s.Committed() == 0, "C should doubt B until it has asked")
	s.antiEntropy = true
	s.wait()
	s.want(s.Committed() == 3, "B and C are a majority, and both hold the records")
}

// C's question reaches B just before B restarts, and the answer comes back after B has registered its next number.
func TestALateAnswerDoesNotUndoARegistration(t *testing.T) {
	s := newScript(t, 3)
	r := s.replica(C)
	r.inc.net = cable{r.process, C, func(from, to int, q *pb.Question, answer func(*pb.Answer)) {
		s.serve(from, to, q, func(a *pb.Answer) { s.cluster.in(time.Second, func() { answer(a) }) })
	}}
	s.cluster.in(100*time.Millisecond, func() { s.wipe(B) })
	must(t, s.on(C, func(inc *incarnation) error { return inc.antiEntropy(context.Background()) }))
	s.want(r.inc.logStore.Metadata().Incarnations[B] == s.replica(B).inc.number.Load(), "C has forgotten B's new number")
}

func TestOneReplicaCannotSpoilAnothersCleanStop(t *testing.T) {
	s := newScript(t, 4)
	s.crash(s.replica(D))
	stopped := s.replica(B).inc // A and C hold its tokens
	must(t, s.on(B, func(inc *incarnation) error { return inc.handOver(context.Background()) }))
	s.crash(s.replica(B))
	for run := range uint64(2) {
		s.tellAll(&pb.Question{Kind: &pb.Question_Handover{Handover: &pb.Handover{Replica: B, RunId: run}}})
	}
	s.wait()
	s.start(s.replica(B))
	s.wait()
	s.want(s.replica(B).ready() && s.replica(B).inc.number.Load() == stopped.number.Load(), "B should have resumed")
}

func TestRecordsUnderAReplacedKeyAreNotCopiedFromAnotherReplica(t *testing.T) {
	s := newScript(t, 4)
	replaced := true
	s.replica(B).inc.ByLanesKey = func(*wire.Head) bool { return !replaced }
	s.reach(s.node, A)
	s.write(s.simLane, 3)
	held := func() uint64 {
		s.wait()
		_ = s.on(B, func(inc *incarnation) error { return inc.antiEntropy(context.Background()) })
		state, _ := s.replica(B).inc.logStore.Lane(s.Lane())
		return state.Head.Size
	}
	s.want(held() == 0, "B has copied them")
	replaced = false
	s.want(held() > 0, "B would not have copied them anyway")
}
