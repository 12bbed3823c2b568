package rules_test

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func TestANewDiskGoesOnWaitingForAnAbsentTapsRecords(t *testing.T) {
	nodes := vigilNodes(t, 4)
	old, fresh := rulestest.Of(t, nodes), rulestest.Of(t, nodes)
	old.Commit(old.State().NoteReminder("tap-0"))
	old.Commit(old.State().NoteColdStart(nil))
	notes := *old.State().ColdNotes()
	fresh.Commit(fresh.State().Inherit([]rules.ColdNotes{notes, notes}))
	if !fresh.State().AwaitsRecords("tap-0") {
		t.Error("it would close the tap's lane")
	}
}

// Otherwise a tampered tap could record an answer only once its client had complained.
func TestWithoutAColdStartAFencedLaneTakesNothingBack(t *testing.T) {
	w := rulestest.Of(t, vigilNodes(t, 4))
	id := wire.LaneID{Tap: "tap-0", Number: w.State().LatestLane("tap-0") + 1}
	claim := &wire.LaneClaim{Lane: id}
	w.Save(claim, "tap-0")
	open := w.State().SizeToTakeBack(claim, 5, 9)
	w.Commit(w.State().OpenGap(id, 0))
	if fenced := w.State().SizeToTakeBack(claim, 5, 9); open != 5 || fenced != 0 {
		t.Errorf("it takes %d records while it is open, and %d once it is fenced", open, fenced)
	}
}
