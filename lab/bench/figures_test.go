package bench

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/bench/distance"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// comparison has 1,000 answers of 200 tokens in ten seconds, to which the audit adds 20 ms.
func comparison(t *testing.T) *Comparison {
	c := &Comparison{Audited: trial(t, 100, 21*time.Millisecond), Bare: trial(t, 100, time.Millisecond), Audit: Audit{true, 18}}
	for _, side := range []*Trial{c.Audited, c.Bare} {
		side.Plan = Plan{Rate: 100, Duration: 10 * time.Second}
		side.Ordinary.Completed, side.Ordinary.Tokens = 1000, 100*200
	}
	c.Audited.CPU = map[string]time.Duration{"tap": 3 * time.Second, "vault": time.Second, "load": time.Minute}
	c.Bare.CPU = map[string]time.Duration{"tap": time.Second / 2, "load": time.Minute}
	return c
}

func wantFigures(t *testing.T, got Figures, want string) {
	t.Helper()
	for pair := range strings.FieldsSeq(want) {
		if name, value, _ := strings.Cut(pair, "="); got.Value(name) != value {
			t.Errorf("%s is %q, not %q", name, got.Value(name), value)
		}
	}
}

func TestEachRoleHasItsCostForARequestAndAToken(t *testing.T) {
	c := comparison(t)
	wantFigures(t, c.Figures(), "tap_us=3000 tap_us_token=15.00 vault_us=1000 bare_us=500 bare_us_token=2.50 added_cores=0.35 "+
		"added_ms=20.0 sustained=yes starved=no matched=18 lost=0")

	c.Audited.Plan.Interrupt = true // Only short answers have ended, so their mean is not that of the tokens served.
	wantFigures(t, c.Figures(), "tap_us_token=14.22")

	c = comparison(t)
	c.Proxy, c.Audited.CPU = "nginx", map[string]time.Duration{"nginx": time.Second, "tap": time.Second}
	wantFigures(t, c.Figures(), "us=1000 us_token=5.00 added_cores=0.15 matched=")
}

func TestAStarvedTrialIsMarkedAndStillReported(t *testing.T) {
	for _, bare := range []bool{false, true} {
		c := comparison(t)
		starved := map[bool]*Trial{false: c.Audited, true: c.Bare}[bare]
		starved.Host.Stolen = 0.6
		wantFigures(t, c.Figures(), "starved=yes stolen=0.60 added_ms=20.0")
		if !strings.Contains(starved.String(), "STARVED") || !strings.Contains(c.String(), "STARVED") {
			t.Errorf("%v\n%v", starved, c)
		}
	}
}

func TestTheWorstGroupGivesTheAddedDelay(t *testing.T) {
	c := comparison(t)
	c.Audited.Groups[load.Agents], c.Bare.Groups[load.Agents] = trial(t, 99, 32*time.Millisecond).Ordinary, c.Bare.Ordinary
	wantFigures(t, c.Figures(), "added_ms=31.0 added_whole_p99=20.0 agents_added_whole_p99=31.0 sustained=no lost=1")
}

func TestTheSummaryHasEveryRunAndEndsWithTheOutcomes(t *testing.T) {
	var s Summary
	s.Add("build=old", Figures{{outcome, "ms", "30"}, {"cost", "us", "288"}})
	s.Add("build=new", Figures{{outcome, "ms", "12"}})
	s.Add("build=old", Figures{{outcome, "ms", "900"}, {outcome, "sealed", "5"}})
	const want = "summary build=old us=288,-\nsummary build=old ms=30,900 sealed=-,5\nsummary build=new ms=12\n"
	if s.String() != want {
		t.Errorf("got\n%v", &s)
	}
}

func TestAsManySamplesAreDrawnInAnHourWhateverTheEpoch(t *testing.T) {
	for flags, want := range map[string]string{
		"--epoch=10s": "--samples=9", "--epoch=10s --epoch 1m": "--samples=50", "--epoch=1h": "--samples=3000", "--epoch=1s": "--samples=2",
	} {
		if got := WithHourlySamples(strings.Fields(flags)); strings.Join(got, " ") != want+" "+flags {
			t.Errorf("%s: %v", flags, got)
		}
	}
}

func TestOnlyAllowedCoresCanBeChosen(t *testing.T) {
	allowed := Cores{2, 3, 4, 5, 8}
	if got, err := allowed.Select("8, 2-4,3"); err != nil || got.String() != "2,3,4,8" || allowed.Without(got).String() != "5" {
		t.Errorf("%v, %v", got, err)
	}
	for _, list := range []string{"", "4-2", "2-", "two", "5-8", "2-999999999999"} {
		if got, err := allowed.Select(list); err == nil {
			t.Errorf("%q gives %v", list, got)
		}
	}
}

func TestPinnedServersStayOnTheirCores(t *testing.T) {
	t.Parallel()
	allowed, err := AllowedCores()
	if err != nil {
		t.Skip(err)
	}
	last := allowed[len(allowed)-1:]
	c, err := Setup{Binary: harness.Binary(t), ServerCores: last}.Start(t.Context(), "--taps=1", "--bare")
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.Nodes[0].PID))
	if !strings.Contains(string(status), "Cpus_allowed_list:\t"+last.String()+"\n") {
		t.Errorf("%v\n%s", err, status)
	}
}

func TestAReceiptThatIsNotSealedSpoilsARun(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c, err := Setup{Binary: harness.Binary(t)}.Start(t.Context(), "--taps=1", "--epoch=1h")
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Run(t.Context(), Plan{Rate: 20, Duration: time.Second, History: true}); err != nil {
		t.Fatal(err)
	}
	if sealed, err := c.CheckSealed(t.Context()); !errors.Is(err, ErrUnsound) || !strings.Contains(err.Error(), "committed") {
		t.Errorf("%d sealed: %v", sealed, err)
	}
}

// The delays here are lower bounds, which a busy machine cannot break.
func TestADistantLinkWaitsForItsNetworkAndOutlivesAFrozenRack(t *testing.T) {
	longtest.Only(t)
	var report strings.Builder
	flags := slices.Concat(distance.UpFlags, []string{"--https", "--epoch=2s", "--samples=2"})
	setup := Setup{Binary: harness.Binary(t), Flags: flags, Distance: &distance.Options{Fault: distance.FrozenRack}}
	b, err := New(t.Context(), setup, 0, 3*time.Second, &report)
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	b.History = true
	c, err := b.Compare(t.Context(), b.Plan(50))
	if err != nil {
		t.Fatalf("%v\n%s", err, &report)
	}
	const leastTrip = 1900 * time.Microsecond // with its sync
	if retain, commit := c.Audited.Metrics.mean("gateway_retain_seconds"), c.Audited.Metrics.mean("tap_commit_seconds"); min(retain, commit) < leastTrip {
		t.Errorf("retaining took %v, and committing %v", retain, commit)
	}
	if c.Audited.Answered() != 1 || c.Sealed < c.Audited.Counts().Answered || c.Audit.Verdicts == 0 {
		t.Errorf("%v\n%s", c.Figures(), &report)
	}
}
