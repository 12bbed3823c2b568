package rules_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// retiring returns a world in which epoch 1 is open, and an amendment puts another link in the place of tap-0's from epoch 2.
func retiring(t *testing.T) (*rulestest.World, wire.LaneID) {
	w := rulestest.New(t, 1, func(terms *wire.Terms) { terms.Policy.RestartBudget = 0 })
	id := w.Open("tap-0")
	w.Lanes[id].Add(2)
	w.Pass(time.Second)
	retireTap(w)
	return w, id
}

func retireTap(w *rulestest.World) {
	m := &wire.Amendment{Number: 1, From: 2, Terms: *w.Accord.Latest()}
	m.Terms.Nodes = slices.Clone(m.Terms.Nodes)
	tap := &m.Terms.Nodes[slices.IndexFunc(m.Terms.Nodes, func(n wire.Node) bool { return n.Name == "tap-0" })]
	tap.Name, tap.Key, tap.Addr, tap.Public = "tap-new", wire.Key{1}, "new:1", "http://new:2"
	m.Agree(w.Accord, w.Keys[accord.OperatorName])
	w.SignAs(m, "office-0")
	must(w.T, w.Offer(m, "office-0", nil))
	amended, err := w.Accord.Amend(m)
	must(w.T, err)
	w.Accord = amended
}

func wantNothingLeft(t *testing.T, w *rulestest.World, id wire.LaneID) {
	t.Helper()
	state := w.State()
	if state.IsOpen(id) || state.HasGap(id) || len(state.Links(w.LastHeard)) != 1 {
		t.Errorf("the retired link still has its lane or its gap, or is among %v", state.Links(w.LastHeard))
	}
}

func TestATapThatStopsAtItsRetirementLeavesNoFinding(t *testing.T) {
	w, id := retiring(t)
	w.Publish()
	w.Kill(id)
	for range 3 {
		w.Pass(2 * w.Accord.Latest().Policy.GapBudget.Duration)
		w.Publish()
	}
	w.WantFindings()
	wantNothingLeft(t, w, id)

	claim := &wire.LaneClaim{Lane: wire.LaneID{Tap: "tap-0", Number: 2}}
	w.SignAs(claim, "tap-0")
	if w.Offer(claim, "tap-0", nil) == nil {
		t.Error("a retired tap opened a lane")
	}
}

func TestARetiringLinkIsHeldToItsTermsUntilItsEpoch(t *testing.T) {
	w, id := retiring(t)
	if links := w.State().Links(w.LastHeard); len(links) != 1 || links[0].Tap != id.Tap { // not yet its successor
		t.Errorf("the checkers are told to probe %v", links)
	}
	w.Probe(0, id, evidence.ProbeBypass)
	w.Probe(1, id, evidence.ProbeBypass)
	w.Pass(time.Second)
	w.WantFindings(evidence.Bypassed)
}

func TestRetirementExplainsTheGapOfADeadTapUnlessAProbeGotAround(t *testing.T) {
	for _, doubted := range []bool{false, true} {
		w, id := retiring(t)
		w.Kill(id)
		w.Pass(10 * time.Second)
		want := []evidence.Cause{evidence.TapSilent, evidence.RestartsOverBudget, evidence.TapRetired}
		if doubted {
			w.Probe(0, id, evidence.ProbeBypass)
			want = want[:2]
		}
		for range 3 {
			w.Publish()
			w.Pass(2 * w.Accord.Latest().Policy.GapBudget.Duration)
		}
		w.WantFindings(want...)
		wantNothingLeft(t, w, id)
	}
}

func TestALiarCannotCallARetiredTapSilentOrALiveLinkRetired(t *testing.T) {
	w, id := observed(t)
	retireTap(w)
	lie(w, evidence.TapRetired, id.Tap, id.Number, evidence.Measurement{Epoch: 2})
	w.Pass(12 * time.Second)
	w.RevealAll(w.DrawnEpoch())
	w.Kill(id)
	w.Commit(w.State().OpenGap(id, 0))
	w.Pass(20 * time.Second)
	lie(w, evidence.TapSilent, id.Tap, id.Number, evidence.Measurement{Epoch: 2})
	lie(w, evidence.GapsOverBudget, id.Tap, w.Publish(), evidence.Measurement{Epoch: 2, Length: 18 * time.Second})
	w.Pass(8 * time.Second)
	w.WantFindings()
}
