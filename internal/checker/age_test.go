package checker

import (
	"testing"
	"time"
)

func TestOneReplicaCannotChooseAnEpochsAge(t *testing.T) {
	for name, c := range map[string]struct {
		ages []time.Duration
		want time.Duration
	}{
		"one overstates it":                          {[]time.Duration{5, 1000, 5, 5}, 5},
		"one understates it, and one missed the cut": {[]time.Duration{1, 5, 2, 5}, 5},
		"one overstates it, and one is away":         {[]time.Duration{1000, 5, 5}, 5},
		"two are away, and one missed the cut":       {[]time.Duration{5, 1}, 5},
	} {
		if got := greatestAge(c.ages, 4); got != c.want {
			t.Errorf("if %s, the age is %d", name, got)
		}
	}
}
