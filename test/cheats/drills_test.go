package cheats

import (
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/lab/drill"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// These tests run real processes, because drills do, or because they need the audit to keep up with a real load.

// runDrill runs "tapseal drill", which fails unless every measured rate of detection agrees with the odds.
func runDrill(t *testing.T, args ...string) []drill.Result {
	t.Helper()
	result := harness.Run(t, append([]string{"drill", "--json", "--model=nano", "--parallel=1"}, args...)...)
	t.Log(result.Stdout)
	if result.Exit != 0 {
		t.Fatal(result.Stderr)
	}
	return harness.Lines[drill.Result](t, result.Stdout)
}

func TestADrillAgreesWithTheOddsAndPlotsThem(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	plot := filepath.Join(t.TempDir(), "drill.svg")
	r := runDrill(t, "exfiltrate=0.02", "--epochs=5", "--samples=100", "--plot", plot)[0]
	if r.Epochs != 5 || r.Failed == 0 {
		t.Errorf("got %+v", r)
	}
	var svg struct {
		Circles []struct{} `xml:"circle"`
	}
	data, _ := os.ReadFile(plot)
	if err := xml.Unmarshal(data, &svg); err != nil || len(svg.Circles) != 1 {
		t.Errorf("the plot has %d points: %v", len(svg.Circles), err)
	}
}

func TestADrillNamesEachLyingReplica(t *testing.T) {
	longtest.Only(t) // test/standing runs the same cheats
	t.Parallel()
	for _, r := range runDrill(t, "hiding-replica", "framing-replica", "miscounting-replica", "--samples=20") {
		if r.Epochs != 1 || r.Caught != 1 {
			t.Errorf("%+v", r)
		}
	}
}

func TestADrillOfBypassCatchesEveryCrash(t *testing.T) {
	t.Parallel()
	if r := runDrill(t, "bypass", "--epochs=2")[0]; r.Epochs != 2 || r.Caught != 2 {
		t.Errorf("got %+v", r)
	}
}

// The headline claim is that 3,000 samples catch a cheat on one answer in a thousand with a probability of 95%.
// The drill measures that over 100 epochs.
func TestThreeThousandSamplesCatchOneInAThousand(t *testing.T) {
	longtest.Only(t)
	r := runDrill(t, "other-model=0.001", "--samples=3000", "--epoch=2s", "--epochs=100")[0]
	if low, high := r.Interval(0.9999); standing.Odds(0.001, 3000) < low || standing.Odds(0.001, 3000) > high {
		t.Errorf("caught in %d of %d epochs", r.Caught, r.Epochs)
	}
}

// An operator that hides much data in a few very long answers is seldom caught by samples of requests. Samples of
// bytes must catch it in nearly every epoch (P6).
func TestByteSamplesCatchWhatRequestSamplesMiss(t *testing.T) {
	longtest.Only(t)
	if r := runDrill(t, "exfiltrate=0.001", "--samples=200", "--epochs=40")[0]; r.ByByte < 35 || r.ByRequest > 15 {
		t.Errorf("caught by byte in %d epochs of 40, and by request in %d", r.ByByte, r.ByRequest)
	}
}

// An honest operator is never accused, whatever its clients do (P7). This test uses the reference load because,
// unlike a drill's load, that has streams, long answers, changing batches and misbehaving clients.
func TestAHundredThousandHonestChallengesRaiseNoAlarm(t *testing.T) {
	longtest.Only(t)
	c := harness.Start(t, "--taps=2", "--samples=3000", "--epoch=2s", "--deadline=1m")
	c.Load("--rate=3000", "--duration=80s", "--unruly=0.05")
	for epoch := range len(c.Epochs()) { // a busy machine may have a backlog, which need only shrink
		c.WaitClosed(epoch + 1)
	}
	sum := c.WantClean()
	t.Logf("%+v", sum)
	if sum.Challenges < 100_000 {
		t.Errorf("only %d challenges", sum.Challenges)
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
