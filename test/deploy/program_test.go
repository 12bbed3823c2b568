package deploy

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/test/harness"
)

func TestTheProgramsTheChartAndTheChangelogGiveOneVersion(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"tapseal", "tapseald", "tapseal-tap"} {
		got := output(t, exec.Command(harness.Program(t, name), "--version"))
		if !strings.HasPrefix(got, name+" "+daemon.Release+" go") {
			t.Errorf("%s --version prints %q", name, got)
		}
	}
	for file, want := range map[string]string{
		chart + "/Chart.yaml":                  "\nversion: " + daemon.Release + "\nappVersion: " + daemon.Release + "\n",
		"../../python/pyproject.toml":          "\nversion = \"" + daemon.Release + "\"\n",
		"../../lab/engine/vllm/pyproject.toml": "\nversion = \"" + daemon.Release + "\"\n",
		"../../package.json":                   `"version": "` + daemon.Release + `"`,
		"../../js/package.json":                `"version": "` + daemon.Release + `"`,
		"../../CHANGELOG.md":                   "\n## " + daemon.Release + " ",
	} {
		if !strings.Contains(string(must(os.ReadFile(file))), want) {
			t.Errorf("%s lacks %q", file, want)
		}
	}
}
