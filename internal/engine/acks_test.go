package engine

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

func TestAcknowledgementsAreDelayedOnlyWhileThatHoldsNoTokenBack(t *testing.T) {
	for _, c := range []struct {
		name, server string
		gaps         []time.Duration // in ms, before each turn but the first
		want         []int           // the turns at which the kernel is told
	}{
		{"a steady engine", "uvicorn", []time.Duration{20, 20, 20, 20}, []int{0}},
		{"a pause for a long prompt", "llama.cpp", []time.Duration{20, 20, 90, 20, 20, 50}, []int{0, 3, 6}},
		{"a router with Nagle's algorithm", "uvicorn", []time.Duration{20, 40, 20, 20, 20, 90, 20}, []int{0}},
		{"a slow engine", "uvicorn", []time.Duration{50, 50, 50}, []int{0}},
		{"an unknown server", "", []time.Duration{20, 20, 20, 90}, nil},
	} {
		a, now := acksFor(http.Header{"Server": {c.server}}), time.Now()
		var got []int
		for turn, gap := range append([]time.Duration{0}, c.gaps...) {
			now = now.Add(gap * time.Millisecond)
			if a.due(now) {
				got = append(got, turn)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: told at %v, want %v", c.name, got, c.want)
		}
	}
}
