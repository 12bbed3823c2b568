package openai

import (
	"math"
	"slices"

	"github.com/tapseal/tapseal/link"
)

// No accord may allow a larger request body, or a longer answer, than these.
const (
	MaxBody   = 8 << 20
	MaxTokens = 32768
)

// defaultTokens is the limit on an answer whose request sets none.
const defaultTokens = 4096

// harmless lists the fields that cannot change the answer, whatever their value. They are ignored.
var harmless = []string{
	"user", "metadata", "store", "service_tier", "safety_identifier",
	"prompt_cache_key", "prompt_cache_retention", "parallel_tool_calls",
}

// neutral lists unsupported fields that could change the answer, each with the values that do not. Those
// values are accepted, because many client libraries send them by default.
var neutral = map[string][]string{
	"n":                 {`1`},
	"top_p":             {`1`},
	"frequency_penalty": {`0`},
	"presence_penalty":  {`0`},
	"logprobs":          {`false`},
	"top_logprobs":      {`0`},
	"logit_bias":        {`{}`},
	"stop":              {`[]`},
	"tools":             {`[]`},
	"tool_choice":       {`"none"`, `"auto"`},
	"response_format":   {`{"type":"text"}`},
	"modalities":        {`["text"]`},

	// Clients send these when they repeat an earlier answer as a message.
	"tool_calls":  {`[]`},
	"annotations": {`[]`},
}

var roles = []string{"system", "developer", "user", "assistant"}

// ParseRequest reads the body of a chat completion request, which it does not keep. A field whose value is
// null counts as absent. Any error is an [*Error].
//
// policyTokens is the accord's limit on an answer. A request that sets no max_tokens gets 4,096, or
// policyTokens if that is less. The caller must refuse a request that asks for more than policyTokens.
//
// includeUsage reports whether the client wants token counts at the end of a stream.
func ParseRequest(body []byte, policyTokens int) (q link.Request, includeUsage bool, err error) {
	r := newReader(body)
	q.Temperature, q.TopP = 1, 1
	for name := range r.members() {
		switch string(name) {
		case "model":
			q.Model = r.shortString()
		case "messages":
			q.Prompt = append(make([]byte, 0, len(body)), `{"messages":[`...)
			n := 0
			for i := range r.elements() {
				if i > 0 {
					q.Prompt = append(q.Prompt, ',')
				}
				q.Prompt, n = readMessage(r, q.Prompt), n+1
			}
			r.require(n > 0, "messages")
			q.Prompt = append(q.Prompt, "]}"...)
		case "max_tokens", "max_completion_tokens":
			n := uint32(r.int(1, MaxTokens))
			if q.MaxTokens != 0 && q.MaxTokens != n {
				r.invalid("disagrees with the other limit on tokens")
			}
			q.MaxTokens = n
		case "temperature":
			q.Temperature = float32(math.Abs(r.float(0, 2))) // Abs turns -0 into 0, so that zero has one encoding
		case "seed":
			q.Seed = new(uint64(r.int(math.MinInt64, math.MaxInt64)))
		case "stream":
			q.Stream = r.bool()
		case "ignore_eos":
			q.IgnoreEOS = r.bool()
		case "stream_options":
			for name := range r.members() {
				switch string(name) {
				case "include_usage":
					includeUsage = r.bool()
				case "include_obfuscation", "continuous_usage_stats":
					r.bool()
				default:
					r.unsupported()
				}
			}
		default:
			readOther(r, string(name))
		}
	}
	r.require(q.Model != "", "model")
	r.require(len(q.Prompt) > 0, "messages")
	if q.MaxTokens == 0 {
		q.MaxTokens = uint32(min(defaultTokens, policyTokens))
	}
	if err := r.close(); err != nil {
		return link.Request{}, false, err
	}
	return q, includeUsage, nil
}

// readOther reads a field that a link.Request cannot hold. It accepts the field only if ignoring it cannot
// change the answer.
func readOther(r *reader, name string) {
	v := r.value()
	if r.err != nil || slices.Contains(harmless, name) {
		return
	}
	if len(v) <= 64 {
		v = v.Clone()
		if v.Canonicalize() == nil && slices.Contains(neutral[name], string(v)) {
			return
		}
	}
	r.unsupported()
}

// readMessage reads one element of "messages", and appends it to prompt.
func readMessage(r *reader, prompt []byte) []byte {
	var role string
	var hasRole, hasContent bool
	r.text = r.text[:0]
	for name := range r.members() {
		switch string(name) {
		case "role":
			role = r.shortString()
			hasRole = slices.Contains(roles, role)
			if !hasRole {
				r.invalid("must be system, developer, user or assistant")
			}
		case "content":
			hasContent = true
			if r.peek() != '[' {
				r.text = r.appendText(r.text)
				continue
			}
			for i := range r.elements() {
				if i > 0 {
					r.text = append(r.text, '\n') // as vLLM joins parts
				}
				readPart(r)
			}
		default:
			readOther(r, string(name))
		}
	}
	r.require(hasRole, "role")
	r.require(hasContent, "content")
	prompt = AppendString(append(prompt, `{"role":`...), role)
	return append(AppendString(append(prompt, `,"content":`...), r.text), '}')
}

// readPart reads one part of a message whose content is an array, and appends its text to r.text.
func readPart(r *reader) {
	var hasType, hasText bool
	for name := range r.members() {
		switch string(name) {
		case "type":
			hasType = r.shortString() == "text"
			if !hasType {
				r.invalid("must be text: these models take nothing else")
			}
		case "text":
			r.text, hasText = r.appendText(r.text), true
		default:
			r.unsupported()
		}
	}
	r.require(hasType, "type")
	r.require(hasText, "text")
}
