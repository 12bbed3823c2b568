package levels

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/checkout"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// An upgrading is a cluster of real processes, each of which runs this release or the next.
type upgrading struct {
	*harness.Cluster
	t          *testing.T
	this, next string            // the two programs
	runs       map[string]string // the program of each node that has been restarted
	failpoints string

	firstAccord string // a copy of accord.toml, with no amendment
}

// start runs a cluster on the first of two programs.
func start(t *testing.T, this, next string, flags ...string) *upgrading {
	c := &upgrading{Cluster: harness.New(t), t: t, this: this, next: next, runs: map[string]string{}, failpoints: t.TempDir()}
	c.Program = this
	c.Up(append(flags, "--taps=2", "--node-flag=tap=--linger=1s")...)
	c.firstAccord = site.Dir(c.desk()).Accord()
	return c
}

// nextLevel builds this source with the tag nextlevel.
func nextLevel(t *testing.T, flags ...string) string {
	program := filepath.Join(t.TempDir(), "tapseal")
	args := slices.Concat([]string{"build", "-C", checkout.Path("."), "-tags=nextlevel,faults", "-o", program}, flags)
	out, err := exec.Command("go", append(args, "./cmd/tapseal")...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}

// buildOf returns what a program says of itself.
func (c *upgrading) buildOf(program string) build.Info {
	return harness.Lines[build.Info](c.t, harness.RunProgram(c.t, program, "version", "--json").Stdout)[0]
}

// launch starts a node that has stopped, on its own folder.
func (c *upgrading) launch(name, program string) {
	c.runs[name] = program
	c.StartByHand(name, slices.Concat([]string{"env", "TAPSEAL_FAILPOINTS=" + c.failpoints, program}, c.Node(name).Argv[1:]))
}

// install gives some nodes another program, one at a time. It goes only by /readyz, as an orchestrator does.
func (c *upgrading) install(program string, names ...string) {
	for _, name := range names {
		c.Drain(name)
		c.launch(name, program)
		c.WaitReady(name)
		if strings.HasPrefix(name, "tap") {
			time.Sleep(2 * balancerPeriod) // The balancer must have seen it, before the other goes.
		}
	}
}

// crash kills a node, and starts it again with the program that it had.
func (c *upgrading) crash(name string) {
	c.Kill(name)
	c.launch(name, cmp.Or(c.runs[name], c.this))
	c.WaitReady(name)
}

// desk returns a party's own folder, with only the named keys.
func (c *upgrading) desk(keys ...string) string {
	from, to := site.Dir(c.Dir), site.Dir(c.t.TempDir())
	must(0, os.MkdirAll(filepath.Dir(to.Key("any")), 0o700))
	must(0, os.WriteFile(to.Accord(), must(os.ReadFile(from.Accord())), 0o600))
	for _, name := range keys {
		must(0, os.WriteFile(to.Key(name), must(os.ReadFile(from.Key(name))), 0o600))
	}
	return string(to)
}

// propose has the operator, with only its own keys and the later release, ask for that release's own level. It returns the proposal's file.
func (c *upgrading) propose(flags ...string) (string, harness.Result) {
	return c.proposeTerm(c.ownLevel(), flags...)
}

// ownLevel returns the later release's own level, as a line of the terms.
func (c *upgrading) ownLevel() string {
	return fmt.Sprint("level = ", slices.Max(c.buildOf(c.next).Levels))
}

// proposeTerm is like propose, for a line that sets level or tap_level.
func (c *upgrading) proposeTerm(line string, flags ...string) (string, harness.Result) {
	desk := c.desk("operator", "gateway-0")
	terms, proposal := filepath.Join(desk, "terms.toml"), filepath.Join(desk, "proposal")
	if got := harness.RunProgram(c.t, c.next, "accord", "terms", "--dir", desk, "--out", terms); got.Exit != 0 {
		c.t.Fatalf("%+v", got)
	}
	rest := regexp.MustCompile(`(?m)^`+strings.Fields(line)[0]+` = \d+$`).ReplaceAll(must(os.ReadFile(terms)), nil)
	must(0, os.WriteFile(terms, append([]byte(line+"\n"), rest...), 0o600))
	if !slices.ContainsFunc(flags, func(f string) bool { return strings.HasPrefix(f, "--in=") }) {
		flags = append(flags, "--in=6s")
	}
	return proposal, harness.RunProgram(c.t, c.next, append([]string{"accord", "propose", "--dir", desk, terms, "--out", proposal}, flags...)...)
}

// enact has the office sign a proposal, with only its own key.
func (c *upgrading) enact(proposal string, flags ...string) harness.Result {
	return harness.RunProgram(c.t, c.next, append([]string{"accord", "enact", "--dir", c.desk("office-0"), proposal, "--sign"}, flags...)...)
}

// wantRefusal fails the test unless a command has failed, and has named just the given nodes as unable to follow.
func (c *upgrading) wantRefusal(got harness.Result, names ...string) {
	c.t.Helper()
	_, reasons, _ := strings.Cut(got.Stderr, "every node could follow")
	for _, n := range c.Nodes() {
		if got.Exit != 2 || strings.Contains(reasons, n.Name) != slices.Contains(names, n.Name) {
			c.t.Fatalf("it should refuse, and name only %v: %+v", names, got)
		}
	}
}

// wantBuilds fails the test unless status gives each node the build of the program that it runs.
func (c *upgrading) wantBuilds() {
	c.t.Helper()
	type line struct {
		Name string
		build.Info
	}
	lines := harness.Lines[line](c.t, c.Run("status", "--json").Stdout)
	builds := map[string]string{c.this: c.buildOf(c.this).String(), c.next: c.buildOf(c.next).String()}
	for _, n := range c.Nodes("tap", "gateway", "vault", "replica", "office", "checker") {
		want := builds[cmp.Or(c.runs[n.Name], c.this)]
		if !slices.ContainsFunc(lines, func(l line) bool { return l.Name == n.Name && l.Info.String() == want }) {
			c.t.Errorf("status should give %s the build %s: %+v", n.Name, want, lines)
		}
	}
}

// shownSince waits for the console to show that a tap runs a program, and returns since when.
func (c *upgrading) shownSince(tap, program string) (since time.Time) {
	want := c.buildOf(program).String()
	harness.Eventually(c.t, "the console to show "+tap+"'s build", func() bool {
		var overview struct{ Links []console.Link }
		_, body := harness.Get(c.Console + "/api/v1/overview")
		_ = json.Unmarshal([]byte(body), &overview) // It may not have read the ledger yet.
		for _, l := range overview.Links {
			if l.Tap == tap && l.Build != nil && l.Build.String() == want {
				since = l.BuildSince
			}
		}
		return !since.IsZero()
	})
	return since
}

func (c *upgrading) hasLogged(name, text string) bool {
	return strings.Contains(string(must(os.ReadFile(c.Node(name).Log))), text)
}

func (c *upgrading) hasFile(name, file string) bool {
	_, err := os.Stat(filepath.Join(c.Node(name).Data, file))
	return err == nil
}

const (
	balancerPeriod   = 250 * time.Millisecond // between its checks of /health
	streamsPerSecond = 50
)

// startLoad begins streams at a fixed rate, through a balancer that repeats no request. The package of this release
// verifies each as it comes. stop fails the test if any did not arrive whole, and returns those that did.
func (c *upgrading) startLoad() (stop func() []harness.Answer) {
	id := must(config.LoadAccord(site.Dir(c.Dir).Accord())).ID().String()
	verifier := must(receipt.NewVerifier(c.t.Context(), receipt.Config{Console: c.Console, AccordID: id}))
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	var using atomic.Pointer[[]string]
	using.Store(&c.Links)
	running.Go(func() {
		for sleep.For(ctx, balancerPeriod) {
			up := slices.DeleteFunc(slices.Clone(c.Links), func(link string) bool {
				status, _ := harness.Get(link + "/health")
				return status != http.StatusOK
			})
			if len(up) > 0 {
				using.Store(&up)
			}
		}
	})
	var longestSync time.Duration
	running.Go(func() { longestSync = c.timeSyncs(ctx) })

	var mu sync.Mutex
	var whole []harness.Answer
	var failures []string
	connections := &http.Transport{DisableKeepAlives: true}
	ask := func(link string, i int) {
		var verified receipt.Exchange
		client := http.Client{Timeout: harness.Timeout}
		client.Transport = &receipt.Transport{Base: connections, Verifier: verifier, Verified: func(e *receipt.Exchange) { verified = *e }}
		body := harness.Request(fmt.Sprint("Question ", i), 10+i%20, true)
		response, err := client.Post(link+"/v1/chat/completions", "application/json", strings.NewReader(body))
		var answer harness.Answer
		if err == nil {
			answer = harness.ReadAnswer(body, response)
		}
		mu.Lock()
		defer mu.Unlock()
		if !answer.Whole() || verified.Receipt == "" {
			failures = append(failures, fmt.Sprintf("at %s, from %s: %v, status %d, %q", time.Now().Format("15:04:05.000"), link, err, answer.Status, answer.Response))
			return
		}
		whole = append(whole, harness.Answer{Request: verified.Request, Response: verified.Response, Receipt: verified.Receipt, Status: answer.Status})
	}
	running.Go(func() {
		for i, began := 0, time.Now(); sleep.For(ctx, time.Until(began.Add(time.Duration(i)*time.Second/streamsPerSecond))); i++ {
			up := *using.Load()
			running.Go(func() { ask(up[i%len(up)], i) })
		}
	})
	c.t.Cleanup(running.Wait)
	return func() []harness.Answer {
		cancel()
		running.Wait()
		c.t.Logf("the longest sync of a file beside the nodes' folders took %v", longestSync)
		if len(failures) > 0 {
			c.t.Errorf("%d of %d requests failed, the first %s", len(failures), len(failures)+len(whole), failures[0])
		}
		return whole
	}
}

// timeSyncs writes to the nodes' disk until ctx ends, and returns its longest sync. All the nodes share that disk, so a
// stall of over a second fails requests whatever they do. This tells such a run from a fault of theirs.
func (c *upgrading) timeSyncs(ctx context.Context) (longest time.Duration) {
	file := must(os.Create(filepath.Join(c.Dir, "probe")))
	defer file.Close()
	for sleep.For(ctx, 50*time.Millisecond) {
		began := time.Now()
		must(file.WriteString("."))
		must(0, file.Sync())
		longest = max(longest, time.Since(began))
	}
	return longest
}
