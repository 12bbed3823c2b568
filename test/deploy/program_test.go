package deploy

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/test/harness"
)

func TestTheProgramsTheChartAndTheChangelogGiveOneVersion(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"tapseal", "tapseald", "tapseal-tap"} {
		got := output(t, exec.Command(harness.Program(t, name), "--version"))
		if !strings.HasPrefix(got, name+" "+build.Release+" go") {
			t.Errorf("%s --version prints %q", name, got)
		}
	}
	for file, want := range map[string]string{
		chart + "/Chart.yaml":                  "\nversion: " + build.Release + "\nappVersion: " + build.Release + "\n",
		"../../python/pyproject.toml":          "\nversion = \"" + build.Release + "\"\n",
		"../../lab/engine/vllm/pyproject.toml": "\nversion = \"" + build.Release + "\"\n",
		"../../idle/gpu/pyproject.toml":        "\nversion = \"" + build.Release + "\"\n",
		"../../package.json":                   `"version": "` + build.Release + `"`,
		"../../js/package.json":                `"version": "` + build.Release + `"`,
		"../../CHANGELOG.md":                   "\n## " + build.Release + " ",
	} {
		if !strings.Contains(string(must(os.ReadFile(file))), want) {
			t.Errorf("%s lacks %q", file, want)
		}
	}
}
