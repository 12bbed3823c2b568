package api_test

import (
	"io"
	"net/http"
	"strings"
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
		prompts := make(chan string, 1)
		go func() {
			call := <-s.calls
			prompts <- string(call.Request.Prompt)
			openaitest.To(call).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
		}()
		if status, text := s.ask(codexAgent, openai.ResponsesPath, body(model)); status != 200 {
			t.Fatalf("%s: got %d: %s", model, status, text)
		}
		prompt := <-prompts
		if strings.Contains(prompt, picture) != sees || strings.Contains(prompt, `Look.\n[A picture was left out`) == sees {
			t.Errorf("%s got %s", model, prompt)
		}
	}
	if status, text := s.ask("other", openai.ResponsesPath, body("example/plain-1.5B")); status != 400 || !strings.Contains(text, "unsupported_by_model") {
		t.Errorf("another client got %d: %s", status, text)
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
	if text := openai.EngineErrors[wire.Rejected].Message; !strings.Contains(text, "could not process image") {
		t.Errorf("an engine's refusal says: %s", text)
	}
}
