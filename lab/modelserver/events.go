package modelserver

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/model"
)

// This file writes a token as vLLM's events.

// words has the parts of each token's event that never change.
var words = func() (all [model.Choices * model.Choices]struct{ name, bytes, nameBytes string }) {
	list := func(s string) string { return `,"bytes":` + strings.ReplaceAll(fmt.Sprint([]byte(s)), " ", ",") }
	for id := range all {
		name := fmt.Sprint("token_id:", id)
		all[id].name, all[id].bytes, all[id].nameBytes = `{"token":"`+name+`","logprob":`, list(model.Token(id).Text()), list(name)
	}
	return all
}()

func put(b []byte, parts ...string) []byte {
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

// next generates a token, and appends its events. It reports whether more will follow.
func (s *stream) next(b []byte) (_ []byte, more bool) {
	first, p := s.piece.Usage.Completion == 0, &s.piece
	p.Text, p.Metadata = p.Text[:0], p.Metadata[:0]
	token, logprob := s.sequence.Next(p)
	if p.Finish != wire.Open && !p.Finish.Complete() {
		return put(append(put(b, "data: "), badRequest("The answer does not fit.").body()...), "\n\n"), false
	}
	if first {
		b = put(append(b, s.opening...), `{"index":0,"delta":{"role":"assistant","content":""},"logprobs":null,"finish_reason":null}]`)
		b = put(s.appendRunningCounts(b, 0), `,"prompt_token_ids":null,"prompt_text":null}`, "\n\n")
	}
	t := s.latestText()
	if s.compact && p.Finish == wire.Open && !t.isCall() {
		return s.appendCompact(b, token, t, logprob), true
	}
	b = t.appendDelta(put(append(b, s.opening...), `{"index":0,"delta":{`))
	b = s.appendToken(put(b, `},"logprobs":{"content":[`), token, logprob)
	b = put(b, `]},"finish_reason":`, s.finishReason(), `,"token_ids":null}]`)
	b = put(s.appendRunningCounts(b, p.Usage.Completion), "}\n\n")
	if p.Finish == wire.Open {
		return b, true
	}
	b = s.appendCounts(append(append(b, s.opening...), ']'), p.Usage.Completion)
	return put(b, `,"prompt_tokens_details":{"cached_tokens":0,"created_cache_tokens":0}},"system_fingerprint":"vllm-0.32.0-nohash"}`,
		"\n\ndata: [DONE]\n\n"), false
}

func (s *stream) finishReason() string {
	switch {
	case s.piece.Finish == wire.Open:
		return "null"
	case s.piece.Finish == wire.Length:
		return `"length","stop_reason":null`
	case s.calls:
		return `"tool_calls","stop_reason":null`
	}
	return `"stop","stop_reason":null`
}

// A text is what a token adds to each part of an answer. The model makes one call at most.
type text struct{ content, reasoning, name, arguments []byte }

func (s *stream) latestText() (t text) {
	for e := range s.decoder.Events(s.piece.Text) {
		switch e.Kind {
		case link.Content:
			t.content = e.Text
		case link.Reasoning:
			t.reasoning = e.Text
		case link.ToolCall:
			t.name, s.calls = e.Text, true
		case link.Arguments:
			t.arguments = e.Text
		}
	}
	return t
}

func (t text) isCall() bool { return t.name != nil || t.arguments != nil }

// appendDelta appends the members of an event's delta.
func (t text) appendDelta(b []byte) []byte {
	b = openai.AppendString(put(b, `"content":`), t.content)
	if t.reasoning != nil {
		b = openai.AppendString(put(b, `,"reasoning":`), t.reasoning)
	}
	if t.isCall() {
		b = openai.AppendString(put(b, `,"tool_calls":[{"index":0,"function":{"name":`), t.name)
		b = put(openai.AppendString(put(b, `,"arguments":`), t.arguments), "}}]")
	}
	return b
}

// appendCompact appends the short form of a usual event, which only a shared connection has.
func (s *stream) appendCompact(b []byte, token model.Token, t text, logprob float32) []byte {
	b = openai.AppendString(put(strconv.AppendUint(put(b, "data: ["), uint64(token), 10), ","), t.content)
	b = appendFloat(put(openai.AppendString(put(b, ","), t.reasoning), ","), logprob)
	if s.likeliest > 1 {
		b = appendFloat(put(b, ","), logprob-1)
	}
	return put(b, "]\n\n")
}

// appendToken appends a token with its log-probability. It is always the likeliest, and the next in the vocabulary is the second.
func (s *stream) appendToken(b []byte, t model.Token, logprob float32) []byte {
	w, runnerUp := &words[t], &words[t+1]
	start := len(b)
	b = appendFloat(put(b, w.name), logprob)
	end := len(b)
	b = put(b, w.bytes, `,"top_logprobs":[`)
	if s.likeliest > 0 {
		b = put(append(b, b[start:end]...), w.nameBytes, "}")
	}
	if s.likeliest > 1 {
		b = put(appendFloat(put(b, ",", runnerUp.name), logprob-1), runnerUp.nameBytes, "}")
	}
	return put(b, "]}")
}

// appendFloat writes a figure as Python does, with the digits of a double.
func appendFloat(b []byte, f float32) []byte { return strconv.AppendFloat(b, float64(f), 'f', -1, 64) }

// appendCounts begins the member that has the usage.
func (s *stream) appendCounts(b []byte, completion uint32) []byte {
	prompt := s.piece.Usage.Prompt
	b = strconv.AppendUint(put(b, `,"usage":{"prompt_tokens":`), uint64(prompt), 10)
	b = strconv.AppendUint(put(b, `,"total_tokens":`), uint64(prompt+completion), 10)
	return strconv.AppendUint(put(b, `,"completion_tokens":`), uint64(completion), 10)
}

func (s *stream) appendRunningCounts(b []byte, completion uint32) []byte {
	if !s.countsEach {
		return b
	}
	return put(s.appendCounts(b, completion), `,"completion_tokens_details":null}`)
}
