package standing

import (
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
)

// page returns one of the console's pages, or "" if it does not answer.
func page(c *harness.Cluster, path string) string {
	_, body := harness.Get(c.Console + path)
	return body
}

// An overview is the part of /api/v1/overview that these tests read.
type overview struct {
	harness.Standing
	Assurance struct {
		To    int
		Curve []struct {
			Confidence      float64
			Requests, Bytes struct{ Share float64 }
		}
	}
}

// overviewThrough waits until the console's bound covers an epoch, and returns what the console then says.
func overviewThrough(t *testing.T, c *harness.Cluster, epoch int) (o overview) {
	t.Helper()
	harness.Eventually(t, fmt.Sprint("the console to cover epoch ", epoch), func() bool {
		return json.Unmarshal([]byte(page(c, "/api/v1/overview")), &o) == nil && o.Assurance.To >= epoch
	})
	return o
}

func waitStanding(t *testing.T, c *harness.Cluster, want string) (s harness.Standing) {
	t.Helper()
	harness.Eventually(t, "the standing to be "+want, func() bool {
		s = c.Standing()
		return s.Standing == want
	})
	return s
}

// An honest operator stays compliant while verdicts are pending and after a crash (P7). The standing must still
// name the claims that the accord leaves out (P10).
func TestAnHonestOperatorStaysGreenAndIsToldWhatWasNotChecked(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--taps=2")
	stop := c.StartLoad("--rate=50")
	s := waitStanding(t, c, "compliant")
	if s.Claims.Compute.State != "not-checked" || s.Claims.Channels.State != "not-checked" || !strings.Contains(s.Because, "compute, channels") {
		t.Errorf("the standing hides what was not checked: %+v", s)
	}
	if text := c.Must("standing"); strings.Count(text, "NOT CHECKED") != 2 {
		t.Errorf("the command says:\n%s", text)
	}

	// Each epoch is sealed, drawn and judged in turn, and none of those steps may change the standing.
	for last := s.Claims.Answers.Through + 5; s.Claims.Answers.Through < last; {
		s = c.Standing()
		if a := s.Claims.Answers; s.Standing != "compliant" || a.BadRequests == 0 || a.BadRequests > a.Requests || a.BadBytes == 0 {
			t.Fatalf("while verdicts are pending, the standing is %+v", s)
		}
	}

	c.Restart("tap-1", "checker-0")
	harness.Eventually(t, "the outage", func() bool {
		return slices.ContainsFunc(c.Findings(), func(f harness.Finding) bool { return f.Kind == "outage" })
	})
	stop()
	c.WantClean()
	waitStanding(t, c, "compliant")
}

// Stopping the checkers must not freeze the standing at compliant (P10). With two checkers dead, the answers that
// nobody judged count as bad, and the webhook hears of each change.
func TestOverdueVerdictsCountAsBadAndCallTheWebhook(t *testing.T) {
	longtest.Variant(t) // package audit tests the rule, and test/console the webhook
	t.Parallel()
	var mu sync.Mutex
	var posted harness.Standing
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var s harness.Standing
		if json.NewDecoder(r.Body).Decode(&s) == nil && s.Standing != "" {
			mu.Lock()
			defer mu.Unlock()
			posted = s
		}
	}))
	t.Cleanup(hook.Close)
	waitPosted := func(standing, answers string) {
		t.Helper()
		harness.Eventually(t, "the webhook to hear "+standing, func() bool {
			mu.Lock()
			defer mu.Unlock()
			return posted.Standing == standing && posted.Claims.Answers.State == answers
		})
	}
	c := harness.Start(t, "--node-flag=office-0=--webhook="+hook.URL)
	c.Chat(40)
	waitPosted("compliant", "holds")

	c.Kill("checker-1", "checker-2")
	const unjudged = 200
	c.Chat(unjudged)
	harness.Eventually(t, "the unjudged answers to count as bad", func() bool {
		answers := c.Standing().Claims.Answers
		return answers.State == "unconfirmed" && answers.BadRequests >= unjudged
	})
	waitPosted("unconfirmed", "unconfirmed")

	c.Restart("checker-1", "checker-2")
	waitPosted("compliant", "holds")
}

// Every view of a cheating operator must lead with the violation (P10): the exit status and first word of "tapseal
// verify", the findings, the console's headline and the standing.
func TestCheatingCannotBeMisreadAsAPass(t *testing.T) {
	t.Parallel()
	for kind, cheat := range map[string]string{"mismatch": "other-model=0.3", "reveal-missed": "forge=0.3"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, "--cheat="+cheat)
			c.Load("--rate=100", "--duration=2s")
			epochs := c.WaitClosed(c.Settle().Epoch)
			worst := slices.MaxFunc(epochs, func(a, b harness.Epoch) int { return a.Mismatch + a.RevealMissed - b.Mismatch - b.RevealMissed })

			bundle := filepath.Join(t.TempDir(), "bundle")
			c.Must("export", fmt.Sprint("--epoch=", worst.Epoch), "--out", bundle)
			result := harness.Run(t, "verify", "--accord", site.Dir(c.Dir).Accord(), bundle)
			first := fmt.Sprintf("VIOLATION: %d mismatched and %d missed", worst.Mismatch, worst.RevealMissed)
			if result.Exit != 1 || !strings.HasPrefix(result.Stdout, first) {
				t.Errorf("for %+v, verify gives %+v", worst, result)
			}
			if findings := c.Findings(); !slices.ContainsFunc(findings, func(f harness.Finding) bool { return f.Kind == kind }) {
				t.Errorf("the findings have no %s: %v", kind, findings)
			}

			// With the gateways gone there is no more traffic, so the page and the API describe the same verdicts.
			c.Kill("gateway-0", "gateway-1")
			o := overviewThrough(t, c, c.Settle().Epoch)
			worse := 0.0
			for _, bound := range o.Assurance.Curve {
				if bound.Confidence == 0.95 {
					worse = max(bound.Requests.Share, bound.Bytes.Share)
				}
			}
			headline := regexp.MustCompile(`(?i)at most ([\d.]+)%`).FindStringSubmatch(html.UnescapeString(page(c, "/")))
			if headline == nil {
				t.Fatal("the overview states no share")
			}
			if shown, _ := strconv.ParseFloat(headline[1], 64); worse == 0 || shown < 100*worse-1e-6 {
				t.Errorf("the overview opens with %q, and the worse share is %v", headline[0], worse)
			}
			if s := c.Standing(); s.Standing != "not-compliant" || s.Claims.Answers.State != "violated" || s.Claims.Answers.BadShare != worse {
				t.Errorf("the standing is %+v, and the worse share is %v", s, worse)
			}
		})
	}
}
