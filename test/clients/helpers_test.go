package clients

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestTheOfficialLibrariesHelpersWorkOrSayWhatToDo(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	script, e := python(t, "testdata/python/helpers.py"), new(scriptedEngine)
	c := startScripted(t, e)
	e.follow(func(p *prompt) reply {
		if len(p.said("tool")) > 0 {
			return done
		}
		return reply{tool: "get_weather", arguments: `{"city":"Oslo"}`}
	})
	dir := harness.InstallPackages(t, "testdata")
	for _, program := range []*exec.Cmd{script, exec.CommandContext(t.Context(), harness.NodeJS(t, dir), filepath.Join(dir, "runner.mjs"))} {
		program.Args = append(program.Args, c.Links[0], scriptedModel, task)
		output(t, program)
	}
	c.WantClean()
}

// llm-comply holds answers to its own copies of each API's schema. It skips the one case of each that needs more than a model.
func TestLLMComplyPassesEachAPI(t *testing.T) {
	run := tools(t)
	c := startScripted(t, new(scriptedEngine))
	for api, cases := range map[string]int{"openai-chat": 8, "open-responses": 12, "anthropic": 8} {
		var report struct{ Summary struct{ Passed, Failed int } }
		printed := run("-c", "from llm_comply.cli import main; main()", "-u", c.Links[0]+"/v1", "-k", "any", "-m", scriptedModel, "--format", api, "--json")
		check(t, json.Unmarshal([]byte(printed), &report))
		if report.Summary.Passed != cases || report.Summary.Failed > 0 {
			t.Errorf("%s: %s", api, printed)
		}
	}
	c.WantClean()
}
