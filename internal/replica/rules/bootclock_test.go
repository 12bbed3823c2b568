package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestOnlyASuspensionCountsAsTimeWhereTheMachineCanTell(t *testing.T) {
	for name, c := range map[string]struct{ age, suspended, want time.Duration }{
		"the wall clock jumps":      {time.Hour, 0, 0},
		"the machine is suspended":  {time.Hour, time.Hour, time.Hour},
		"it jumps just after boot":  {time.Minute, 0, time.Hour},
		"the machine does not know": {0, 0, time.Hour},
	} {
		v := newVigil(t, vigilNodes(t, 4))
		w, state, age := v.watchers[0], v.seenBy(0), c.age
		state.Boot = func() time.Duration { return age }
		w.Look(state, v.Clock, nil)
		state.Wall, age = state.Wall.Add(time.Hour+rules.LookEvery), age+c.suspended+rules.LookEvery
		w.Look(state, v.Clock+rules.LookEvery, nil)
		if got := w.Open(state, v.Clock+rules.LookEvery).Slept; got != c.want {
			t.Errorf("%s: %v may have passed unseen", name, got)
		}
	}
}

func TestAnOutageShowsThoughClocksWentBackDuringIt(t *testing.T) {
	v, all := newVigil(t, vigilNodes(t, 4)), []int{0, 1, 2, 3}
	v.restart(time.Minute, all...)
	for i := range all {
		v.clocks[i] -= time.Minute
	}
	v.run(10 * time.Second)
	var broken error
	if down := v.seal().Down.Total(); down < time.Minute {
		broken = fmt.Errorf("a minute's outage shows as %v", down)
	}
	knownbug.Shows(t, broken, "outage shows as")
}
