package rules_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/replica/rules"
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
	for _, change := range []time.Duration{-time.Minute, -time.Hour, time.Hour} {
		v, all := newVigil(t, vigilNodes(t, 4)), []int{0, 1, 2, 3}
		v.boot = 1
		v.run(time.Second)
		v.restart(time.Minute, all...)
		for i := range all {
			v.clocks[i] += change
		}
		v.run(5 * time.Second)
		for i := range all { // The machines are young, but their clocks have no stop to make up for.
			v.clocks[i] += time.Hour
		}
		v.run(5 * time.Second)
		if down := v.seal().Down.Total(); down < time.Minute || down > time.Minute+time.Second {
			t.Errorf("if the clocks change by %v, a minute's outage shows as %v", change, down)
		}
	}
}
