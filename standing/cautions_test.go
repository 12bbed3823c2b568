package standing_test

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/standing"
)

func TestAClaimThatHoldsEverywhereKeepsASitesCaution(t *testing.T) {
	const caution = " The inspection itself was down."
	a := hourlyAccord(t)
	sites := []standing.Site{siteOf(a, 0, cleanEvidence()), siteOf(a, 1, cleanEvidence())}
	sites[1].Claims.Coverage.Because += caution
	if got := standing.AssessSites(sites).Claims.Coverage.Because; !strings.Contains(got, "site-1") || !strings.Contains(got, caution) {
		t.Error(got)
	}
}
