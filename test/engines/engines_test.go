// Package engines tests whole clusters that serve and replay a model on llama-server. They need the variable
// TAPSEAL_LLAMA: see package enginetest.
package engines

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/internal/engine/soak"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

const name = "tapseal/wordnet"

// contextSize is small, to keep the requests that fill it cheap.
const contextSize = 768

// recipe returns the configuration of an engine that replays exactly.
func recipe(slots int, flags ...string) enginetest.Config {
	return enginetest.Config{Slots: slots, Context: contextSize, Flags: flags}
}

// newCluster skips the test if there is no engine, and otherwise waits for its turn among the parallel tests. Call it
// before starting engines, so that they do not all run at once.
func newCluster(t *testing.T) *harness.Cluster {
	enginetest.Dir(t)
	t.Parallel()
	running <- struct{}{}
	t.Cleanup(func() { <-running })
	return harness.New(t)
}

// running is a semaphore. Even an idle cluster takes most of a core for its epochs of a second, so go test's one for
// each core would leave nothing for the engines.
var running = make(chan struct{}, max(1, runtime.NumCPU()/3))

// startBoth starts two engines at once.
func startBoth(t *testing.T, first, second enginetest.Config) (_, _ *enginetest.Server) {
	a, b := enginetest.Launch(t, first), enginetest.Launch(t, second)
	a.AwaitHealth()
	b.AwaitHealth()
	return a, b
}

func engineFlags(serve, replay *enginetest.Server, more ...string) []string {
	return append([]string{"--engine=" + name + "=" + serve.URL, "--replay-engine=" + name + "=" + replay.URL}, more...)
}

// question returns a request that the engine should always answer. Without top_p, llama-server draws a token that
// it cannot parse in about one answer of 5,000, and fails the request. The hostile soak covers that case.
func question(number int, stream bool) string {
	return fmt.Sprintf(`{"model":%q,"messages":[{"role":"user","content":"%d. Tell me about river."}],"max_tokens":16,"temperature":0.5,"top_p":0.9,"stream":%t}`,
		name, number, stream)
}

// ask sends n questions, and fails the test unless each gets a whole answer.
func ask(t *testing.T, c *harness.Cluster, n int) (answers []harness.Answer) {
	t.Helper()
	for i := range n {
		answer := harness.Post(c.Links[0], question(i, i%2 == 0))
		if !answer.Whole() {
			t.Fatalf("question %d: status %d, %s", i, answer.Status, answer.Response)
		}
		answers = append(answers, answer)
	}
	return answers
}

func wantError(t *testing.T, answer harness.Answer, status int, code string) {
	t.Helper()
	if answer.Status != status || !strings.Contains(string(answer.Response), code) {
		t.Errorf("got status %d and %s, want %d and %s", answer.Status, answer.Response, status, code)
	}
}

// waitInService waits until every gateway has so many engines in service.
func waitInService(t *testing.T, c *harness.Cluster, n float64) {
	t.Helper()
	for _, gateway := range c.Nodes("gateway") {
		harness.Eventually(t, fmt.Sprint(gateway.Name, " to have ", n, " engines in service"), func() bool {
			return c.Metric(gateway.Name, "gateway_engines_in_service") == n
		})
	}
}

func TestHonestAnswersOfEveryKindMatch(t *testing.T) {
	c := newCluster(t)
	serve, replay, otherReplay := enginetest.Start(t, recipe(16)), enginetest.Start(t, recipe(1)), enginetest.Start(t, recipe(3))
	c.Up(engineFlags(serve, replay, "--replay-engine="+name+"="+otherReplay.URL)...)
	m, _ := c.As("office-0").Accord().Model(name)

	var clients errgroup.Group
	var answered atomic.Int64
	clients.SetLimit(16)
	requests := longtest.Pick(48, 160)
	for i := range requests {
		clients.Go(func() error {
			request := soak.NewCase(m, 1, i)
			ok, err := load.SendCase(t.Context(), request, http.DefaultClient, c.Links[0])
			if err != nil {
				t.Errorf("%s: %v\n%.500s", request.Kind, err, request.Prompt)
			} else if ok {
				answered.Add(1)
			}
			return nil
		})
	}
	clients.Wait()
	if answered.Load() < int64(requests*3/4) {
		t.Errorf("only %d of %d requests were answered", answered.Load(), requests)
	}
	answers := slices.Concat(ask(t, c, 4), c.Chat(4)) // the stand-in is served beside the engine
	for _, chosen := range []string{"wordnet-f16", "system_fingerprint\":\"b", "timings", "cache_n", "logprob\""} {
		if strings.Contains(string(answers[0].Response)+string(answers[1].Response), chosen) {
			t.Errorf("a client was sent the engine's own %s", chosen)
		}
	}
	c.WantClean()
	c.WantSealed(answers...)

	// A cluster resumes with the engines that it had.
	c.Down()
	c.Up()
	ask(t, c, 4)
	wantNobodyAccused(t, c) // in particular, replays on both servers gave the same traces
}

func TestALazyCheckerIsNamedOnARealEngine(t *testing.T) {
	longtest.Only(t)
	c := newCluster(t)
	c.Up(engineFlags(enginetest.Start(t, recipe(4)), enginetest.Start(t, recipe(2)), "--cheat=lazy-checker")...)
	ask(t, c, 8)
	c.WantClean()
	lazy := func(f harness.Finding) bool { return f.Kind == "lazy" }
	harness.Eventually(t, "a finding of a lazy checker", func() bool { return slices.ContainsFunc(c.Findings(), lazy) })
	for _, f := range c.Findings() {
		if lazy(f) && f.Subject != "checker-2" {
			t.Errorf("finding %+v", f)
		}
	}
}

func TestOtherWeightsAreCaught(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for kind, declared := range map[string]enginetest.Config{
		"quantised":               {},
		"nudged":                  {},
		"nudged SmolLM2":          {SmolLM2: true},
		"nudged, on vLLM":         {VLLM: true},
		"nudged SmolLM2, on vLLM": {VLLM: true, SmolLM2: true, Slots: 1},
	} {
		t.Run(kind, func(t *testing.T) {
			c := newCluster(t)
			declared.Context = contextSize
			other := declared.Nudged(t)
			if kind == "quantised" {
				other.Weights = enginetest.Quantised(t)
			}
			questions, flags := 12, []string(nil)
			if declared.SmolLM2 { // Its known answers take ten seconds, so each checker needs an engine of its own, and few samples.
				questions = 3
				second, third := startBoth(t, declared, declared)
				flags = []string{"--replay-engine=" + name + "=" + second.URL, "--replay-engine=" + name + "=" + third.URL, "--epoch=10s", "--samples=2", "--policy=probe=60s"}
			}
			serve, replay := startBoth(t, other, declared)

			// The gateways' own check keeps an operator from serving them by mistake.
			c.Up(engineFlags(serve, replay, flags...)...)
			wantError(t, harness.Post(c.Links[0], question(0, false)), http.StatusServiceUnavailable, "unavailable")
			if log, _ := os.ReadFile(c.Node("gateway-0").Log); !strings.Contains(string(log), "known answers") || !strings.Contains(string(log), serve.URL) {
				t.Errorf("the gateway does not say why it refuses:\n%s", log)
			}
			c.Down()

			c.Up("--node-flag=gateway=--skip-engine-check")
			ask(t, c, questions)
			if sum := c.Settle(); sum.Mismatch == 0 || sum.RevealMissed > 0 {
				t.Errorf("verdicts: %+v", sum)
			}
			if standing := c.Standing(); standing.Standing != "not-compliant" {
				t.Errorf("the standing is %s", standing.Standing)
			}
		})
	}
}

// An engine with a longer context answers prompts that the declared one rejects.
func TestAnAnswerThatTheDeclaredEngineRejectsIsAMismatch(t *testing.T) {
	longtest.Only(t)
	c := newCluster(t)
	serve, replay := enginetest.Start(t, enginetest.Config{Context: 2 * contextSize}), enginetest.Start(t, recipe(2))
	c.Up(engineFlags(serve, replay, "--node-flag=gateway=--skip-engine-check")...)
	for i := range 4 {
		if answer := harness.Post(c.Links[0], strings.Replace(question(i, i%2 == 0), "Tell", strings.Repeat(" the", contextSize), 1)); !answer.Whole() {
			t.Fatalf("status %d, %s", answer.Status, answer.Response)
		}
	}
	if sum := c.Settle(); sum.Mismatch == 0 || sum.Match+sum.Mismatch != sum.Challenges {
		t.Errorf("verdicts: %+v", sum)
	}
}

func TestAnEnginesRefusalsReachTheClient(t *testing.T) {
	longtest.Only(t)
	c := newCluster(t)
	keyFile := func(key string) string {
		path := filepath.Join(t.TempDir(), "key")
		if err := os.WriteFile(path, []byte(key+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	serve, replay := enginetest.Start(t, recipe(2, "--api-key", "gateway,customer")), enginetest.Start(t, recipe(2, "--api-key", "checker"))
	c.Up(engineFlags(serve, replay, "--engine-key-file="+keyFile("gateway"), "--replay-engine-key-file="+keyFile("checker"))...)
	post := func(key, body string) harness.Answer {
		request, _ := http.NewRequest(http.MethodPost, c.Links[0]+"/v1/chat/completions", strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+key)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		return harness.ReadAnswer(body, response)
	}
	for _, stream := range []bool{false, true} {
		plain := question(0, stream)
		wantError(t, harness.Post(c.Links[0], plain), http.StatusUnauthorized, "invalid_api_key")
		wantError(t, post("stranger", plain), http.StatusUnauthorized, "invalid_api_key")
		wantError(t, post("customer", strings.Replace(plain, "river", strings.Repeat("river ", contextSize), 1)), http.StatusBadRequest, "context_length_exceeded")
		badSchema := `{"response_format":{"type":"json_schema","json_schema":{"name":"x","schema":{"type":"nothing"}}},` + plain[1:]
		wantError(t, post("customer", badSchema), http.StatusBadRequest, "rejected_by_engine")
		if answer := post("customer", plain); !answer.Whole() {
			t.Errorf("a customer got status %d and %s", answer.Status, answer.Response)
		}
	}
	c.WantClean()
}

func TestAnAmendmentAddsAnEnginesModel(t *testing.T) {
	longtest.Only(t)
	c := newCluster(t)
	serve, replay := enginetest.Start(t, recipe(2)), enginetest.Start(t, recipe(2))
	c.Up()
	c.Down()
	c.Up(engineFlags(serve, replay)...) // nodes may be given an engine before its model is declared
	if answer := harness.Post(c.Links[0], question(0, false)); answer.Status/100 != 4 {
		t.Fatalf("an undeclared model got status %d", answer.Status)
	}
	terms, proposal := filepath.Join(t.TempDir(), "terms.toml"), filepath.Join(t.TempDir(), "proposal")
	c.Must("accord", "terms", "--out", terms)
	harness.Must(t, "engine", "profile", name+"="+replay.URL, "--terms", terms, "--flags=-fa off -no-kvu", "--hardware=x86-64 with AVX2")
	harness.Eventually(t, "the amendment to come before its epoch", func() bool {
		result := c.Run("accord", "propose", terms, "--out", proposal, "--in=27s") // the least that it takes for nine known answers
		if result.Exit == 0 {
			result = c.Run("accord", "enact", proposal, "--sign")
		}
		if result.Exit != 0 && !strings.Contains(result.Stderr, "these terms can") {
			t.Fatalf("%+v", result)
		}
		return result.Exit == 0
	})
	waitInService(t, c, 1)

	var response struct {
		Usage struct {
			Completion int `json:"completion_tokens"`
		}
	}
	answer := harness.WaitAnswer(t, c.Links[0], question(0, false))
	if err := json.Unmarshal(answer.Response, &response); err != nil || response.Usage.Completion == 0 {
		t.Errorf("%v in %s", err, answer.Response)
	}
	ask(t, c, 4)
	c.WantClean()
}
