package standing_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

func TestTheChannelsClaimCountsTheRepliesOfItsPeriod(t *testing.T) {
	e, question, noon := cleanEvidence(), new(evidence.Question), time.Date(2027, 3, 2, 12, 0, 0, 0, time.UTC)
	e.Coverage.From, e.Coverage.Through, e.Cases = noon, noon.Add(time.Hour), e.Cases.With(question)
	for n := range 3 { // on the days before, of and after the period
		e.Cases = e.Cases.With(&evidence.Reply{
			Case: question.CaseID(), Day: evidence.DayOf(noon.AddDate(0, 0, n-1)), Explanation: make([]byte, evidence.ExplanationSize),
		})
	}
	got := standing.Assess(scheduledAccord(t), e).Claims.Channels
	if got.State != standing.Holds || got.ReplyBits != 66_440 || !strings.Contains(got.Because, "another 66440 bits") {
		t.Errorf("got %+v", got)
	}
}
