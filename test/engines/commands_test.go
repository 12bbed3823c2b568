package engines

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nettest"
)

func wantResult(t *testing.T, got harness.Result, exit int, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if got.Exit != exit || !strings.Contains(got.Stdout+got.Stderr, text) {
			t.Fatalf("want status %d and %q, got %d and:\n%s%s", exit, text, got.Exit, got.Stdout, got.Stderr)
		}
	}
}

func TestEngineCheckPassesTheRecipeAndFailsTheStockFlags(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	check := func(serve, replay *enginetest.Server) harness.Result {
		return harness.Run(t, "engine", "check", "--serve", serve.URL, "--replay", replay.URL, "--requests=32", "--seed=1")
	}
	serve, replay := enginetest.Start(t, recipe(16)), enginetest.Start(t, recipe(1))
	wantResult(t, check(serve, replay), 0, "PASSED", "cancelled stream", "At 200 samples in 10s, an honest operator could still be")

	stock := enginetest.Config{Stock: true, Context: contextSize}
	serve.Restart(stock)
	replay.Restart(stock)
	wantResult(t, check(serve, replay), 1, "FAILED", " differ", "The batch is the cause")

	serve.Restart(recipe(16).Nudged(t))
	replay.Restart(recipe(1))
	wantResult(t, check(serve, replay), 1, "FAILED", "The batch is not the cause")

	serve.Kill()
	wantResult(t, check(serve, replay), 2, "the serving engine")
}

func TestEngineCheckTellsAFailedRequestFromAnAnswerThatDoesNotReplay(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	sound := enginetest.Start(t, recipe(4))
	proxy := enginetest.Proxy(t, sound.URL)
	proxy.ErrorLog = log.New(io.Discard, "", 0) // it reports each stream that is cut
	dropping := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if bytes.Contains(body, []byte("(1.0)")) { // the first request of seed 1
			panic(http.ErrAbortHandler)
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(w, r)
	}))
	defer dropping.Close()
	check := func(serve, replay string) harness.Result {
		return harness.Run(t, "engine", "check", "--serve", serve, "--replay", replay, "--requests=4", "--seed=1")
	}
	wantResult(t, check(dropping.URL, sound.URL), 2, "INCOMPLETE: no answer differed", "1 requests failed on the serving engine", "closed the connection")
	wantResult(t, check(sound.URL, dropping.URL), 1, "no answer differed, but the replay engine failed on 1")
}

func TestAProfileFromOneCommandDeclaresAModel(t *testing.T) {
	c := newCluster(t)
	server := enginetest.Start(t, recipe(4))
	path := filepath.Join(t.TempDir(), "wordnet.toml")
	harness.Must(t, "engine", "profile", name+"="+server.URL, "--out", path, "--hardware=x86-64 with AVX2")
	m, err := accord.LoadModel(path)
	weights, _ := engine.HashFile(enginetest.Weights())
	if err != nil || m.Weights != weights || m.Context != contextSize {
		t.Fatalf("%v: %+v", err, m)
	}
	if !longtest.On() {
		return // The rest needs a cluster.
	}
	c.Up(engineFlags(server, server, "--models="+path)...)
	if !c.As("office-0").Accord().Declares(name, m.Digest()) {
		t.Error("the accord does not have the file's profile")
	}
	ask(t, c, 2)
	c.WantClean()
}

func TestUpSaysWhatAnEngineLacks(t *testing.T) {
	address := nettest.RefusingAddress(t)
	for flags, advice := range map[string]string{
		"--engine=m=http://" + address:           "needs --replay-engine",
		"--engine=http://" + address:             "a model's name and its server's URL",
		"--engine=m=" + address:                  "write it like http://",
		"--replay-engine=m=http://" + address:    "is an engine running",
		"--replay-engine=nano=http://" + address: "name of a stand-in",
	} {
		wantResult(t, harness.Run(t, "up", "--dir", t.TempDir(), flags), 2, advice)
	}
}

func TestTheDemoRunsOnARealEngine(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	demo := exec.Command("../../lab/engine/demo.sh", enginetest.Dir(t))
	demo.Env = append(os.Environ(), fmt.Sprint("PORT=", 9100+5*rand.IntN(150))) // above those of enginetest
	out, err := demo.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	wantResult(t, harness.Result{Stdout: string(out)}, 0, "answers from wordnet", "PASSED", "CAUGHT")
}

func TestEngineBenchGetsTheSameAnswersWithAndWithoutTheAudit(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	server := fmt.Sprintf("'%s/serve.sh' '%s' $PORT 4", filepath.Dir(enginetest.Weights()), enginetest.Dir(t))
	got := harness.Run(t, "bench-engine", "--serve", server, "--replay", server, "--seed=1",
		"--turns=2", "--clients=4", "--requests=4", "--tokens=8", "--load=0.25", "--duration=100ms", "--", "--taps=1", "--epoch=2s", "--samples=2")
	wantResult(t, got, 0, "the same on all sides", "all matches", "the audit takes", "ms at p99")

	got = harness.Run(t, "bench-engine", "--serve", server, "--replay", server, "--stock", server+" --flash-attn on",
		"--turns=2", "--clients=4", "--requests=4", "--tokens=8", "--words=40", "--load=", "--seed=1",
		"--", "--taps=1", "--epoch=2s", "--samples=2")
	wantResult(t, got, 0, "all matches", "of the stock server's throughput")
}
