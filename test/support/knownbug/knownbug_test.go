package knownbug

import (
	"errors"
	"testing"
)

// outcome is a test that only notes whether it failed.
type outcome struct {
	testing.TB
	failed bool
}

func (o *outcome) Errorf(string, ...any) { o.failed = true }

func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	for _, c := range []struct {
		name           string
		broken         error
		want           string
		shows, mayShow bool // whether each passes
	}{
		{"the known failure", errors.New("3 challenges are still pending"), "still pending", true, true},
		{"another failure", errors.New("a mismatch"), "still pending", false, false},
		{"no failure", nil, "still pending", false, true},
		{"no expectation", errors.New("a mismatch"), "", false, false},
	} {
		shows, mayShow := &outcome{TB: t}, &outcome{TB: t}
		Shows(shows, c.broken, c.want)
		MayShow(mayShow, c.broken, c.want)
		if shows.failed == c.shows || mayShow.failed == c.mayShow {
			t.Errorf("%s: Shows failed: %v, and MayShow failed: %v", c.name, shows.failed, mayShow.failed)
		}
	}
}
