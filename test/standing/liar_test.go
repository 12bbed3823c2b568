package standing

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/harness"
)

// One lying replica changes no count (P9). The liar gets a false summary archived, so that even honest replicas
// serve it. The command line and the console must still report the mismatches, because they count the signed votes
// themselves.
func TestAReplicaThatMiscountsChangesNoCount(t *testing.T) {
	t.Parallel()
	const liar = "replica-0"
	c := harness.Start(t, "--replicas=3", "--cheat=other-model", "--cheat=miscounting-replica")

	// The attack has worked once even an honest replica hands out an archived summary in which everything matched.
	var forged audit.Summary
	honest := ledger.New(c.As("office-0")).Pinned("replica-1")
	harness.Eventually(t, "a false summary to be archived", func() bool {
		c.Chat(5)
		summaries, _ := honest.Epochs(t.Context(), 1, 0)
		i := slices.IndexFunc(summaries, func(s audit.Summary) bool {
			v := s.Verdicts()
			return s.Archived() && s.Signer == liar && v.Match > 0 && v.Mismatch == 0
		})
		if i >= 0 {
			forged = summaries[i]
		}
		return i >= 0
	})
	epoch, mismatches := int(forged.Epoch), 0
	for _, challenge := range c.Challenges(epoch) {
		if challenge.Verdict == "mismatch" {
			mismatches++
		}
	}
	if mismatches == 0 {
		t.Fatal("the votes hold no mismatch, so the summary is no lie")
	}

	for _, flags := range [][]string{{"--replica", liar}, {"--replica", "replica-1"}, nil, nil} { // the last is from the cache
		if got := c.Epochs(flags...)[epoch-1]; got.Mismatch != mismatches || got.Match != got.Challenges-mismatches {
			t.Errorf("epochs %v gives %+v, and the votes give %d mismatches", flags, got, mismatches)
		}
	}
	c.Wipe("office-0") // so that the office never saw the epoch before it was archived
	c.Restart("office-0")
	o := overviewThrough(t, c, epoch)
	var shown harness.Epoch
	if err := json.Unmarshal([]byte(page(c, fmt.Sprint("/api/v1/epochs/", epoch))), &shown); err != nil {
		t.Fatal(err)
	}
	if o.Standing.Standing != "not-compliant" || shown.Mismatch != mismatches || shown.Match != shown.Challenges-mismatches {
		t.Errorf("the console says %s, and shows %+v for %d mismatches", o.Standing.Standing, shown, mismatches)
	}
	listed := 0
	for _, f := range harness.Lines[struct {
		Kind              string
		Epoch, Challenges int
	}](t, c.Must("findings", "--json")) {
		if f.Kind == "mismatch" && f.Epoch == epoch {
			listed = f.Challenges
		}
	}
	waitForLiar(t, c, "which the checkers' votes disprove")
	if listed != mismatches {
		t.Errorf("the findings list %d of the epoch's %d mismatches", listed, mismatches)
	}
	if s := c.Standing(); s.Standing != "not-compliant" || s.Claims.Answers.BadRequests < int(forged.Totals.Exchanges) {
		t.Errorf("the standing is %+v", s)
	}
}

// waitForLiar waits for a finding that names replica-0 a liar, and fails the test if any finding accuses somebody else.
func waitForLiar(t *testing.T, c *harness.Cluster, detail string) {
	t.Helper()
	harness.Eventually(t, "a finding against the liar", func() (named bool) {
		for _, f := range c.Findings() {
			if f.Kind == "concealment" || f.Kind == "lying-replica" && f.Subject != "replica-0" {
				t.Fatalf("a false accusation: %+v", f)
			}
			named = named || f.Kind == "lying-replica" && strings.Contains(f.Detail, detail)
		}
		return named
	})
}

// A replica that seals a link at an old head, or closes its lane there, gets no cosignature (P9). It is named, the
// service stops, and the receipts that it tried to disown are still good, even when a customer complains of one.
func TestAReplicaThatSealsFalselyIsNamedAndChangesNoAnswer(t *testing.T) {
	t.Parallel()
	for kind, replicas := range map[string]int{"hiding-replica": 3, "framing-replica": 4} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, "--taps=2", "--vaults=3", "--policy=probe=1000h", "--cheat="+kind, fmt.Sprint("--replicas=", replicas))
			var answers []harness.Answer
			harness.Eventually(t, "the service to stop after an answer", func() bool {
				answer := harness.Post(c.Links[1], harness.Request("Is this recorded?", 20, false))
				if answer.Whole() {
					answers = append(answers, answer)
				}
				return len(answers) > 0 && !answer.Whole() && slices.ContainsFunc(c.Findings(), func(f harness.Finding) bool { return f.Kind == "lying-replica" })
			})
			waitForLiar(t, c, "the audit has stopped")
			for _, link := range c.Links {
				harness.Eventually(t, link+" to refuse", func() bool { return !harness.Post(link, harness.Request("And this?", 5, false)).Whole() })
			}

			statuses := c.Receipts(c.History(answers...))
			if statuses["committed"] == 0 || statuses["committed"]+statuses["sealed"] != len(answers) {
				t.Errorf("the receipts of %d answers are %v, and the liar's seal should have published none of the last", len(answers), statuses)
			}
			if result := harness.Run(t, "receipt", "complain", "--console", c.Console, answers[len(answers)-1].Receipt); result.Exit != 0 {
				t.Errorf("a complaint about a true receipt: %+v", result)
			}
			waitForLiar(t, c, "the audit has stopped")
			if s := c.Standing(); s.Standing != "unconfirmed" || !strings.Contains(s.Claims.Coverage.Because, "replica-0 signed a false seal") {
				t.Errorf("the standing is %+v", s)
			}
		})
	}
}

// A replica that erases findings and probes, and archives epochs without one checker's votes, hides none of them (P9).
func TestAReplicaThatErasesEvidenceHidesNothing(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas=4", "--taps=1", "--vaults=3", "--policy=probe=100ms", "--policy=grace=1s",
		"--cheat=other-model", "--cheat=split=0.5", "--cheat=erasing-replica")
	harness.Eventually(t, "a finding of concealment", func() bool {
		return slices.ContainsFunc(c.Findings(), func(f harness.Finding) bool { return f.Kind == "concealment" })
	})

	// The liar has made the bundle, and yet the command line shows the votes that it left out.
	liar := ledger.New(c.As("office-0")).Pinned("replica-0")
	harness.Eventually(t, "all the votes of an epoch that the liar archived", func() bool {
		summaries, _ := liar.Epochs(t.Context(), 1, 0)
		return slices.ContainsFunc(summaries, func(s audit.Summary) bool {
			if !s.Archived() || s.Signer != "replica-0" || s.Verdicts().Mismatch == 0 {
				return false
			}
			return !slices.ContainsFunc(c.Challenges(int(s.Epoch)), func(ch harness.Challenge) bool { return ch.Votes["checker-2"] == "" })
		})
	})

	c.Wipe("office-0")
	c.Restart("office-0")
	if s := c.Standing(); s.Standing != "not-compliant" || s.Claims.Coverage.State != "violated" {
		t.Errorf("the standing is %+v", s)
	}
}
