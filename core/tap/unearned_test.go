package tap

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// What is neither earned nor unearned must fit the budget, or gives a finding. No price or count of tokens may lower
// the unearned time, since an engine can be any number of times slower than the peak.
func TestUnearnedTimeCoversASlowEnginesTokens(t *testing.T) {
	cheap := &wire.Profile{TokenWork: 1, PromptWork: 1}
	for name, c := range map[string]struct {
		x         *exchange
		terms     wire.Compute
		age, cost time.Duration
	}{
		"no credit":           {&exchange{}, wire.Compute{Accelerators: 1}, 1000, 1000},
		"little credit":       {&exchange{earns: cheap}, wire.Compute{Accelerators: 2}, 10, 20},
		"at a large site":     {&exchange{}, wire.Compute{Accelerators: 1000, RequestWidth: 16}, 1000, 16_000},
		"of unknown width":    {&exchange{}, wire.Compute{Accelerators: 1000}, 1000, 1_000_000},
		"imitated, no credit": {&exchange{}, wire.Compute{Accelerators: 1, Imitated: true}, 10, 10},
		"imitated, credited":  {&exchange{earns: cheap}, wire.Compute{Accelerators: 1, Imitated: true}, 10, 0},
		"imitated, long":      {&exchange{earns: cheap}, wire.Compute{Accelerators: 1, Imitated: true}, 5000, 5000},
		"idle work":           {&exchange{unitWork: 1}, wire.Compute{Accelerators: 1}, 5000, 0},
	} {
		age, cost := c.age*time.Millisecond, uint64(c.cost*1000)
		open := c.x.unearned(c.terms, age/2, false) + c.x.unearned(c.terms, age, false)
		if all := open + c.x.unearned(c.terms, age, true); open != cost || all < cost || all > 2*cost {
			t.Errorf("%s: %d counts as %d while it is open, and as %d in all", name, cost, open, all)
		}
	}
}

func TestUnearnedTimeShowsAnAnswersTimeOnlyAsAPowerOfTwo(t *testing.T) {
	terms := wire.Compute{Accelerators: 3}
	for _, age := range []time.Duration{1100 * time.Millisecond, 2 * time.Second} {
		x := new(exchange)
		if got := x.unearned(terms, age/3, false) + x.unearned(terms, age, true); got != 3<<21 {
			t.Errorf("%v counts as %d", age, got)
		}
	}
}

// An unstreamed answer's time follows from its length. So a fixed step in the time would divide the answers of one
// padded length, and could leave a single guess on one side.
func TestUnearnedTimeDoesNotDivideAnswersOfOnePaddedLength(t *testing.T) {
	const step = 1 << 20 * time.Microsecond
	seen := func(age time.Duration) map[uint64]int {
		counts := map[uint64]int{}
		for range 1000 {
			x := &exchange{progress: progress{length: length{padded: true}}}
			got := x.unearned(wire.Compute{Accelerators: 1}, age, true)
			if cost := uint64(age.Microseconds()); got < cost || got > 4*cost {
				t.Fatalf("%v counts as %d", age, got)
			}
			counts[got]++
		}
		return counts
	}
	if below, above := seen(step*99/100), seen(step*101/100); min(below[1<<21], above[1<<21]) < 900 {
		t.Errorf("just below a step, answers count as %v, and just above it as %v", below, above)
	}
}
