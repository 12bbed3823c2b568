package rules_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/replica/rules"
)

func TestTwoReplicasThatHaveLostTheirWatchesMakeNoOutage(t *testing.T) {
	v := newVigil(t, vigilNodes(t, 4))
	v.run(20 * time.Second)
	must(t, v.Decide(v.ProposeSeal(v.Clock-v.lastCut, 0)))
	v.watchers[0], v.watchers[1] = &rules.Watcher{Name: "replica-0"}, &rules.Watcher{Name: "replica-1"}
	v.run(3 * time.Second)
	if timing, _ := v.State().NextTimesheet(); timing.Timesheet.Down.Total() > 0 {
		t.Errorf("the inspection is said to have been down for %v", timing.Timesheet.Down.Total())
	}
}
