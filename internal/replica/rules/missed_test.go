package rules_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/replica/rules"
)

// Many epochs lack their timesheets after an upgrade from data format 3, and no peer has a lost disk's watches then.
func TestAReplicaThatHasLostItsWatchesMakesNoOutageOfAnothersAbsence(t *testing.T) {
	v := newVigil(t, vigilNodes(t, 4))
	v.run(20*time.Second, 3)
	v.run(5 * time.Second)
	must(t, v.Decide(v.ProposeSeal(v.Clock-v.lastCut, 0)))
	v.run(3*time.Second, 0)
	v.watchers[0] = &rules.Watcher{Name: "replica-0"}
	v.run(3 * time.Second)
	if timing, _ := v.State().NextTimesheet(); timing.Timesheet.Down.Total() > 0 {
		t.Errorf("the inspection is said to have been down for %v", timing.Timesheet.Down.Total())
	}
}
