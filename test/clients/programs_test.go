package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// This file runs whole programs that a provider's customers use.

// output runs a program, and returns what it prints. Its proxy for every host but this one refuses it, and fails the test.
func output(t *testing.T, program *exec.Cmd) string {
	t.Helper()
	proxy := serve(t, func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("%s tried to reach %s", program.Path, r.Host)
		w.WriteHeader(http.StatusForbidden)
	})
	program.Env = append(program.Env, "PATH="+os.Getenv("PATH"), "HOME="+t.TempDir(),
		"HTTP_PROXY="+proxy, "HTTPS_PROXY="+proxy, "NO_PROXY=127.0.0.1")
	var complaints bytes.Buffer
	program.Stderr = &complaints
	printed, err := program.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", program, err, printed, &complaints)
	}
	return string(printed)
}

func TestCodexGetsThroughATurnWithToolCalls(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	home, work := harness.InstallPackages(t, "testdata/agents"), t.TempDir()
	codex := func(url string, flags ...string) string {
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		defer cancel()
		program := exec.CommandContext(ctx, filepath.Join(home, "node_modules/.bin/codex"), "exec", "--model=nano",
			"--skip-git-repo-check", "--config=model_providers.link.base_url="+url+"/v1", "Look around.")
		program.Args, program.Dir, program.Env = append(program.Args, flags...), work, []string{"CODEX_HOME=" + home}
		return strings.TrimSpace(output(t, program))
	}

	// The stand-in calls any tool, with random words. So it gets none that would run them, or that begins more turns.
	c := harness.Start(t, "--taps=1", "--vaults=3")
	proxy := newRecorder(t, c.Links[0], openai.ResponsesPath)
	said := codex(proxy.url, "--disable=shell_tool", "--disable=multi_agent", "--disable=goals")
	seen := proxy.take()
	if said == "" || len(seen) != 2 || !bytes.Contains(seen[1].Request, []byte(`"function_call_output"`)) {
		t.Fatalf("Codex said %q after:\n%s", said, describe(seen))
	}
	c.WantClean()
	c.WantSealed(seen...)

	// With all its tools, it must find the ones that a model means, in a namespace too.
	var prompt atomic.Value
	said = codex(scriptedLink(t, func(q *link.Request) link.Piece {
		if prompt.Swap(string(q.Prompt)) != nil {
			return link.Piece{Text: []byte("Done."), Finish: wire.Stop}
		}
		const calls = "\xfaexec_command\xfb" + `{"cmd":"echo sum-$((40+2))"}` + "\xfagoals__get_goal\xfb{}"
		return link.Piece{Text: []byte("\xf9Hm." + calls), Finish: wire.Stop}
	}))
	_, results, _ := strings.Cut(prompt.Load().(string), `"role":"tool"`)
	if said != "Done." || !strings.Contains(results, "sum-42") || !strings.Contains(results, `\"goal\":null`) {
		t.Errorf("Codex said %q, after these results: %s", said, results)
	}
}

func TestLiteLLMFallsBackWhenTheContextIsTooShort(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	script := python(t, "testdata/python/litellm_fallback.py")
	c := withRealEngine(t)
	script.Args = append(script.Args, c.Links[0], realModel)
	script.Env = append(script.Env, "LITELLM_LOCAL_MODEL_COST_MAP=True", "LITELLM_LOCAL_ANTHROPIC_BETA_HEADERS=True")
	output(t, script)
	c.WantClean()
}

func TestGuidellmRunsWithItsDefaults(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	vllm, dir := enginetest.VLLMDir(t), t.TempDir()
	for _, step := range [][]string{
		{filepath.Join(vllm, "venv/bin/python"), "-m", "venv", "--system-site-packages", dir},
		{filepath.Join(dir, "bin/pip"), "install", "--no-deps", "--requirement", "testdata/python/guidellm.txt"},
	} {
		if printed, err := exec.Command(step[0], step[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, printed)
		}
	}
	c := harness.Start(t, "--taps=1", "--vaults=3")
	// It has no defaults for these, except that it would look for the stand-in's tokenizer on a model hub.
	program := exec.CommandContext(t.Context(), filepath.Join(dir, "bin/guidellm"), "run",
		"--backend=kind=openai_http,target="+c.Links[0], "--constraint=kind=max_requests,count=20",
		"--profile=kind=sweep", "--data=kind=synthetic_text,prompt_tokens=256,output_tokens=128",
		"--tokenizer=kind=hf_auto,model="+filepath.Join(vllm, "smollm2"))
	program.Dir, program.Env = dir, []string{"HF_HUB_OFFLINE=1", "HF_HUB_DISABLE_TELEMETRY=1"}
	printed := output(t, program)
	var report struct {
		Benchmarks []struct {
			Metrics struct {
				Totals struct{ Successful, Total int } `json:"request_totals"`
			}
		}
	}
	check(t, json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "benchmarks.json"))), &report))
	answered := 0
	for _, b := range report.Benchmarks {
		n := b.Metrics.Totals
		answered += n.Successful
		// It signals the end of a run before it queues the last result, so that one can be missing from its report.
		if n.Successful != n.Total || n.Total < 20-1 {
			t.Errorf("got %+v\n%s", n, printed)
		}
	}
	if answered == 0 {
		t.Errorf("nothing was answered:\n%s", printed)
	}
	t.Logf("%d requests were answered, and %d samples match", answered, c.WantClean().Match)
}
