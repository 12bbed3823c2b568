package rules_test

import (
	"math"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func TestWithoutAReplicaALaneWaitsForItsTapWhateverTheRestarts(t *testing.T) {
	w := rulestest.New(t, 1, func(terms *wire.Terms) { terms.Policy.RestartBudget = 3 })
	got := []int{closes(t, w, 5, 1), closes(t, w, 0, 1)}
	w.Skip(evidence.LongestPutOff)
	got = append(got, closes(t, w, 0, 1), closes(t, w, 0, 1), closes(t, w, 0, 0))
	if !slices.Equal(got, []int{0, 0, 4, 0, 1}) {
		t.Errorf("the seals close %v lanes", got)
	}
}

func TestAfterAColdStartASealWaitsForWhoeverMayRemember(t *testing.T) {
	w := rulestest.New(t, 1)
	names := []string{"office-0", "checker-2", "tap-0", "vault-0"}
	for _, name := range names {
		w.Commit(w.State().NoteReminder(name))
	}
	w.Commit(w.State().NoteColdStart(nil))
	w.Skip(2 * evidence.LongestPutOff)
	awaited := func(odd string, its rules.Memory) []string {
		return w.State().AwaitedForSeal(true, func(name string) rules.Memory {
			if name == odd {
				return its
			}
			return rules.Memory{Heard: true, KeptRunning: name != "tap-0" && name != "office-0"}
		})
	}
	for _, name := range names {
		if got := awaited(name, rules.Memory{}); !slices.Equal(got, []string{name}) {
			t.Errorf("without %s, it waits for %v", name, got)
		}
	}
	for witnessed, want := range map[uint64]int{0: 0, 1: 1, math.MaxUint64: 1} {
		if got := awaited("office-0", rules.Memory{Heard: true, Witnessed: witnessed}); len(got) != want {
			t.Errorf("with a witness of %d epochs, it waits for %v", witnessed, got)
		}
	}
}
