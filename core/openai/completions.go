package openai

import (
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// Completions is the dialect of /v1/completions, whose prompts go through no chat template.
type Completions struct{}

// completionTokens is that API's default for max_tokens.
const completionTokens = 16

var completionFields = fields{
	known: []string{
		"model", "prompt", "suffix", "max_tokens", "min_tokens", "temperature", "top_p", "frequency_penalty",
		"presence_penalty", "seed", "stream", "stream_options", "stop", "n", "logprobs", "echo", "logit_bias",
	},
	ignored: hints,
	limits: withSamplingLimits(map[string]limit{
		"best_of":            {`1`, "Use n with logprobs, and choose the best yourself"},
		"add_special_tokens": {`true`, "Send the prompt as token ids"},
		"response_format":    {`{"type":"text"}`, "Use a regex, or send the request to " + CompletionsPath},
		"messages":           {"", "Use prompt, or send the request to " + CompletionsPath},
	}),
}

func (Completions) readRequest(r *Reader, q *Request) {
	q.Task.Kind, q.MaxTokens = link.Complete, completionTokens
	for name := range r.Members() {
		switch string(name) {
		case "prompt":
			q.readInputs(r, maxChoices)
		case "suffix":
			q.prompt.suffix = r.Text()
		case "max_tokens":
			n := uint32(r.Int(0, maxTokenID))
			q.MaxTokens, q.onlyEcho = max(n, 1), n == 0
		case "echo":
			q.Task.Echo = r.bool()
		case "logprobs":
			q.Task.Logprobs = new(uint8(r.Int(0, link.MaxLikeliest)))
		case "stop":
			q.prompt.stop = r.stops()
		case "stream_options":
			q.IncludeUsage, q.ContinuousUsage = readStreamOptions(r)
		case "chat_template_kwargs", "reasoning", "thinking", "enable_thinking":
			r.value()
			r.Invalid("needs a chat template, so send the request to " + CompletionsPath)
		default:
			q.readTask(r, name, &completionFields)
		}
	}
	r.require(q.inputs > 0, "prompt")
	r.forbid(q.onlyEcho && !q.Task.Echo, "max_tokens", "may be 0 only with echo")
	r.forbid(q.Task.Echo && len(q.prompt.suffix) > 0, "echo", "cannot be used with suffix")
}

// A completionEncoder writes a chat's objects, but with other choices in them.
type completionEncoder struct {
	*ChatEncoder
	offset int // the characters in the tokens of the current choice so far
}

func (Completions) NewEncoder(q *Request, salt wire.Salt) Encoder {
	return &completionEncoder{ChatEncoder: newChatEncoder(q, salt, "cmpl-", "text_completion")}
}

func (e *completionEncoder) Whole(b []byte, p link.Piece) []byte {
	b = append(b, e.Head...)
	for choice := range p.Choices() {
		b = append(e.openChoice(separate(b), choice), '}')
	}
	return appendChatUsage(append(b, ']'), p.Usage, p.Cached)
}

func (e *completionEncoder) Part(b []byte, p link.Piece) []byte {
	for choice := range p.Choices() {
		b = e.closeChunk(e.openChoice(append(b, e.Head...), choice), p.Usage)
	}
	return e.appendLastUsage(b, p)
}

// openChoice appends all or part of a choice, without its closing brace.
func (e *completionEncoder) openChoice(b []byte, p link.Piece) []byte {
	b = append(strconv.AppendInt(append(b, `{"index":`...), e.choice, 10), `,"text":"`...)
	for event := range e.events.Events(p.Text) {
		b = appendEscaped(b, event.Text)
	}
	b = append(e.appendLogprobs(append(b, `","logprobs":`...), logprobsIn(p.Text)), `,"finish_reason":`...)
	if !p.Finish.Complete() {
		return append(b, "null"...)
	}
	e.choice, e.offset = e.choice+1, 0
	return AppendString(b, ChatFinish(p.Finish, 0))
}

// appendLogprobs appends this API's form of log-probabilities, which is four lists.
func (e *completionEncoder) appendLogprobs(b []byte, notes []link.Event) []byte {
	if len(notes) == 0 {
		return append(b, "null"...)
	}
	var steps [][]link.Logprob
	for _, note := range notes {
		steps = append(steps, note.Logprobs())
	}
	b = appendList(append(b, `{"tokens":`...), steps, func(step []link.Logprob, b []byte) []byte {
		return appendToken(b, step[0].Token)
	})
	b = appendList(append(b, `,"token_logprobs":`...), steps, func(step []link.Logprob, b []byte) []byte {
		return appendLogprob(b, step[0].Value)
	})
	b = appendList(append(b, `,"text_offset":`...), steps, func(step []link.Logprob, b []byte) []byte {
		b = strconv.AppendInt(b, int64(e.offset), 10)
		for _, c := range step[0].Token {
			if utf8.RuneStart(c) {
				e.offset++
			}
		}
		return b
	})
	return append(appendList(append(b, `,"top_logprobs":`...), steps, appendLikeliest), '}')
}

// appendLikeliest appends an object with the likeliest tokens, and the chosen one if it is not among them.
func appendLikeliest(step []link.Logprob, b []byte) []byte {
	if step[0].Value == link.NoLogprob {
		return append(b, "null"...)
	}
	b, step = append(b, '{'), append(step[1:], step[0])
	for i, t := range step {
		if !slices.ContainsFunc(step[:i], func(u link.Logprob) bool { return string(u.Token) == string(t.Token) }) {
			b = appendLogprob(append(appendToken(separate(b), t.Token), ':'), t.Value)
		}
	}
	return append(b, '}')
}
