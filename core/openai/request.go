package openai

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// No accord may allow a larger request body, or a longer answer, than these.
const (
	MaxBody   = wire.MaxBody
	MaxTokens = wire.MaxTokens
)

// A Request is what a dialect has read from a client.
type Request struct {
	link.Request                             // Prompt is set last, from prompt
	prompt           promptBuilder           // may share the memory of the request's body
	IncludeUsage     bool                    // the client wants token counts at the end of a stream
	ContinuousUsage  bool                    // it also wants the counts so far in every chunk
	Changed          string                  // for [ChangedHeader]
	noStore          bool                    // the client knows that the response will not be stored
	firstUse         map[wire.Feature]string // see Reader.uses
	aliases          map[string]Alias        // by the name that the model calls
	instructions     Quoted                  // this and the next three are for a response to repeat
	metadata         string
	cacheKey         Quoted
	safetyIdentifier Quoted
	dropped          droppedTool
	found            foundTools
	fromCodex        bool // see offered.go
	asksForSummary   bool // as Codex says of a compaction; see blind.go
	summarisedImages int  // those before the last compaction item
	compacts         bool // see responses_compaction.go
	continues        bool // the client takes the answer for the rest of its last message
	policyTokens     int  // the accord's limit on an answer
	choseLimit       bool
	taskFields
}

// Parse is [ParseUnder] for an accord that names no fields.
func Parse(d Dialect, body []byte, policyTokens int) (*Request, error) {
	return ParseUnder(wire.FieldRules{}, d, body, policyTokens)
}

// ParseUnder reads the body of a request. policyTokens is the accord's limit on an answer. Any error is an [*Error].
func ParseUnder(rules wire.FieldRules, d Dialect, body []byte, policyTokens int) (*Request, error) {
	q := requests.Get().(*Request)
	q.Temperature, q.TopP, q.prompt = 1, 1, newPromptBuilder(len(body))
	r := NewReader(body)
	r.rules, r.api = rules, d.api()
	d.readRequest(r, q)
	r.require(q.Model != "", "model")
	q.firstUse, q.policyTokens, q.Changed = r.firstUse, policyTokens, strings.Join(r.changes, ", ")
	if err := r.Close(); err != nil {
		return nil, err
	}
	if err := q.checkOffered(); err != nil {
		return nil, err
	}
	q.choseLimit = q.MaxTokens > 0
	if q.MaxTokens == 0 || int(q.MaxTokens) > policyTokens {
		q.MaxTokens = uint32(policyTokens)
	}
	var err error
	q.Prompt, err = q.prompt.build()
	return q, err
}

// tokenLimit reads a limit on an answer. Agents send the largest that any model has, so none is too large.
func (r *Reader) tokenLimit() uint32 { return uint32(min(r.Int(1, math.MaxInt64), MaxTokens)) }

// readSetting reads a member of a request that is the same in every dialect. Any other is left to [Reader.other].
func (q *Request) readSetting(r *Reader, name []byte, others *fields) {
	switch string(name) {
	case "model":
		q.Model = r.ShortString()
	case "temperature":
		q.Temperature = r.float(0, 2)
	case "top_p":
		q.TopP = r.float(0, 1)
	case "frequency_penalty":
		q.FrequencyPenalty = r.float(-2, 2)
	case "presence_penalty":
		q.PresencePenalty = r.float(-2, 2)
	case "top_k":
		q.TopK = uint32(max(r.Int(-1, math.MaxInt32), 0))
	case "min_p":
		q.MinP = r.float(0, 1)
	case "repetition_penalty": // engines divide logits by it, so a tiny one would overflow them
		if penalty := r.float(0.1, 10); penalty != 1 {
			q.RepetitionPenalty = penalty
		}
	case "chat_template_kwargs":
		q.prompt.templateKwargs = r.schema()
	case "reasoning", "thinking":
		readReasoning(r, &q.prompt)
	case "enable_thinking":
		q.prompt.think(r, r.bool())
	case "prompt_cache_key":
		q.cacheKey = r.Text()
		q.Cache.Key = cacheHint(q.cacheKey)
	case "cache_salt":
		q.Cache.Salt = cacheHint(r.Text())
	case "user":
		q.addUser(r.value())
	case "safety_identifier":
		value := r.value()
		if value.Kind() == '"' {
			q.safetyIdentifier = Quoted(value[1 : len(value)-1])
		}
		q.addUser(value)
	case "seed":
		if seed := r.Int(math.MinInt64, math.MaxInt64); seed != -1 { // which engines read as none
			q.Seed = new(uint64(seed))
		}
	case "stream":
		q.Stream = r.bool()
	case "ignore_eos":
		q.IgnoreEOS = r.bool()
	case "parallel_tool_calls":
		q.prompt.serialCalls = !r.bool()
	default:
		r.other(others)
	}
}

// CheckFeatures returns an error if the request uses a part of the API that the model's profile does not accept.
// It also lowers MaxTokens to the model's context, and puts any task into the prompt, so call it only once.
func (q *Request) CheckFeatures(m *wire.Model) *Error {
	p := &q.prompt
	for _, use := range [...]struct {
		used    bool
		feature wire.Feature
		param   string // the field that the error blames, unless that is in firstUse
		what    string
	}{
		{len(p.tools) > 0, wire.Tools, "tools", "tools"},
		{p.hasToolMessages, wire.Tools, "", "tool calls or their results"},
		{p.jsonObject || p.jsonSchema != nil, wire.ResponseFormat, "", "a JSON response format"},
		{p.images > 0, wire.Images, "", "images"},
		{p.reasoningEffort() != "", wire.ReasoningEffort, "", "a setting for reasoning"},
		{len(p.stop) > 0, wire.StopStrings, "", "stop strings"},
		{q.TopP != 1, wire.TopP, "top_p", "top_p"},
		{q.FrequencyPenalty != 0, wire.Penalties, "frequency_penalty", "frequency_penalty"},
		{q.PresencePenalty != 0, wire.Penalties, "presence_penalty", "presence_penalty"},
		{q.TopK != 0, wire.TopK, "top_k", "top_k"},
		{q.MinP != 0, wire.MinP, "min_p", "min_p"},
		{q.RepetitionPenalty != 0, wire.RepetitionPenalty, "repetition_penalty", "repetition_penalty"},
		{q.IgnoreEOS, wire.IgnoreEOS, "ignore_eos", "ignore_eos"},
	} {
		if use.used && !slices.Contains(m.Accepts, use.feature) {
			param, lead := cmp.Or(use.param, q.firstUse[use.feature]), ""
			if use.feature == wire.Images { // Claude Code goes on without its pictures if it reads these words.
				lead = "Could not process image. "
			}
			return &Error{Status: 400, Code: "unsupported_by_model", Param: param, Message: lead + fmt.Sprintf(
				"The model %s does not accept %s, as in the field %s: its profile in the accord lacks the feature %s. "+
					"Leave that out, or choose another model.", m.Name, use.what, param, use.feature)}
		}
	}
	if m.SamplesByBatch(q.Temperature, q.TopP, q.TopK) {
		return &Error{Status: 400, Code: "unsupported_by_model", Param: "top_p", Message: fmt.Sprintf(
			"The model %s cannot take this top_p until its operator declares it again: under the profile that it has, "+
				"the answer could not be audited. Leave top_p out, or choose another model.", m.Name)}
	}
	if q.continues && !m.ContinuesMessages() {
		return &Error{Status: 400, Code: "unsupported_by_model", Param: "messages", Message: fmt.Sprintf(
			"The model %s does not support assistant message prefill: its engine would begin a new message, and not continue "+
				"the last. The conversation must end with a user message. Ask for the start of the answer there, or use output_config.format.", m.Name)}
	}
	q.MaxTokens = min(q.MaxTokens, m.Context)
	if e := q.applyTask(m, q.policyTokens); e != nil || p.templateKwargs == nil {
		return e
	}
	var kwargs map[wire.Feature]jsontext.Value
	json.Unmarshal(p.templateKwargs, &kwargs) // the reader has checked it
	for name := range kwargs {
		if !slices.Contains(m.Accepts, wire.TemplateKwarg+name) {
			return &Error{Status: 400, Code: "unsupported_by_model", Param: "chat_template_kwargs", Message: fmt.Sprintf(
				"The model %s takes only the chat_template_kwargs that its profile in the accord names. Leave the others out. It accepts: %s.", m.Name, m.Accepts)}
		}
	}
	return nil
}
