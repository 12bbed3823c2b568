package lanes

import (
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/test/support/knownbug"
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
			var broken error
			s.cluster.fatalf = func(format string, args ...any) { broken = fmt.Errorf(format, args...) }
			for _, restore := range restores {
				restore()
			}
			if s.sealAt(D, true) == nil && s.last().Size < 600 {
				broken = fmt.Errorf("the lane was closed at %d records of 600", s.last().Size)
			}
			if len(restored) > 1 {
				knownbug.Shows(t, broken, "closed at 300")
			} else if broken != nil {
				t.Error(broken)
			}
		})
	}
}
