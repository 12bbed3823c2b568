package standing

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/test/harness"
)

// miscountingBinary builds a tapseal whose replica calls every mismatch a match in the summaries that it signs.
// It also ticks faster than the others, and so becomes the coordinator, whose summaries are archived for everybody.
func miscountingBinary(t *testing.T) string {
	const (
		summary = "func (s State) Summary(epoch uint64, c *VoteCount) *audit.Summary {\n"
		lie     = `sum := s.trueSummary(epoch, c)
			for _, v := range []*audit.Verdicts{&sum.ByRequest, &sum.ByByte} {
				v.Match, v.Mismatch = v.Match+v.Mismatch, 0
			}
			return sum
		}
		func (s State) trueSummary(epoch uint64, c *VoteCount) *audit.Summary {
		`
		tickWait = "func (s State) TickWait(name string) time.Duration {\n"
		hurry    = "return TickEvery / 2\n"
	)
	source, err := filepath.Abs("../../internal/replica/rules")
	if err != nil {
		t.Fatal(err)
	}
	verdict, clock := filepath.Join(source, "verdict.go"), filepath.Join(source, "clock.go")
	return harness.BinaryWith(t, map[string]string{
		verdict: longtest.Changed(t, verdict, summary, summary+lie),
		clock:   longtest.Changed(t, clock, tickWait, tickWait+hurry),
	})
}

// One lying replica changes no count (P9). The liar gets a false summary archived, so that even honest replicas
// serve it. The command line and the console must still report the mismatches, because they count the signed votes
// themselves.
func TestAReplicaThatMiscountsChangesNoCount(t *testing.T) {
	t.Parallel()
	const liar = "replica-0"
	binary := miscountingBinary(t)
	c := harness.Start(t, "--cheat=other-model")
	c.Kill(liar)
	c.StartByHand(liar, append([]string{binary}, c.Node(liar).Argv[1:]...))
	c.WaitReady(liar)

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
	if listed != mismatches {
		t.Errorf("the findings list %d of the epoch's %d mismatches", listed, mismatches)
	}
	if s := c.Standing(); s.Standing != "not-compliant" || s.Claims.Answers.BadRequests < int(forged.Totals.Exchanges) {
		t.Errorf("the standing is %+v", s)
	}
}
