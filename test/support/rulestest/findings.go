package rulestest

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// Observers are two honest replicas that measure whenever a [World]'s time passes. They share the saved evidence.
type Observers struct {
	Observers []*rules.Observer
	Skew      map[string]time.Duration // of each one's wall clock
	Stalled   time.Duration            // the real time for which ledger time has stood still

	Calling    map[string]bool // the nodes that call the replicas, besides each tap whose latest lane is alive
	NoStandby  bool            // those taps do not call either
	Unrecorded bool            // the taps call, but the replicas record none of their openings

	copied  uint64                   // the ledger's revision
	bundles map[uint64]*audit.Bundle // of the archived epochs
}

// TakingOpenings stands in for a stopwatch.
func (o *Observers) TakingOpenings(uint64, time.Duration) bool { return !o.NoStandby && !o.Unrecorded }

// StartObservers starts the observers of replica-1 and replica-2. Until then, a world measures nothing.
func (w *World) StartObservers() {
	w.Observers.Observers = nil
	for _, name := range []string{"replica-1", "replica-2"} {
		w.Observers.Observers = append(w.Observers.Observers, &rules.Observer{Name: name, Stopwatch: &w.Observers})
	}
	w.Observe()
}

// Save signs a fact as the named node, unless that is "", and adds it to the saved evidence if that lacks it.
func (w *World) Save(f audit.Fact, name string) {
	if name != "" {
		w.SignAs(f, name)
	}
	if w.State().Lacks(f) {
		w.Saved, _ = w.Saved.After(w.State().Save(f))
	}
}

func (w *World) observerState(o *rules.Observer) rules.State {
	state := w.As(o.Name)
	state.Wall = state.Wall.Add(state.Now() + w.Stalled + w.Skew[o.Name])
	return state
}

// Observe has each observer take one look.
func (w *World) Observe() {
	if w.Observers.Observers == nil {
		return
	}
	w.Saved, w.copied = CopyLedger(w.State(), w.copied), w.View.Revision()
	for _, e := range w.State().BypassExhibits() {
		w.Save(e, "replica-1")
	}
	for _, o := range w.Observers.Observers {
		state := w.observerState(o)
		for _, n := range w.Accord.Nodes {
			lane := w.Lanes[audit.LaneID{Tap: n.Name, Number: state.LatestLane(n.Name)}]
			if w.Calling[n.Name] || lane != nil && !lane.Dead && !w.NoStandby {
				o.Called(n.Name, state.Now()+w.Stalled)
			}
		}
		for _, m := range o.Follow(state, state.Now()+w.Stalled) {
			w.Save(m, "")
		}
	}
}

// Findings returns what a reader would derive from the saved evidence and the published epochs.
func (w *World) Findings() []*audit.Finding {
	w.Observe()
	state := w.State()
	var facts []audit.Fact
	page, _ := state.IncidentsPage(0, -1)
	for _, data := range page {
		f, err := audit.ParseFact(data)
		must(w.T, err)
		facts = append(facts, f)
	}
	var epochs []*audit.Summary
	for epoch, last := uint64(1), state.LastPublished(); epoch <= last; epoch++ {
		switch {
		case w.bundles[epoch] != nil:
			epochs = append(epochs, w.bundles[epoch].Count(w.Accord))
		case state.Draw(epoch) != nil && state.HasSavedVotes(epoch):
			epochs = append(epochs, state.SavedBundle(epoch, w.Proofs[epoch]).Count(w.Accord))
		default:
			epochs = append(epochs, &audit.Summary{Findings: audit.BudgetFindings(state.CosignedSeal(epoch), w.Accord, state.CosignedSeal(epoch-1))})
		}
	}
	return audit.Findings(audit.Incidents{}.With(facts...), epochs)
}

// WantFindings checks that there are findings of just these causes, and that each verifies as a file. It returns them in
// that order.
func (w *World) WantFindings(causes ...audit.Cause) []*audit.Finding {
	w.T.Helper()
	findings := w.Findings()
	slices.SortStableFunc(findings, func(x, y *audit.Finding) int { return slices.Index(causes, x.Cause) - slices.Index(causes, y.Cause) })
	var have []audit.Cause
	for _, f := range findings {
		var decoded audit.Finding
		must(w.T, decoded.Unmarshal(f.Marshal()))
		must(w.T, decoded.Verify(w.Accord))
		if f.Detail() == "" {
			w.T.Fatal("a finding says nothing")
		}
		have = append(have, f.Cause)
	}
	if !slices.Equal(have, causes) {
		w.T.Fatalf("the findings are %v, want %v", have, causes)
	}
	return findings
}

func (w *World) offerToSave(f audit.Fact, name string) error {
	if _, err := w.State().AdmitToSave(rules.Offer{Caller: name, Data: audit.Marshal(f)}); err != nil {
		return err
	}
	for _, o := range w.Observers.Observers {
		if probe, ok := f.(*audit.Probe); ok {
			o.Probed(probe)
		}
	}
	w.Save(f, "")
	return nil
}

// CopyLedger returns saved evidence with the valid facts that a state's ledger has gained since a revision.
func CopyLedger(state rules.State, revision uint64) *kv.View {
	for _, data := range state.NewEvidence(revision) {
		if f := state.Wanted(data); f != nil {
			state.Saved, _ = state.Saved.After(state.Save(f))
		}
	}
	return state.Saved
}
