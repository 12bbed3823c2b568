package standing

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
)

func TestASuccessorInheritsProvenViolations(t *testing.T) {
	for _, c := range []struct {
		violations uint64
		early      bool
		want       ClaimState
	}{{3, true, Violated}, {3, false, Holds}, {0, true, Holds}} {
		s := Standing{Range: Period{First: 1, early: c.early}}
		s.Claims.Answers.State = Holds
		s.inherit(&wire.Loss{Violations: c.violations})
		if got := s.Claims.Answers.State; got != c.want {
			t.Errorf("%+v: the answers are %s", c, got)
		}
	}
}
