package lanes

import (
	"context"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
)

// snapshot returns a function that puts a replica back as it is now, with its memory, as a virtual machine's host can.
func (s script) snapshot(i int) (restore func()) {
	r := s.replica(i)
	disk, number, runID := r.disk.Copy(), r.inc.number.Load(), r.inc.runID
	return func() {
		r.disk = disk
		s.start(r)
		r.kill() // Its memory says that it has caught up already.
		r.process = &process{world: s.cluster.world}
		r.inc.net, r.inc.runID = cable{r.process, i, s.serve}, runID
		r.inc.number.Store(number)
	}
}

// A seal closes a lane only with every replica's report: see rules.State.LanesToKeep.
func TestReplicasThatAreRestoredWithTheirMemoryLoseNoRecord(t *testing.T) {
	for name, restored := range map[string][]int{"one": {A}, "two": {A, B}} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 4)
			s.append(300, A, B, C, D)
			var restores []func()
			for _, i := range restored {
				restores = append(restores, s.snapshot(i))
			}
			s.append(300, A, B, C)
			s.want(s.Committed() == 600, "the records were not committed")
			s.simLane.kill()
			s.reach(C)
			fatalf := s.cluster.fatalf
			s.cluster.fatalf = func(format string, args ...any) { // Two restores leave only C with the records, for a while.
				if len(restored) == 1 || !strings.Contains(format, "a majority lacks") {
					fatalf(format, args...)
				}
			}
			for _, restore := range restores {
				restore()
			}
			for _, r := range s.cluster.replicas {
				r.inc.Report = func(_ context.Context, epoch uint64) *wire.HeadReport { return &wire.HeadReport{Epoch: epoch} }
				r.inc.Sign = func(st wire.Statement) {
					s.cluster.keys.Sign(st, s.cluster.keys.Accord.Replicas()[r.index])
				}
			}
			edges := []Edge{{Previous: wire.Head{Lane: s.Lane()}, Fence: true}}
			cut := func() (size uint64, reports int) {
				must(t, s.on(D, func(inc *incarnation) error {
					heads, signed, err := inc.cutForSeal(context.Background(), 1, edges, func(*wire.HeadReport) bool { return true })
					if err == nil {
						edges[0].Previous, size, reports = heads[0], heads[0].Size, len(signed)
					}
					return err
				}))
				return size, reports
			}
			if size, reports := cut(); reports != 3 || len(restored) == 1 && size != 600 {
				t.Fatalf("without C, the lane is cut at %d records, with %d reports", size, reports)
			}
			s.reach(C, A, B, C, D)
			if size, reports := cut(); reports != 4 || size != 600 {
				t.Fatalf("with C, the lane is cut at %d records of 600, with %d reports", size, reports)
			}
			s.cluster.fatalf = fatalf
			s.wait()
		})
	}
}
