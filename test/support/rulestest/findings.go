package rulestest

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// Observers are two honest replicas that measure whenever a [World]'s time passes.
type Observers struct {
	Observers []*rules.Observer
	Skew      map[string]time.Duration // of each one's wall clock
	Stalled   time.Duration            // the real time for which ledger time has stood still

	Calling   map[string]bool // the nodes that call the replicas, besides each tap whose latest lane is alive
	NoStandby bool            // those taps do not call either
	Lagging   bool            // the observers' replicas cannot copy from a majority
	Unsaved   bool            // they cannot save on one
}

// StartObservers starts the observers of replica-1 and replica-2. Until then, a world measures nothing.
func (w *World) StartObservers() {
	w.Observers.Observers = nil
	for _, name := range []string{"replica-1", "replica-2"} {
		w.Observers.Observers = append(w.Observers.Observers, &rules.Observer{Name: name})
	}
	w.Observe()
}

// Save signs a fact as the named node, unless that is "", and saves it if the store lacks it.
func (w *World) Save(f wire.Fact, name string) {
	if name != "" {
		w.SignAs(f, name)
	}
	w.Commit(w.State().Save(f))
	switch f.(type) {
	case *evidence.Certificate, *wire.Published:
		w.Commit(w.State().Prune())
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
	for _, e := range w.State().BypassExhibits() {
		w.Save(e, "replica-1")
	}
	for _, o := range w.Observers.Observers {
		state := w.observerState(o)
		for _, n := range w.Accord.Own().Nodes {
			lane := w.Lanes[wire.LaneID{Tap: n.Name, Number: state.LatestLane(n.Name)}]
			if w.Calling[n.Name] || lane != nil && !lane.Dead && !w.NoStandby {
				o.Called(n.Name, state.Now()+w.Stalled)
			}
		}
		w.keepInTouch(o, state.Now())
		for _, m := range o.Follow(state, state.Now()+w.Stalled) {
			w.Save(m, "")
		}
	}
}

// keepInTouch has an observer's replica copy and save at a ledger time, as far as it can.
func (w *World) keepInTouch(o *rules.Observer, at time.Duration) {
	if !w.Lagging {
		o.Copied(at + w.Stalled)
	}
	if !w.Lagging && !w.Unsaved {
		o.Spread(at + w.Stalled)
	}
}

// Findings returns what a reader would derive from the incidents and the published epochs.
func (w *World) Findings() []*evidence.Finding {
	w.Observe()
	for _, o := range w.Observers.Observers {
		w.Observe()
		for t := o.NextDating(w.State()); t != nil; t = o.NextDating(w.State()) {
			must(w.T, w.Decide(w.ProposeTiming(t)))
		}
	}
	state := w.State()
	var facts []wire.Fact
	page, _ := state.IncidentsPage(0, -1)
	for _, data := range page {
		f, err := evidence.ParseFact(data)
		must(w.T, err)
		facts = append(facts, f)
	}
	var epochs []*evidence.Summary
	for epoch, last := uint64(1), state.LastSealed(); epoch <= last; epoch++ {
		switch {
		case epoch <= state.LastArchived():
			bundle := new(evidence.Bundle)
			must(w.T, wire.Unmarshal(w.Blobs[state.Archive(epoch).Chunks[0]], bundle))
			state.AddVotes(epoch, bundle.Challenges)
			epochs = append(epochs, bundle.Count(w.Accord))
		case state.HasVotes(epoch):
			epochs = append(epochs, state.Bundle(epoch, w.Proofs[epoch]).Count(w.Accord))
		default:
			epochs = append(epochs, &evidence.Summary{Findings: evidence.BudgetFindings(state.Published(epoch), w.Accord, state.Published(epoch-1))})
		}
	}
	return evidence.Findings(evidence.Incidents{}.With(facts...), epochs)
}

// WantFindings checks that there are findings of just these causes, and that each verifies as a file. It returns them in
// that order.
func (w *World) WantFindings(causes ...evidence.Cause) []*evidence.Finding {
	w.T.Helper()
	findings := w.Findings()
	slices.SortStableFunc(findings, func(x, y *evidence.Finding) int { return slices.Index(causes, x.Cause) - slices.Index(causes, y.Cause) })
	var have []evidence.Cause
	for _, f := range findings {
		var decoded evidence.Finding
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
