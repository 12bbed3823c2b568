package console

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/standing"
)

// Nothing else in a compliant standing's summary mentions a warning.
func TestAdviceAboutAWarningSaysWhatHappened(t *testing.T) {
	for _, s := range []standing.Standing{{Grade: standing.AnswersOnly}, {Grade: standing.Passed}} {
		for _, text := range []string{"The draw was late", "The draw was late."} {
			got := Summarise(&wire.Accord{}, s, Item{Severity: Warning, Text: text, Advice: "Ask why."}).Advice
			if want := "The draw was late. Ask why."; got != want {
				t.Errorf("%s: the advice is %q, want %q", s.Grade, got, want)
			}
		}
	}
}
