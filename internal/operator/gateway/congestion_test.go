package gateway

import (
	"testing"
	"time"
)

func TestOnlyQueuesAmongManyLinksStretchRounds(t *testing.T) {
	var c congestion
	for _, step := range []struct {
		wait  time.Duration
		links int
		want  time.Duration
	}{
		{40 * time.Millisecond, 256, longRound}, // The vaults are only far away.
		{47 * time.Millisecond, 256, 4 * longRound},
		{time.Second, 256, 16 * longRound},
		{time.Second, 128, 4 * longRound},
		{time.Second, mostLinks, longRound},
		{40 * time.Millisecond, 256, longRound},
	} {
		for range 200 {
			c.note(step.wait)
		}
		if got := c.stretch(longRound, step.links); got != step.want {
			t.Errorf("waits of %v on %d links give rounds of %v; want %v", step.wait, step.links, got, step.want)
		}
	}
}
