package replica

import (
	"strings"
	"testing"
)

// A replica gives this advice once it has started, and by then its folder has a ledger, over which genesis refuses to write.
func TestTheAdviceForANewAccordCanBeFollowed(t *testing.T) {
	before, _, _ := strings.Cut(lossRemedy, `"tapseal genesis"`)
	if !strings.Contains(before, "empty its data folder") {
		t.Errorf("the advice is: %s", lossRemedy)
	}
}
