package openai

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json"
)

// This file writes the members in which a response of the Responses API repeats its request.

// Settings holds those members, with a comma before each.
//
// An agent's instructions and tools are often larger than its whole answer, and a stream has the response three times.
// So only a finished response has the bulky members. The earlier ones have noBulk, which keeps the first token quick.
type Settings struct{ Small, Bulky []byte }

const noBulk = `,"instructions":null,"tools":[]`

// fixedSettings are those for which a link takes only one value, or none.
const fixedSettings = `,"store":false,"access_programs":null,"background":false,"previous_response_id":null,` +
	`"truncation":"disabled","max_tool_calls":null,"top_logprobs":0,"service_tier":"default"`

// settingsOf returns the settings as the model gets them. So its tools are all plain functions.
func settingsOf(q *Request) (s Settings) {
	p := &q.prompt
	b := fmt.Appendf(append(make([]byte, 0, 640), fixedSettings...),
		`,"temperature":%g,"top_p":%g,"frequency_penalty":%g,"presence_penalty":%g,"max_output_tokens":%d,"parallel_tool_calls":%t`,
		q.Temperature, q.TopP, q.FrequencyPenalty, q.PresencePenalty, q.MaxTokens, !p.serialCalls)
	b = appendLabel(append(b, `,"reasoning":{"summary":null,"effort":`...), Quoted(p.reasoningEffort()))
	b = appendLabel(append(b, `},"safety_identifier":`...), q.safetyIdentifier)
	b = appendLabel(append(b, `,"prompt_cache_key":`...), q.cacheKey)
	if p.forcedTool != nil {
		b = append(p.forcedTool.append(append(b, `,"tool_choice":{"type":"function","name":`...)), '}')
	} else {
		b = AppendString(append(b, `,"tool_choice":`...), cmp.Or(p.toolChoice, "auto"))
	}
	b = append(append(b, `,"metadata":`...), cmp.Or(q.metadata, "null")...)
	b = append(b, `,"text":{"format":`...)
	switch {
	case p.jsonSchema != nil:
		b = p.jsonSchema.appendFlat(b, "json_schema", "schema")
	case p.jsonObject:
		b = append(b, `{"type":"json_object"}`...)
	default:
		b = append(b, `{"type":"text"}`...)
	}
	s.Small = append(b, '}')

	b = []byte(`,"instructions":null`)
	if q.instructions != nil {
		b = q.instructions.append([]byte(`,"instructions":`))
	}
	s.Bulky = appendList(append(b, `,"tools":`...), p.tools, func(d definition, b []byte) []byte {
		return d.appendFlat(b, "function", "parameters")
	})
	return s
}

// maxLabel is more bytes than OpenAI's limit of 64 characters leaves room for.
const maxLabel = 512

// appendLabel appends a short string, or null in place of one that is empty or too long to repeat.
func appendLabel(b []byte, label Quoted) []byte {
	if len(label) == 0 || len(label) > maxLabel {
		return append(b, "null"...)
	}
	return label.append(b)
}

// appendFlat is like append, but in the form of this API, which puts a definition's members beside its type.
func (d definition) appendFlat(b []byte, kind, schemaName string) []byte {
	if d.schema == nil {
		d.schema = []byte("null")
	}
	strict := d.strict
	d.strict = false
	b = d.append(b, schemaName)
	b = strconv.AppendBool(append(b[:len(b)-len("}")], `,"strict":`...), strict)
	return append(AppendString(append(b, `,"type":`...), kind), '}')
}

// maxMetadata is more bytes than OpenAI's limits on metadata leave room for.
const maxMetadata = 64 << 10

// metadata reads any value. It returns the JSON to repeat, or "" unless the value is a small object of strings.
func (r *Reader) metadata() string {
	var pairs map[string]string
	start := r.offset()
	r.ignore()
	v := bytes.TrimLeft(r.document[start:r.offset()], " \t\r\n:")
	if len(v) > maxMetadata || json.Unmarshal(v, &pairs) != nil {
		return ""
	}
	text, _ := json.Marshal(pairs, json.Deterministic(true))
	return string(text)
}
