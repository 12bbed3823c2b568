package console

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// fetch decodes what the API has at a path.
func fetch[T any](t *testing.T, c *harness.Cluster, format string, args ...any) (value T) {
	t.Helper()
	must(0, json.Unmarshal(get(t, c.Console+"/api/v1"+fmt.Sprintf(format, args...), token), &value))
	return value
}

// startCheating starts a cluster that has mismatches and dissents, and no traffic but the test's. However busy the
// machine is, every sample is revealed and gets three votes.
func startCheating(t *testing.T) *harness.Cluster {
	return harness.Start(t, "--taps=2", "--vaults=3", "--deadline=10m", "--policy=grace=1h", "--policy=probe=1000h",
		"--cheat=other-model=0.9", "--cheat=lying-checker", "--node-flag=office-0=--token="+token)
}

// amendLater enacts an amendment that applies long after any test has ended.
func amendLater(t *testing.T, c *harness.Cluster) {
	dir := t.TempDir()
	current, edited, proposal := filepath.Join(dir, "current.toml"), filepath.Join(dir, "edited.toml"), filepath.Join(dir, "proposal")
	c.Must("accord", "terms", "--out", current)
	terms := must(accord.LoadTerms(current))
	terms.Policy.Samples, terms.Policy.RestartBudget = 2*terms.Policy.Samples, 5
	must(0, accord.Save(edited, terms))
	c.Must("accord", "propose", edited, "--from=100000", "--out", proposal)
	c.Must("accord", "enact", proposal, "--sign")
	harness.Eventually(t, "the console to show the amendment", func() bool {
		return fetch[struct{ Amendments int }](t, c, "/accord").Amendments == 1
	})
}

// worstEpoch waits for the verdicts on all the traffic so far, and returns the epoch that has the most mismatches.
func worstEpoch(c *harness.Cluster) harness.Epoch {
	return slices.MaxFunc(c.WaitClosed(c.Settle().Epoch), func(a, b harness.Epoch) int { return a.Mismatch - b.Mismatch })
}

// Each link here carries one model, and there are no probes. So the test knows the model of every challenge,
// without asking the office.
func TestAnInspectorLooksThingsUpWithoutATerminal(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := startCheating(t)
	models, requests := map[string]string{"tap-0": "nano", "tap-1": "small"}, map[string]int{"tap-0": 7, "tap-1": 4}
	for i, tap := range []string{"tap-0", "tap-1"} {
		for n := range requests[tap] {
			body := strings.Replace(harness.Request(fmt.Sprint("Question ", n), 30, false), "nano", models[tap], 1)
			harness.Eventually(t, "an answer from "+tap, func() bool {
				answer := harness.Post(c.Links[i], body)
				return answer.Whole()
			})
		}
	}
	bad := worstEpoch(c)
	epochs := c.Epochs()

	t.Run("links and models", func(t *testing.T) {
		for _, e := range epochs {
			for i := range e.Challenges {
				var ch challenge
				harness.Eventually(t, "the console to have all three votes", func() bool {
					ch = fetch[challenge](t, c, "/epochs/%d/challenges/%d", e.Epoch, i)
					return len(ch.Votes) == wire.Checkers
				})
				if ch.Model != models[ch.Tap] || !ch.After.Before(ch.Before) {
					t.Errorf("a challenge is shown as %+v", ch)
				}
			}
		}
	})

	t.Run("downloads", func(t *testing.T) {
		amendLater(t, c)
		for path, want := range map[string]string{
			fmt.Sprint("/downloads/epochs/", bad.Epoch):                       "1 VIOLATION",
			fmt.Sprint("/downloads/findings/dissented/checker-2/", bad.Epoch): "0 FINDING",
		} {
			if got := followInstructions(t, get(t, c.Console+path, token)); got != want {
				t.Errorf("%s gives %q, want %q", path, got, want)
			}
		}
	})
}

type challenge struct {
	Tap, Model string
	Votes      []any
	After      time.Time `json:"recorded_after"`
	Before     time.Time `json:"recorded_before"`
}

// followInstructions unpacks a download, and runs the commands of its README.txt on nothing but its files. It returns the
// last command's exit status and first word.
func followInstructions(t *testing.T, download []byte) string {
	dir := t.TempDir()
	must(0, os.CopyFS(dir, must(zip.NewReader(bytes.NewReader(download), int64(len(download))))))
	readme := string(must(os.ReadFile(filepath.Join(dir, "README.txt"))))
	var results []harness.Result
	for _, command := range regexp.MustCompile(`(?m)^ +tapseal (.*)`).FindAllStringSubmatch(readme, -1) {
		args := strings.Fields(command[1])
		for i, arg := range args {
			if filepath.Ext(arg) != "" {
				args[i] = filepath.Join(dir, arg)
			}
		}
		results = append(results, harness.Run(t, args...))
	}
	identity := regexp.MustCompile(`[0-9a-f]{64}`).FindString(readme)
	if len(results) != 2 || identity == "" || !strings.Contains(results[0].Stdout, identity) {
		t.Fatalf("the instructions gave %+v:\n%s", results, readme)
	}
	if len(must(config.LoadAccord(filepath.Join(dir, "accord.toml"))).Amendments()) != 1 {
		t.Error("the download's accord lacks the amendment")
	}
	word, _, _ := strings.Cut(results[1].Stdout, ":")
	return fmt.Sprint(results[1].Exit, " ", word)
}
