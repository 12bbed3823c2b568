package lanes

import (
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/internal/longtest"
)

// TestTheSimulationCatchesPlantedFaults breaks one rule at a time, in a copy of the source,
// and requires that random schedules alone notice.
func TestTheSimulationCatchesPlantedFaults(t *testing.T) {
	longtest.Only(t)
	for _, p := range []struct{ name, file, right, wrong string }{
		{"commit at a minority", "../../tap/lanewriter/sender.go", "held[len(held)/2])", "held[len(held)/2+1])"},
		{"keep an ack from an old boot", "../../tap/lanewriter/sender.go", "f.held > 0 && f.boot < id", "false && f.boot < id"},
		{"count an answer from an old boot", "quorum.go", "r.Incarnations[r.from] < latest[r.from]", "false"},
		{"reply before the sync", "answer.go", "return boots, b.shelf.Sync()", "return boots, nil"},
		{"acknowledge before catching up", "answer.go", "if !b.ready() {", "if false {"},
		{"catch up from any majority", "join.go", "if r.CaughtUp {", "if true {"},
		{"count oneself when catching up", "join.go", "b.isMajority(len(verified))", "b.isMajority(len(verified) + 1)"},
		{"refuse only if all disks are lost", "join.go", "b.isMajority(b.lostDisks(sources))", "b.lostDisks(sources) == b.replicas"},
		{"be a witness before copying", "join.go", "id := boots[b.me]", "id := boots[b.me]\nb.shelf.RaiseMetadata(logstore.Metadata{Genesis: true})"},
		{"take a damaged journal for a witness", "logstore/snapshot.go", "s.notes.Genesis = false", "_ = s.notes"},
		{"register no boot id", "answer.go", "a.Prior = b.learn(q.Hello.Incarnations)", "a.Prior = b.learn(nil)"},
		{"copy no blobs", "antientropy.go", "return b.fillBlobs(", "if !b.ready() {\nreturn nil\n}\nreturn b.fillBlobs("},
		{"leave a scarce bundle for later", "blobs.go", "b.isMajority(holders[hash])", "b.isMajority(holders[hash] + 1)"},
		{"copy no fences", "antientropy.go", "b.shelf.RaiseFlags(s.Head.Lane, s.Flags)", "b.shelf.RaiseFlags(s.Head.Lane, logstore.Flags{End: s.End, Pruned: s.Pruned})"},
		{"take batches through a fence", "logstore/put.go", "if l.Fenced {", "if l.End != nil {"},
		{"cut at the lowest head", "cut.go", "cmp.Compare(y.head.Size, x.head.Size)", "cmp.Compare(x.head.Size, y.head.Size)"},
		{"cut at a head that one replica holds", "cut.go", "case b.isMajority(count(replies, j, pb.HeadStatus_HELD)):", "case count(replies, j, pb.HeadStatus_HELD) > 0:"},
		{"snapshot without syncing tiles", "logstore/snapshot.go", "dirty[t.File] = true", "_ = t"},
		{"trust a second sync after a failed one", "logstore/repair.go", "if l.expired(t) {", "if true {"},
		{"repair without a snapshot", "logstore/repair.go", "return s.writeSnapshot(generation, func() error { return errors.Join(s.checkTiles(), checkRest()) })", "return errors.Join(s.checkTiles(), checkRest())"},
		{"repair an old disk that lacks tiles", "logstore/repair.go", "errors.Join(s.checkTiles(), checkRest())", "checkRest()"},
		{"repair an old disk that lacks blobs", "logstore/repair.go", "errors.Join(s.checkTiles(), checkRest())", "s.checkTiles()"},
		{"name a file before syncing it", "disk/disk.go", "err = d.Sync(draft)", "_ = draft"},
	} {
		t.Run(p.name, func(t *testing.T) {
			longtest.WantCaught(t, p.file, p.right, p.wrong, fmt.Sprint("-schedules=", longSchedules))
		})
	}
}
