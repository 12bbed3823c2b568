package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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
		chart + "/Chart.yaml":         "\nversion: " + daemon.Release + "\nappVersion: " + daemon.Release + "\n",
		"../../python/pyproject.toml": "\nversion = \"" + daemon.Release + "\"\n",
		"../../CHANGELOG.md":          "\n## " + daemon.Release + " ",
	} {
		if !strings.Contains(string(must(os.ReadFile(file))), want) {
			t.Errorf("%s lacks %q", file, want)
		}
	}
}

func TestBashCompletesCommandsFlagsAndValues(t *testing.T) {
	t.Parallel()
	// This does what bash does at a tab: it runs the command that "complete -C" named, with the line in $COMP_LINE.
	const script = `source <(tapseal completion bash)
		[[ $(complete -p tapseal) =~ -C\ \'?([a-z]+) ]] && COMP_LINE=$1 "${BASH_REMATCH[1]}"`
	for line, want := range map[string]string{
		"tapseal stan":         "standing",
		"tapseal accord ass":   "assemble",
		"tapseal export --epo": "--epoch",
		"tapseal completion z": "zsh",
	} {
		bash := exec.Command(harness.Tool(t, "bash"), "-c", script, "bash", line)
		bash.Env = []string{"PATH=" + filepath.Dir(harness.Program(t, "tapseal"))}
		if got := strings.Fields(output(t, bash)); !slices.Equal(got, []string{want}) {
			t.Errorf("%q completes to %q, want %q", line, got, want)
		}
	}
}
