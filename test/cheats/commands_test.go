package cheats

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// These tests are of commands, and so run real processes.

// The assurance command claims nothing that was not checked (P10). For a clean epoch its bound must equal the
// closed formula, and a challenge with no verdict must count as a failure.
func TestAssuranceFollowsTheVerdicts(t *testing.T) {
	t.Parallel()
	type row struct {
		By                            string
		Population, Samples, Failures uint64
		Unended, Delivered            uint64
		Confidence, Share             float64
		Amount                        uint64
	}
	c := harness.Start(t, slices.Concat(quiet, []string{"--samples=200"})...)
	assurance := func(flags ...string) []row {
		rows := harness.Lines[row](t, c.Must(append([]string{"assurance", "--json"}, flags...)...))
		withWork := len(rows) == 6 && rows[4].By == "work" && rows[5].By == "work" // if the load had a long prompt
		if len(rows) != 4 && !withWork {
			t.Fatalf("want requests and bytes at 95%% and 99%%, got %+v", rows)
		}
		return rows
	}
	for i := range 20 {
		harness.WaitAnswer(t, c.Links[0], harness.Request(fmt.Sprintf("Question %d.", i), 100, i%2 == 0))
	}
	closed := c.WaitClosed(c.Settle().Epoch)
	epoch := 1 + slices.IndexFunc(closed, func(e harness.Epoch) bool { return e.Challenges > 0 })
	for _, r := range assurance(fmt.Sprint("--epoch=", epoch)) {
		// The formula below takes these two on trust. Only one answer was open at a time, and padding only adds bytes.
		if r.Unended > 1 || r.Delivered >= r.Population+wire.DeliveredUnit {
			t.Errorf("%+v has more answers open, or bytes delivered, than there can have been", r)
		}
		// With no failure, the bets of standing.AssureAlways allow this many expected ones.
		want := map[float64]float64{0.95: 3.6729210048, 0.99: 5.4030050326}[r.Confidence] / float64(r.Samples)
		amount := uint64(math.Ceil(want*float64(r.Population))) + r.Unended // the seal may have fallen within a stream
		if r.By == "byte" {
			want = min(1, float64(amount)/float64(r.Delivered))
		} else if r.Unended > 0 {
			want = float64(amount) / float64(r.Population+r.Unended)
		}
		if r.Failures != 0 || r.Samples < 100 || math.Abs(r.Share-want) > 1e-9 || r.Amount != amount {
			t.Errorf("a clean epoch gives %+v, want a share of %v", r, want)
		}
	}
	if r := assurance()[0]; r.By != "request" || r.Population < 20 || r.Share > 0.05 {
		t.Errorf("all closed epochs give %+v", r)
	}

	// With two checkers away, nothing is known of what follows.
	c.Kill("checker-0", "checker-1")
	from := len(c.Epochs()) + 1
	c.Must("load", "--rate=20", "--duration=1s")
	var to int
	harness.Eventually(t, "a draw", func() bool {
		epochs := c.Epochs()
		to = len(epochs)
		return slices.ContainsFunc(epochs[from-1:], func(e harness.Epoch) bool { return e.Challenges > 0 && e.State == "drawn" })
	})
	for _, r := range assurance(fmt.Sprint("--from=", from), fmt.Sprint("--to=", to)) {
		if r.Failures != r.Samples || r.Amount < r.Population || r.By != "work" && r.Share < 0.999999 {
			t.Errorf("pending challenges give %+v", r)
		}
	}
	for _, future := range []string{"--epoch=1000000", fmt.Sprint("--to=", uint64(math.MaxUint64))} {
		if result := c.Run("assurance", future); result.Exit != 2 {
			t.Errorf("%s gives %+v", future, result)
		}
	}
}

func TestOddsSaysHowManySamplesAreNeeded(t *testing.T) {
	type row struct{ Samples int }
	got := harness.Lines[row](t, harness.Run(t, "odds", "--share=0.001", "--confidence=0.95", "--json").Stdout)
	if !slices.Equal(got, []row{{2995}, {5990}}) {
		t.Errorf("got %v", got)
	}
	for _, bad := range []string{"--share=0", "--share=2", "--confidence=1"} {
		if result := harness.Run(t, "odds", bad); result.Exit != 2 {
			t.Errorf("%s gives %+v", bad, result)
		}
	}
}

func TestFindingsListsUnexplainedCompute(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := harness.Start(t, slices.Concat(quiet, []string{"--accelerators=1", "--cheat=covert-training=0.5", "--deadline=1m"})...)
	harness.Eventually(t, "a finding of unexplained compute", func() bool {
		return slices.ContainsFunc(c.Findings(), func(f harness.Finding) bool { return f.Kind == standing.UnexplainedCompute && f.Subject == "operator" })
	})
}
