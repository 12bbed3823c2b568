package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestASearchEndsJustBelowTheHighestRate(t *testing.T) {
	for _, highest := range []float64{90, 9_999, 10_000, 43_210} {
		got, err := search(10_000, resolution, func(rate float64) (bool, error) { return rate <= highest, nil })
		if err != nil || got > highest || got*resolution < highest {
			t.Errorf("found %g for %g: %v", got, highest, err)
		}
	}
	if _, err := search(10_000, resolution, func(float64) (bool, error) { return false, nil }); !errors.Is(err, ErrUnsound) {
		t.Errorf("with nothing sustained: %v", err)
	}
}

func TestOnlyAnHonestClusterGetsAFigure(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, cheats := range [][]string{nil, {"--cheat=other-model"}} {
		var report strings.Builder
		flags := append([]string{"--taps=1", "--epoch=2s", "--samples=10"}, cheats...)
		b, err := New(t.Context(), Setup{Binary: harness.Binary(t), Flags: flags}, 0, time.Second, &report)
		if err != nil {
			t.Fatal(err)
		}
		c, err := b.Report(t.Context(), 20)
		honest := cheats == nil
		if errors.Is(err, ErrUnsound) == honest || strings.HasSuffix(report.String(), "of CPU per audited request\n") != honest {
			t.Errorf("with %v: %v\n%s", cheats, err, &report)
		}
		if err == nil && (len(c.Audited.Host.Floor) == 0 || len(c.Bare.Host.Floor) == 0) {
			t.Errorf("a trial has no floor:\n%s", &report)
		}
		if err == nil && (c.Audited.Stored < c.Audited.Bytes().New/4 || c.Bare.Stored != 0) {
			t.Errorf("the vaults stored %d bytes of %+v", c.Audited.Stored, c.Audited.Bytes())
		}
		if honest { // and then only while all of it runs
			vault := b.Audited.Nodes[slices.IndexFunc(b.Audited.Nodes, func(n cluster.Node) bool { return n.Role == "vault" })]
			syscall.Kill(vault.PID, syscall.SIGKILL)
			if _, err := b.Report(t.Context(), 20); !errors.Is(err, ErrUnsound) || !strings.Contains(err.Error(), vault.Name) {
				t.Errorf("without %s: %v", vault.Name, err)
			}
		}
		b.Close()
	}
}

func TestAnInterruptedTrialMeasuresStreamsThatAreStillOpen(t *testing.T) {
	t.Parallel()
	c, err := Setup{Binary: harness.Binary(t)}.Start(t.Context(), "--taps=1", "--bare", "--pace=2")
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	trial, err := c.Run(t.Context(), Plan{Rate: 20, Duration: 4 * time.Second, Pace: 2, Interrupt: true})
	if err != nil {
		t.Fatal(err)
	}
	if trial.Answered() != 1 || trial.P99().Gap < 400*time.Millisecond {
		t.Error(trial)
	}
}

func TestTheAuditIsAwaitedToTheEndOfTheTrial(t *testing.T) {
	closed, drawn := Epoch{State: "closed", Exchanges: 500, Challenges: 5, Match: 5}, Epoch{State: "drawn"}
	j := auditProgress{answered: 100} // which earlier trials' warm-ups alone exceed
	for _, epochs := range [][]Epoch{{closed}, {closed, closed}, {closed, closed, drawn}, {closed, drawn, closed}} {
		if done, err := j.see(epochs); done || err != nil {
			t.Fatalf("%v: %v, %v", epochs, done, err)
		}
	}
	if done, err := j.see([]Epoch{closed, closed, closed, drawn}); !done || err != nil || j.Audit != (Audit{true, 15}) {
		t.Errorf("%v, %v, %v", done, err, j.Audit)
	}
}

// trial returns one of 100 requests, of which those that were answered took that long.
func trial(t *testing.T, answered int64, took time.Duration) *Trial {
	h := hdr.NewPacked(1, time.Hour.Microseconds(), 3)
	h.RecordValue(took.Microseconds())
	encoded, _ := h.Encode()
	group := &load.GroupResult{Counts: load.Counts{Sent: 100, Answered: answered}}
	if err := json.Unmarshal(fmt.Appendf(nil, `{"hdr":%q}`, encoded), &group.Total); err != nil {
		t.Fatal(err)
	}
	return &Trial{Result: &load.Result{Groups: map[load.Group]*load.GroupResult{load.Ordinary: group}}, Ordinary: group}
}

func TestABadBaselineExcusesNothing(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		audited, bare *Trial
		sustained     bool
	}{
		"little is added":       {trial(t, 100, 30*ms), trial(t, 100, 10*ms), true},
		"too much is added":     {trial(t, 100, 40*ms), trial(t, 100, 10*ms), false},
		"a request is lost":     {trial(t, 99, 30*ms), trial(t, 100, 10*ms), false},
		"both are queueing":     {trial(t, 100, 900*ms), trial(t, 100, 900*ms), false},
		"the bare server fails": {trial(t, 100, 90*ms), trial(t, 50, 90*ms), false},
	} {
		both := Comparison{Audited: c.audited, Bare: c.bare, Audit: Audit{KeptUp: true}}
		if got := both.Sustained(); got != c.sustained {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestTheAuditsOwnCoresLeaveOutTheBareServerAndTheGenerators(t *testing.T) {
	plan := Plan{Duration: 10 * time.Second}
	c := Comparison{
		Audited: &Trial{Plan: plan, CPU: map[string]time.Duration{"tap": 30 * time.Second, "vault": 20 * time.Second, "load": time.Minute}},
		Bare:    &Trial{Plan: plan, CPU: map[string]time.Duration{"tap": 10 * time.Second, "load": time.Second}},
	}
	if got := c.OwnCores(); got != 4 {
		t.Errorf("%v cores", got)
	}
}

func TestAnswersThatCameTooLateDoNotLowerTheCost(t *testing.T) {
	overloaded := trial(t, 100, time.Second)
	overloaded.Ordinary.Completed, overloaded.CPU = 50, map[string]time.Duration{"tap": 50 * time.Millisecond}
	if got := overloaded.Cost(); got != 1000 {
		t.Errorf("%v µs", got)
	}
}

func TestOneNoisyBareTrialExcusesNothing(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		audited   time.Duration
		bare      []time.Duration // all the trials that may be run
		sustained bool
	}{
		"the first was noisy": {80 * ms, []time.Duration{70 * ms, 5 * ms}, false},
		"both agree":          {80 * ms, []time.Duration{70 * ms, 75 * ms}, true},
		"none is needed":      {20 * ms, []time.Duration{70 * ms}, true},
		"it would not help":   {80 * ms, []time.Duration{5 * ms}, false},
	} {
		audited := trial(t, 100, c.audited)
		bare, _ := audited.baseline(func() (*Trial, error) {
			took := c.bare[0]
			c.bare = c.bare[1:]
			return trial(t, 100, took), nil
		})
		if got := audited.near(bare); got != c.sustained {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAnAuditWhoseSealsComeLateDoesNotKeepUp(t *testing.T) {
	closed := Epoch{State: "closed", Exchanges: 500, Challenges: 5, Match: 5}
	for published, keptUp := range map[int]bool{12: true, 7: false} { // in all, after a trial as long as ten epochs
		j := auditProgress{due: 2 + 10}
		j.see(slices.Repeat([]Epoch{closed}, published))
		if j.KeptUp != keptUp {
			t.Errorf("with %d epochs published: %v", published, j.Audit)
		}
	}
}

func TestEachGroupMustMeetItsOwnLimit(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		group     load.Group
		audited   *Trial
		sustained bool
	}{
		"agents are quick":             {load.Agents, trial(t, 100, 30*ms), true},
		"agents are slow":              {load.Agents, trial(t, 100, 40*ms), false},
		"an agent's call is lost":      {load.Agents, trial(t, 99, 30*ms), false},
		"huge calls may take longer":   {load.Huge, trial(t, 100, 80*ms), true},
		"but not too long":             {load.Huge, trial(t, 100, 90*ms), false},
		"unruly clients have no limit": {load.Unruly, trial(t, 50, 900*ms), true},
	} {
		audited, bare := trial(t, 100, 20*ms), trial(t, 100, 10*ms)
		audited.Groups[c.group], bare.Groups[c.group] = c.audited.Ordinary, bare.Ordinary
		if got := audited.near(bare); got != c.sustained {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestPruningDoesNotLowerWhatWasStored(t *testing.T) {
	dir := t.TempDir()
	write := func(name string, size int) {
		if err := os.WriteFile(filepath.Join(dir, name), make([]byte, size), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write("old", 5000)
	write("active", 100)
	g := newGrowth([]string{dir})
	write("active", 900) // with room reserved
	g.look()
	write("active", 400)
	write("index", 20)
	g.look()
	os.Remove(filepath.Join(dir, "old"))
	os.Remove(filepath.Join(dir, "active"))
	g.look()
	if g.bytes != 320 {
		t.Errorf("%d bytes", g.bytes)
	}
}

func TestAProxyIsMeasuredInPlaceOfTheAudit(t *testing.T) {
	longtest.Only(t)
	for name := range proxies {
		t.Run(name, func(t *testing.T) {
			if _, err := exec.LookPath(name); err != nil {
				t.Skip(err)
			}
			var report strings.Builder
			setup := Setup{Binary: harness.Binary(t), Flags: []string{"--https", "--taps=2"}, Proxy: name}
			b, err := New(t.Context(), setup, 0, 2*time.Second, &report)
			if err != nil {
				t.Fatal(err)
			}
			defer b.Close()
			b.Agents = 0.5
			c, err := b.Compare(t.Context(), b.Plan(100))
			if err != nil || !c.Audited.answeredEnough() || len(c.Audited.judged()) != 2 || c.Audited.CPU[name] == 0 {
				t.Errorf("%v\n%s", err, &report)
			}
		})
	}
}
