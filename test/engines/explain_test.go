package engines

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/operator/explain"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

// One of the operator's two servers has quantised weights, and the gateways do not check.
func TestAMismatchIsTracedToTheServerThatCausedIt(t *testing.T) {
	c := newCluster(t)
	quantised := recipe(2)
	quantised.Weights = enginetest.Quantised(t)
	good, bad := enginetest.Start(t, recipe(4)), enginetest.Start(t, quantised)
	c.Up(engineFlags(good, good, "--engine="+name+"="+bad.URL, "--node-flag=gateway=--skip-engine-check", "--policy=probe=1h")...)
	answers := ask(t, c, 12)
	c.Settle()
	for _, epoch := range c.Epochs() {
		for _, ch := range c.Challenges(epoch.Epoch) {
			if ch.Verdict != "mismatch" {
				continue
			}
			run := func(flags ...string) explain.Explanation {
				args := append([]string{"explain", "--json", fmt.Sprint("--epoch=", epoch.Epoch), fmt.Sprint("--index=", ch.Index)}, flags...)
				return harness.Lines[explain.Explanation](t, c.Must(args...))[0]
			}
			e := run()
			if !slices.ContainsFunc(answers, func(a harness.Answer) bool { return strings.Contains(string(a.Response), `"`+e.ID+`"`) }) && e.ID != "" {
				continue // a probe
			}
			if e.Verdict != "mismatch" || e.Model != name || e.Engine != bad.URL || e.FirstDifference != nil || !strings.Contains(e.Note, "known answers") {
				t.Errorf("on the server that gave it: %+v", e)
			}
			if e := run("--engine=" + good.URL); e.FirstDifference == nil || e.Engine != bad.URL {
				t.Errorf("on a sound server: %+v", e)
			}
			return
		}
	}
	t.Error("no client's answer was a mismatch")
}
