package standing

import (
	"fmt"
	"html"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// cheats has a cheat for each verdict that counts against the operator.
var cheats = map[evidence.Outcome]string{evidence.Mismatch: "other-model=0.3", evidence.RevealMissed: "forge=0.3"}

// wantViolation checks what "tapseal verify" says of a bundle with failed verdicts.
func wantViolation(t *testing.T, accordFile, bundleFile string, mismatched, missed int) {
	t.Helper()
	result := harness.Run(t, "verify", "--accord", accordFile, bundleFile)
	if first := fmt.Sprintf("VIOLATION: %d mismatched and %d missed", mismatched, missed); result.Exit != 1 || !strings.HasPrefix(result.Stdout, first) {
		t.Errorf("verify should begin with %q, and gives %+v", first, result)
	}
}

// Every view of a cheating operator must lead with the violation (P10): the exit status and first word of "tapseal
// verify", the verdicts that readers count, the console's headline and the standing.
func TestCheatingCannotBeMisreadAsAPass(t *testing.T) {
	t.Parallel()
	for outcome, cheat := range cheats {
		t.Run(outcome.String(), func(t *testing.T) {
			accordFile, bundleFile := filepath.Join(t.TempDir(), "accord.toml"), filepath.Join(t.TempDir(), "bundle")
			var verdicts evidence.Verdicts
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--cheat="+cheat)
				settings := referenceLoad(100)
				settings.Duration = 2 * time.Second
				stop := c.StartReferenceLoad(settings)
				time.Sleep(settings.Duration + 100*time.Millisecond)
				stop()
				last := c.Settle().Epoch
				worst := slices.MaxFunc(c.Reading().Epochs[:last], func(a, b *evidence.Summary) int { return int(a.Failures()) - int(b.Failures()) })
				verdicts = worst.Verdicts()
				if outcome == evidence.Mismatch && verdicts.Mismatch == 0 || outcome == evidence.RevealMissed && verdicts.Missed == 0 {
					t.Errorf("the worst epoch has no %s: %+v", outcome, verdicts)
				}
				if err := os.WriteFile(bundleFile, wire.Marshal(c.Bundle(worst.Epoch)), 0o600); err != nil {
					t.Fatal(err)
				}
				if err := config.UpdateAccord(accordFile, c.Accord()); err != nil {
					t.Fatal(err)
				}

				// With the gateways gone there is no more traffic, so the page and the API describe the same verdicts.
				c.Kill("gateway")
				o := overviewThrough(t, c, c.Settle().Epoch)
				worse := 0.0
				for _, bound := range o.Assurance {
					if bound.Confidence == 0.95 {
						worse = max(bound.Requests.Share, bound.Bytes.Share)
					}
				}
				headline := regexp.MustCompile(`(?i)at most ([\d.]+)%`).FindStringSubmatch(html.UnescapeString(c.Page("/")))
				if headline == nil {
					t.Fatal("the overview states no share")
				}
				if shown, _ := strconv.ParseFloat(headline[1], 64); worse == 0 || shown < 100*worse-1e-6 {
					t.Errorf("the overview opens with %q, and the worse share is %v", headline[0], worse)
				}
				if s := c.Standing(); s.Overall != standing.NotCompliant || s.Claims.Answers.State != standing.Violated || s.Claims.Answers.BadShare != worse {
					t.Errorf("the standing is %+v, and the worse share is %v", s, worse)
				}
			})
			wantViolation(t, accordFile, bundleFile, int(verdicts.Mismatch), int(verdicts.Missed))
		})
	}
}

// The commands that ask a running cluster, which must be of real processes, show a cheating operator too (P10).
func TestTheCommandsShowCheating(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for outcome, cheat := range cheats {
		t.Run(outcome.String(), func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, "--cheat="+cheat)
			c.Load("--rate=100", "--duration=2s")
			epochs := c.WaitClosed(c.Settle().Epoch)
			worst := slices.MaxFunc(epochs, func(a, b harness.Epoch) int { return a.Mismatch + a.RevealMissed - b.Mismatch - b.RevealMissed })

			bundle := filepath.Join(t.TempDir(), "bundle")
			c.Must("export", fmt.Sprint("--epoch=", worst.Epoch), "--out", bundle)
			wantViolation(t, site.Dir(c.Dir).Accord(), bundle, worst.Mismatch, worst.RevealMissed)
			type row struct {
				Kind              string
				Epoch, Challenges int
			}
			want := row{outcome.String(), worst.Epoch, map[evidence.Outcome]int{evidence.Mismatch: worst.Mismatch, evidence.RevealMissed: worst.RevealMissed}[outcome]}
			if findings := harness.Lines[row](t, c.Must("findings", "--json")); !slices.Contains(findings, want) {
				t.Errorf("the findings lack %+v: %+v", want, findings)
			}
			wantFindingsByPeriodAndID(t, c, fmt.Sprintf("%s/operator/%d", outcome, worst.Epoch))
			if s := c.Standing(); s.Standing != "not-compliant" || s.Claims.Answers.State != "violated" {
				t.Errorf("the standing is %+v", s)
			}
			if text := c.Must("standing"); strings.Count(text, "NOT CHECKED") != 2 {
				t.Errorf("the accord leaves out two claims, and the command says:\n%s", text)
			}
		})
	}
}

// wantFindingsByPeriodAndID checks that a finding is listed only for periods that have it, under an ID that opens its case.
func wantFindingsByPeriodAndID(t *testing.T, c *harness.Cluster, id string) {
	type row struct{ ID string }
	later := time.Now().Add(2 * time.Second).UTC().Format("2006-01-02T15:04:05")
	c.WaitClosed(len(c.Epochs()) + 5)
	for period, want := range map[string]bool{"--last=1h": true, "--to=" + later: true, "--from=" + later: false} {
		if rows := harness.Lines[row](t, c.Must("findings", "--json", period)); slices.Contains(rows, row{id}) != want {
			t.Errorf("with %s, the findings are %v", period, rows)
		}
	}
	c.Must("case", "open", "--finding", id, "--author=Ada", "--text=Why?")
}
