package api_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// This file holds refusals to the words and codes from which agents recover. test/clients runs the agents themselves.

const codexAgent = "codex_exec/0.183.0"

// ask returns the status and the body of the response to a request from some client.
func (s *stage) ask(agent, path, body string) (int, string) {
	request, _ := http.NewRequestWithContext(s.Context(), "POST", s.url+path, strings.NewReader(body))
	request.Header.Set("User-Agent", agent)
	response, err := s.client.Do(request)
	if err != nil {
		s.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func TestCodexIsToldThatAnOversizedThreadMustBeCompacted(t *testing.T) {
	overEachProtocol(t, api.Options{MaxBody: func() int { return 1000 }}, func(s *stage) {
		body := strings.Repeat(" ", 1001)
		if status, text := s.ask(codexAgent, openai.ResponsesPath, body); status != 400 ||
			!strings.Contains(text, `"code":"context_length_exceeded"`) || !strings.Contains(text, "1000 bytes") {
			s.Errorf("Codex got %d: %s", status, text)
		}
		if status, text := s.ask("other", openai.ResponsesPath, body); status != 413 || !strings.Contains(text, `"code":"request_too_large"`) {
			s.Errorf("another client got %d: %s", status, text)
		}
	})
}

func TestOnlyCodexsPicturesAreLeftOutForAModelThatTakesNone(t *testing.T) {
	s := newStage(t, api.Options{})
	const picture = "data:image/png;base64,AAAA"
	body := func(model string) string {
		return `{"model":"` + model + `","input":[{"role":"user","content":[{"type":"input_text","text":"Look."},` +
			`{"type":"input_image","image_url":"` + picture + `"}]}]}`
	}
	for model, sees := range map[string]bool{"nano": true, "example/plain-1.5B": false} {
		prompt := s.promptOf(codexAgent, openai.ResponsesPath, body(model))
		if strings.Contains(prompt, picture) != sees || strings.Contains(prompt, `Look.\n[A picture was left out`) == sees {
			t.Errorf("%s got %s", model, prompt)
		}
	}
	if status, text := s.ask("other", openai.ResponsesPath, body("example/plain-1.5B")); status != 400 || !strings.Contains(text, "unsupported_by_model") {
		t.Errorf("another client got %d: %s", status, text)
	}
}

// promptOf returns the prompt that a request gives.
func (s *stage) promptOf(agent, path, body string) string {
	prompts := make(chan string, 1)
	go func() {
		call := <-s.calls
		prompts <- string(call.Request.Prompt)
		openaitest.To(call).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
	}()
	if status, text := s.ask(agent, path, body); status != 200 {
		s.Fatalf("%s got %d: %s", body, status, text)
	}
	return <-prompts
}

func TestACompactionRidsCodexsThreadOfItsPictures(t *testing.T) {
	s := newStage(t, api.Options{})
	picture := func(data string) string {
		return `{"role":"user","content":[{"type":"input_image","image_url":"data:image/png;base64,` + data + `"}]}`
	}
	const summary = `,{"type":"compaction","encrypted_content":"The earlier conversation was replaced by this summary of it. Go on from here: a"},`
	for _, c := range []struct {
		agent, kind, between string
		old, recent          bool // whether the model sees them
	}{
		{codexAgent, "turn", ",", true, true},
		{codexAgent, "compaction", ",", false, false},
		{codexAgent, "turn", summary, false, true},
		{"other", "", summary, true, true},
	} {
		body := `{"model":"nano","input":[` + picture("AAAA") + c.between + picture("BBBB") + `]`
		if c.kind != "" {
			body += `,"client_metadata":{"x-codex-turn-metadata":"{\"request_kind\":\"` + c.kind + `\"}"}`
		}
		prompt := s.promptOf(c.agent, openai.ResponsesPath, body+"}")
		if strings.Contains(prompt, "AAAA") != c.old || strings.Contains(prompt, "BBBB") != c.recent || strings.Contains(prompt, "left out") == c.old {
			t.Errorf("for %+v, the model reads %s", c, prompt)
		}
	}
}

func TestOnlyAPDFThatClaudeCodesToolHasReadIsLeftOut(t *testing.T) {
	s := newStage(t, api.Options{})
	const pdf, claude = `{"type":"document","source":{"type":"base64","media_type":"application/pdf","data":"AAAA"}}`, "claude-cli/2.1.361 (external, cli)"
	body := func(block string) string {
		return `{"model":"nano","max_tokens":9,"messages":[{"role":"user","content":[` + block + `]}]}`
	}
	read := body(`{"type":"tool_result","tool_use_id":"a","content":[` + pdf + `]}`)
	if prompt := s.promptOf(claude, openai.MessagesPath, read); strings.Contains(prompt, "AAAA") || !strings.Contains(prompt, "The PDF was left out") {
		t.Errorf("the model reads %s", prompt)
	}
	for agent, refused := range map[string]string{"other": read, claude: body(pdf)} {
		if status, text := s.ask(agent, openai.MessagesPath, refused); status != 400 || !strings.Contains(text, "does not support PDFs") {
			t.Errorf("%s got %d: %s", agent, status, text)
		}
	}
}

func TestRefusedMediaGetTheWordsOnWhichClaudeCodeLeavesThemOut(t *testing.T) {
	s := newStage(t, api.Options{})
	for block, words := range map[string]string{
		`{"type":"image","source":{"type":"base64","media_type":"image/png","data":"AAAA"}}`:          "Could not process image",
		`{"type":"document","source":{"type":"base64","media_type":"application/pdf","data":"AAAA"}}`: "does not support PDFs",
	} {
		body := `{"model":"example/plain-1.5B","max_tokens":9,"messages":[{"role":"user","content":[` + block + `]}]}`
		if status, text := s.ask("claude-cli", openai.MessagesPath, body); status != 400 || !strings.Contains(text, words) {
			t.Errorf("%s got %d: %s", block, status, text)
		}
	}
}

func TestARejectionSpeaksOfImagesOnlyIfItsRequestHadOne(t *testing.T) {
	s := newStage(t, api.Options{})
	for block, named := range map[string]bool{
		`{"type":"image_url","image_url":{"url":"data:image/png;base64,AAAA"}}`: true, `{"type":"text","text":"a"}`: false,
	} {
		response := s.post(`{"model":"nano","messages":[{"role":"user","content":[` + block + `]}]}`)
		openaitest.To(await(t, s.calls)).Release(&link.Piece{Finish: wire.Rejected}, nil)
		if text := s.body(await(t, response)); !strings.Contains(text, "rejected_by_engine") ||
			strings.Contains(text, "could not process image") != named || strings.Contains(text, "image") != named {
			t.Errorf("%s got %s", block, text)
		}
	}
}

func TestAPanicInAParserFailsOnlyItsRequest(t *testing.T) {
	var panicked atomic.Bool
	s := newStage(t, api.Options{FieldRules: func() (none wire.FieldRules) {
		if !panicked.Swap(true) {
			panic("Secret")
		}
		return none
	}})
	s.wantError(await(t, s.post(unstreamed)), 500, "unavailable")
	s.post(unstreamed)
	await(t, s.calls)
}

func TestLongInstructionsNeedRoomOnlyOnce(t *testing.T) {
	s := newStage(t, api.Options{MaxBytes: 16 << 20})
	body := `{"model":"nano","input":"a","instructions":"` + strings.Repeat("x", 1<<20) + `"}`
	for finish, status := range map[wire.FinishReason]int{wire.ContextTooLong: 400, wire.Stop: 200} {
		_, in := s.dial(strings.Replace(head(len(body)), path, openai.ResponsesPath, 1) + body)
		openaitest.To(await(t, s.calls)).Release(&link.Piece{Finish: finish}, nil)
		if r := s.read(in); r.StatusCode != status {
			t.Errorf("%v got %s", finish, r.Status)
		}
	}
}

func TestAWholeNumberMayHaveAPointOrAnExponent(t *testing.T) {
	for text, want := range map[string]uint32{
		"40": 40, "40.0": 40, "4e1": 40, "0.4E+2": 40, "400e-1": 40,
		"40.5": 0, "40.00000000000000000001": 0, "1e30": 0, "1e999999999": 0, "4e-999999": 0, `"40"`: 0, "40." + strings.Repeat("0", 1<<20): 0,
	} {
		q, err := openai.Parse(openai.DialectAt(path, ""), []byte(strings.Replace(unstreamed, "{", `{"top_k":`+text+",", 1)), 9)
		if (err == nil) != (want > 0) || err == nil && q.TopK != want {
			t.Errorf("%.30s gave %v", text, err)
		}
	}
}
