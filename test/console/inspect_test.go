package console

import (
	"archive/zip"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/tapseal/tapseal/audit"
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
		return len(fetch[struct{ Amendments []any }](t, c, "/terms").Amendments) == 1
	})
}

// worstEpoch waits for the verdicts on all the traffic so far, and returns the epoch that has the most mismatches.
func worstEpoch(c *harness.Cluster) harness.Epoch {
	return slices.MaxFunc(c.WaitClosed(c.Settle().Epoch), func(a, b harness.Epoch) int { return a.Mismatch - b.Mismatch })
}

// Each link here carries one model, and there are no probes. So the test knows each link's traffic, and the model of
// every challenge, without asking the office.
func TestAnInspectorLooksThingsUpWithoutATerminal(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := startCheating(t)
	models, requests := map[string]string{"tap-0": "nano", "tap-1": "small"}, map[string]int{"tap-0": 7, "tap-1": 4}
	refused := map[string]int{} // A request that a busy cluster refuses may be on record all the same.
	var receipt string
	for i, tap := range []string{"tap-0", "tap-1"} {
		for n := range requests[tap] {
			body := strings.Replace(harness.Request(fmt.Sprint("Question ", n), 30, false), "nano", models[tap], 1)
			harness.Eventually(t, "an answer from "+tap, func() bool {
				answer := harness.Post(c.Links[i], body)
				if !answer.Whole() {
					refused[tap]++
				}
				receipt = answer.Receipt
				return answer.Whole()
			})
		}
	}
	bad := worstEpoch(c)
	epochs := c.Epochs()

	t.Run("links and models", func(t *testing.T) {
		challenges, mismatches := map[string]int{}, map[string]int{} // by link
		for _, e := range epochs {
			for i := range e.Challenges {
				var ch challenge
				harness.Eventually(t, "the console to have all three votes", func() bool {
					ch = fetch[challenge](t, c, "/epochs/%d/challenges/%d", e.Epoch, i)
					return len(ch.Votes) == audit.Checkers
				})
				challenges[ch.Proof.Tap]++
				if ch.Verdict == "mismatch" {
					mismatches[ch.Proof.Tap]++
				}
				if ch.Model != models[ch.Proof.Tap] || !ch.After.Before(ch.Before) {
					t.Errorf("a challenge is shown as %+v", ch)
				}
			}
		}
		agrees := func() bool {
			for tap, model := range models {
				link, ofModel := fetch[counts](t, c, "/links/%s?period=all", tap), fetch[counts](t, c, "/models/%s?period=all", model)
				want, extra := counts{0, challenges[tap], mismatches[tap]}, link.Exchanges-requests[tap]
				link.Exchanges = 0
				if link != want || ofModel != want || extra < 0 || extra > refused[tap] {
					return false
				}
			}
			return true
		}
		harness.Eventually(t, fmt.Sprint("the views to count ", requests, challenges), agrees)
		c.Kill("office-0")
		c.Restart("office-0")
		harness.Eventually(t, "the console to answer", func() bool {
			status, _ := harness.Get(c.Console)
			return status != 0
		})
		harness.Eventually(t, "the same counts after a restart", agrees)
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

	t.Run("search", func(t *testing.T) {
		first := fetch[challenge](t, c, "/epochs/%d/challenges/0", bad.Epoch)
		for _, query := range []string{fmt.Sprint(bad.Epoch, "/0"), fmt.Sprint("epoch ", bad.Epoch, " ", first.Proof.Digest[:16])} {
			found := fetch[struct{ Results []struct{ Page string } }](t, c, "/search?q=%s", url.QueryEscape(query)).Results
			if len(found) == 0 || found[0].Page != fmt.Sprintf("/epochs/%d/challenges/0", bad.Epoch) {
				t.Errorf("%q finds %v", query, found)
			}
		}

		// Of a pasted receipt, only the release may leave the browser (P5).
		b := newBrowser(t, findChromium(t))
		b.do(chromedp.Navigate(c.Console + "/search"))
		b.signIn()
		b.until(`document.querySelector("[type=search]").focus(), true`)
		must(chromedp.Call(b.ctx, input.InsertText, input.InsertTextParams{Text: receipt}))
		b.do(chromedp.KeyEvent(kb.Enter))
		b.until(`location.search != ""`)
		release := base64.RawURLEncoding.EncodeToString(audit.Marshal(&must(audit.ParseReceipt(receipt)).Release))
		if got := run(b, chromedp.Location()); got != c.Console+"/search?q=release."+release {
			t.Errorf("the browser asked for %s", got)
		}
		b.open(run(b, chromedp.Location()))
		b.sees("This receipt is on record, in epoch", "It was signed by tap-1.")
		withoutScript := `const box = document.querySelector("[type=search]"); box.value = ` + quote(receipt) + `; box.form.checkValidity()`
		if run(b, chromedp.Evaluate[bool](withoutScript)) {
			t.Error("without the script, the form would send a whole receipt")
		}
	})
}

type counts struct{ Exchanges, Challenges, Mismatch int }

type challenge struct {
	Verdict, Model string
	Votes          []any
	After          time.Time `json:"recorded_after"`
	Before         time.Time `json:"recorded_before"`
	Proof          struct{ Tap, Digest string }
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
	if len(must(accord.Load(filepath.Join(dir, "accord.toml"))).Amendments()) != 1 {
		t.Error("the download's accord lacks the amendment")
	}
	word, _, _ := strings.Cut(results[1].Stdout, ":")
	return fmt.Sprint(results[1].Exit, " ", word)
}
