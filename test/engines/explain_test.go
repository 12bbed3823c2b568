package engines

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/operator/explain"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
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

// Both of the operator's servers have the same quantised weights, and one dies part way through an answer.
func TestAResumedAnswerIsTracedToBothItsServers(t *testing.T) {
	longtest.Only(t)
	c := newCluster(t)
	roomy := enginetest.Config{Slots: 2, Context: 4096}
	good := enginetest.Start(t, roomy)
	victim, heir := startBoth(t, roomy, roomy)
	c.Up(engineFlags(victim, good, "--engine="+name+"="+heir.URL, "--node-flag=gateway=--skip-engine-check",
		"--policy=probe=1000h", "--samples=2", "--replay-engine="+name+"="+enginetest.Start(t, roomy).URL,
		"--replay-engine="+name+"="+enginetest.Start(t, roomy).URL)...)
	roomy.Weights = enginetest.Quantised(t)
	victim.Restart(roomy)
	heir.Restart(roomy)
	c.Restart("gateway-0")
	c.WaitReady("gateway-0")
	waitInService(t, c, 2)
	body := fmt.Sprintf(`{"model":%q,"messages":[{"role":"user","content":"Tell me about river."}],"max_tokens":1500,`+
		`"seed":1,"temperature":0.5,"top_p":0.9,"ignore_eos":true,"stream":true}`, name)
	harness.WaitAnswer(t, c.Links[0], strings.Replace(body, "1500", "1", 1))
	c.Settle() // so that the next answer is its epoch's only one
	answer, _ := streamThrough(t, c.Links[0], body, 20, func() {
		if _, slots := harness.Get(heir.URL + "/slots"); busyWithIt.MatchString(slots) {
			victim, heir = heir, victim
		}
		victim.Kill()
	})
	c.Settle()
	for _, epoch := range c.Epochs() {
		for _, ch := range c.Challenges(epoch.Epoch) {
			args := []string{"explain", fmt.Sprint("--epoch=", epoch.Epoch), fmt.Sprint("--index=", ch.Index)}
			e := harness.Lines[explain.Explanation](t, c.Must(append(args, "--json")...))[0]
			if e.OtherEngines == nil {
				continue // another answer, or only this one's start
			}
			if e.Engine != victim.URL || !slices.Equal(e.OtherEngines, []string{heir.URL}) ||
				!strings.Contains(string(answer.Response), e.ID) {
				t.Errorf("got %+v", e)
			}
			roomy.Weights = ""
			heir.Restart(roomy)
			got := c.Must(args...)
			for _, want := range []string{"engine     " + heir.URL, "differs ", "came from " + victim.URL + "."} {
				if !strings.Contains(got, want) {
					t.Errorf("%q is not in:\n%s", want, got)
				}
			}
			return
		}
	}
	t.Error("no explanation names a second server")
}
