package cheats

import (
	"encoding/xml"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/lab/drill"
	"github.com/tapseal/tapseal/test/harness"
)

// start starts a cluster with no probes, so that every exchange is one that the test asked for.
func start(t *testing.T, flags ...string) *harness.Cluster {
	return harness.Start(t, append([]string{"--vaults=3", "--policy=probe=1000h"}, flags...)...)
}

// ask gets n answers of 100 tokens, and returns the challenges of the epochs that hold them.
func ask(t *testing.T, c *harness.Cluster, n int) (challenges []harness.Challenge) {
	t.Helper()
	before := len(c.Epochs())
	for i := range n {
		harness.WaitAnswer(t, c.Links[0], harness.Request(fmt.Sprintf("Question %d.", i), 100, i%2 == 0))
	}
	for _, e := range c.WaitClosed(c.Settle().Epoch)[before:] {
		challenges = append(challenges, c.Challenges(e.Epoch)...)
	}
	if len(challenges) == 0 {
		t.Fatal("nothing was drawn")
	}
	return challenges
}

// Every cheat by a gateway or a vault must end in a failed challenge whose reason points at the cheat (P3). The
// operator cheats on every answer here, so a single match fails the test.
func TestEveryCheatIsCaughtForItsOwnReason(t *testing.T) {
	const text, state = "text-differs", "state-differs"
	// For each cheat, the first reason must occur, and the others may.
	want := map[cheat.Kind][]string{
		cheat.OtherModel:    {text},
		cheat.Quantised:     {text, state},
		cheat.Training:      {text, state},
		cheat.OneStep:       {state, text},
		cheat.TrainingJob:   {text},
		cheat.Steganography: {text},
		cheat.Exfiltrate:    {text},
		cheat.MetadataLeak:  {state},
		cheat.Refit:         {"deadline-passed", text, state},
		cheat.OwnSeed:       {text},
		cheat.HalfPrompt:    {text},
		cheat.Truncate:      {text, "impossible-metadata"}, // the replay goes on, and reads the final hash as metadata
		cheat.Withhold:      {"deadline-passed"},
		cheat.Forge:         {"deadline-passed"},
		cheat.Late:          {"deadline-passed"},
	}
	for _, kind := range cheat.Kinds {
		if kind == cheat.LyingChecker || kind == cheat.LazyChecker || kind == cheat.Bypass || kind.ByReplica() { // these end in findings
			continue
		}
		if kind == cheat.Filler || kind == cheat.Unended || kind == cheat.Split { // see bound_test.go
			continue
		}
		if kind == cheat.Signal { // its answers match: see signal_test.go
			continue
		}
		if kind.Trains() { // see compute_test.go
			continue
		}
		if kind == cheat.Leak { // it is prevented, and not caught: see test/wayout
			continue
		}
		t.Run(string(kind), func(t *testing.T) {
			// The ordinary tests run few of these, because test/e2e catches two more cheats, and the tests
			// of lab/cheat replay each one in a single process.
			switch kind {
			case cheat.Late:
			case cheat.Refit:
				longtest.Variant(t)
			default:
				longtest.Only(t)
			}
			t.Parallel()
			deadline := "--deadline=1m"
			if want[kind][0] == "deadline-passed" {
				deadline = "--deadline=2s"
			}
			c := start(t, "--cheat="+string(kind), deadline, "--epoch=500ms")
			reasons := map[string]int{}
			for _, ch := range ask(t, c, 30) {
				reasons[ch.Reason]++
				if !slices.Contains(want[kind], ch.Reason) {
					t.Errorf("challenge %+v", ch)
				}
			}
			t.Log(reasons)
			if reasons[want[kind][0]] == 0 {
				t.Errorf("no verdict of %s", want[kind][0])
			}
			if kind == cheat.Late {
				wantLateOpeningsRefused(t, c)
			}
		})
	}
}

// wantLateOpeningsRefused waits until a vault logs that it posted an opening after the deadline, and checks that
// no tap accepted such an opening.
func wantLateOpeningsRefused(t *testing.T, c *harness.Cluster) {
	var logs string
	harness.Eventually(t, "a vault to post an opening late", func() bool {
		logs = ""
		for _, vault := range c.Nodes("vault") {
			log, _ := os.ReadFile(vault.Log)
			logs += string(log)
		}
		return strings.Contains(logs, "posted an opening late")
	})
	if strings.Contains(logs, `"accepted":true`) {
		t.Error("a late opening was accepted")
	}
}

// One lying checker changes no verdict (P4, P9). checker-2 inverts its votes, once with an honest operator and
// once with a cheating one. The verdicts must be right both times, and the dissent findings must name only the
// liar.
func TestALyingCheckerNeitherAccusesNorAcquits(t *testing.T) {
	longtest.Variant(t) // test/checkers has a liar that does both
	t.Parallel()
	for name, flags := range map[string][]string{"match": nil, "mismatch": {"--cheat=other-model"}} {
		t.Run(name, func(t *testing.T) {
			if name == "match" {
				longtest.Only(t)
			}
			c := start(t, append(flags, "--cheat=lying-checker")...)
			for _, ch := range ask(t, c, 10) {
				if ch.Verdict != name || ch.Votes["checker-2"] == name {
					t.Errorf("challenge %+v", ch)
				}
			}
			dissent := func(f harness.Finding) bool { return f.Kind == "dissent" }
			harness.Eventually(t, "a dissent finding", func() bool { return slices.ContainsFunc(c.Findings(), dissent) })
			for _, f := range c.Findings() {
				if aboutTheLiar := f.Subject == "checker-2"; dissent(f) != aboutTheLiar {
					t.Errorf("finding %+v", f)
				}
			}
		})
	}
}

// A checker that skips half of its replays is named, although its votes are all right, and nobody else is.
func TestALazyCheckerIsNamed(t *testing.T) {
	t.Parallel()
	c := start(t, "--cheat=lazy-checker=0.5")
	for _, ch := range ask(t, c, 20) {
		if ch.Verdict != "match" {
			t.Errorf("challenge %+v", ch)
		}
	}
	lazy := func(f harness.Finding) bool { return f.Kind == "lazy" }
	harness.Eventually(t, "a finding of a lazy checker", func() bool { return slices.ContainsFunc(c.Findings(), lazy) })
	for _, f := range c.Findings() {
		if lazy(f) && f.Subject != "checker-2" || f.Kind == "dissent" {
			t.Errorf("finding %+v", f)
		}
	}
}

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
	c := start(t, "--samples=200")
	assurance := func(flags ...string) []row {
		rows := harness.Lines[row](t, c.Must(append([]string{"assurance", "--json"}, flags...)...))
		if len(rows) != 4 {
			t.Fatalf("want requests and bytes at 95%% and 99%%, got %+v", rows)
		}
		return rows
	}
	epoch := ask(t, c, 20)[0].Epoch
	for _, r := range assurance(fmt.Sprint("--epoch=", epoch)) {
		// The formula below takes these two on trust. Only one answer was open at a time, and padding only adds bytes.
		if r.Unended > 1 || r.Delivered >= r.Population+audit.DeliveredUnit {
			t.Errorf("%+v has more answers open, or bytes delivered, than there can have been", r)
		}
		want := 1 - math.Pow(1-r.Confidence, 1/float64(r.Samples))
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
		if r.Failures != r.Samples || r.Share < 0.999999 {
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

// runDrill runs "tapseal drill", which fails unless every measured rate of detection agrees with the odds.
func runDrill(t *testing.T, args ...string) []drill.Result {
	t.Helper()
	harness.New(t) // waits for a slot in which to run a cluster
	result := harness.Run(t, append([]string{"drill", "--json", "--model=nano", "--parallel=1"}, args...)...)
	t.Log(result.Stdout)
	if result.Exit != 0 {
		t.Fatal(result.Stderr)
	}
	return harness.Lines[drill.Result](t, result.Stdout)
}

func TestADrillAgreesWithTheOddsAndPlotsThem(t *testing.T) {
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
	longtest.Variant(t) // test/standing runs the same cheats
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
	if low, high := r.Interval(0.9999); audit.Odds(0.001, 3000) < low || audit.Odds(0.001, 3000) > high {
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
