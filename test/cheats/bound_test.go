package cheats

import (
	"bufio"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// These tests are of the cheats that try to make the stated bound false, or to slip past it (P6, P10).

// The filler is four times the declared volume, and all of it is aborted. It must match, and must bring samples of its own.
func TestFillerBringsItsOwnSamplesAndIsOverTheBudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--cheat=filler=0", "--taps=2", "--epoch=1s", "--samples=10", "--volume-requests=20", "--volume-bytes=20000", "--policy=abort_budget=10")
		bubble.Eventually(t, "an epoch of twice the volume", func() bool {
			return slices.ContainsFunc(c.Epochs(), func(e *evidence.Summary) bool { return e.Totals.Exchanges >= 40 && e.Closed() })
		})
		for _, e := range c.Epochs() {
			if v := e.Verdicts(); e.Closed() && (uint64(v.Challenges) < e.Totals.Exchanges/2 || v.Match != v.Challenges) {
				t.Errorf("want a matching sample for every two requests, got %+v", e)
			}
		}
		s := c.Standing()
		if s.Overall != standing.ComplianceUnconfirmed || !strings.Contains(s.Because, "budget for aborted answers") || s.Claims.Answers.CutShort.Operator < 40 {
			t.Errorf("the standing is %+v", s)
		}
	})
}

// Clients flood one link of two, and many hang up. That may get them 429s, but must not dilute the draw, starve the other
// link, or count against the operator, whose budgets here are nothing (P7).
func TestTapsRefuseTrafficThatTheCeilingDoesNotCover(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=2", "--epoch=1s", "--samples=10", "--max-samples=40", "--volume-requests=5", "--volume-bytes=1000000",
			"--policy=abort_budget=0", "--policy=refusal_budget=0", "--policy=unanswered_budget=0")
		c.Settle()
		statuses, first := map[int]int{}, len(c.Epochs())
		bubble.Eventually(t, "three epochs of a flood", func() bool {
			for range 20 {
				response := post(t, c, "tap-0", 2000)
				statuses[response.StatusCode]++
				response.Body.Close()
			}
			return statuses[http.StatusTooManyRequests] > 0 && len(c.Epochs()) > first+3
		})
		response := post(t, c, "tap-1", 1)
		response.Body.Close()
		if response.StatusCode != http.StatusOK || len(statuses) != 2 {
			t.Errorf("the flood got %v, and the quiet link gives %d", statuses, response.StatusCode)
		}
		c.WaitClosed(c.Settle().Epoch)
		if answers := c.Standing().Claims.Answers; answers.State != standing.Holds || answers.CutShort.Operator+answers.Refused.Operator > 0 {
			t.Errorf("after %v, the claim is %+v", statuses, answers)
		}
		c.WantClean()
	})
}

// post starts a streamed answer of the given length.
func post(t *testing.T, c *bubble.Cluster, tap string, tokens int) *http.Response {
	t.Helper()
	body := fmt.Sprintf(`{"model":"nano","stream":true,"ignore_eos":true,"max_tokens":%d,"messages":[{"role":"user","content":"Label this."}]}`, tokens)
	response, err := c.HTTP.Post(c.Node(tap).Public+"/v1/chat/completions", "application/json", strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	return response
}

// No sample by request can fall on an answer that never ends. The bound must cover them while they are open, and after the tap
// that had them has died.
func TestTheBoundCoversAnswersThatAreNeverEnded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const bad = 60
		c := start(t, "--cheat=unended", "--taps=1", "--epoch=500ms", "--samples=20")
		c.WaitAnswer("tap-0", bubble.Request("An unstreamed answer is honest.", 100, false))
		for range bad {
			response := post(t, c, "tap-0", 1)
			defer response.Body.Close()
			line, err := bufio.NewReader(response.Body).ReadString('\n')
			if !strings.HasPrefix(line, "data: ") {
				t.Fatalf("got %q, %v", line, err)
			}
		}
		check := func(when string) {
			c.WaitClosed(c.Settle().Epoch)
			if answers := c.Standing().Claims.Answers; answers.Unended != bad || answers.BadRequests < bad || answers.Requests != bad+1 {
				t.Errorf("%s, the claim is %+v", when, answers)
			}
		}
		check("while they are open")
		c.Kill("tap-0")
		bubble.Eventually(t, "the lane to end", func() bool { return len(c.Findings()) > 0 })
		check("once their lane is closed")
	})
}

// The taps stay up, and unstreamed answers have good receipts. Only a probe that streams can find this bypass.
func TestProbesFindStreamsThatGoAroundALiveTap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--cheat=split", "--taps=1", "--vaults=3", "--policy=probe=200ms")
		bubble.Eventually(t, "a finding", func() bool { return len(c.Findings()) > 0 })
		for _, f := range c.Findings() {
			if f.Kind() != "concealment" || f.Subject != "tap-0" {
				t.Errorf("finding %+v", f)
			}
		}
		c.WaitAnswer("tap-0", bubble.Request("Hello.", 10, false))
		if sum := c.Settle(); sum.Match != sum.Challenges {
			t.Errorf("what the tap recorded got %+v", sum)
		}
		if s := c.Standing(); s.Claims.Coverage.State != standing.Violated || s.Claims.Answers.State == standing.Violated {
			t.Errorf("the standing is %+v", s)
		}
	})
}
