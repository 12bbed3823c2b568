package cheats

import (
	"bufio"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/test/harness"
)

// These tests are of the cheats that try to make the stated bound false, or to slip past it (P6, P10).

func standing(t *testing.T, c *harness.Cluster) audit.Standing {
	t.Helper()
	return harness.Lines[audit.Standing](t, c.Must("standing", "--json"))[0]
}

// The filler is four times the declared volume, and all of it is aborted. It must match, and must bring samples of its own.
func TestFillerBringsItsOwnSamplesAndIsOverTheBudget(t *testing.T) {
	t.Parallel()
	c := start(t, "--cheat=filler=0", "--taps=2", "--epoch=1s", "--samples=10", "--volume-requests=20", "--volume-bytes=20000", "--policy=abort_budget=10")
	harness.Eventually(t, "an epoch of twice the volume", func() bool {
		return slices.ContainsFunc(c.Epochs(), func(e harness.Epoch) bool { return e.Exchanges >= 40 && e.State == "closed" })
	})
	for _, e := range c.Epochs() {
		if e.State == "closed" && (e.Challenges < int(e.Exchanges)/2 || e.Match != e.Challenges) {
			t.Errorf("want a matching sample for every two requests, got %+v", e)
		}
	}
	s := standing(t, c)
	if s.Overall != audit.ComplianceUnconfirmed || !strings.Contains(s.Because, "budget for aborted answers") || s.Claims.Answers.CutShort.Operator < 40 {
		t.Errorf("the standing is %+v", s)
	}
}

// A fixed amount of bad output must fail as many challenges with filler as without, and fewer if no volume is declared.
func TestFillerDoesNotHideBadOutput(t *testing.T) {
	longtest.Only(t)
	const samples, tolerance = 100, 0.7
	// failuresPerBadAnswer is 0.5 at the declared volume, of 200 requests.
	failuresPerBadAnswer := func(flags ...string) float64 {
		r := runDrill(t, append(flags, "filler=0.2", "--epochs=10", fmt.Sprint("--samples=", samples))...)[0]
		return float64(r.Failed) / float64(r.Bad.Requests)
	}
	if got := failuresPerBadAnswer(); got < 0.5*tolerance {
		t.Errorf("with a declared volume, a bad answer fails %.2f challenges", got)
	}
	if got := failuresPerBadAnswer("--no-volume"); got > 0.5*tolerance {
		t.Errorf("with no volume, a bad answer still fails %.2f challenges, so the filler tests nothing", got)
	}
}

// Clients flood one link of two, and many hang up. That may get them 429s, but must not dilute the draw, starve the other
// link, or count against the operator, whose budgets here are nothing (P7).
func TestTapsRefuseTrafficThatTheCeilingDoesNotCover(t *testing.T) {
	longtest.Variant(t) // package tap tests the quota in one process
	t.Parallel()
	c := start(t, "--taps=2", "--epoch=1s", "--samples=10", "--max-samples=40", "--volume-requests=5", "--volume-bytes=1000000",
		"--policy=abort_budget=0", "--policy=refusal_budget=0", "--policy=unanswered_budget=0")
	c.Settle()
	statuses, first := map[int]int{}, len(c.Epochs())
	harness.Eventually(t, "three epochs of a flood", func() bool {
		for range 20 {
			response := post(t, c.Links[0], 2000)
			statuses[response.StatusCode]++
			response.Body.Close()
		}
		return statuses[http.StatusTooManyRequests] > 0 && len(c.Epochs()) > first+3
	})
	response := post(t, c.Links[1], 1)
	response.Body.Close()
	if response.StatusCode != http.StatusOK || len(statuses) != 2 {
		t.Errorf("the flood got %v, and the quiet link gives %d", statuses, response.StatusCode)
	}
	c.WaitClosed(c.Settle().Epoch)
	if answers := standing(t, c).Claims.Answers; answers.State != audit.Holds || answers.CutShort.Operator+answers.Refused.Operator > 0 {
		t.Errorf("after %v, the claim is %+v", statuses, answers)
	}
	c.WantClean()
}

// post starts a streamed answer of the given length.
func post(t *testing.T, link string, tokens int) *http.Response {
	t.Helper()
	body := fmt.Sprintf(`{"model":"nano","stream":true,"ignore_eos":true,"max_tokens":%d,"messages":[{"role":"user","content":"Label this."}]}`, tokens)
	response, err := http.Post(link+"/v1/chat/completions", "application/json", strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	return response
}

// No sample by request can fall on an answer that never ends. The bound must cover them while they are open, and after the tap
// that had them has died.
func TestTheBoundCoversAnswersThatAreNeverEnded(t *testing.T) {
	t.Parallel()
	const bad = 60
	c := start(t, "--cheat=unended", "--taps=1", "--epoch=500ms", "--samples=20")
	harness.WaitAnswer(t, c.Links[0], harness.Request("An unstreamed answer is honest.", 100, false))
	for range bad {
		response := post(t, c.Links[0], 1)
		defer response.Body.Close()
		line, err := bufio.NewReader(response.Body).ReadString('\n')
		if !strings.HasPrefix(line, "data: ") {
			t.Fatalf("got %q, %v", line, err)
		}
	}
	check := func(when string) {
		c.WaitClosed(c.Settle().Epoch)
		if answers := standing(t, c).Claims.Answers; answers.Unended != bad || answers.BadRequests < bad || answers.Requests != bad+1 {
			t.Errorf("%s, the claim is %+v", when, answers)
		}
	}
	check("while they are open")
	c.Kill("tap-0")
	harness.Eventually(t, "the lane to end", func() bool { return len(c.Findings()) > 0 })
	check("once their lane is closed")
}

// The taps stay up, and unstreamed answers have good receipts. Only a probe that streams can find this bypass.
func TestProbesFindStreamsThatGoAroundALiveTap(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--cheat=split", "--taps=1", "--vaults=3", "--policy=probe=200ms")
	harness.Eventually(t, "a finding", func() bool { return len(c.Findings()) > 0 })
	for _, f := range c.Findings() {
		if f.Kind != "concealment" || f.Subject != "tap-0" {
			t.Errorf("finding %+v", f)
		}
	}
	harness.WaitAnswer(t, c.Links[0], harness.Request("Hello.", 10, false))
	if s := standing(t, c); s.Claims.Coverage.State != audit.Violated || s.Claims.Answers.State == audit.Violated {
		t.Errorf("the standing is %+v", s)
	}
}
