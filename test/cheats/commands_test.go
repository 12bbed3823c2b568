package cheats

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// This test is of a command, and so runs real processes.

func TestFindingsListsUnexplainedCompute(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := harness.Start(t, slices.Concat(quiet, []string{"--accelerators=1", "--cheat=covert-training=0.5", "--deadline=1m"})...)
	harness.Eventually(t, "a finding of unexplained compute", func() bool {
		return slices.ContainsFunc(c.Findings(), func(f harness.Finding) bool { return f.Kind == audit.UnexplainedCompute && f.Subject == "operator" })
	})
}
