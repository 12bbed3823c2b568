package clients

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// python returns a command of the environment that TAPSEAL_PYTHON names. It imports our package from its source.
func python(t *testing.T, args ...string) *exec.Cmd {
	dir := os.Getenv("TAPSEAL_PYTHON")
	if dir == "" && os.Getenv("CI") == "" {
		t.Skip(`this test needs Python's libraries: run "bash .ci/run python", and set TAPSEAL_PYTHON to ~/.cache/tapseal/python`)
	}
	command := exec.CommandContext(t.Context(), filepath.Join(dir, "bin/python"), append([]string{"-B"}, args...)...)
	command.Env = []string{"PYTHONPATH=../../python"}
	return command
}

// pythonDriver is like javaScriptDriver. The mode is "sync" or "async".
func pythonDriver(mode string) func(*testing.T) *exec.Cmd {
	return func(t *testing.T) *exec.Cmd { return python(t, "../../python/tests/driver.py", mode) }
}

func checkInPython(mode string) checker {
	return func(t *testing.T, c receipt.Config, jobs ...job) []outcome {
		return runDriver(t, pythonDriver(mode)(t), c, jobs)
	}
}

func TestThePythonPackageInstallsAndAgreesWithTheGoldenVectors(t *testing.T) {
	t.Parallel()
	installed := t.TempDir()
	output, err := python(t, "-m", "pip", "install", "--no-index", "--no-deps", "--no-build-isolation", "--target", installed, "../../python").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	tests := python(t, "-m", "unittest", "discover", "--verbose", "--start-directory", "../../python/tests")
	tests.Env = []string{"PYTHONPATH=" + installed}
	if output, err := tests.CombinedOutput(); err != nil || !bytes.Contains(output, []byte("test_invalid_receipts_fail")) {
		t.Fatalf("%v\n%s", err, output)
	}
}

// The Python package checks no saved exchange, so this spoils responses on the wire. It has Go check what Python saves.
func TestWhateverATapWritesPassesInPythonAndNoChangeToItDoes(t *testing.T) {
	t.Parallel()
	s, run := newScriptedTap(t), checkInPython("sync")
	jobs := s.everyShape()
	var saved []job
	for i, o := range run(t, s.config, jobs...) {
		if o.Failure != "" || o.Exchange == nil || o.Read != string(o.Exchange.Response) || string(o.Exchange.Request) != jobs[i].Body {
			t.Fatalf("%+v gave %+v", jobs[i], o)
		}
		saved = append(saved, job{Exchange: o.Exchange})
	}
	for i, o := range checkInGo(t, s.config, saved...) {
		if o.Failure != "" {
			t.Errorf("the saved exchange of %s fails: %s", jobs[i].Body, o.Detail)
		}
	}

	responses, genuine := map[string]recording{}, map[string]string{}
	forger := serve(t, func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		responses[r.URL.Path].ServeHTTP(w, r)
	})
	var forged []job
	for _, j := range jobs {
		original := record(j)
		for _, r := range original.spoilt() {
			path := "/" + strconv.Itoa(len(forged))
			responses[path], genuine[path] = r, strings.Join(original.withoutReceipts().blocks, "")
			forged = append(forged, job{URL: forger + path, Body: j.Body})
		}
	}
	for i, o := range run(t, s.config, forged...) {
		path := strings.TrimPrefix(forged[i].URL, forger)
		if o.Failure == "" || o.Failure == "other" || o.Exchange != nil || !strings.HasPrefix(genuine[path], o.Read) {
			t.Errorf("got %+v for the spoilt response %s", o, responses[path].blocks)
		}
	}
	t.Logf("%d forged responses", len(forged))
}

// spoilt returns copies of a recording that each have one byte of an event changed, or that event left out or repeated.
func (r recording) spoilt() (all []recording) {
	for i, block := range r.blocks {
		if block == "" || isComment(block) {
			continue
		}
		with := func(blocks ...string) {
			all = append(all, recording{r.contentType, r.receipt, r.leases, slices.Concat(r.blocks[:i], blocks, r.blocks[i+1:])})
		}
		changes := longtest.Pick(3, 30)
		for n := range changes {
			changed := []byte(block)
			changed[(i+n*len(block)/changes)%len(block)] ^= 1
			with(string(changed))
		}
		with(block, block)
		if !strings.Contains(block, `"delta":{},"finish_reason":null`) { // that one only carries a receipt, and is optional
			with()
		}
	}
	return all
}

var (
	allPythonLibraries = []string{"openai", "async_openai", "langchain", "litellm", "agents", "pydantic_ai"}

	pythonQuickStarts = slices.Concat(quickStarts, []quickStart{{"streamed structured", 1, `"response_format":{"type":"json_schema"`}})
)

// pythonLibraries returns the named libraries of testdata/python. Their scripts get the given settings in their environment.
func pythonLibraries(t *testing.T, names []string, settings ...string) map[string]library {
	python(t) // which may skip the test
	libraries := map[string]library{}
	for _, name := range names {
		libraries[name] = func(t *testing.T, baseURL, model, api string) func(string) error {
			script := python(t, "testdata/python/main.py", name, api)
			script.Env = append(script.Env, "OPENAI_BASE_URL="+baseURL, "OPENAI_API_KEY=any", "MODEL="+model)
			// Without these, the Agents SDK would send a trace of each run to OpenAI, and LiteLLM would download its list of prices.
			script.Env = append(script.Env, "OPENAI_AGENTS_DISABLE_TRACING=1", "LITELLM_LOCAL_MODEL_COST_MAP=True")
			script.Env = append(script.Env, settings...)
			return startScript(t, script)
		}
	}
	return libraries
}

func TestTheQuickStartsOfThePythonLibrariesWork(t *testing.T) {
	t.Parallel()
	libraries := pythonLibraries(t, allPythonLibraries)
	runPythonQuickStarts(t, harness.Start(t, "--taps=1", "--vaults=3"), "nano", pythonQuickStarts, libraries)
}

// runPythonQuickStarts also demands that every sample matches afterwards, and that every receipt holds.
func runPythonQuickStarts(t *testing.T, c *harness.Cluster, model string, cases []quickStart, libraries map[string]library) {
	link := serve(t, harness.Retrying(c.Links[0]).ServeHTTP)
	answers := runQuickStarts(t, link, model, cases, libraries)
	byTool := []quickStart{{"structured by tool", 1, `"tool_choice":"required"`}}
	answers = append(answers, runQuickStarts(t, link, model, byTool, map[string]library{"pydantic_ai": libraries["pydantic_ai"]})...)
	c.WantClean()
	c.WantSealed(answers...)
}

func TestThePythonLibrariesTakeTheAnswersOfLargeModels(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	testScriptedAnswers(t, pythonLibraries(t, allPythonLibraries))
}

// LiteLLM is missing because it calls the Responses API with an HTTP client of its own.
func TestThePythonLibrariesCheckReceiptsAndFailClosed(t *testing.T) {
	t.Parallel()
	python(t) // which may skip the test
	names := longtest.Pick([]string{"openai", "async_openai"}, []string{"openai", "async_openai", "langchain", "agents", "pydantic_ai"})
	testCheckedLibraries(t, func(t *testing.T, user receipt.Config) map[string]library {
		return pythonLibraries(t, names, "TAPSEAL_CONSOLE="+user.Console, "TAPSEAL_ACCORD="+user.AccordID)
	})
}

// The small trained model neither reasons nor reads images.
func TestTheQuickStartsOfThePythonLibrariesWorkOnVLLM(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	libraries := pythonLibraries(t, allPythonLibraries)
	// Left free to, so small a model fills its context with the white space between two members of an object.
	compactJSON := []string{"--structured-outputs-config", `{"backend":"xgrammar","disable_any_whitespace":true}`}
	server := enginetest.Start(t, enginetest.Config{VLLM: true, Flags: compactJSON})
	c := harness.Start(t, "--taps=1", "--vaults=3", "--engine", realModel+"="+server.URL, "--replay-engine", realModel+"="+server.URL)
	cases := slices.DeleteFunc(slices.Clone(pythonQuickStarts), func(q quickStart) bool { return q.name == "image" || q.name == "reasoning" })
	runPythonQuickStarts(t, c, realModel, cases, libraries)
}
