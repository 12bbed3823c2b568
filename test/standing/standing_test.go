package standing

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// referenceLoad is what "tapseal load" sends at a rate.
func referenceLoad(rate float64) load.Config {
	return load.Config{Rate: rate, Seed: 1, Unstreamed: 0.2}
}

// An overview is the part of /api/v1/overview that these tests read.
type overview struct {
	standing.Standing
	Assurance []standing.Bounds
}

// overviewThrough waits until the console's bound covers an epoch, and returns what the console then says.
func overviewThrough(t *testing.T, c *bubble.Cluster, epoch uint64) (o overview) {
	t.Helper()
	bubble.Eventually(t, fmt.Sprint("the console to cover epoch ", epoch), func() bool {
		// An office that has just started reads the newest epochs first, and its overview says which it lacks.
		o = overview{}
		return json.Unmarshal([]byte(c.Page("/api/v1/overview")), &o) == nil && o.Claims.Answers.Through >= epoch && o.UnreadThrough < epoch
	})
	if page := c.Page(fmt.Sprint("/api/v1/epochs/", epoch)); strings.Contains(page, "has yet to read") {
		t.Errorf("the overview covers epoch %d, whose page says %s", epoch, page)
	}
	return o
}

func waitStanding(t *testing.T, c *bubble.Cluster, want standing.Compliance) (s standing.Standing) {
	t.Helper()
	bubble.Eventually(t, fmt.Sprint("the standing to be ", want), func() bool {
		s = c.Standing()
		return s.Overall == want
	})
	return s
}

// An honest operator stays compliant while verdicts are pending and after a crash (P7). The standing must still
// name the claims that the accord leaves out (P10).
func TestAnHonestOperatorStaysGreenAndIsToldWhatWasNotChecked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2")
		stop := c.StartReferenceLoad(referenceLoad(50))
		s := waitStanding(t, c, standing.ComplianceAnswersOnly)
		if s.Claims.Compute.State != standing.NotChecked || s.Claims.Channels.State != standing.NotChecked || !strings.Contains(s.Because, "training would not be seen") {
			t.Errorf("the standing hides what was not checked: %+v", s)
		}

		// Each epoch is sealed, drawn and judged in turn, and none of those steps may change the standing.
		pending := 0
		for last := s.Claims.Answers.Through + 5; s.Claims.Answers.Through < last; time.Sleep(100 * time.Millisecond) {
			s = c.Standing()
			if a := s.Claims.Answers; !s.Overall.InOrder() || a.BadRequests == 0 || a.BadRequests > a.Requests || a.BadBytes == 0 {
				t.Fatalf("while verdicts are pending, the standing is %+v", s)
			}
			if s.Claims.Answers.AwaitingRequests > 0 {
				pending++
			}
		}
		if pending == 0 {
			t.Error("the standing was never read while verdicts were pending")
		}

		c.Restart("tap-1", "checker-0")
		bubble.Eventually(t, "the outage", func() bool {
			return slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Kind() == "outage" })
		})
		stop()
		c.WantClean()
		waitStanding(t, c, standing.ComplianceAnswersOnly)
	})
}

// Stopping the checkers must not freeze the standing at compliant (P10). With two checkers dead, the answers that
// nobody judged count as bad, and the webhook hears of each change.
func TestOverdueVerdictsCountAsBadAndCallTheWebhook(t *testing.T) {
	longtest.Only(t) // package standing tests the rule, and test/console the webhook
	bubble.Test(t, func(t *testing.T) {
		const hook = "127.0.0.1:6000"
		c := bubble.Start(t, "--node-flag=office-0=--webhook=http://"+hook)
		listener, err := c.Machine("webhook").Listen(hook)
		if err != nil {
			t.Fatal(err)
		}
		var posted atomic.Pointer[standing.Standing]
		go http.Serve(listener, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			var s standing.Standing
			if json.NewDecoder(r.Body).Decode(&s) == nil && s.Overall != "" {
				posted.Store(&s)
			}
		}))
		waitPosted := func(standing standing.Compliance, answers standing.ClaimState) {
			t.Helper()
			bubble.Eventually(t, fmt.Sprint("the webhook to hear ", standing), func() bool {
				s := posted.Load()
				return s != nil && s.Overall == standing && s.Claims.Answers.State == answers
			})
		}
		c.Chat(40)
		waitPosted(standing.ComplianceAnswersOnly, standing.Holds)

		c.Kill("checker-1", "checker-2")
		const unjudged = 200
		c.Chat(unjudged)
		bubble.Eventually(t, "the unjudged answers to count as bad", func() bool {
			answers := c.Standing().Claims.Answers
			return answers.State == standing.Unconfirmed && answers.BadRequests >= unjudged
		})
		waitPosted(standing.ComplianceUnconfirmed, standing.Unconfirmed)

		c.Restart("checker-1", "checker-2")
		waitPosted(standing.ComplianceAnswersOnly, standing.Holds)
	})
}
