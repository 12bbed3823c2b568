package levels

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

var firstSeed = flag.Uint64("seed", 0, "The seed of the first order of the parties (default: a new one).")

// inSomeOrders runs a test once, or three times among the long tests, each with a seed of its own.
func inSomeOrders(t *testing.T, test func(*testing.T, *rand.Rand)) {
	seed := cmp.Or(*firstSeed, 1+rand.Uint64N(1e6))
	for i := range longtest.Pick[uint64](1, 3) {
		t.Run(fmt.Sprint("seed ", seed+i), func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed+i, 0))) })
	}
}

var underLoad = []string{"--vaults=5", "--pace=100", "--epoch=2s"}

func TestPartiesUpgradeInAnyOrderGoBackAndRaiseTheLevelWithNoFailedRequest(t *testing.T) {
	this, next := harness.Binary(t), nextLevel(t)
	inSomeOrders(t, func(t *testing.T, random *rand.Rand) {
		c := start(t, this, next, underLoad...)
		stop := c.startLoad()
		lateTap, lateChecker := fmt.Sprint("tap-", random.IntN(2)), fmt.Sprint("checker-", random.IntN(3))
		c.stage(random, "upgraded", next, lateTap, lateChecker)
		proposal, _ := c.propose() // The operator is told nothing of checkers.
		c.wantRefusal(c.enact(proposal), lateChecker)
		c.install(next, lateTap, lateChecker)
		upgraded := c.shownSince(lateTap, next)

		c.stage(random, "rolled back", this)
		rolledBack := c.shownSince(lateTap, this)
		if c.hasFile("office-0", "accepted-text.state") || c.hasFile("replica-0", "format-8") || c.hasSeenNewCall() {
			t.Error("the later release used its own level before it was raised")
		}
		c.stage(random, "upgraded again", next, lateTap)

		// The level rises with one tap still on the earlier release, and the office dies halfway through converting its file.
		must(0, os.WriteFile(filepath.Join(c.failpoints, "convert"), nil, 0o600))
		c.raise()
		c.crash(someReplica(random))
		harness.Eventually(t, "the office to convert its file", func() bool {
			return len(must(filepath.Glob(filepath.Join(c.failpoints, "convert.*")))) > 0
		})
		if !c.hasFile("office-0", "accepted.state") || !c.hasFile("office-0", "accepted-text.state") {
			t.Error("the office is not halfway")
		}
		c.crash("office-0")
		c.crash(someReplica(random))
		c.install(this, lateTap) // It can restart on the earlier release, too.
		c.WaitClosed(len(c.Epochs()) + 1)
		c.wantNoHarm(stop())
		c.wantNextLevelInUse()
		if since := c.shownSince(lateTap, this); !since.Equal(rolledBack) || !since.After(upgraded) || time.Since(upgraded) > time.Hour {
			t.Errorf("the console dates the tap's upgrade %v, and its return %v, and after a restart %v", upgraded, rolledBack, since)
		}
	})
}

// The taps' level has not risen, so one tap keeps the last release to the end.
func TestTheLastReleaseUpgradesToThisSourceAndGoesBack(t *testing.T) {
	last := os.Getenv("TAPSEAL_UPGRADE_FROM")
	if last == "" && os.Getenv("CI") == "" {
		t.Skip("set TAPSEAL_UPGRADE_FROM to a plain build of ./cmd/tapseal at the last release, as .ci/run does")
	}
	this := harness.Binary(t)
	inSomeOrders(t, func(t *testing.T, random *rand.Rand) {
		c := start(t, last, this, underLoad...)
		stop := c.startLoad()
		lateTap := fmt.Sprint("tap-", random.IntN(2))
		c.stage(random, "upgraded", this)
		c.stage(random, "rolled back", last)
		c.stage(random, "upgraded again", this, lateTap)
		if !c.buildOf(last).Levels.Has(build.Newest) {
			c.raise()
			c.crash(someReplica(random))
			c.waitLevel(float64(build.Newest))
			c.crash("office-0")
			c.crash(someReplica(random))
			c.install(last, lateTap)
			c.WaitClosed(len(c.Epochs()) + 1)
		}
		c.wantNoHarm(stop())
	})
}

func someReplica(random *rand.Rand) string { return fmt.Sprint("replica-", random.IntN(4)) }

// stage installs a program party by party, in a new order. A replica is killed somewhere in the middle.
func (c *upgrading) stage(random *rand.Rand, what, program string, except ...string) {
	var operator []string
	for _, n := range c.Nodes("gateway", "vault") {
		operator = append(operator, n.Name)
	}
	parties := [][]string{operator}
	for _, n := range c.Nodes("tap", "replica", "office") {
		parties = append(parties, []string{n.Name})
	}
	for i := range c.Nodes("checker") {
		parties = append(parties, []string{fmt.Sprint("checker-", i), fmt.Sprint("replayer-", i)})
	}
	random.Shuffle(len(parties), func(i, j int) { parties[i], parties[j] = parties[j], parties[i] })
	names := slices.DeleteFunc(slices.Concat(parties...), func(name string) bool { return slices.Contains(except, name) })
	middle, killed, began := 1+random.IntN(len(names)-1), someReplica(random), time.Now()
	c.install(program, names[:middle]...)
	c.crash(killed)
	c.install(program, names[middle:]...)
	c.wantBuilds()
	c.t.Logf("%s in %.0f s: %v, a crash of %s, %v", what, time.Since(began).Seconds(), names[:middle], killed, names[middle:])
}

// raise has the parties agree on the later release's level, and use its commands from then on.
func (c *upgrading) raise() { c.raiseTerm(c.ownLevel()) }

// raiseTerm is like raise, for a line that sets level or tap_level.
func (c *upgrading) raiseTerm(line string, flags ...string) {
	proposal, got := c.proposeTerm(line, flags...)
	if got.Exit == 0 {
		got = c.enact(proposal)
	}
	if got.Exit != 0 {
		c.t.Fatalf("the level was not raised: %+v", got)
	}
	c.Program = c.next
}

// wantNoHarm checks the audit, and has the earlier release's command verify each answer's receipt.
func (c *upgrading) wantNoHarm(answers []harness.Answer) {
	sum := c.WantClean()
	c.t.Logf("%d answers, %d challenges in %d epochs", len(answers), sum.Challenges, sum.Epoch)
	for _, finding := range c.Findings() {
		if finding.Kind != "outage" || !strings.HasPrefix(finding.Subject, "tap-") {
			c.t.Errorf("finding: %v", finding)
		}
	}
	if coverage := c.Standing().Claims.Coverage; coverage.State != "holds" {
		c.t.Errorf("coverage is %s: %s", coverage.State, coverage.Because)
	}
	got := harness.RunProgram(c.t, c.this, "receipt", "verify", "--json", "--console", c.Console, "--accord", c.firstAccord, c.History(answers...))
	if sealed := strings.Count(got.Stdout, `"status":"sealed"`); got.Exit != 0 || sealed != len(answers) {
		c.t.Errorf("through the console, %d of %d receipts are sealed: %s", sealed, len(answers), got.Stderr)
	}
	if slices.ContainsFunc(c.buildOf(c.this).Levels, c.buildOf(c.next).Levels.Has) { // It can still call the replicas.
		c.Program = c.this
		c.WantSealed(answers...)
	}
	c.Program = c.next
}

func (c *upgrading) hasSeenNewCall() bool {
	return slices.ContainsFunc(c.Nodes("replica"), func(n cluster.Node) bool { return c.hasLogged(n.Name, "the call of level 3") })
}

// wantNextLevelInUse checks that each of the three changes is in use, and that evidence of both levels verifies.
func (c *upgrading) wantNextLevelInUse() {
	if !c.hasSeenNewCall() {
		c.t.Error("no checker made the new call")
	}
	if c.hasFile("office-0", "accepted.state") {
		c.t.Error("the office's file was not converted")
	}
	c.Must("accord", "fetch")
	epochs := slices.DeleteFunc(c.Epochs(), func(e harness.Epoch) bool { return e.State != "closed" || e.Challenges == 0 })
	for _, e := range []harness.Epoch{epochs[0], epochs[len(epochs)-1]} {
		bundle := filepath.Join(c.t.TempDir(), "bundle")
		c.Must("export", "--epoch", fmt.Sprint(e.Epoch), "--out", bundle)
		if named := bytes.Contains(must(os.ReadFile(bundle)), binary.BigEndian.AppendUint64(nil, 1<<63|uint64(e.Epoch))); named != (e != epochs[0]) {
			c.t.Errorf("the votes of epoch %d have the new form: %t", e.Epoch, named)
		}
		verify := []string{"verify", "--accord", site.Dir(c.Dir).Accord(), bundle}
		if got := harness.RunProgram(c.t, c.next, verify...); got.Exit != 0 {
			c.t.Errorf("epoch %d: %+v", e.Epoch, got)
		}
		// The earlier release must not call sound evidence unsound.
		if got := harness.RunProgram(c.t, c.this, verify...); got.Exit != 2 || !strings.Contains(got.Stderr, installAdvice) {
			c.t.Errorf("epoch %d, by the earlier release: %+v", e.Epoch, got)
		}
	}
}

const installAdvice = "the accord has level 3, and release " + build.Release + " speaks only 1,2"

func TestNodesThatCannotFollowAreNamedAndStopIfTheLevelIsRaisedAnyway(t *testing.T) {
	longtest.Only(t)
	c := start(t, harness.Binary(t), nextLevel(t), "--vaults=5")
	late := []string{"vault-1", "replica-2", "checker-1", "replayer-2", "office-0", "tap-1"}
	for _, n := range c.Nodes() {
		if !slices.Contains(late, n.Name) {
			c.install(c.next, n.Name)
		}
	}
	c.Stop("gateway-1")
	_, got := c.propose()
	c.wantRefusal(got, "gateway-1", "vault-1", "replica-2", "office-0")
	proposal, _ := c.propose("--force")
	c.wantRefusal(c.enact(proposal), "replica-2", "checker-1", "checker-2", "office-0")
	c.launch("gateway-1", c.next)

	stale := c.desk("office-0")
	proposal, _ = c.propose("--force")
	if got := c.enact(proposal, "--force"); got.Exit != 0 {
		t.Fatalf("%+v", got)
	}
	for _, name := range late[:5] {
		harness.Eventually(t, name+" to stop", func() bool { return c.hasLogged(name, installAdvice) && !harness.Running(c.Node(name).PID) })
		c.launch(name, c.next)
	}
	if got := harness.Run(t, "standing", "--dir", stale); got.Exit != 2 || got.Stdout != "" || !strings.Contains(got.Stderr, installAdvice) {
		t.Errorf("the earlier release's command should say only that it is too old: %+v", got)
	}
	c.Program = c.next
	c.WaitReady(late...)
	harness.Eventually(t, "level 3", func() bool { return c.Metric("checker-1", "level") == 3 })
	answers := c.Chat(20)
	c.WantClean()
	c.WantSealed(answers...)

	// There is no way back, even for a node that has lost its copy of the amendment.
	c.Stop("vault-0")
	must(0, os.Remove(filepath.Join(c.Node("vault-0").Data, "amended.toml")))
	c.launch("vault-0", c.this)
	harness.Eventually(t, "vault-0 to refuse its folder", func() bool { return c.hasLogged("vault-0", "is a data folder of level 3") })
}

func TestNodesThatShareNoLevelRefuseEachOtherAndSaySo(t *testing.T) {
	longtest.Only(t)
	path := must(filepath.Abs("../../core/rpc/tls.go"))
	skipped := harness.BinaryWith(t, map[string]string{
		path: longtest.Changed(t, path, "build.This.String()", `build.Info{Version: "0.5.0", Commit: "x", Levels: build.Levels{3, 4}, TapLevels: build.Levels{1}}.String()`),
	})
	c := harness.Start(t, "--vaults=5")
	c.Drain("vault-0")
	c.StartByHand("vault-0", append([]string{skipped}, c.Node("vault-0").Argv[1:]...))
	harness.Eventually(t, "the gateway to complain", func() bool {
		return strings.Contains(string(must(os.ReadFile(c.Node("gateway-0").Log))), `upgrade the older of the two","node":"gateway-0","peer":"vault-0"`)
	})
	harness.Eventually(t, "status to name the incompatible vault, and no other", func() bool {
		result := c.Run("status", "--json")
		lines := slices.DeleteFunc(harness.Lines[health.Line](t, result.Stdout), func(l health.Line) bool { return l.State != health.Incompatible })
		return result.Exit == 1 && len(lines) == 1 && lines[0].Name == "vault-0" && strings.Contains(lines[0].Detail, "it speaks level 3,4")
	})
}
