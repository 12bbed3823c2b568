package modelserver

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/model"
)

// A request is the members of a chat completion that a server reads.
type request struct {
	Stream  bool `json:"stream"`
	Options struct {
		CountsEach bool `json:"continuous_usage_stats"`
	} `json:"stream_options"`
	Likeliest int `json:"top_logprobs"`

	MaxTokens         uint32  `json:"max_tokens"`
	Seed              uint64  `json:"seed"`
	IgnoreEOS         bool    `json:"ignore_eos"`
	Temperature       float32 `json:"temperature"`
	TopP              float32 `json:"top_p"`
	TopK              int64   `json:"top_k"`
	MinP              float32 `json:"min_p"`
	FrequencyPenalty  float32 `json:"frequency_penalty"`
	PresencePenalty   float32 `json:"presence_penalty"`
	RepetitionPenalty float32 `json:"repetition_penalty"`

	Tools      jsontext.Value `json:"tools"`
	ToolChoice jsontext.Value `json:"tool_choice"`
	Format     jsontext.Value `json:"response_format"`
	Stop       jsontext.Value `json:"stop"`
	Effort     jsontext.Value `json:"reasoning_effort"`
	Messages   jsontext.Value `json:"messages"`

	Bias    map[string]float32 `json:"logit_bias"`
	Grammar jsontext.Value     `json:"structured_outputs"`
}

var lenient = json.JoinOptions(jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))

// begin reads a request, and returns its stream, which has yet to be given an outlet.
func (s *Server) begin(body []byte, h http.Header) (*stream, *refusal) {
	if s.batch.isFull() {
		return nil, errFull
	}
	r := request{Temperature: 1, TopP: 1}
	switch err := json.Unmarshal(body, &r, lenient); {
	case err != nil || r.Messages == nil:
		return nil, badRequest("The body is not a chat completion.")
	case len(r.Bias) > 0: // The adapter learns the size from these words.
		return nil, badRequest(fmt.Sprint("logit_bias is not supported. Vocabulary size: ", model.Choices*model.Choices))
	case !r.Stream || r.Grammar != nil || r.Likeliest > 2:
		return nil, badRequest("The stand-in only streams chats, with up to two top_logprobs.")
	}
	x := r.exchange()
	st := &stream{sequence: s.model.Begin(x), likeliest: r.Likeliest, countsEach: r.Options.CountsEach, promptTokens: len(x.Prompt) / 4}
	switch st.sequence.Finish() {
	case wire.Open:
	case wire.ContextTooLong:
		return nil, badRequest("The prompt is longer than this model's maximum context length.")
	default:
		return nil, badRequest("The stand-in cannot answer this request.")
	}
	id := openai.AppendString([]byte(`data: {"id":`), "chatcmpl-"+h.Get("X-Request-Id"))
	st.opening = fmt.Appendf(id, `,"object":"chat.completion.chunk","created":%d,"model":%q,"choices":[`, time.Now().Unix(), Model)
	return st, nil
}

// exchange returns the request in the form that the model reads.
func (r *request) exchange() *link.Exchange {
	prompt := make([]byte, 0, len(r.Tools)+len(r.Messages)+32)
	for _, member := range []struct {
		name  string
		value jsontext.Value
	}{
		{`,"tools":`, r.Tools}, {`,"tool_choice":`, r.ToolChoice}, {`,"response_format":`, r.Format}, {`,"stop":`, r.Stop},
		{`,"reasoning_effort":`, r.Effort}, {`,"messages":`, r.Messages},
	} {
		if member.value != nil {
			prompt = append(append(prompt, member.name...), member.value...)
		}
	}
	prompt[0] = '{'
	if r.RepetitionPenalty == 1 {
		r.RepetitionPenalty = 0
	}
	return &link.Exchange{Request: link.Request{
		Model: Model, Prompt: append(prompt, '}'), Stream: true, Seed: &r.Seed, MaxTokens: cmp.Or(r.MaxTokens, openai.MaxTokens),
		IgnoreEOS: r.IgnoreEOS, Temperature: r.Temperature, TopP: r.TopP, TopK: uint32(min(max(r.TopK, 0), math.MaxUint32)), MinP: r.MinP,
		FrequencyPenalty: r.FrequencyPenalty, PresencePenalty: r.PresencePenalty, RepetitionPenalty: r.RepetitionPenalty,
	}}
}
