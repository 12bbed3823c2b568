package clients

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// codex returns Codex with the desk's link as its provider.
func (d *desk) codex(args ...string) *exec.Cmd {
	settings := `model = "` + scriptedModel + "\"\n" + string(must(os.ReadFile("testdata/agents/config.toml")))
	check(d.T, os.WriteFile(filepath.Join(d.home, "config.toml"), fmt.Appendf(nil, "%sbase_url = %q\n", settings, d.cluster.Links[0]+"/v1"), 0o600))
	c := d.command("@openai/codex-linux-*/vendor/*/bin/codex", args...)
	c.Env = append(c.Env, "CODEX_HOME="+d.home)
	return c
}

func (d *desk) codexExec(args ...string) *exec.Cmd {
	return d.codex(append([]string{"exec", "--skip-git-repo-check"}, args...)...)
}

// viewing returns the steps that look at so many new pictures.
func (d *desk) viewing(n, width, height int, want string) (steps []step) {
	for i := range n {
		path := d.picture(fmt.Sprint(i, ".png"), width, height)
		steps = append(steps, step{tool: "view_image", arguments: fmt.Sprintf(`{"path":%q}`, path), want: want})
	}
	return steps
}

func TestCodexUsesEveryToolThatItOffers(t *testing.T) {
	d := newDesk(t, new(scriptedEngine))
	const agent = `"agent_id":"([^"]+)"`
	steps := append(d.viewing(1, 99, 99, "[picture]"), []step{
		{"exec_command", `{"cmd":"tr a-z A-Z","tty":true,"yield_time_ms":250}`, "session ID", ""},
		{"write_stdin", `{"session_id":$1,"chars":"marco\n","yield_time_ms":3000}`, "MARCO", `session ID (\d+)`},
		{"message_user__request_user_input", `{"questions":[]}`, "unavailable", ""},
		{"list_agent_models", `{}`, "model", ""},
		{"multi_agent_v1__spawn_agent", `{"message":"Say hello."}`, "agent_id", ""},
		{"multi_agent_v1__wait_agent", `{"targets":["$1"]}`, `"completed":"About`, agent},
		{"multi_agent_v1__close_agent", `{"target":"$1"}`, "previous_status", agent},
		{"multi_agent_v1__resume_agent", `{"id":"$1"}`, "status", agent},
		{"multi_agent_v1__send_input", `{"target":"$1","message":"Again."}`, "submission_id", agent},
		{"goals__create_goal", `{"objective":"` + unaskedResult + `"}`, "active", ""},
		{"goals__get_goal", `{}`, unaskedResult, ""},
		{"goals__update_goal", `{"status":"complete"}`, "complete", ""},
	}...)
	wantResults := d.take(steps...)
	d.wantSays(done.text, d.codexExec(task))
	last := wantResults()
	d.wantEveryTool(last, steps)
	if !slices.Contains(last.said("tool"), unaskedResult) {
		t.Error("the model was not told the goal's objective")
	}
	d.cluster.WantClean()
}

func TestCodexLooksAtTwelvePicturesOf2MB(t *testing.T) {
	d := newDesk(t, new(scriptedEngine), "--epoch=5s", "--samples=3")
	wantResults := d.take(d.viewing(12, 800, 600, "[picture]")...)
	d.wantSays(done.text, d.codexExec(task))
	wantResults()
	d.wantSays(done.text, d.codexExec("resume", "--last", "Go on."))
	d.cluster.WantClean()
}

func TestCodexGoesOnWithAModelThatTakesNoPictures(t *testing.T) {
	d := newDesk(t, &scriptedEngine{blind: true})
	wantResults := d.take(d.viewing(1, 99, 99, "A picture was left out")...)
	d.wantSays(done.text, d.codexExec(task, "--image", d.picture("own.png", 99, 99)))
	if said := strings.Join(wantResults().said("user"), ""); !strings.Contains(said, "A picture was left out") {
		t.Errorf("the model was not told of the user's picture: %s", said)
	}
	d.cluster.WantClean()
}

// isCompaction reports whether an agent is asking for a summary of its conversation.
func isCompaction(p *prompt) bool {
	asked := p.said("user")
	return strings.Contains(asked[len(asked)-1], "summary")
}

const summary = "So far there were nine."

func TestCodexCompactsAThreadThatNearlyFillsTheContext(t *testing.T) {
	d := newDesk(t, new(scriptedEngine))
	// With only a base URL it takes the link for OpenAI, and leaves the summary to the server.
	for provider, lead := range map[string]string{"link": "Another language model", "openai": "replaced by this summary"} {
		d.engine.follow(func(p *prompt) reply {
			switch {
			case p.has(summary) && p.has(lead):
				return done
			case isCompaction(p):
				return reply{text: summary}
			}
			return reply{tool: "goals__get_goal", arguments: "{}", tokens: engineContext - 1000}
		})
		for _, turn := range [][]string{{task}, {"resume", "--last", "Go on."}} {
			codex := d.codexExec(append([]string{"--config=model_provider=" + provider, "--config=openai_base_url=" + d.cluster.Links[0] + "/v1",
				fmt.Sprint("--config=model_context_window=", engineContext)}, turn...)...)
			codex.Env = append(codex.Env, "CODEX_API_KEY=any")
			d.wantSays(done.text, codex)
		}
	}
	d.cluster.WantClean()
}

// thread begins one in the server behind Codex's screens. Its result calls a method, whose turn must end with some text.
func (d *desk) thread(args ...string) (wantTurn func(method, text, want string, pictures ...string)) {
	server := d.codex(append(args, "app-server")...)
	server.Env = append(server.Env, "CODEX_API_KEY=any")
	requests, events := json.NewEncoder(must(server.StdinPipe())), bufio.NewScanner(must(server.StdoutPipe()))
	events.Buffer(nil, 16<<20)
	check(d.T, server.Start())
	d.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })
	call := func(method, params, until string) []byte {
		check(d.T, requests.Encode(map[string]any{"id": 1, "method": method, "params": json.RawMessage(params)}))
		for events.Scan() && !strings.Contains(events.Text(), until) {
		}
		return events.Bytes()
	}
	call("initialize", `{"clientInfo":{"name":"codex_test","version":"1"}}`, `"result"`)
	var started struct {
		Result struct{ Thread struct{ ID string } }
	}
	check(d.T, json.Unmarshal(call("thread/start", "{}", `"result"`), &started))
	return func(method, text, want string, pictures ...string) {
		d.Helper()
		input := fmt.Sprintf(`{"type":"text","text":%q}`, text)
		for _, path := range pictures {
			input += fmt.Sprintf(`,{"type":"localImage","path":%q}`, path)
		}
		params := fmt.Sprintf(`{"threadId":%q,"input":[%s]}`, started.Result.Thread.ID, input)
		if ended := call(method, params, `"turn/completed"`); !strings.Contains(string(ended), want) {
			d.Fatalf("%s ended without %s: %s", method, want, ended)
		}
	}
}

// Its user is told to clear earlier history, and types /compact.
func TestCodexCompactsAThreadThatHasOutgrownMaxBody(t *testing.T) {
	d := newDesk(t, new(scriptedEngine), "--policy=max_body=1500000")
	d.take(d.viewing(4, 300, 300, "")...)
	wantTurn := d.thread()
	wantTurn("turn/start", task, "ran out of room")
	d.engine.follow(func(*prompt) reply { return done })
	wantTurn("thread/compact/start", "", `"status":"completed"`)
	wantTurn("turn/start", "Go on.", `"status":"completed"`)
	d.cluster.WantClean()
}

// The refusal tells its user to type /compact.
func TestCodexGoesOnIfTheEngineRejectsAPicture(t *testing.T) {
	for _, provider := range []string{"link", "openai"} {
		for _, whose := range []string{"a tool's", "the user's"} {
			t.Run(provider+"/"+whose, func(t *testing.T) {
				d := newDesk(t, new(scriptedEngine))
				view := d.viewing(1, 99, 99, "")[0]
				d.engine.follow(func(p *prompt) reply {
					switch {
					case p.has("[picture]"):
						return reply{refusal: "cannot identify image file"}
					case p.has(summary):
						return done
					case isCompaction(p) && p.has("A picture was left out"):
						return reply{text: summary}
					}
					return reply{tool: view.tool, arguments: view.arguments}
				})
				wantTurn := d.thread("--config=model_provider="+provider, "--config=openai_base_url="+d.cluster.Links[0]+"/v1")
				var pictures []string
				if whose == "the user's" {
					pictures = append(pictures, d.picture("own.png", 99, 99))
				}
				wantTurn("turn/start", task, "/compact", pictures...)
				wantTurn("thread/compact/start", "", `"status":"completed"`)
				wantTurn("turn/start", "Go on.", done.text)
				d.cluster.WantClean()
			})
		}
	}
}

func TestCodexWaitsForASlowFirstToken(t *testing.T) {
	d := newDesk(t, new(scriptedEngine))
	d.wantWaits(d.codexExec(task))
}
