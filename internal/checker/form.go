package checker

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// A probeForm is what a router can tell about a request at a glance. Probes take every form, so that no form can be
// sent around a tap unseen.
type probeForm struct {
	stream bool
	api    probeAPI
}

// A probeAPI is one of the APIs that a tap serves. Those up to completionsAPI can stream.
type probeAPI int

const (
	chatAPI probeAPI = iota
	responsesAPI
	messagesAPI
	completionsAPI
	countAPI
	embeddingsAPI
	rerankAPI
)

var probePaths = []string{
	chatAPI: openai.CompletionsPath, responsesAPI: openai.ResponsesPath, messagesAPI: openai.MessagesPath,
	completionsAPI: "/v1/completions", countAPI: openai.MessagesPath + "/count_tokens",
	embeddingsAPI: "/v1/embeddings", rerankAPI: "/v1/rerank",
}

func randomForm() probeForm {
	if rand.N(2) == 0 {
		return probeForm{stream: true, api: rand.N(completionsAPI + 1)}
	}
	return probeForm{api: rand.N(rerankAPI + 1)}
}

func (api probeAPI) isAnthropics() bool { return api == messagesAPI || api == countAPI }

// parse reads a request as a tap would.
func (api probeAPI) parse(body []byte) (*openai.Request, error) {
	return openai.Parse(openai.DialectAt(probePaths[api], ""), body, openai.MaxTokens)
}

// isServedBy reports whether taps take the API's requests for a model. A model that is unknown is taken to chat.
func (api probeAPI) isServedBy(m *wire.Model) bool {
	if m == nil {
		m = new(wire.Model)
	}
	switch api {
	case completionsAPI:
		return slices.Contains(m.Accepts, wire.Completions)
	case countAPI:
		return slices.Contains(m.Accepts, wire.CountTokens)
	case embeddingsAPI:
		return m.Dimensions() >= probeTokens
	case rerankAPI:
		return slices.Contains(m.Accepts, wire.Rerank)
	}
	return !slices.Contains(m.Accepts, wire.NoChat)
}

// nearest returns the form itself, with a model that serves it. If none does, it returns a form that one does.
func (f probeForm) nearest(a *wire.Accord, models []string) (probeForm, string) {
	for _, form := range []probeForm{f, {stream: f.stream}, {api: embeddingsAPI}, {api: rerankAPI}} {
		for _, i := range rand.Perm(len(models)) {
			if m, _ := a.Model(models[i]); form.api.isServedBy(m) {
				return form, models[i]
			}
		}
	}
	return f, models[0]
}

// request returns the members of a request of the form. It has no limit if tokens is 0.
func (f probeForm) request(model, text string, tokens uint32) map[string]any {
	request, messages := map[string]any{"model": model}, f.api.conversation(text)
	switch f.api {
	case chatAPI:
		request["messages"], request[[]string{"max_tokens", "max_completion_tokens"}[rand.N(2)]] = messages, tokens
	case messagesAPI:
		request["messages"], request["max_tokens"] = messages, tokens
	case responsesAPI:
		request["input"], request["max_output_tokens"] = messages, tokens
	case completionsAPI:
		request["prompt"], request["max_tokens"] = text, tokens
	case countAPI:
		request["messages"] = messages
	case embeddingsAPI:
		request["input"], request["encoding_format"] = text, []string{"float", "base64"}[rand.N(2)]
		request["dimensions"] = min(tokens, probeTokens) // A whole vector would take as much of a link's quota as 30 other probes.
	case rerankAPI:
		request["query"], request["documents"] = text[:len(text)/4], []string{text, text[len(text)/2:]}
	}
	maps.DeleteFunc(request, func(_ string, value any) bool { limit, ok := value.(uint32); return ok && limit == 0 })
	if f.stream {
		request["stream"] = true
	}
	if f.stream && f.api == chatAPI && rand.N(2) == 0 {
		request["stream_options"] = map[string]bool{"include_usage": true}
	}
	return request
}

// conversation returns messages that end with a user's text.
func (api probeAPI) conversation(text string) []any {
	type part struct {
		Type string `json:"type"`
		Text string `json:"text"`
	}
	type message struct {
		Role    string `json:"role"`
		Content any    `json:"content"`
	}
	var messages []any
	if !api.isAnthropics() && rand.N(3) == 0 {
		messages = append(messages, message{"system", randomWords(6)})
	}
	for rand.N(4) == 0 {
		messages = append(messages, message{"user", randomWords(4)}, message{"assistant", randomWords(4)})
	}
	if rand.N(4) > 0 {
		return append(messages, message{"user", text})
	} else if api == responsesAPI {
		return append(messages, message{"user", []part{{"input_text", text}}})
	}
	return append(messages, message{"user", []part{{"text", text}}})
}
