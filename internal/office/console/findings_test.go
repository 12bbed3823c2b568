package console

import (
	"testing"

	"github.com/tapseal/tapseal/evidence"
)

func TestAMissedRevealsPageListsNoChallengeThatOnlyCouldNotBeReplayed(t *testing.T) {
	w := newWorld(1)
	w.epochs[0].ByRequest = evidence.Verdicts{Challenges: 2, Missed: 1, Unreplayed: 1}
	findings := w.console(t, Options{}).snapshot.Load().findings
	for _, f := range findings {
		accuses := f.Severity == Violation
		if f.isOf(evidence.DeadlinePassed) != accuses || f.isOf(evidence.NotReplayable) == accuses {
			t.Errorf("%s lists the wrong challenges", f.ID)
		}
	}
	if len(findings) != 2 {
		t.Errorf("there are %d findings", len(findings))
	}
}
