package tap

import (
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// What is neither earned nor unearned must fit the budget, or gives a finding. This engine runs at 1% of the peak.
func TestUnearnedTimeCoversASlowEnginesTokens(t *testing.T) {
	x := &exchange{call: new(api.Call), input: 1, admitted: time.Now().Add(-time.Second)}
	x.call.Request.MaxTokens = 100
	x.counts.model = &wire.Profile{Context: 4096, MetadataPerToken: 1, TokenWork: 100}
	var broken error
	if got := x.unearned(wire.Compute{Accelerators: 1, Rate: 1e6}, &link.Piece{Finish: wire.Cancelled}); got < 1e6 {
		broken = fmt.Errorf("a second's work counts as only %d microseconds", got)
	}
	knownbug.Shows(t, broken, "counts as only")
}
