package clients

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// claude returns Claude Code with the desk's link as its API, and nothing that would call another host.
func (d *desk) claude(args ...string) *exec.Cmd {
	c := d.command("@anthropic-ai/claude-code-linux-*/claude", append([]string{`--settings={"skipWebFetchPreflight":true}`, "-p"}, args...)...)
	c.Env = append(c.Env, "ANTHROPIC_BASE_URL="+d.cluster.Links[0], "ANTHROPIC_API_KEY=any",
		"CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC=1", "DISABLE_AUTOUPDATER=1", "DISABLE_TELEMETRY=1", "DISABLE_ERROR_REPORTING=1")
	for _, kind := range []string{"", "DEFAULT_HAIKU_", "DEFAULT_SONNET_", "DEFAULT_OPUS_"} {
		c.Env = append(c.Env, "ANTHROPIC_"+kind+"MODEL="+scriptedModel)
	}
	return c
}

func reading(path, want string) step {
	return step{tool: "Read", arguments: fmt.Sprintf(`{"file_path":%q}`, path), want: want}
}

func TestClaudeCodeUsesEveryToolThatItOffers(t *testing.T) {
	d := newDesk(t, new(scriptedEngine))
	git := exec.Command("sh", "-c", "git init -q && git -c user.name=a -c user.email=a@example.com commit -q --allow-empty -m First")
	git.Dir = d.work
	check(t, git.Run())
	const deferred = "CronCreate,CronDelete,CronList,EnterWorktree,ExitWorktree,Monitor,NotebookEdit,SendMessage,TaskStop,WebFetch,WebSearch"
	note := filepath.Join(d.work, "note.txt")
	notebook := d.file("n.ipynb", `{"cells":[{"cell_type":"code","id":"c1","source":["1"],"metadata":{},"outputs":[]}],"metadata":{},"nbformat":4,"nbformat_minor":5}`)
	steps := []step{
		{"ToolSearch", `{"query":"select:` + deferred + `","max_results":20}`, "You can now call the tool WebSearch", ""},
		{"Write", fmt.Sprintf(`{"file_path":%q,"content":"one"}`, note), "created", ""},
		{"Edit", fmt.Sprintf(`{"file_path":%q,"old_string":"one","new_string":"two"}`, note), "updated", ""},
		{"Bash", `{"command":"cat note.txt"}`, "two", ""},
		reading(d.picture("a.png", 99, 99), "[picture]"),
		reading(notebook, "c1"),
		{"NotebookEdit", fmt.Sprintf(`{"notebook_path":%q,"cell_id":"c1","new_source":"2"}`, notebook), "Updated", ""},
		{"Agent", `{"description":"Greet","prompt":"Say hello.","run_in_background":false}`, "About", ""},
		{"ListAgents", `{}`, "This session", ""},
		{"SendMessage", `{"to":"nobody","message":"Hello.","summary":"Hello"}`, "No agent named", ""},
		{"ReportFindings", `{"findings":[]}`, "No findings", ""},
		{"ScheduleWakeup", `{"stop":true}`, "stopped", ""},
		{"Skill", `{"skill":"simplify"}`, "Launching", ""},
		{"CronCreate", `{"cron":"0 0 29 2 *","prompt":"Leap."}`, "", ""},
		{"CronList", `{}`, "", ""},
		{"CronDelete", `{"id":"none"}`, "No scheduled job", ""},
		{"Monitor", `{"command":"sleep 60","description":"Sleep","timeout_ms":60000}`, "Monitor started", ""},
		{"TaskStop", `{"task_id":"$1"}`, "topped", `started \(task (\w+)`},
		{"Workflow", `{"name":"none"}`, "not found", ""},
		{"DeferredToolPlaceholder", `{}`, "No such tool", ""},
		{"EnterWorktree", `{}`, "Created worktree", ""},
		{"ExitWorktree", `{"action":"remove"}`, "removed", ""},
		{"WebFetch", `{"url":"` + d.cluster.Links[0] + `/v1/models","prompt":"List them."}`, "About", ""},
		{"WebSearch", `{"query":"quokkas"}`, "Nothing was searched", ""},
	}
	wantResults := d.take(steps...)
	d.wantSays(done.text, d.claude(task, "--allowedTools=Bash,Edit,Write,Read,Agent,Skill,Workflow,"+deferred))
	d.wantEveryTool(wantResults(), steps)
	d.cluster.WantClean()
}

// wantGoesOnAfter has Claude Code read a file that cannot reach the model, which must be told so.
func (d *desk) wantGoesOnAfter(path, told string) {
	wantResults := d.take(reading(path, told))
	d.wantSays(done.text, d.claude(task))
	wantResults()
	d.wantSays(done.text, d.claude("Go on.", "--continue"))
	if prompts := d.engine.prompts(); !prompts[len(prompts)-1].has(told) {
		d.Errorf("after a restart, the model reads %q", prompts[len(prompts)-1].said("tool"))
	}
	d.cluster.WantClean()
}

func TestClaudeCodeGoesOnAfterAPDF(t *testing.T) {
	d := newDesk(t, new(scriptedEngine))
	const pdf = "%PDF-1.1\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj\n" +
		"3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 99 99]>>endobj\ntrailer<</Root 1 0 R>>\n%%EOF\n"
	d.wantGoesOnAfter(d.file("a.pdf", pdf), "The PDF was left out")
}

func TestClaudeCodeGoesOnWithAModelThatTakesNoPictures(t *testing.T) {
	d := newDesk(t, &scriptedEngine{blind: true})
	d.wantGoesOnAfter(d.picture("a.png", 99, 99), "removed")
}

func TestClaudeCodeGoesOnIfTheEngineRejectsAPicture(t *testing.T) {
	d := newDesk(t, new(scriptedEngine))
	view := reading(d.picture("a.png", 99, 99), "")
	d.engine.follow(func(p *prompt) reply {
		if p.has("[picture]") {
			return reply{refusal: "cannot identify image file"}
		} else if len(p.said("tool")) == 0 {
			return reply{tool: view.tool, arguments: view.arguments}
		}
		return reply{text: p.said("tool")[0]}
	})
	d.wantSays("removed", d.claude(task))
	d.wantSays("removed", d.claude("Go on.", "--continue"))
	d.cluster.WantClean()
}

func TestClaudeCodeCompactsWhenItIsToldToAndWhenTheContextIsFull(t *testing.T) {
	d := newDesk(t, new(scriptedEngine))
	view := reading(d.file("a.txt", "A long story."), "")
	d.engine.follow(func(p *prompt) reply {
		switch results := strings.Join(p.said("tool"), ""); {
		case isCompaction(p) && p.has("<summary>"):
			return reply{text: "<summary>" + task + summary + "</summary>"}
		case p.has(summary):
			return done
		case len(p.said("tool")) > 2 && results != "":
			return reply{refusal: fmt.Sprintf("This model's maximum context length is %d tokens. Your prompt has more.", engineContext)}
		}
		return reply{tool: view.tool, arguments: view.arguments}
	})
	d.wantSays(done.text, d.claude(task))
	before := len(d.engine.prompts())
	d.wantSays("", d.claude("/compact", "--continue"))
	if asked := d.engine.prompts()[before:]; len(asked) != 1 || !isCompaction(asked[0]) {
		t.Errorf("/compact made %d requests", len(asked))
	}
	d.wantSays(done.text, d.claude("Go on.", "--continue"))
	d.cluster.WantClean()
}

func TestClaudeCodeWaitsForASlowFirstToken(t *testing.T) {
	d := newDesk(t, new(scriptedEngine))
	d.wantWaits(d.claude(task))
}
