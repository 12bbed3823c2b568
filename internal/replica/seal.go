package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A sealer ends each epoch. One replica gathers a majority's signed reports, takes the highest head of every open lane,
// and proposes them as the epoch's seal. rules/seal.go has the rules, and decide.go what follows.
type sealer struct {
	*base
	guard     *guard
	copier    *copier
	decider   *decider
	reminders *reminders
	watcher   *rules.Watcher
}

func (s *sealer) start(t *tasks) { t.repeat("sealing", 0, s.seal) }

// lastSealer returns the name of the replica that made the last seal, or "".
func lastSealer(state rules.State) string {
	return cmp.Or(state.Seal(state.LastSealed()), new(wire.Seal)).Signer
}

// seal is the task that seals the open epoch once it is due.
func (s *sealer) seal(ctx context.Context, state rules.State) error {
	wait := state.DueAfter() - s.epochAge(state) + s.decider.turn(lastSealer(state))
	if wait > rules.TickEvery { // Ledger time may jump, and another replica may seal.
		sleep.Beat(ctx, rules.TickEvery)
		return nil
	} else if wait > 0 {
		sleep.For(ctx, max(wait, time.Millisecond))
		return nil
	}
	if err := s.guard.check(state, recovery.Seal); err != nil {
		return err
	}
	if slices.ContainsFunc(state.Edges(), func(e rules.Edge) bool { return e.Fence }) {
		// This replica may have missed a cold start, after which no lane may be closed before its tap is heard.
		if err := s.guard.learnColdNotes(ctx); err != nil {
			return err
		}
	}
	slot := state.NextSlot(evidence.Chain, 0)
	state, err := s.copier.fresh(ctx)
	if err != nil || state.IsDecided(slot) {
		return err
	}
	cut := rules.Cut{Edges: state.Edges()}
	cut.Heads, cut.Reports, err = s.lanes.CutForSeal(ctx, state.LastSealed()+1, laneEdges(cut.Edges), state.ReportFilter())
	if err != nil {
		return err
	}
	failpoint.At("seal")
	cut.Kept = state.LanesToKeep(cut)
	seal, err := state.NextSeal(cut)
	if errors.Is(err, rules.ErrNotYet) { // the others saw the epoch begin a little later than this replica
		sleep.For(ctx, rules.TickEvery/10)
		return nil
	}
	if err == nil && len(seal.Reports) < len(state.Accord.Replicas()) {
		err = s.reminders.confirmCurrent(ctx)
	}
	if err != nil {
		return err
	}
	return s.decider.decide(ctx, slot, wire.Marshal(seal))
}

// reportWait is how long a replica that is asked for a report waits for the seal before that epoch.
const reportWait = 250 * time.Millisecond

// beginReport is the hook by which the lane store starts a report: see [lanes.Hooks].
func (s *sealer) beginReport(ctx context.Context, epoch uint64) *wire.HeadReport {
	ctx, cancel := context.WithTimeout(ctx, reportWait)
	defer cancel()
	state, _ := s.await(ctx, s.local(), func(state rules.State) bool { return state.LastSealed()+1 >= epoch })
	if state.LastSealed()+1 != epoch || s.self.Current().Err() != nil || s.guard.halted() != nil {
		return nil
	}
	age, previousAge := s.epochAge(state), time.Duration(0)
	if seen := s.epochStart.Load(); seen != nil {
		// If this process saw the seal late, age already has the time since. Counting it twice would make the seal look late.
		previousAge = max(0, seen.previousAge-max(0, age-time.Since(seen.at)))
	}
	s.watcher.Reported(state, age, s.uptime())
	return state.BeginReport(age, previousAge)
}

func laneEdges(edges []rules.Edge) []lanes.Edge {
	asked := make([]lanes.Edge, len(edges))
	for i, edge := range edges {
		asked[i] = lanes.Edge(edge)
	}
	return asked
}
