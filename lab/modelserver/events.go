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
	b = s.appendDelta(put(append(b, s.opening...), `{"index":0,"delta":{`))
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

// appendDelta appends the members that have the latest token's text.
func (s *stream) appendDelta(b []byte) []byte {
	var name, arguments []byte
	start := len(b)
	for e := range s.decoder.Events(s.piece.Text) {
		switch e.Kind {
		case link.Content:
			b = append(openai.AppendString(put(b, `"content":`), e.Text), ',')
		case link.Reasoning:
			b = append(openai.AppendString(put(b, `"reasoning":`), e.Text), ',')
		case link.ToolCall:
			name, s.calls = e.Text, true
		case link.Arguments:
			arguments = e.Text
		}
	}
	if name != nil || arguments != nil { // The model makes one call at most.
		b = put(b, `"tool_calls":[{"index":0,"function":{`)
		if name != nil {
			b = append(openai.AppendString(put(b, `"name":`), name), ',')
		}
		b = put(openai.AppendString(put(b, `"arguments":`), arguments), "}}],")
	}
	return b[:max(start, len(b)-len(","))]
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
