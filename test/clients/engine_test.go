package clients

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/harness"
)

// This file has an engine that looks like vLLM, and does as a test says. So a test can steer an agent through a whole link.

const (
	scriptedModel = "scripted"
	task          = "Count the quokkas." // only prompts that have this reach a script
	engineContext = 200_000
)

// A prompt is what the engine is asked.
type prompt struct {
	Messages []turn
	Tools    []struct{ Function struct{ Name string } }
	Seed     json.Number
	Top      int `json:"top_logprobs"`
}

// A turn is one message of a prompt.
type turn struct {
	Role    string
	Content content
}

// content is a message's text, with "[picture]" for each picture.
type content string

func (c *content) UnmarshalJSON(data []byte) error {
	var parts []struct{ Type, Text string }
	if data[0] != '[' {
		return json.Unmarshal(data, (*string)(c))
	}
	err := json.Unmarshal(data, &parts)
	for _, p := range parts {
		*c += content(map[string]string{"text": p.Text, "image_url": "[picture]"}[p.Type])
	}
	return err
}

// said returns the messages that have one of some roles, or all of them.
func (p *prompt) said(roles ...string) (texts []string) {
	for _, m := range p.Messages {
		if len(roles) == 0 || slices.Contains(roles, m.Role) {
			texts = append(texts, string(m.Content))
		}
	}
	return texts
}

func (p *prompt) has(text string) bool { return strings.Contains(strings.Join(p.said(), "\n"), text) }

// A reply is an engine's answer: a refusal, or else a call of a tool, or else text.
type reply struct {
	refusal, tool, arguments, text string
	after                          time.Duration
	tokens                         int // in the prompt, if that is not to be a quarter of its text's bytes
}

var done = reply{text: "Done."}

// A scriptedEngine gives each prompt its script's reply, and the same again in a replay.
type scriptedEngine struct {
	blind bool // it refuses pictures

	mu     sync.Mutex
	script func(*prompt) reply
	given  map[[sha256.Size]byte]reply
	seen   []*prompt
}

// startScripted starts a cluster that serves e as scriptedModel.
func startScripted(t *testing.T, e *scriptedEngine, flags ...string) *harness.Cluster {
	e.given = map[[sha256.Size]byte]reply{}
	engine := scriptedModel + "=" + serve(t, e.ServeHTTP)
	return harness.Start(t, append(flags, "--taps=1", "--vaults=3", "--engine", engine, "--replay-engine", engine)...)
}

// follow sets the script, and forgets the prompts so far.
func (e *scriptedEngine) follow(script func(*prompt) reply) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.script, e.seen = script, nil
}

// prompts returns those that have reached the script.
func (e *scriptedEngine) prompts() []*prompt {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(e.seen)
}

func (e *scriptedEngine) replyTo(p *prompt) reply {
	key := sha256.Sum256(fmt.Appendf(nil, "%q %s", p.Messages, p.Seed))
	e.mu.Lock()
	defer e.mu.Unlock()
	r, replayed := e.given[key]
	switch {
	case replayed:
		r.after = 0
	case e.blind && p.has("[picture]"):
		r.refusal = "scripted is not a multimodal model"
	case p.has(task):
		r, e.seen = e.script(p), append(e.seen, p)
		e.given[key] = r
	case len(p.Tools) > 0 && p.Tools[0].Function.Name == "get_weather" && len(p.said("tool")) == 0: // as llm-comply expects
		r = reply{tool: "get_weather", arguments: `{"location":"Oslo"}`}
	default:
		r.text = fmt.Sprintf("About %x.", key[:4])
	}
	return r
}

func (e *scriptedEngine) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	type object = map[string]any
	var p prompt
	switch path := request.URL.Path; {
	case path == "/v1/models":
		fmt.Fprintf(w, `{"data":[{"id":%q,"owned_by":"vllm","max_model_len":%d}]}`, scriptedModel, engineContext)
		return
	case path == "/version":
		io.WriteString(w, `{"version":"0.36.0"}`)
		return
	case path != paths["chat"] || json.NewDecoder(request.Body).Decode(&p) != nil:
		http.NotFound(w, request)
		return
	}
	r := e.replyTo(&p)
	if r.refusal != "" {
		w.WriteHeader(http.StatusBadRequest)
		json.NewEncoder(w).Encode(object{"error": object{"message": r.refusal, "type": "BadRequestError", "code": 400}})
		return
	}
	w.Header().Set("Content-Type", "text/event-stream")
	http.NewResponseController(w).Flush()
	select {
	case <-time.After(r.after):
	case <-request.Context().Done():
		return
	}
	delta, finish := object{"content": r.text}, "stop"
	if r.tool != "" {
		delta, finish = object{"tool_calls": []object{{"index": 0, "function": object{"name": r.tool, "arguments": r.arguments}}}}, "tool_calls"
	}
	token := object{"token": "token_id:1", "logprob": -0.5, "bytes": []int{97}}
	scored := object{"token": token["token"], "logprob": token["logprob"], "bytes": token["bytes"], "top_logprobs": slices.Repeat([]object{token}, p.Top)}
	tokens := cmp.Or(r.tokens, 1+len(strings.Join(p.said(), ""))/4)
	for _, choices := range [][]object{
		{{"index": 0, "delta": delta, "logprobs": object{"content": []object{scored}}}}, {{"index": 0, "delta": object{}, "finish_reason": finish}}, {},
	} {
		usage := object{"prompt_tokens": tokens, "completion_tokens": 1, "total_tokens": tokens + 1}
		fmt.Fprintf(w, "data: %s\n\n", must(json.Marshal(object{"choices": choices, "usage": usage})))
	}
	io.WriteString(w, "data: [DONE]\n\n")
}
