package rules_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file runs the trials of liar_challenges_test.go with an operator that takes its time.

// mustReach returns a counter, and fails the test at its end if no schedule has added to that. A liar may stall any one schedule.
func mustReach(t *testing.T, what string) *atomic.Int64 {
	n := new(atomic.Int64)
	t.Cleanup(func() {
		t.Log(n.Load(), what)
		if *oneSeed < 0 && n.Load() == 0 {
			t.Error("the schedules never got far enough to show anything")
		}
	})
	return n
}

// The operator hands in each opening well within a deadline of the last, but takes several deadlines over them all. The
// liar keeps the openings from each honest replica in turn. The trial fails if that gives it the lapses for a miss.
func TestSimulationOfASlowOperatorWithALiar(t *testing.T) {
	const (
		pause = trialDeadline * 7 / 10
		turn  = trialDeadline * 2
	)
	worlds, reached := trialWorlds(t), mustReach(t, "operators got as far as their second epoch, which takes over two deadlines")
	runSchedules(t, max(*schedules/64, 6), func(t *testing.T, seed int, _ logger) {
		s := newTrial(t, *worlds[seed%len(worlds)], seed)
		for _, c := range s.challenges {
			c.truth, c.withheld = evidence.Replayed, true
		}
		s.toTaps = []progress{{settled: trialEpochs, revealed: map[uint64][]byte{1: {0xff}, 2: {0xff}}}} // so that no tap stops the clock for long
		var busyAt time.Duration                                                                         // when an opening was last on its way
		for range trialStepCount {
			next := slices.IndexFunc(s.challenges, func(c *trialChallenge) bool { return !c.delivered })
			if next >= 0 && (!s.challenges[next].withheld || s.now-busyAt >= pause) {
				s.challenges[next].withheld, busyAt = false, s.now
			}
			for i, r := range s.honest {
				r.starved, r.cutOff = i == int(s.now/turn)%len(s.honest), false
			}
			s.step()
		}
		if s.challenges[trialSamples].delivered {
			reached.Add(1)
		}
	})
}

// The operator is silent for more than a deadline, and then opens everything. So the liar has both a valid miss and a valid
// opening of each challenge, and keeps proposing both. Only one may get a certificate, on which checkers vote.
func TestSimulationOfALateOperatorWithALiar(t *testing.T) {
	worlds, contested := trialWorlds(t), mustReach(t, "challenges had both reveals, and could get a verdict")
	runSchedules(t, max(*schedules/64, 6), func(t *testing.T, seed int, _ logger) {
		s := newTrial(t, *worlds[seed%len(worlds)], seed)
		for _, c := range s.challenges {
			c.truth, c.withheld, c.late = evidence.Replayed, true, true
		}
		for range trialStepCount {
			s.step()
			for _, c := range s.challenges {
				if c.opening == nil && len(c.lapses)+1 >= s.Accord.Majority() && s.chance(0.2) {
					c.opening, c.withheld = &wire.Reveal{Epoch: c.Epoch, Index: c.Index, Blob: wire.Hash{1}}, false
					s.SignAs(c.opening, "tap-0")
				}
				if c.opening != nil && s.chance(0.3) {
					s.propose(s.ProposeBatch(c.Epoch, *c.opening), true)
				}
			}
		}
		for _, c := range s.challenges {
			if c.opening != nil && c.reveal != nil {
				contested.Add(1)
			}
		}
	})
}
