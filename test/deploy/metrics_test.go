package deploy

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
)

// Prometheus's increase() misses the first event of a series that begins at 1.
func TestLabelledCountersAreListedBeforeTheirFirstEvent(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--taps=1", "--vaults=3")
	for node, series := range map[string][]string{
		"tap-0": {
			`http_errors_total{code="payment_required"}`,
			`http_cancelled_total{finish_reason="slow-reader"}`,
		},
		"checker-0": {`checker_votes_total{outcome="mismatch"}`, `checker_probes_total{found="bypass"}`},
	} {
		_, page := harness.Get(c.Node(node).Monitor + "/metrics")
		for _, name := range series {
			if !strings.Contains(page, "\ntapseal_"+name+" 0\n") {
				t.Errorf("%s does not list %s at 0", node, name)
			}
		}
	}
}
