package lanes

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/support/disktest"
)

func stopsOf(c *cluster) *stopSchedule {
	return &stopSchedule{
		schedule: &schedule{cluster: c, backups: make([][]*disktest.Disk, len(c.replicas))},
		seen:     map[*replica]*incarnation{}, stops: map[*replica]stop{},
	}
}

// C holds a token of A's and one of B's, and has heard from neither since. But A has served again, and is now on a copy of its old stop.
func TestTwoStopsThatDoNotKnowEachOtherResumeNothing(t *testing.T) {
	s := newScript(t, 4)
	stops, a, b := stopsOf(s.cluster), s.replica(A), s.replica(B)
	s.reach(A, A, C)
	stops.stopCleanly(a)
	s.reach(A, A, B, D)
	s.reach(C, C)
	s.start(a)
	s.wait()
	s.append(3, A, B, D)
	s.want(s.Committed() == 3, "A should have caught up from B and D")

	s.crash(s.replica(D))
	s.crash(a)
	s.reach(C, B, C)
	stops.stopCleanly(b)
	a.disk = stops.backups[A][0].Copy()
	s.reach(C, A, B, C)
	s.start(a)
	s.start(b)
	s.cluster.run(30 * time.Second)
	s.want(a.inc.redeemed.Load() != nil && b.inc.redeemed.Load() != nil, "C should have redeemed both tokens")
	s.want(!a.ready() && !b.ready(), "one of them resumed")
}
