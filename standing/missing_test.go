package standing_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

// lose makes an epoch what a reader has of one whose evidence is gone.
func lose(e *evidence.Summary) {
	*e = evidence.Summary{Epoch: e.Epoch, Time: e.Time, Length: e.Length, Drawn: true, Unverified: true}
}

var missingEvidence = map[string]func(*standing.Evidence){
	"late verdicts":              func(e *standing.Evidence) { e.Epochs[1].ByCredit.Match = 0 },
	"a late seal":                func(e *standing.Evidence) { e.Age = 9 * time.Hour },
	"a sample that is given up":  func(e *standing.Evidence) { e.Epochs[8].ByCredit.Match--; e.Epochs[8].ByCredit.Unreplayed++ },
	"an earlier epoch is unread": func(e *standing.Evidence) { lose(e.Epochs[1]) },
	"a later epoch is unread":    func(e *standing.Evidence) { lose(e.Epochs[7]) },
	"a stale reading":            func(e *standing.Evidence) { e.Doubt = "The ledger cannot be read." },
	"an outage": func(e *standing.Evidence) {
		e.Coverage.Claim = standing.Claim{State: standing.Unconfirmed, Because: "The inspection was down."}
	},
}

func TestMissingEvidenceDoesNotHideThatComputeIsOverBudget(t *testing.T) {
	a := computeAccord(t)
	for name, edit := range missingEvidence {
		e := busyEvidence()
		e.Epochs[4].Totals.Credit, e.Epochs[4].Service.IdleCredit = fullCredit/2, fullCredit/2
		edit(&e)
		s := standing.Assess(a, e)
		if s.Grade != standing.GradeOverBudget || !strings.HasPrefix(s.Because, "Compute ") {
			t.Errorf("with %s, the grade is %s: %s", name, s.Grade, s.Because)
		}
		if c := s.Claims.Compute; c.Over.Unexplained != c.OverBudgetAt || c.Over.Budget >= c.OverBudgetAt {
			t.Errorf("with %s, %v is called over budget, in %+v", name, c.OverBudgetAt, c.Over)
		}
	}
}

func TestMissingEvidenceDoesNotLookLikeTraining(t *testing.T) {
	a := computeAccord(t)
	for name, edit := range missingEvidence {
		e := busyEvidence()
		edit(&e)
		if s, found := standing.Assess(a, e), standing.ComputeFindings(a, e.Epochs); s.Grade != standing.GradeUnconfirmed || len(found) > 0 {
			t.Errorf("with %s, there are %d findings, and the grade is %s: %s", name, len(found), s.Grade, s.Because)
		}
	}
}

func TestTheFiguresEndBeforeAnEpochThatWasNotRead(t *testing.T) {
	e := cleanEvidence()
	e.Epochs[3].Unfinished.Unended = 12
	e.Epochs[6].ByByte = evidence.Verdicts{Challenges: 100, Match: 99, Mismatch: 1}
	lose(e.Epochs[3])
	c := standing.Assess(hourlyAccord(t), e).Claims.Answers
	if c.Through != 3 || c.Requests != 3e4 || c.Unread != 1 || c.BadShare != 1 {
		t.Errorf("through epoch %d: %d requests, of which %v may be bad, and %d epochs unread", c.Through, c.Requests, c.BadShare, c.Unread)
	}
	if c.State != standing.Violated || c.ByByte.Failed != 1 {
		t.Errorf("the later mismatch is lost: %+v", c)
	}
}
