package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// The values of [wire.Profile.Engine] that this package gives to new profiles.
const (
	LlamaCpp = "llama.cpp/4"
	VLLM     = "vllm/5"
	SGLang   = "sglang/5"
)

// These are the engines of earlier profiles. Their answers keep the rules that they were declared with.
const (
	firstLlamaCpp  = "llama.cpp"
	firstVLLM      = "vllm"
	firstSGLang    = "sglang"
	secondLlamaCpp = "llama.cpp/2"
	secondVLLM     = "vllm/2"
	secondSGLang   = "sglang/2"
	thirdLlamaCpp  = "llama.cpp/3"
	thirdVLLM      = "vllm/3"
	thirdSGLang    = "sglang/3"
	fourthVLLM     = "vllm/4"
	fourthSGLang   = "sglang/4"
)

// Serves reports whether a profile's engine is one that this package speaks to.
func Serves(p *wire.Profile) bool { return dialects[p.Engine] != nil }

// Successor returns the engine that a profile would have if it were made again, or "" if it has that one already.
func Successor(p *wire.Profile) string {
	if d := dialects[p.Engine]; d != nil && engineOwnedBy(d.owner) != p.Engine {
		return engineOwnedBy(d.owner)
	}
	return ""
}

// A dialect is what differs between the engines. It has nothing to do with the two APIs that a tap serves to clients.
//
// A dialect is a format. If a gateway and a replayer differed in what they send or reject, an honest answer would be a
// mismatch. So never change one: add another under a new name, which a node with older programs neither serves nor replays.
type dialect struct {
	owner      string // what it calls itself in /v1/models
	aboutPath  string // where it gives its version
	countPath  string // where it counts a chat's tokens
	renderPath string // where it shows what its chat template makes of a request
	pulsePath  string // where only its model's loop can answer
	path       string // where the request goes, if a task has changed that from chatPath
	echoes     bool   // it can begin a completion with its input, and with that input's log-probabilities
	// pinned is JSON members that go into every request. They ask for log-probabilities, and switch off each sampler that
	// the server's flags or the model's files could otherwise switch on. It is a format for fmt, whose one %d is how many of the
	// likeliest tokens to report.
	pinned string
	// repetitionPenalty is the engine's name for that setting.
	repetitionPenalty string
	// noTopK is the value that switches top_k off.
	noTopK int64
	// oneSampler says that the sampling settings go through [inOneSampler].
	oneSampler bool
	// settings are the members of SGLang's /server_info that a profile states, and that nodes compare.
	settings []string
	// draftMetrics is the start of the names of metrics that the engine has only if it decodes speculatively.
	draftMetrics string
	// replaysAsk is members with which a replay, or a known answer, asks the server about itself. They change what the
	// engine reports, and not what it answers.
	replaysAsk string
	// rejectsWith500 says that the engine uses that status for errors that an input can cause, such as an exception in
	// the chat template, a grammar that leads nowhere, or an answer that is not UTF-8.
	rejectsWith500 bool
	// ignoresNamedTool says that the engine reads a tool_choice that names a tool as "auto".
	ignoresNamedTool bool
	// rules says which of the requests that guard.go describes the engine must not be given.
	rules, gatewayRules rules
	// countsEarly is set for a gateway, which needs the count of a stream's prompt with its first token: see
	// [link.Piece.PromptTokens]. That changes what the engine reports, and not what it answers.
	countsEarly bool
	// dropsHeldText says that the engine never sends the text that it is holding back, as the possible start of a stop string,
	// when an answer reaches its limit. The adapter then looks for the stop strings itself.
	dropsHeldText bool
	// morePinned is more members like those of pinned, which the engine's first dialect lacks.
	morePinned string
	// alwaysCounts asks for counts with every token, even in a replay, since the adapter may end the answer itself.
	alwaysCounts bool
	// tokensFollowText says that a step's tokens may come in an event after its text: see joins.go.
	tokensFollowText bool
	// choosesGrammarLibrary says that the engine lets a request choose that for all later ones, unless a flag has.
	choosesGrammarLibrary bool
	// byInput matches the errors that are known to depend on the input alone.
	byInput *regexp.Regexp
	// ourBuild and hasMaxInput make more errors count as the input's: see rejection.go.
	ourBuild, hasMaxInput bool
	// usualStops is how many stop strings the engine takes unless its environment says otherwise, or 0 if it has no limit.
	usualStops int
	// holdsCalls says that the adapter asks again for what the engine's parser of calls has held back: see held.go.
	holdsCalls bool
	// continuesQuietly says that the engine is told not to repeat a last message from the assistant, which it continues.
	continuesQuietly bool
	// countsLackEffort says that a count must be given the template's variables that reasoning_effort sets in a chat.
	countsLackEffort bool
	// chatsLackEffort says the same of every request: the engine would let its own flag decide whether the model thinks.
	chatsLackEffort bool
	// countsLackReasoning says that a count reads earlier reasoning only under the name "reasoning".
	countsLackReasoning bool
	// variables is more of the chat template's, which a flag could otherwise set. A client's own come later, and so win.
	variables string
	// mendsMessages says that the messages go through mend.go.
	mendsMessages bool
	// stopsCalls says that the adapter notes a stop string that has ended a call.
	stopsCalls bool
	// countsReasoning says that the adapter counts the tokens of reasoning, if the engine does not.
	countsReasoning bool
	// schemaHidesTools says that the engine calls no tool if a response format has a schema.
	schemaHidesTools bool
	// asksFreelyFirst says that every response format beside tools takes the two steps of jsonmode.go, and not only json_object.
	asksFreelyFirst bool
	// ignoresJSONObject says that the engine answers in plain text unless a response format has a schema.
	ignoresJSONObject bool
}

var dialects = map[string]*dialect{
	LlamaCpp: {
		owner: "llamacpp", aboutPath: "/props", repetitionPenalty: "repeat_penalty",
		rejectsWith500: true, ignoresNamedTool: true, rules: latestRules, ignoresJSONObject: true, dropsHeldText: true, byInput: llamaCppByInput,
		replaysAsk: askForDrafts, countPath: chatPath + "/input_tokens", renderPath: "/apply-template",
		holdsCalls: true, continuesQuietly: true, countsReasoning: true, schemaHidesTools: true, pulsePath: "/lora-adapters",
		asksFreelyFirst: true, mendsMessages: true, chatsLackEffort: true, variables: `,"preserve_reasoning":true`,
		// It refuses "logprobs" in a stream with tools, but takes its own n_probs. Samplers that are not listed are off.
		pinned: `"n_probs":%d,"post_sampling_probs":false,"backend_sampling":false,"samplers":["penalties","temperature","min_p","top_k","top_p"],` +
			`"repeat_last_n":64,"dynatemp_range":0,"mirostat":0,"min_keep":0,"logit_bias":[],` +
			`"n_cache_reuse":0,"n_indent":0,"t_max_predict_ms":0,"reasoning_format":"deepseek"`,
		// Without these it uses its own stop strings and budget, even if the request has an empty list or -1. This stop string
		// begins with U+10FFFF, which is not a character.
		morePinned: `,"stop":["\udbff\udfffno stop string"],"reasoning_budget_tokens":2147483647`,
	},
	VLLM: {
		owner: "vllm", aboutPath: "/version", repetitionPenalty: "repetition_penalty", noTopK: -1, rejectsWith500: true,
		rules: depthRule, choosesGrammarLibrary: true, byInput: vllmByInput,
		draftMetrics: "vllm:spec_decode_", countPath: "/tokenize", echoes: true, usualStops: 4, pulsePath: "/v1/pulse",
		renderPath: "/tokenize", holdsCalls: true, countsLackEffort: true, stopsCalls: true, countsReasoning: true,
		schemaHidesTools: true, asksFreelyFirst: true, mendsMessages: true, countsLackReasoning: true,
		pinned: `"logprobs":true,"top_logprobs":%d,"return_tokens_as_token_ids":true,"min_tokens":0`,
	},
	SGLang: {
		owner: "sglang", aboutPath: "/server_info", repetitionPenalty: "repetition_penalty", rules: depthRule,
		noTopK: widestTopK, oneSampler: true, byInput: sglangByInput, settings: answerSettings, tokensFollowText: true,
		schemaHidesTools: true, asksFreelyFirst: true, mendsMessages: true,
		pinned: `"logprobs":true,"top_logprobs":%d,"min_tokens":0`,
	},
}

func init() {
	earlier := func(latest string, r rules) *dialect {
		d := *dialects[latest]
		d.gatewayRules, d.rules, d.dropsHeldText, d.morePinned = max(d.rules, d.gatewayRules), r, false, ""
		return &d
	}
	for name, latest := range map[string]string{thirdLlamaCpp: LlamaCpp, fourthVLLM: VLLM, fourthSGLang: SGLang} {
		d := *dialects[latest]
		d.schemaHidesTools, d.asksFreelyFirst, d.mendsMessages = name == thirdLlamaCpp, false, false
		d.chatsLackEffort, d.countsLackReasoning, d.variables = false, false, ""
		dialects[name] = &d
	}
	for name, latest := range map[string]string{secondLlamaCpp: thirdLlamaCpp, secondVLLM: fourthVLLM} {
		d := *dialects[latest]
		d.gatewayRules, d.rules = d.rules, min(d.rules, secondRules)
		d.holdsCalls, d.continuesQuietly, d.countsLackEffort, d.stopsCalls = false, false, false, false
		d.countsReasoning, d.schemaHidesTools = false, false
		dialects[name] = &d
	}
	dialects[firstLlamaCpp] = earlier(secondLlamaCpp, firstRules)
	dialects[firstVLLM] = earlier(secondVLLM, noRules)
	dialects[thirdVLLM] = dialects[fourthVLLM] // Only what their profiles state differs: see vllm.go.
	third := *dialects[fourthSGLang]
	third.settings = thirdAnswerSettings
	dialects[thirdSGLang] = &third
	second := third
	second.noTopK, second.oneSampler, second.settings = -1, false, nil
	dialects[secondSGLang] = &second
	dialects[firstSGLang] = earlier(secondSGLang, noRules)
}

// forGateway returns the dialect with its engine's latest rules. A gateway may always reject more than a replayer does.
func (d dialect) forGateway() *dialect {
	d.rules, d.countsEarly = max(d.rules, d.gatewayRules), true
	return &d
}

// engineOwnedBy returns the name of the engine that calls itself owner, or "".
func engineOwnedBy(owner string) string {
	for _, name := range []string{LlamaCpp, VLLM, SGLang} {
		if dialects[name].owner == owner {
			return name
		}
	}
	return ""
}

// minTemperature is the lowest temperature at which we sample. Dividing logits by a tiny one overflows.
const minTemperature = 0.01

// foldSeed returns 31 bits that depend on all of a seed. Larger seeds are not safe: llama.cpp reads 2^32-1 as
// "pick one at random", so any client could get an answer that does not replay.
func foldSeed(seed uint64) uint32 { return uint32(seed^seed>>31^seed>>62) & (1<<31 - 1) }

// request returns the body of the chat completion that answers an exchange. likeliest is how many of the
// likeliest tokens' log-probabilities it asks for at each step. If maxTokens is 0, the answer may fill the context.
func (d *dialect) request(x *link.Exchange, modelID string, likeliest int, maxTokens uint32) ([]byte, error) {
	prompt, err := d.prompt(x)
	if err != nil {
		return nil, err
	}
	temperature, topP, topK := x.Temperature, x.TopP, cmp.Or(int64(x.TopK), d.noTopK)
	if temperature < minTemperature || topP == 0 { // both mean the likeliest token, and vLLM refuses a top_p of 0
		temperature, topP = 0, 1
	}
	if d.oneSampler {
		temperature, topP, topK = inOneSampler(temperature, topP, topK)
	}
	body := append(make([]byte, 0, 1024+len(prompt)), `{"model":`...)
	body, _ = jsontext.AppendQuote(body, modelID) // it came from JSON, so it is UTF-8
	if maxTokens > 0 {
		body = fmt.Appendf(body, `,"max_tokens":%d`, maxTokens)
	}
	body = fmt.Appendf(body, `,"stream":true,%s,"n":1,"seed":%d,"ignore_eos":%t,%s,`,
		d.usageOptions(x), foldSeed(inference.SamplingSeed(x)), x.IgnoreEOS, fmt.Sprintf(d.pinned, likeliest)+d.morePinned)
	body = fmt.Appendf(body, `"temperature":%g,"top_p":%g,"top_k":%d,"min_p":%g,"frequency_penalty":%g,"presence_penalty":%g,%q:%g,`,
		temperature, topP, topK, x.MinP, x.FrequencyPenalty, x.PresencePenalty,
		d.repetitionPenalty, cmp.Or(x.RepetitionPenalty, 1))

	if d.continuesQuietly && d.path != completionsPath && continuesOne(x.Prompt) {
		body = append(body, `"continue_final_message":true,"add_generation_prompt":false,`...)
	}

	// Chat templates know today's date by these names. Some call strftime_now instead, which reads the server's
	// clock. Hiding that function makes such a template fail at once, where it would have failed to replay tomorrow.
	day := x.Date.Time()
	body = fmt.Appendf(body, `"chat_template_kwargs":{"date_string":%q,"datetime":%q,"current_date":%q,"strftime_now":"hidden"`,
		day.Format("02 Jan 2006"), day.Format("Jan 02 2006"), day.Format("2006-01-02"))
	body = append(body, d.variables...)
	if d.chatsLackEffort || d.countsLackEffort && d.counts() {
		body = appendEffort(body, x.Prompt)
	}
	if clients, ok := bytes.CutPrefix(prompt, []byte(`{"chat_template_kwargs":{"`)); ok { // the client's variables join ours
		return append(append(body, `,"`...), clients...), nil
	}
	return append(append(body, "},"...), prompt[1:]...), nil
}

// counts reports whether the request is for a count of tokens.
func (d *dialect) counts() bool { return d.path != "" && d.path == d.countPath }

// appendEffort appends the variables that vLLM gives a chat template for a prompt's reasoning_effort.
func appendEffort(variables, prompt []byte) []byte {
	var options struct {
		Effort    jsontext.Value            `json:"reasoning_effort"`
		Variables map[string]jsontext.Value `json:"chat_template_kwargs"`
	}
	if !hasOption(prompt, `"reasoning_effort":`) || readOptions(prompt, &options) != nil || options.Effort == nil {
		return variables
	}
	if options.Variables["enable_thinking"] == nil {
		variables = fmt.Appendf(variables, `,"enable_thinking":%t`, string(options.Effort) != `"none"`)
	}
	return append(append(variables, `,"reasoning_effort":`...), options.Effort...)
}

// recovers reports whether the adapter looks for text that the stream of an exchange has left out.
func (d *dialect) recovers(x *link.Exchange) bool {
	return d.holdsCalls && (hasOption(x.Prompt, `"tools":[`) || hasOption(x.Prompt, `"response_format":{`))
}

// prompt returns the exchange's prompt as the engine needs it. It is a JSON object with at least one member.
// Its bytes are kept as far as possible, since the order of a schema's members reaches the model.
func (d *dialect) prompt(x *link.Exchange) ([]byte, error) {
	if !bytes.HasPrefix(x.Prompt, []byte(`{"`)) {
		return nil, errBadPrompt
	}
	if _, err := guard(x.Prompt, d.rules); err != nil && (err != errContinuation || !d.counts()) {
		return nil, err
	}
	prompt := x.Prompt
	if d.dropsHeldText {
		prompt = withoutStops(prompt)
	}
	if d.countsLackReasoning && d.counts() {
		options, messages := split(prompt)
		prompt = append(options, bytes.ReplaceAll(messages, []byte(`,"reasoning_content":`), []byte(`,"reasoning":`))...)
	}
	var options formatOptions
	if d.schemaHidesTools && hasOption(prompt, `"response_format":`) && readOptions(prompt, &options) != nil {
		return nil, errBadPrompt
	}
	switch choice := options.choice(); {
	case options.Tools == nil || options.Format == nil || choice == `"none"`:
		if d.ignoresJSONObject {
			prompt = requireObject(prompt)
		}
	case choice != `"auto"`, d.asksFreelyFirst: // There must be a call, or there may be one, and a format would prevent it.
		before, _ := split(prompt)
		at := bytes.LastIndex(before, options.Format)
		prompt = slices.Concat(prompt[:at], []byte(`{"type":"text"}`), prompt[at+len(options.Format):])
	}
	if d.ignoresNamedTool && hasOption(prompt, `"tool_choice":{`) {
		return requireNamedTool(prompt)
	}
	return prompt, nil
}

// formatOptions are the members of a prompt that shape its answer.
type formatOptions struct {
	Tools  jsontext.Value `json:"tools"`
	Choice jsontext.Value `json:"tool_choice"`
	Format jsontext.Value `json:"response_format"`
}

func (o formatOptions) choice() string { return cmp.Or(string(o.Choice), `"auto"`) }

const anyObject = `{"type":"json_object"}`

// requireObject gives a schema to a prompt that asks for any JSON object, and returns any other prompt as it is.
func requireObject(prompt []byte) []byte {
	const withSchema = `{"type":"json_object","schema":{"type":"object"}}`
	// A tool's schema could have the same bytes, but the tools come before the response format.
	options, _ := split(prompt)
	at := bytes.LastIndex(options, []byte(anyObject))
	var members struct {
		Format jsontext.Value `json:"response_format"`
	}
	if at < 0 || json.Unmarshal(prompt, &members, lenient) != nil || string(members.Format) != anyObject {
		return prompt
	}
	return slices.Concat(prompt[:at], []byte(withSchema), prompt[at+len(anyObject):])
}

const errBadPrompt = brokenRule("the prompt is malformed")

// requireNamedTool rewrites a prompt whose tool_choice names a tool. The result offers only that tool, and
// requires a call.
func requireNamedTool(prompt []byte) ([]byte, error) {
	nameOf := func(tool jsontext.Value) string {
		var t struct {
			Function struct {
				Name string `json:"name"`
			} `json:"function"`
		}
		json.Unmarshal(tool, &t, lenient) // whatever is not a tool has no name
		return t.Function.Name
	}
	var members map[string]jsontext.Value
	if json.Unmarshal(prompt, &members, lenient) != nil {
		return nil, errBadPrompt
	}
	name := nameOf(members["tool_choice"])
	if name == "" {
		return prompt, nil
	}
	var tools []jsontext.Value
	if json.Unmarshal(members["tools"], &tools, lenient) != nil {
		return nil, errBadPrompt
	}
	i := slices.IndexFunc(tools, func(tool jsontext.Value) bool { return nameOf(tool) == name })
	if i < 0 {
		return nil, errBadPrompt
	}
	members["tools"], members["tool_choice"] = fmt.Appendf(nil, "[%s]", []byte(tools[i])), []byte(`"required"`)
	rewritten := []byte("{")
	for _, key := range slices.Sorted(maps.Keys(members)) { // which keeps chat_template_kwargs first
		rewritten, _ = jsontext.AppendQuote(rewritten, key)
		rewritten = append(append(append(rewritten, ':'), members[key]...), ',')
	}
	return append(rewritten[:len(rewritten)-1], '}'), nil
}

// lenient is how we decode JSON here. An engine can send text that is not UTF-8, which then becomes U+FFFD.
var lenient = json.JoinOptions(jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))

// usageOptions returns the members of a request that ask for token counts.
func (d *dialect) usageOptions(x *link.Exchange) string {
	const atTheEnd = `"stream_options":{"include_usage":true}`
	switch {
	case d.owner == "llamacpp" && d.recovers(x):
	case !d.alwaysCounts && (!d.countsEarly || !x.Stream):
		return atTheEnd
	case d.owner != "llamacpp":
		return `"stream_options":{"include_usage":true,"continuous_usage_stats":true}`
	}
	if _, from, to := findStops(x.Prompt); d.dropsHeldText && from != to { // withoutStops asks for them
		return atTheEnd
	}
	return atTheEnd + `,"timings_per_token":true`
}
