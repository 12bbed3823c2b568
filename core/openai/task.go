package openai

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file reads the settings that make a request a [link.Task], and fits the task within the accord's limits.

const (
	maxChoices = 128  // in one answer, for all its inputs together
	maxInputs  = 2048 // to embed or rerank
	maxBiases  = 1024
	maxRegex   = 4096      // bytes
	maxTokenID = 1<<31 - 1 // engines keep ids in 32 bits, with a sign
)

// taskFields is the part of a [Request] that only tasks use.
type taskFields struct {
	Task      link.Task
	inputs    int      // how many the prompt has, in place of messages
	sizes     []uint32 // of their text, in bytes; for token ids, a guess
	onlyEcho  bool     // a completion is to have no new tokens
	base64    bool     // the client wants its embeddings so
	topN      int      // how many of the best scores it wants; 0 for all
	documents []Quoted // what is reranked, if it wants that back
}

// Choices returns how many the answer has, if it is made of tokens.
func (q *Request) Choices() int { return max(int(q.Task.N), 1) * max(q.inputs, 1) }

// A Shape is what a tap must know of a task to estimate its tokens.
type Shape struct {
	Reported    uint8 // log-probabilities for each token
	OnlyNumbers bool  // it generates no tokens

	Inputs, Choices uint32   // 0 stands for 1
	MaxTokens       uint32   // of each choice, or 0 if only the request's own limit applies
	Echoed          uint32   // about how many bytes of the answer repeat its inputs
	Echoes          []uint32 // likewise for one choice of each input
}

// Shape returns that of the request's task.
func (q *Request) Shape() Shape {
	t := &q.Task
	s := Shape{OnlyNumbers: q.onlyEcho || t.Kind != "" && t.Kind != link.Complete}
	if t.Logprobs != nil {
		s.Reported = 1 + *t.Logprobs
	}
	s.Inputs, s.Choices, s.MaxTokens = uint32(q.inputs), uint32(q.Choices()), t.MaxTokens
	if t.Echo {
		s.Echoed, s.Echoes = max(t.N, 1)*uint32(len(q.Prompt)), q.sizes
	}
	return s
}

// readTask reads a member that chats and completions share. Any other is left to readSetting.
func (q *Request) readTask(r *Reader, name []byte, others *fields) {
	switch string(name) {
	case "n":
		if n := r.Int(1, maxChoices); n > 1 {
			q.Task.N = uint32(n)
		}
	case "min_tokens":
		q.Task.MinTokens = uint32(r.Int(0, maxTokenID))
	case "logit_bias":
		q.readBiases(r)
	case "regex", "guided_regex": // as SGLang and older releases of vLLM call it
		q.readRegex(r)
	case "structured_outputs":
		for name := range r.Members() {
			if string(name) != "regex" {
				r.value()
				r.reject("unsupported_parameter", "", "is not supported. Use regex, or response_format for JSON")
			}
			q.readRegex(r)
		}
	default:
		q.readSetting(r, name, others)
	}
}

func (q *Request) readRegex(r *Reader) {
	regex := string(r.Unescape(r.boundedText(maxRegex)))
	r.forbid(q.Task.Regex != "" && q.Task.Regex != regex, "", "disagrees with the other regular expression")
	q.Task.Regex = regex
}

func (q *Request) readBiases(r *Reader) {
	biases := map[uint32]float32{}
	for name := range r.Members() {
		id, err := strconv.ParseUint(string(name), 10, 31)
		biases[uint32(id)], q.Task.LogitBias = r.float(-100, 100), biases
		r.forbid(err != nil || strconv.FormatUint(id, 10) != string(name), "", "must be named by a token's id")
		if len(biases) > maxBiases {
			r.Invalid(fmt.Sprintf("is one too many: a request may have %d biases", maxBiases))
		}
	}
}

// nextInput counts one more input, of up to so many, and returns the prompt for the caller to append it to.
func (q *Request) nextInput(r *Reader, most int) []byte {
	q.inputs++
	if q.inputs == 1 {
		return append(q.prompt.messages[:0], `{"inputs":[`...)
	} else if q.inputs > most {
		r.Invalid(fmt.Sprintf("is one too many: a request may have %d", most))
	}
	return append(q.prompt.messages, ',')
}

// readInputs reads one input, or an array of up to so many. An input is a string, or an array of token ids.
func (q *Request) readInputs(r *Reader, most int) {
	p := &q.prompt
	var read func(outer bool)
	read = func(outer bool) {
		if r.peek() != '[' {
			text := r.Text()
			r.forbid(len(text) == 0, "", "may not be empty")
			p.messages, q.sizes = text.append(q.nextInput(r, most)), append(q.sizes, uint32(len(r.Unescape(text))))
			return
		}
		ids, before := false, q.inputs
		for i := range r.Elements() {
			if i == 0 && (!outer || r.peek() == '0') {
				p.messages, q.sizes, ids = append(q.nextInput(r, most), '['), append(q.sizes, 0), true
			}
			if ids {
				p.messages = strconv.AppendInt(separate(p.messages), r.Int(0, maxTokenID), 10)
				q.sizes[len(q.sizes)-1] += 4
			} else {
				read(false)
			}
		}
		r.forbid(q.inputs == before, "", "may not be empty")
		if ids {
			p.messages = append(p.messages, ']')
		}
	}
	read(true)
}

// applyTask puts any task into the prompt, once the model is known and MaxTokens is the limit for one choice.
// policyTokens is the accord's limit on a whole answer.
func (q *Request) applyTask(m *wire.Model, policyTokens int) *Error {
	t := &q.Task
	if q.inputs == 0 && slices.Contains(m.Accepts, wire.NoChat) {
		return unsupportedTask(m, "model", "messages")
	}
	if reflect.ValueOf(t).Elem().IsZero() {
		return nil
	}
	if e := q.checkTask(m); e != nil {
		return e
	}
	tokenBytes := wire.MaxOutput(1)
	switch t.Kind {
	case link.Count:
		*t, q.MaxTokens = link.Task{Kind: link.Count}, 1
	case link.Embed, link.Rerank:
		floats, param := 1, "documents"
		if t.Kind == link.Embed {
			floats, param = m.Dimensions(), "input"
		}
		t.Dimensions %= uint32(floats) // to ask for all of them is to ask for no change
		if t.Dimensions > 0 {
			floats = int(t.Dimensions)
		}
		each := (4*floats+2)/3*4 + 2 // see link.FloatsNote
		if most := wire.MaxOutput(uint32(policyTokens)) / each; q.inputs > most {
			return invalidTask(param, fmt.Sprintf("may have at most %d items for this model. Send smaller batches", most))
		}
		q.MaxTokens = uint32((q.inputs*each + tokenBytes - 1) / tokenBytes)
	default:
		if e := q.shareAmongChoices(policyTokens); e != nil {
			return e
		}
	}
	q.Prompt = t.Prompt(q.Prompt)
	return nil
}

// shareAmongChoices lowers the limit on each choice until all of them fit in one answer, with their notes. The
// notes' size is only an estimate, so a limit that the client has chosen is kept, unless it must be reached.
func (q *Request) shareAmongChoices(policyTokens int) *Error {
	t, n := &q.Task, max(int(q.Task.N), 1)
	choices, reported, echoed := q.Choices(), int(q.Shape().Reported), 0
	if t.Echo { // A usual token has four bytes, and takes twenty to report.
		echoed = n * len(q.Prompt) * (1 + 5*reported)
	}
	room := wire.MaxOutput(uint32(policyTokens)) - echoed
	each := min(int(q.MaxTokens), min(policyTokens, room/(16+32*reported))/choices) // which allows for longer tokens
	switch {
	case choices > min(maxChoices, policyTokens):
		return invalidTask("n", fmt.Sprintf("times the number of prompts may be at most %d", min(maxChoices, policyTokens)))
	case each < 1:
		return &Error{Status: 400, Code: "invalid_value", Message: "With its echo or its log-probabilities, the answer " +
			"would be larger than the accord allows. Send less, or ask for fewer log-probabilities."}
	case q.onlyEcho:
		each = 0
	case q.choseLimit:
		each = min(int(q.MaxTokens), policyTokens/choices)
		if most := room / (8 + 24*reported) / choices; q.IgnoreEOS && each > most || int(t.MinTokens) > most {
			return invalidTask("max_tokens", fmt.Sprintf("may be at most %d with that echo or those log-probabilities", most))
		}
	}
	if int(t.MinTokens) > each {
		return invalidTask("min_tokens", fmt.Sprintf("may be at most the limit on tokens, which is %d", each))
	}
	t.MaxTokens, q.MaxTokens = uint32(each), uint32(each*choices)
	if t.Echo || reported > 0 { // Only a tokenizer could tell their size.
		lastToken := min(room/choices/4, 4096) // which passes the mark
		q.MaxTokens, t.Room = uint32(policyTokens), uint32(room/choices-lastToken)
	}
	return nil
}

func (q *Request) checkTask(m *wire.Model) *Error {
	t, p := &q.Task, &q.prompt
	for _, use := range [...]struct {
		used    bool
		feature wire.Feature
		param   string
	}{
		{t.Kind == link.Count, wire.CountTokens, "model"},
		{t.Kind == link.Complete, wire.Completions, "model"},
		{t.Kind == link.Rerank, wire.Rerank, "model"},
		{len(p.suffix) > 0, wire.Suffix, "suffix"},
		{t.N > 1, wire.SeveralChoices, "n"},
		{t.MinTokens > 0, wire.MinTokens, "min_tokens"},
		{t.Logprobs != nil, wire.Logprobs, "logprobs"},
		{t.Logprobs != nil && t.Echo, wire.PromptLogprobs, "echo"},
		{t.LogitBias != nil, wire.LogitBias, "logit_bias"},
		{t.Regex != "", wire.Regex, "structured_outputs"},
	} {
		if use.used && !slices.Contains(m.Accepts, use.feature) {
			return unsupportedTask(m, use.param, string(use.feature))
		}
	}
	switch {
	case t.Kind == link.Embed && m.Dimensions() == 0:
		return unsupportedTask(m, "model", "embeddings")
	case int(t.Dimensions) > m.Dimensions():
		return invalidTask("dimensions", fmt.Sprintf("may be at most %d for this model", m.Dimensions()))
	case t.Regex != "" && (len(p.tools) > 0 || p.jsonObject || p.jsonSchema != nil || q.IgnoreEOS || t.MinTokens > 0):
		return invalidTask("structured_outputs", "cannot be used with tools, response_format, ignore_eos or min_tokens")
	}
	return nil
}

func unsupportedTask(m *wire.Model, param, what string) *Error {
	return &Error{Status: 400, Code: "unsupported_by_model", Param: param, Message: fmt.Sprintf(
		"The model %s does not accept %s, by its profile in the accord. Choose another model.", m.Name, what)}
}

func invalidTask(param, complaint string) *Error {
	return &Error{Status: 400, Code: "invalid_value", Param: param, Message: "The field " + param + " " + complaint + "."}
}
