package standing

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
)

func TestASuccessorInheritsProvenViolations(t *testing.T) {
	for _, c := range []struct {
		violations uint64
		period     Period
		want       ClaimState
	}{
		{3, Period{ever: true}, Violated}, {0, Period{ever: true}, Holds},
		{3, Period{early: true}, Holds}, {3, Period{ever: true, Ended: true}, Holds},
	} {
		s := Standing{Range: c.period}
		s.Claims.Answers.State = Holds
		s.inherit(&wire.Loss{Violations: c.violations})
		if got := s.Claims.Answers.State; got != c.want {
			t.Errorf("%+v: the answers are %s", c, got)
		}
	}
}
