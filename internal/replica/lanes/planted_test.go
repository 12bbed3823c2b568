package lanes

import (
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/test/support/longtest"
)

// TestTheSimulationCatchesPlantedFaults breaks one rule at a time, in a copy of the source,
// and requires that random schedules alone notice.
func TestTheSimulationCatchesPlantedFaults(t *testing.T) {
	for _, p := range []struct{ name, file, right, wrong string }{
		{"commit at a minority", "../../../core/tap/lanewriter/sender.go", "s.isMajority(set.Len())", "s.isMajority(set.Len() + 1)"},
		{"keep an ack from an old incarnation", "../../../core/tap/lanewriter/sender.go", "ack.Incarnations...)", "make([]uint64, len(s.replicas))...)\ns.incarnations[i][i] = ack.Incarnations[i]"},
		{"count an answer from an old incarnation", "quorum.go", "incarnations[r.from] = r.Incarnations", "incarnations[r.from] = make([]uint64, inc.replicas)"},
		{"reply before the sync", "answer.go", "return incarnations, inc.logStore.Sync()", "return incarnations, nil"},
		{"acknowledge before catching up", "answer.go", "if !inc.ready() {", "if false {"},
		{"skip catching up", "join.go", "sources, err := inc.findSources(ctx)", `var sources []reply
			var err error
			inc.logStore.RaiseMetadata(logstore.Metadata{Genesis: true})
			for r := range inc.ask(ctx, inc.others(), &pb.Question{Kind: &pb.Question_Hello{Hello: &pb.Hello{}}}, shortTimeout) {
				inc.raiseNumber(inc.me, r.Incarnations[inc.me]) // it takes a new incarnation number, and nothing else
			}
			inc.number.Store(inc.raiseNumber(inc.me, 0)[inc.me] + 1)
			inc.raiseNumber(inc.me, inc.number.Load())
			if true {
				return nil
			}`},
		{"catch up from any majority", "join.go", "if r.CaughtUp {", "if true {"},
		{"count oneself when catching up", "join.go", "inc.isMajority(len(caughtUp))", "inc.isMajority(len(caughtUp) + 1)"},
		{"refuse only if all disks are lost", "join.go", "inc.isMajority(len(lost))", "len(lost) == inc.replicas"},
		{"count as sound before copying", "join.go", "inc.raiseNumber(inc.me, number)", "inc.raiseNumber(inc.me, number)\ninc.logStore.RaiseMetadata(logstore.Metadata{Genesis: true})"},
		{"take a damaged journal for a sound one", "logstore/snapshot.go", "s.metadata.Genesis = false", "_ = s.metadata"},
		{"register no incarnation number", "numbers.go", "inc.raiseNumber(from, q.Incarnations[from])", "inc.raiseNumber(from, 0)"},
		{"copy no blobs", "antientropy.go", "return inc.copyMissingBlobs(", "if !inc.ready() {\nreturn nil\n}\nreturn inc.copyMissingBlobs("},
		{"leave an under-replicated bundle for later", "blobs.go", "inc.isMajority(holders[hash])", "inc.isMajority(holders[hash] + 1)"},
		{"copy no fences", "antientropy.go", "inc.logStore.RaiseFlags(s.Head.Lane, s.Flags)", "inc.logStore.RaiseFlags(s.Head.Lane, logstore.Flags{End: s.End, Pruned: s.Pruned})"},
		{"take batches through a fence", "logstore/put.go", "if l.Fenced {", "if l.End != nil {"},
		{"cut at the lowest head", "cut.go", "cmp.Compare(y.head.Size, x.head.Size)", "cmp.Compare(x.head.Size, y.head.Size)"},
		{"cut at a head that one replica holds", "cut.go", "case inc.isMajority(countStatus(replies, j, pb.HeadStatus_HELD)):", "case countStatus(replies, j, pb.HeadStatus_HELD) > 0:"},
		{"snapshot without syncing tiles", "logstore/snapshot.go", "dirty[t.File] = true", "_ = t"},
		{"trust a second sync after a failed one", "logstore/repair.go", "if l.expired(t) {", "if true {"},
		{"repair without a snapshot", "logstore/repair.go", "return s.writeSnapshot(generation, func() error { return errors.Join(s.checkTiles(), checkRest()) })", "return errors.Join(s.checkTiles(), checkRest())"},
		{"repair an old disk that lacks tiles", "logstore/repair.go", "errors.Join(s.checkTiles(), checkRest())", "checkRest()"},
		{"repair an old disk that lacks blobs", "logstore/repair.go", "errors.Join(s.checkTiles(), checkRest())", "s.checkTiles()"},
		{"name a file before syncing it", "../../disk/disk.go", "err = d.Sync(draft)", "_ = draft"},
	} {
		t.Run(p.name, func(t *testing.T) {
			longtest.WantCaught(t, p.file, p.right, p.wrong, fmt.Sprint("-schedules=", longSchedules))
		})
	}
}

func TestTheSimulationCatchesACommitByHalfOfTheReplicas(t *testing.T) {
	longtest.WantCaught(t, "../../../core/tap/lanewriter/sender.go", "s.isMajority(set.Len())", "s.isMajority(set.Len() + 1)", "-run=^TestSimulationOfEvenClusters$")
}

// TestTheLiarExploitsPlantedFaults breaks one defence at a time, and requires that the lying replica gets through.
func TestTheLiarExploitsPlantedFaults(t *testing.T) {
	for _, p := range []struct{ name, file, right, wrong string }{
		{"believe that a lane is closed", "proved.go", "flags.End = nil", "_ = end"},
		{"believe that records have expired", "proved.go", "min(flags.Pruned, expired)", "flags.Pruned + 0"},
		{"believe that a lane is retired", "antientropy.go", "inc.believeRetired(parseID(last))", "true"},
		{"believe that blobs are deleted", "antientropy.go", "inc.believeDropped(r.Dropped)", "r.Dropped"},
		{"skip ahead on a peer's word", "antientropy.go", "len(p.Start) > 0 &&", "false &&"},
		{"cut lower on one word of a fork", "cut.go", "(!forSeal || edges[i].Forked)", "true"},
	} {
		t.Run(p.name, func(t *testing.T) {
			longtest.WantCaught(t, p.file, p.right, p.wrong, "-run=^TestSimulationWithALiar$", fmt.Sprint("-schedules=", longSchedules))
		})
	}
}

func TestTheLiarInEveryMessageExploitsPlantedFaults(t *testing.T) {
	for _, p := range []struct{ name, file, right, wrong string }{
		{"commit on half of the replicas", "../../../core/tap/lanewriter/sender.go", "s.isMajority(set.Len())", "s.isMajority(set.Len() + 1)"},
		{"believe that records have expired", "proved.go", "min(flags.Pruned, expired)", "flags.Pruned + 0"},
		{"believe that blobs are deleted", "antientropy.go", "inc.believeDropped(r.Dropped)", "r.Dropped"},
		{"give up a lane on one word", "../../../core/tap/lanewriter/fence.go", "return f.fenced }) >= overlap", "return f.fenced }) >= min(overlap, 1)"},
		{"cut at a head that the tap did not sign", "cut.go", "inc.isGenuine(&s.Head)", "true"},
	} {
		t.Run(p.name, func(t *testing.T) {
			longtest.WantCaught(t, p.file, p.right, p.wrong, "-run=^TestSimulationWithALiarInEveryMessage$", fmt.Sprint("-schedules=", 6*longSchedules))
		})
	}
}

// TestTheLiarFencesThroughPlantedFaults takes away one defence at a time, and requires that a healthy lane is then fenced.
func TestTheLiarFencesThroughPlantedFaults(t *testing.T) {
	for _, p := range []struct{ name, file, right, wrong string }{
		{"fence whatever is asked", "cut.go", "item.Fence && !refused[id]", "item.Fence || refused[id]"},
		{"believe one word of a fence", "fence.go", "fenced >= inc.accord().Overlap()", "fenced >= 1"},
		{"copy a fence from an inventory", "proved.go", "flags.Fenced && !inc.checksGrounds()", "flags.Fenced || false"},
		{"catch up with one source's fence", "fence.go", "witnesses >= inc.accord().Overlap()", "witnesses >= 1"},
		{"find a lane silent before it is opened", "fence.go", "inc.Claimed(id)", "true"},
		{"give up a lane on one word", "../../../core/tap/lanewriter/fence.go", "return f.fenced }) >= overlap", "return f.fenced }) >= min(overlap, 1)"},
	} {
		t.Run(p.name, func(t *testing.T) {
			longtest.WantCaught(t, p.file, p.right, p.wrong, "-run=^TestSimulationWithALiarThatFences$", fmt.Sprint("-schedules=", longSchedules))
		})
	}
}

// TestFalseNumbersGetThroughPlantedFaults believes one replica about the others, in one place at a time.
func TestFalseNumbersGetThroughPlantedFaults(t *testing.T) {
	for _, p := range []struct{ name, file, right, wrong string }{
		{"catch up with one source's numbers", "numbers.go",
			"wire.Seconded(numbers)", "wire.Seconded(append(numbers, numbers...))"},
		{"give up a number on one word", "join.go", "knew >= 2", "knew >= 1"},
		{"let a reply spoil sets that it is not in", "../../../core/proto/lanepb/quorum.go", "s.Has(j) &&", "j >= 0 &&"},
	} {
		t.Run(p.name, func(t *testing.T) {
			longtest.WantCaught(t, p.file, p.right, p.wrong, "-run=^TestSimulationWithALiarAboutIncarnations", fmt.Sprint("-schedules=", longSchedules))
		})
	}
}
