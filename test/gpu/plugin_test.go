package gpu

import (
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// portable is vLLM's own worker for processors, with the part of the plugin that GPUs have too.
var portable = enginetest.Config{VLLM: true, Portable: true, Slots: 1}

// post returns the response's status and body, or 0 if there is none.
func post(t *testing.T, url, body string) (int, string) {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func wantAnswer(t *testing.T, server *enginetest.Server, content string) {
	t.Helper()
	body := `{"messages":[{"role":"user","content":` + content + `}],"max_tokens":5}`
	if status, text := post(t, server.URL+"/v1/chat/completions", body); status != http.StatusOK {
		t.Errorf("a chat got %d, %s\n%s", status, text, server.Log())
	}
}

// profile makes the server's profile, which must name its weights.
func profile(t *testing.T, server *enginetest.Server) wire.Profile {
	t.Helper()
	client, _ := engine.NewServer(server.URL, engine.Options{})
	m, err := client.Describe(t.Context(), "wordnet")
	if err != nil || m.Weights == (wire.Hash{}) {
		t.Fatalf("the profile is %+v, %v\n%s", m, err, server.Log())
	}
	return m.Profile
}

// wantIdleWork checks a plugin that has the worker for GPUs.
func wantIdleWork(t *testing.T, server *enginetest.Server) {
	t.Helper()
	wantRight(t, server.URL, http.DefaultTransport)
	ended := make(chan string, 1)
	go func() { // This would take many minutes, and may not hold up a chat.
		_, text := post(t, server.URL+"/idle", `{"rows":1,"width":64,"steps":32768,"seed":"`+strings.Repeat("0", 64)+`"}`)
		ended <- text
	}()
	for range 3 {
		wantAnswer(t, server, `"Hi"`)
	}
	if len(ended) > 0 {
		t.Errorf("the unit ended first, with %s\n%s", <-ended, server.Log())
	}
}

func TestThePluginNamesTheSameWeightsAndRunsTheWorkerOnTheOldestAndNewestVLLM(t *testing.T) {
	dir := install(t, newestTriton)
	t.Setenv("TRITON_INTERPRET", "1")
	t.Setenv("TAPSEAL_IDLE_TICK_MS", "0")
	server := enginetest.Start(t, portable)
	oldest := profile(t, server)
	wantIdleWork(t, server)

	run(t, exec.CommandContext(t.Context(), "testdata/newest-vllm.sh", enginetest.VLLMDir(t)+"/venv", dir))
	server.Restart(portable)
	newest := profile(t, server)
	if newest.Build != "0.36.0+tapseal1" || !slices.Contains(newest.Accepts, "top_p") || newest.Weights != oldest.Weights {
		t.Errorf("the profile was %+v\nand is %+v", oldest, newest)
	}
	wantIdleWork(t, server)
}

// randomModel returns the settings for a model that testdata/random_model.py makes.
func randomModel(t *testing.T, kind string, flags ...string) enginetest.Config {
	longtest.Only(t)
	config := portable
	config.Weights, config.Flags = t.TempDir()+"/wordnet", flags // by that name, it gets the test model's template
	run(t, python(t, "testdata/random_model.py", kind, enginetest.VLLMDir(t)+"/wordnet", config.Weights))
	return config
}

func TestThePluginAllowsExpertsOnParallelWorkersAndHashesThem(t *testing.T) {
	config := randomModel(t, "experts", "--distributed-executor-backend", "mp", "--tensor-parallel-size", "2")
	server := enginetest.Start(t, config)
	declared := profile(t, server)
	server.Restart(config.Nudged(t))
	if changed := profile(t, server); changed.Weights == declared.Weights || declared.Flags != "--tensor-parallel-size=2" {
		t.Errorf("the profile was %+v\nand with other weights is %+v", declared, changed)
	}
}

func TestThePluginAllowsImages(t *testing.T) {
	const png = "iVBORw0KGgoAAAANSUhEUgAAAAIAAAACCAIAAAD91JpzAAAAEElEQVR4nGP8zwACTGCSAQANHQEDgslx/wAAAABJRU5ErkJggg=="
	server := enginetest.Start(t, randomModel(t, "images", "--chat-template-content-format", "string"))
	profile(t, server)
	wantAnswer(t, server, `[{"type":"image_url","image_url":{"url":"data:image/png;base64,`+png+`"}}]`)
}
