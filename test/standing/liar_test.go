package standing

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// One lying replica changes no count (P9). The liar proposes false summaries for the archive, and serves false ones.
// The commands' reader and the console must still report the mismatches, because they count the signed votes
// themselves.
func TestAReplicaThatMiscountsChangesNoCount(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const liar = "replica-0"
		c := bubble.Start(t, "--replicas=3", "--cheat=other-model", "--cheat=miscounting-replica")

		var forged evidence.Summary
		lying := c.Ledger().Pinned(liar)
		bubble.Eventually(t, "a false summary", func() bool {
			c.Chat(1)
			summaries, _ := lying.Epochs(t.Context(), 1, 0)
			i := slices.IndexFunc(summaries, func(s evidence.Summary) bool { return s.Verdicts().Match > 0 })
			if i >= 0 {
				forged = summaries[i]
			}
			return i >= 0
		})
		epoch, mismatches := forged.Epoch, uint32(0)
		bubble.Eventually(t, "the epoch to be archived", func() bool {
			told, _ := c.Ledger().Pinned("replica-1").Epochs(t.Context(), epoch, 1)
			if len(told) > 0 && told[0].Archived() {
				mismatches = told[0].Verdicts().Mismatch
			}
			return mismatches > 0
		})
		if counted := c.Bundle(epoch).Count(c.Accord()).Verdicts().Mismatch; counted != mismatches {
			t.Fatalf("%d mismatches are archived, and the votes give %d", mismatches, counted)
		}

		for i, reader := range []func() *recount.Reader{
			func() *recount.Reader { return c.Reader().Pinned(liar) },
			func() *recount.Reader { return c.Reader().Pinned("replica-1") },
			c.Reader,
			c.Reader, // from the cache
		} {
			epochs, err := reader().Epochs(t.Context(), 1)
			if err != nil {
				t.Fatal(err)
			}
			if got := epochs[epoch-1].Verdicts(); got.Mismatch != mismatches || got.Match != got.Challenges-mismatches {
				t.Errorf("reader %d gives %+v, and the votes give %d mismatches", i, got, mismatches)
			}
		}
		c.Wipe("office-0") // so that the office never saw the epoch before it was archived
		c.Restart("office-0")
		o := overviewThrough(t, c, epoch)
		var shown struct{ Challenges, Match, Mismatch uint32 }
		if err := json.Unmarshal([]byte(c.Page(fmt.Sprint("/api/v1/epochs/", epoch))), &shown); err != nil {
			t.Fatal(err)
		}
		if o.Overall != standing.NotCompliant || shown.Mismatch != mismatches || shown.Match != shown.Challenges-mismatches {
			t.Errorf("the console says %s, and shows %+v for %d mismatches", o.Overall, shown, mismatches)
		}
		if listed := c.Reading().Epochs[epoch-1].Verdicts().Mismatch; listed != mismatches {
			t.Errorf("the findings would list %d of the epoch's %d mismatches", listed, mismatches)
		}
		if s := c.Standing(); s.Overall != standing.NotCompliant || s.Claims.Answers.BadRequests < forged.Totals.Exchanges {
			t.Errorf("the standing is %+v", s)
		}
	})
}

// hasFinding reports whether there is a finding of a kind.
func hasFinding(c *bubble.Cluster, kind string) bool {
	return slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Kind() == kind })
}

// A replica that proposes to seal a link at an old head, or to close its lane there, gets no endorsement (P9). Another replica seals
// the epoch, and the receipts that the liar tried to disown are good, even when a customer complains of one.
func TestAReplicaThatSealsFalselyChangesNoAnswerAndStopsNothing(t *testing.T) {
	t.Parallel()
	for kind, replicas := range map[string]int{"hiding-replica": 3, "framing-replica": 4} {
		t.Run(kind, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=2", "--vaults=3", "--policy=probe=1000h", "--cheat="+kind, fmt.Sprint("--replicas=", replicas))
				var answers []bubble.Answer
				bubble.Eventually(t, "a false seal to be refused", func() bool {
					if answer := c.Post("tap-1", bubble.Request("Is this recorded?", 20, false)); answer.Whole() {
						answers = append(answers, answer)
					}
					return len(answers) > 0 && strings.Contains(c.Log("replica-1"), "refusing to endorse")
				})
				bubble.Eventually(t, "every receipt to be sealed", func() bool { return c.Receipts(answers...)["sealed"] == len(answers) })

				last, err := evidence.ParseReceipt(answers[len(answers)-1].Receipt)
				if err != nil {
					t.Fatal(err)
				}
				console, err := receipt.NewConsole(c.Node("office-0").Public, c.HTTP)
				if err != nil {
					t.Fatal(err)
				}
				if status, err := console.Complain(t.Context(), &last.Release); err != nil || status.State == receipt.Missing {
					t.Errorf("a complaint about a true receipt: %q, %v", status.State, err)
				}
				if hasFinding(c, "concealment") || !c.Post("tap-1", bubble.Request("And this?", 5, false)).Whole() {
					t.Error("the operator is accused, or the service has stopped")
				}
			})
		})
	}
}

// A replica that erases findings and probes, and archives epochs without one checker's votes, hides none of them (P9).
func TestAReplicaThatErasesEvidenceHidesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--replicas=4", "--taps=1", "--vaults=3", "--policy=probe=100ms", "--policy=grace=1s",
			"--cheat=other-model", "--cheat=split=0.5", "--cheat=erasing-replica")
		bubble.Eventually(t, "a finding of concealment", func() bool { return hasFinding(c, "concealment") })

		liar := c.Ledger().Pinned("replica-0")
		bubble.Eventually(t, "the liar to deny the finding", func() bool {
			findings, err := liar.Findings(t.Context())
			if len(findings) > 0 {
				t.Fatalf("the test shows nothing, since the liar lists %s", findings[0].Cause)
			}
			return err == nil
		})

		// The liar has made the bundle, and yet a reader sees the votes that it left out.
		bubble.Eventually(t, "all the votes of an epoch that the liar archived", func() bool {
			summaries, _ := liar.Epochs(t.Context(), 1, 0)
			return slices.ContainsFunc(summaries, func(s evidence.Summary) bool {
				if !s.Archived() || s.Signer != "replica-0" || s.Verdicts().Mismatch == 0 {
					return false
				}
				return !slices.ContainsFunc(c.Bundle(s.Epoch).Challenges, func(ch evidence.Challenge) bool {
					return !slices.ContainsFunc(ch.Votes, func(v evidence.Vote) bool { return v.Signer == "checker-2" })
				})
			})
		})

		c.Wipe("office-0")
		c.Restart("office-0")
		if s := c.Standing(); s.Overall != standing.NotCompliant || s.Claims.Coverage.State != standing.Violated {
			t.Errorf("the standing is %+v", s)
		}
	})
}
