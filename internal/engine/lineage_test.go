package engine

import (
	"regexp"
	"testing"
	"testing/synctest"

	"github.com/tapseal/tapseal/internal/engine/placement"
)

// Everybody has one key, and begins with the same example. Their calls take turns at two gateways.
func TestAPublicFirstTurnGivesAStrangerOnlyOneGuess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := imitate(1)
		pools, calls := gateways(t, 2, declared(VLLM), server), 0
		saltOf := func(messages ...string) string {
			wantAnswer(t, pools[calls%2], asking("the app's", append([]string{"An example"}, messages...)...))
			calls++
			return regexp.MustCompile(`"cache_salt":"\w+"`).FindString(server[0].bodies[calls-1])
		}
		own := saltOf()
		for _, call := range [][]string{
			{"Yes?", "my secret"},
			{"Yes?", "my secret"},
			{"Yes?", "my secret", "And?", "more, with a note"},
			{"Yes?", "my secret", "And?", "more", "Well?", "the end"},
		} {
			if saltOf(call...) != own {
				t.Errorf("%q loses its own cache", call)
			}
		}
		other, shared := saltOf("Yes?", "another's secret"), 0
		for _, guess := range []string{"a", "b", "c"} {
			for _, salt := range []string{saltOf(), saltOf("Yes?", guess, "And?", "more"), saltOf("Yes?", guess)} {
				if salt == own || salt == other {
					shared++
				}
			}
			saltOf("Yes?", "another's secret")
		}
		if shared > 1 {
			t.Errorf("%d guesses shared a stranger's cache", shared)
		}
	})
}

func TestAChangedLastTurnDoesNotForkALineage(t *testing.T) {
	var table placement.Table
	of := func(messages ...string) uint32 { return table.Lineage(nil, asking("", messages...).Prompt) }
	first := of("a", "Yes?", "b")
	if of("a", "Yes?", "changed", "And?", "c") != first || of("a", "Yes?", "b", "And?", "a guess") == first {
		t.Error("it should go on in the changed conversation alone")
	}
}
