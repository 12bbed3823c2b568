package engines

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestEngineCheckFailsServersWhoseAdaptersDiffer(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	withAdapter := func(seed string) enginetest.Config {
		dir, adapter := enginetest.VLLMDir(t), t.TempDir()
		write := exec.Command(dir+"/venv/bin/python", "../../lab/engine/vllm/random_adapter.py", dir+"/wordnet", adapter, seed)
		if out, err := write.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		flags := []string{"--enable-lora", "--lora-modules", "tuned=" + adapter}
		return enginetest.Config{VLLM: true, Context: contextSize, Flags: flags}
	}
	serve, replay := startBoth(t, withAdapter("1"), withAdapter("2"))
	check := []string{"engine", "check", "--serve", serve.URL, "--replay", replay.URL, "--requests=2", "--seed=1"}
	wantResult(t, harness.Run(t, check...), 1, `Replaying "tuned"`, "FAILED")
	wantResult(t, harness.Run(t, append(check, "--model=wordnet")...), 0, "PASSED")
}

func TestThePluginTakesIdleWorkOnlyWithTheEnginesKey(t *testing.T) {
	longtest.Only(t)
	t.Setenv("TAPSEAL_IDLE_TICK_MS", "100")
	server := enginetest.Start(t, enginetest.Config{VLLM: true, Context: contextSize, Flags: []string{"--api-key", "staff"}})
	unit := `{"rows":4,"width":64,"steps":16,"seed":"` + strings.Repeat("0", 64) + `"}`
	for key, want := range map[string]int{"": http.StatusUnauthorized, "guess": http.StatusUnauthorized, "staff": http.StatusOK} {
		request, _ := http.NewRequest(http.MethodPost, server.URL+"/idle", strings.NewReader(unit))
		request.Header.Set("Authorization", "Bearer "+key)
		response, err := http.DefaultClient.Do(request)
		if err != nil || response.StatusCode != want || !strings.Contains(response.Header.Get("Tapseal-Run"), " loaded=") {
			t.Fatalf("the key %q gets %v, %v", key, response, err)
		}
		response.Body.Close()
	}
}
