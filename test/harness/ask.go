package harness

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
)

// A Result is what a command printed, and its exit status.
type Result struct {
	Stdout, Stderr string
	Exit           int
}

// Run runs the tapseal command to its end. It may be called from any goroutine.
func Run(t testing.TB, args ...string) Result {
	return RunProgram(t, Binary(t), args...)
}

// RunProgram is like Run, for another build of the command.
func RunProgram(t testing.TB, program string, args ...string) Result {
	return run(t.Context(), t, program, args)
}

func run(ctx context.Context, t testing.TB, program string, args []string) Result {
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, Timeout
	runtime.LockOSThread() // the command dies with this thread, even if the test is killed
	defer runtime.UnlockOSThread()
	cmd.SysProcAttr = cluster.ChildAttributes()
	if err := cmd.Run(); cmd.ProcessState == nil {
		return Result{Stderr: err.Error(), Exit: -1}
	}
	if report := crash.Find(stderr.Bytes()); report != nil {
		t.Errorf("tapseal %s:\n%s", args[0], report)
	}
	return Result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// Run runs a tapseal command with the cluster's --dir, whatever its exit status.
func (c *Cluster) Run(args ...string) Result {
	return RunProgram(c.t, cmp.Or(c.Program, Binary(c.t)), append(slices.Clip(args), "--dir", c.Dir)...)
}

// Must is Run for a command that must succeed. It returns the output.
func (c *Cluster) Must(args ...string) string {
	c.t.Helper()
	return succeeded(c.t, args, c.Run(args...))
}

// Must runs a tapseal command that must succeed, and returns its output.
func Must(t testing.TB, args ...string) string {
	t.Helper()
	return succeeded(t, args, Run(t, args...))
}

func succeeded(t testing.TB, args []string, result Result) string {
	t.Helper()
	if result.Exit != 0 {
		t.Fatalf("tapseal %s: exit status %d\n%s%s", strings.Join(args, " "), result.Exit, result.Stdout, result.Stderr)
	}
	return result.Stdout
}

// Lines decodes the output of a command that was given --json.
func Lines[Row any](t testing.TB, output string) []Row {
	t.Helper()
	var rows []Row
	for line := range strings.Lines(output) {
		var row Row
		if err := json.Unmarshal([]byte(line), &row); err != nil {
			t.Fatalf("%v in %q", err, line)
		}
		rows = append(rows, row)
	}
	return rows
}

// ask runs a command with --json, and retries until it succeeds. The ledger may not answer during a fault.
func ask[Row any](c *Cluster, args ...string) []Row {
	c.t.Helper()
	var result Result
	Eventually(c.t, "an answer to tapseal "+args[0], func() bool {
		result = c.Run(append(args, "--json")...)
		if result.Exit != 0 {
			c.t.Log(result.Stderr)
		}
		return result.Exit == 0
	})
	return Lines[Row](c.t, result.Stdout)
}

// An Epoch is a line of "tapseal epochs".
type Epoch struct {
	Epoch, Exchanges, Bytes     int
	Root, State                 string
	Challenges, Match, Mismatch int
	RevealMissed                int `json:"reveal_missed"`
}

// A Challenge is a line of "tapseal challenges".
type Challenge struct {
	Epoch, Index        int
	By, Verdict, Reason string
	Votes               map[string]string
}

// A Finding is a line of "tapseal findings".
type Finding struct{ Kind, Cause, Subject, Detail string }

// A Standing is what "tapseal standing" prints.
type Standing struct {
	Standing, Because string
	Claims            struct {
		Answers struct {
			State, Because  string
			Requests, Bytes int
			BadRequests     int     `json:"bad_requests"`
			BadBytes        int     `json:"bad_bytes"`
			BadShare        float64 `json:"bad_share"`
			Through         int     `json:"through_epoch"`
		}
		Coverage struct {
			State, Because    string
			UnrecordedSeconds float64 `json:"unrecorded_seconds"`
		}
		Compute struct {
			State       string
			Unexplained float64
		}
		Channels struct {
			State string
			Bits  float64
		}
	}
}

// Standing returns the operator's standing.
func (c *Cluster) Standing(flags ...string) Standing {
	c.t.Helper()
	return ask[Standing](c, append([]string{"standing"}, flags...)...)[0]
}

// Epochs returns the published epochs.
func (c *Cluster) Epochs(flags ...string) []Epoch {
	c.t.Helper()
	return ask[Epoch](c, append([]string{"epochs"}, flags...)...)
}

// Challenges returns an epoch's challenges.
func (c *Cluster) Challenges(epoch int) []Challenge {
	c.t.Helper()
	return ask[Challenge](c, "challenges", fmt.Sprint("--epoch=", epoch))
}

// Findings returns every finding so far.
func (c *Cluster) Findings() []Finding {
	c.t.Helper()
	return ask[Finding](c, "findings")
}

// WaitClosed waits until epochs 1 to n are closed, and returns them.
func (c *Cluster) WaitClosed(n int) []Epoch {
	c.t.Helper()
	var epochs []Epoch
	Eventually(c.t, fmt.Sprintf("epochs 1 to %d to close", n), func() bool {
		epochs = c.Epochs()
		return len(epochs) >= n && !slices.ContainsFunc(epochs[:n], func(e Epoch) bool { return e.State != "closed" })
	})
	return epochs[:n]
}

// Settle waits until everything released so far has been sealed and judged, and
// returns the sums over all epochs, with Epoch the last of them.
func (c *Cluster) Settle() Epoch {
	c.t.Helper()
	// Of the epochs after the last published one, the first may already be sealed, and the second's cut may
	// already have been taken. Only by the third is everything that was released sure to be included.
	var sum Epoch
	for _, e := range c.WaitClosed(len(c.Epochs()) + 3) {
		sum.Epoch = e.Epoch
		sum.Exchanges += e.Exchanges
		sum.Bytes += e.Bytes
		sum.Challenges += e.Challenges
		sum.Match += e.Match
		sum.Mismatch += e.Mismatch
		sum.RevealMissed += e.RevealMissed
	}
	return sum
}

// WantClean settles, and fails the test unless there were challenges and all matched.
func (c *Cluster) WantClean() Epoch {
	c.t.Helper()
	sum := c.Settle()
	if sum.Challenges == 0 || sum.Match != sum.Challenges {
		c.t.Errorf("an honest operator got %d matches, %d mismatches and %d missed reveals in %d challenges",
			sum.Match, sum.Mismatch, sum.RevealMissed, sum.Challenges)
	}
	return sum
}

// WantSealed fails the test unless every answer's receipt is in a published epoch.
func (c *Cluster) WantSealed(answers ...Answer) {
	c.t.Helper()
	history := c.History(answers...)
	if got := c.Receipts(history); got["sealed"] != len(answers) {
		c.t.Errorf("receipts: %v, want %d sealed", got, len(answers))
		c.check(os.Rename(history, filepath.Join(c.Dir, "logs", "history.jsonl"))) // The logs are kept.
	}
}

// Receipts runs "tapseal receipt verify" on a history, and counts each status.
func (c *Cluster) Receipts(history string) map[string]int {
	c.t.Helper()
	result := c.Run("receipt", "verify", "--json", history)
	if result.Exit != 0 && result.Exit != 1 {
		c.t.Fatalf("tapseal receipt verify: %s", result.Stderr)
	}
	counts := map[string]int{}
	for _, row := range Lines[struct{ Status string }](c.t, result.Stdout) {
		counts[row.Status]++
	}
	return counts
}

// As returns an identity with the named node's key, so that the test can call other nodes as that node.
func (c *Cluster) As(name string) *node.Self {
	c.t.Helper()
	self, err := site.Dir(c.Dir).As(name)
	c.check(err)
	c.t.Cleanup(self.Close)
	return self
}

// Metric reads a node's metric, whose name is given without the prefix "tapseal_". It returns 0 if the node
// does not answer, or has not registered the metric yet. If no node ever had the metric, the test fails at
// its end, because a wait for a misspelt metric to be 0 would otherwise pass.
func (c *Cluster) Metric(node, name string) float64 {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get(c.Node(node).Monitor + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	c.metrics.LoadOrStore(name, false)
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if text, ok := strings.CutPrefix(strings.TrimPrefix(lines.Text(), "tapseal_"), name+" "); ok {
			c.metrics.Store(name, true)
			value, _ := strconv.ParseFloat(text, 64)
			return value
		}
	}
	return 0
}

// WaitRepaired waits until a vault has completed a round of repair that began after this call, and has no
// shards left to repair.
func (c *Cluster) WaitRepaired(vault string) {
	c.t.Helper()
	rounds := c.Metric(vault, "vault_repair_rounds_total") // the next may have begun before this call
	Eventually(c.t, "the repair of "+vault, func() bool {
		return c.Metric(vault, "vault_repair_rounds_total") >= rounds+2 && c.Metric(vault, "vault_repair_backlog") == 0
	})
}
