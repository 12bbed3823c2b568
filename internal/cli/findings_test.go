package cli

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/evidence"
)

// Failed verdicts are no findings in the ledger, so without these rows a cheating operator's list would be empty (P10).
func TestTheFindingsListEachEpochsFailedVerdicts(t *testing.T) {
	var got []string
	for _, r := range failedVerdicts([]*evidence.Summary{
		{Epoch: 1, ByRequest: evidence.Verdicts{Challenges: 5, Match: 5}},
		{Epoch: 2, ByRequest: evidence.Verdicts{Challenges: 5, Mismatch: 2}, ByByte: evidence.Verdicts{Challenges: 5, Mismatch: 1, Missed: 4}},
	}) {
		got = append(got, fmt.Sprint(r.Epoch, " ", r.Kind, " ", r.Challenges))
	}
	if want := []string{"2 mismatch 3", "2 reveal-missed 4"}; !slices.Equal(got, want) {
		t.Errorf("the rows are %q, want %q", got, want)
	}
}
