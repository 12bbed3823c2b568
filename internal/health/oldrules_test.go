package health

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestStatusNamesALevelAndTapsThatHaveKnownWrongAnswers(t *testing.T) {
	old := build.Parse("0.2.0 commit x levels 1 tap-levels 1")
	for _, c := range []struct {
		level build.Level
		tap   *build.Info
		want  []string
	}{{2, &build.This, nil}, {2, nil, nil}, {1, &build.This, []string{"level"}}, {2, old, []string{"old-taps"}}} {
		a := nodetest.New(t, nil, func(terms *wire.Terms) { terms.Level = c.level }).Accord
		var got []string
		for _, line := range OldRules(a, map[string]*build.Info{"tap-0": c.tap, "vault-0": old}) {
			got = append(got, line.Name)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("at level %d, with a tap of %v, status has %q", c.level, c.tap, got)
		}
	}
}
