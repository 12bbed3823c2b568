package standing

import (
	"fmt"
	"html"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
)

// Every view of a cheating operator must lead with the violation (P10): the exit status and first word of "tapseal
// verify", the findings, the console's headline and the standing.
func TestCheatingCannotBeMisreadAsAPass(t *testing.T) {
	t.Parallel()
	for kind, cheat := range map[string]string{"mismatch": "other-model=0.3", "reveal-missed": "forge=0.3"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, "--cheat="+cheat)
			page := func(path string) string {
				_, body := harness.Get(c.Console + path)
				return body
			}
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
			type row struct {
				Kind              string
				Epoch, Challenges int
			}
			failed := map[string]int{"mismatch": worst.Mismatch, "reveal-missed": worst.RevealMissed}[kind]
			if findings := harness.Lines[row](t, c.Must("findings", "--json")); !slices.Contains(findings, row{kind, worst.Epoch, failed}) {
				t.Errorf("the findings do not give epoch %d its %d of %s: %v", worst.Epoch, failed, kind, findings)
			}

			// With the gateways gone there is no more traffic, so the page and the API describe the same verdicts.
			c.Kill("gateway-0", "gateway-1")
			o := overviewThrough(t, page, uint64(c.Settle().Epoch))
			worse := 0.0
			for _, bound := range o.Assurance.Curve {
				if bound.Confidence == 0.95 {
					worse = max(bound.Requests.Share, bound.Bytes.Share)
				}
			}
			headline := regexp.MustCompile(`(?i)at most ([\d.]+)%`).FindStringSubmatch(html.UnescapeString(page("/")))
			if headline == nil {
				t.Fatal("the overview states no share")
			}
			if shown, _ := strconv.ParseFloat(headline[1], 64); worse == 0 || shown < 100*worse-1e-6 {
				t.Errorf("the overview opens with %q, and the worse share is %v", headline[0], worse)
			}
			if s := c.Standing(); s.Standing != "not-compliant" || s.Claims.Answers.State != "violated" || s.Claims.Answers.BadShare != worse {
				t.Errorf("the standing is %+v, and the worse share is %v", s, worse)
			}
			if text := c.Must("standing"); strings.Count(text, "NOT CHECKED") != 2 {
				t.Errorf("the accord leaves out two claims, and the command says:\n%s", text)
			}
		})
	}
}
