package engines

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestWhatVLLMsUsersSendWorksOnBothEngines(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for engine, config := range map[string]enginetest.Config{"llama.cpp": recipe(4), "vLLM": {VLLM: true, Context: contextSize}} {
		t.Run(engine, func(t *testing.T) {
			c := newCluster(t)
			server := enginetest.Start(t, config)
			c.Up(engineFlags(server, server, "--samples=200")...)
			post := func(content, members string) harness.Answer {
				return harness.Post(c.Links[0], fmt.Sprintf(`{"model":%q,"messages":[{"role":"user","content":%q}],"seed":1%s}`, name, content, members))
			}
			say := func(members string) string {
				answer := post("Tell me about river.", `,"max_tokens":40,"ignore_eos":true`+members)
				read, err := openaiclient.ReadAnswer(answer.Response)
				if !answer.Whole() || err != nil {
					t.Fatalf("with %s: status %d, %s", members, answer.Status, answer.Response)
				}
				return string(read.Text)
			}

			usual, greedy := say(""), say(`,"temperature":0`)
			if usual == greedy || say(`,"top_k":1`) != greedy || say(`,"min_p":1`) != greedy {
				t.Error("top_k or min_p does not keep to the likeliest token")
			}
			if say(`,"temperature":0,"repetition_penalty":2`) == greedy {
				t.Error("repetition_penalty changes nothing")
			}
			// Only the template that vLLM is given reads the variable.
			if changed := say(`,"chat_template_kwargs":{"enable_thinking":false}`) != usual; changed != config.VLLM {
				t.Errorf("enable_thinking changes the answer: %t", changed)
			}
			wantError(t, post("Hello", `,"chat_template_kwargs":{"date_string":"today"}`), http.StatusBadRequest, "unsupported_by_model")

			for _, stream := range []string{"", `,"stream":true`} {
				for _, content := range []string{"What is a bridge?", strings.Repeat(" the", contextSize-30)} {
					if answer := post(content, `,"top_k":5`+stream); !answer.Whole() {
						t.Errorf("with no max_tokens: status %d, %s", answer.Status, answer.Response)
					}
				}
				wantError(t, post(strings.Repeat(" the", contextSize), stream), http.StatusBadRequest, "context_length_exceeded")
				endless := `,"response_format":{"type":"json_schema","json_schema":{"name":"a","schema":{"$ref":"#"}}}`
				wantError(t, post("Hello", endless+stream), http.StatusBadRequest, "rejected_by_engine")
			}
			c.WantClean()
		})
	}
}

func TestEngineCheckPassesVLLMsBatchesOnlyWithThePlugin(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	check := func(stock bool) harness.Result {
		config := enginetest.Config{VLLM: true, SmolLM2: true, Stock: stock, Slots: 16, Context: contextSize}
		other := config
		other.Slots, other.Threads = 4, 2
		serve, replay := startBoth(t, config, other)
		defer serve.Kill()
		defer replay.Kill()
		// This takes longer than harness.Run waits.
		cmd := exec.CommandContext(t.Context(), harness.Binary(t), "engine", "check", "--serve", serve.URL, "--replay", replay.URL)
		out, _ := cmd.CombinedOutput() // the status tells
		return harness.Result{Stdout: string(out), Exit: cmd.ProcessState.ExitCode()}
	}
	passed := check(false)
	wantResult(t, passed, 0, "PASSED")
	if strings.Contains(passed.Stdout, "WARNING") {
		t.Error(passed.Stdout)
	}
	wantResult(t, check(true), 1, "FAILED", "The batch is the cause")
}

// The tests are in Python. They run on a copy of the plugin that pip has installed.
func TestThePluginForVLLMInstallsAndPassesItsTests(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const source = "../../lab/engine/vllm"
	python, installed := enginetest.VLLMDir(t)+"/venv/bin/python", t.TempDir()
	for _, args := range [][]string{
		{"-m", "pip", "install", "--no-cache-dir", "--target", installed, source},
		{"-c", "import one_token_at_a_time"},
		{"-P", source + "/test_plugin.py"}, // -P keeps the source's folder out of the search path
	} {
		cmd := exec.CommandContext(t.Context(), python, args...)
		cmd.Env = append(os.Environ(), "PYTHONPATH="+installed)
		cmd.Env = append(cmd.Env, "LD_PRELOAD="+enginetest.VLLMDir(t)+"/venv/lib/libsleef.so") // see serve.sh
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
}

func TestTheDemoRunsOnVLLM(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	demo := exec.Command("../../lab/engine/vllm/demo.sh", enginetest.VLLMDir(t))
	demo.Env = append(os.Environ(), fmt.Sprint("PORT=", 9850+3*rand.IntN(50))) // above those of the other demo
	out, err := demo.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	wantResult(t, harness.Result{Stdout: string(out)}, 0, "answers from wordnet", "PASSED", "CAUGHT")
}

func TestAnAdapterOnVLLMIsDeclaredServedAndReplayed(t *testing.T) {
	longtest.Only(t)
	c := newCluster(t)
	dir, adapter := enginetest.VLLMDir(t), t.TempDir()
	write := exec.Command(dir+"/venv/bin/python", "../../lab/engine/vllm/random_adapter.py", dir+"/wordnet", adapter, "1")
	if out, err := write.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	config := enginetest.Config{VLLM: true, Slots: 16, Context: contextSize}
	config.Flags = []string{"--served-model-name", name, "--enable-lora", "--lora-modules", "tuned=" + adapter}
	other := config
	other.Slots = 4
	serve, replay := startBoth(t, config, other)
	c.Up(engineFlags(serve, replay, "--engine=tuned="+serve.URL, "--replay-engine=tuned="+replay.URL)...)

	var texts [16]string
	var asking sync.WaitGroup
	for i := range texts {
		asking.Go(func() {
			answer := harness.Post(c.Links[0], fmt.Sprintf(`{"model":%q,"seed":%d,"max_tokens":40,"ignore_eos":true,`+
				`"messages":[{"role":"user","content":"Tell me about river."}]}`, []string{name, "tuned"}[i%2], i/2))
			read, err := openaiclient.ReadAnswer(answer.Response)
			if !answer.Whole() || err != nil {
				t.Errorf("status %d, %s", answer.Status, answer.Response)
				return
			}
			texts[i] = string(read.Text)
		})
	}
	asking.Wait()
	if texts[0] == texts[1] {
		t.Errorf("the adapter changes nothing: %q", texts[0])
	}
	c.WantClean()
}

func TestThePluginNamesItsRunAndTurnsAwayRequestsForAnother(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	config := enginetest.Config{VLLM: true, Context: contextSize}
	server := enginetest.Start(t, config)
	ask := func(body, run string, want int) string {
		t.Helper()
		request, _ := http.NewRequest(http.MethodPost, server.URL+"/v1/chat/completions", strings.NewReader(body))
		request.Close = true
		request.Header.Set("Content-Type", "application/json")
		if run != "" {
			request.Header.Set("Tapseal-Run", run)
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != want || response.Header.Get("Tapseal-Run") == "" {
			t.Fatalf("got %d with %v, want %d", response.StatusCode, response.Header, want)
		}
		return response.Header.Get("Tapseal-Run")
	}
	const chat = `{"messages":[{"role":"user","content":"Hello"}],"max_tokens":2,"stream":true}`
	first := ask(chat, "", http.StatusOK)
	if ask(chat, first, http.StatusOK) != first || ask("{", first, http.StatusBadRequest) != first {
		t.Error("the run has changed with no restart")
	}
	server.Restart(config)
	if ask(chat, first, http.StatusPreconditionFailed) == first {
		t.Error("a restart has kept the run")
	}
}

func TestThePluginsPortablePartNamesTheWeightsAndIdlesOnVLLMsOwnWorker(t *testing.T) {
	longtest.Only(t)
	t.Setenv("TAPSEAL_IDLE_TICK_MS", "0")
	server := enginetest.Start(t, enginetest.Config{VLLM: true, Portable: true, Slots: 1, Context: contextSize})
	client, _ := engine.NewServer(server.URL, engine.Options{})
	if m, err := client.Describe(t.Context(), name); err != nil || m.Weights == (wire.Hash{}) {
		t.Errorf("the profile is %+v, %v", m, err)
	}
	if err := idle.CheckWithBands(t.Context(), idle.Remote{URL: server.URL, Client: &http.Client{Timeout: 2 * time.Minute}}); err != nil {
		t.Error(err)
	}
}

// On a processor, vLLM's own arithmetic depends on the batch and the cache, as that of a GPU might.
func TestAServerOfThePluginsPortablePartStartsOnlyIfItsBatchesChangeNoBit(t *testing.T) {
	longtest.Only(t)
	for want, c := range map[string]enginetest.Config{
		"has passed its self-test":         {SmolLM2: true, Slots: 1, Context: 256},
		"answers here depend on the batch": {SmolLM2: true, Slots: 16, Context: 256},
		"a second turn":                    {Slots: 16},
	} {
		c.VLLM, c.Portable = true, true
		server := enginetest.Launch(t, c)
		if server.Starts() != (c.Slots == 1) || !strings.Contains(server.Log(), want) {
			t.Errorf("with %+v:\n%s", c, server.Log())
		}
		server.Kill()
	}
}

func TestAJoinIsProvokedInAVLLMThatLacksTheMiddleware(t *testing.T) {
	longtest.Only(t)
	for stock, joins := range map[string]bool{"fastest": true, "1": false} {
		t.Setenv("STOCK", stock)
		server := enginetest.Start(t, enginetest.Config{VLLM: true})
		client, _ := engine.NewServer(server.URL, engine.Options{})
		client.ProvokeJoin(t.Context(), &wire.Model{Name: name, Profile: wire.Profile{
			Engine: engine.VLLM, Context: enginetest.Context, MetadataPerToken: 2, Accepts: wire.Features,
		}})
		if client.JoinsTokens() != joins {
			t.Errorf("with STOCK=%s, want %v", stock, joins)
		}
		server.Kill()
	}
}
