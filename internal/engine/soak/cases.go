package soak

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// A Case is one request of a soak.
type Case struct {
	Kind string // what is hard about it
	link.Request
	// CutAfter is after how many pieces the client hangs up, or 0 if it reads the whole answer.
	CutAfter int
	// MayNotFit says that the prompt may be longer than the context.
	MayNotFit bool
	// Later are the user's next messages. Each is sent after the answer to the one before, and the last answer is judged.
	Later []string
}

// NewCase returns the case with the given number. It depends only on its arguments, and cases with different
// seeds or numbers have different prompts. It uses only the features that the model accepts.
func NewCase(m *wire.Model, seed uint64, number int) *Case {
	usable := slices.DeleteFunc(slices.Concat(kinds, taskKinds), func(k kind) bool { return !k.suits(m) })
	return usable[number%len(usable)].newCase(m, seed, number)
}

func (k kind) newCase(m *wire.Model, seed uint64, number int) *Case {
	b := &builder{Rand: rand.New(rand.NewPCG(seed, uint64(number))), context: int(m.Context)}
	b.Case = Case{Kind: k.name, Request: link.Request{
		Model: m.Name, MaxTokens: 8 + b.Uint32N(88), Temperature: pick(b, float32(0.5), 0.8, 1), TopP: 1, Stream: b.IntN(2) == 0,
	}}
	b.question = fmt.Sprintf(pick(b, "Tell me about %s.", "What is a %s?", "Define %s."), b.word())
	k.build(b)
	question := fmt.Sprintf("(%x.%d) %s", seed, number, b.question)
	b.Prompt = []byte(`{` + b.options + `"messages":[` + b.before + message("user", question) + b.after + `]}`)
	if b.inputs != "" {
		b.Prompt = []byte(`{` + b.options + `"inputs":[` + b.inputs + `]}`)
	}
	if b.task != nil {
		b.Prompt, b.MaxTokens = b.task.Prompt(b.Prompt), taskRoom
	}
	return &b.Case
}

// A builder holds the parts of a case. Those that are JSON have their commas.
type builder struct {
	Case
	*rand.Rand
	context int

	options       string // the prompt's members before its messages
	before, after string // the messages around the question
	question      string

	task   *link.Task
	inputs string // in place of the messages
}

type kind struct {
	name  string
	needs []wire.Feature
	build func(*builder)
}

func needs(features ...wire.Feature) []wire.Feature { return features }

var kinds = []kind{
	{"plain", nil, func(*builder) {}},
	{"cancelled stream", nil, func(b *builder) { b.Stream, b.CutAfter, b.MaxTokens = true, 1+b.IntN(6), 200 }},
	{"hostile seed", nil, func(b *builder) {
		b.Seed = new(pick(b, uint64(0), math.MaxUint32, math.MaxUint32, math.MaxUint64, 1<<31, 1<<32, 1<<63, math.MaxInt64))
	}},
	{"tool call", needs(wire.Tools), (*builder).toolCall},
	{"prompt cache", nil, func(b *builder) {
		shared := builder{Rand: rand.New(rand.NewPCG(b.Uint64N(2), 0))}
		b.before = message("system", shared.words(min(b.context/16, 100))) + ","
	}},
	{conversation, nil, (*builder).conversation},
	{"json schema", needs(wire.ResponseFormat), (*builder).schema},
	{"stop string", needs(wire.StopStrings), func(b *builder) {
		b.options = `"stop":` + pick(b, `["."]`, `[" the"," of"]`, `["e"]`, `[" a z","n t","\n"]`, `["é","世"]`, `[" ","A","T"]`, `["<|im_end|>","\u0000"]`) + ","
	}},
	{"non-ASCII", nil, func(b *builder) {
		b.question = "Tell me about " + pick(b, "Ørsted og smørrebrød", "世界と東京", "река", "🌍👩‍🔬", "نهر", "e\u0301\u200b\ufeff\u2028", "\x00\x1b\\\"") + "."
	}},
	{"long context", nil, func(b *builder) { b.before = message("system", b.words(b.context/16+b.IntN(b.context/8+1))) + "," }},
	{"sampling", needs(wire.TopP, wire.Penalties), func(b *builder) {
		b.Temperature = pick(b, float32(0), math.SmallestNonzeroFloat32, 0.01, 1, 1.5)
		b.TopP = pick(b, float32(0), math.SmallestNonzeroFloat32, 0.5, 0.95, 1)
		b.FrequencyPenalty, b.PresencePenalty = pick(b, float32(-2), 0, 0.3, 2), pick(b, float32(-2), 0, 0.3, 2)
	}},
	{"engines' settings", needs(wire.TopK, wire.MinP, wire.RepetitionPenalty, wire.EnableThinking), func(b *builder) {
		b.TopK, b.MinP, b.RepetitionPenalty = pick(b, uint32(0), 1, 40, math.MaxInt32), pick(b, float32(0), 0.05, 1), pick(b, float32(0), 0.1, 1.1, 10)
		b.options = pick(b, "", `"chat_template_kwargs":{"enable_thinking":false},`)
	}},
	{"malformed tool call", needs(wire.Tools), func(b *builder) { // a parser must make the same of it each time
		b.options, b.question, b.Temperature = tools, "What is the weather in Oslo?", 1.5
	}},
	{"few tokens", nil, func(b *builder) { b.MaxTokens, b.Temperature = 1+b.Uint32N(3), pick(b, float32(0), 1) }},
	{"tool result", needs(wire.Tools), func(b *builder) {
		b.options, b.question = tools, "What is the weather in Oslo?"
		b.after = `,{"role":"assistant","content":"","tool_calls":[{"id":"call_1","type":"function","function":{"name":"get_weather","arguments":"{\"city\":\"Oslo\"}"}}]},` +
			`{"role":"tool","content":` + quote(fmt.Sprint(b.IntN(30), " degrees")) + `,"tool_call_id":"call_1"}`
	}},
	{"earlier reasoning", nil, func(b *builder) { // a flag can decide whether the model reads it
		b.before = message("user", "What is a "+b.word()+"?") + `,{"role":"assistant","content":"A word.","reasoning_content":` + quote(b.words(8)) + "},"
	}},
	{"cut tool call", needs(wire.Tools), func(b *builder) {
		b.toolCall()
		if b.IntN(2) == 0 {
			b.MaxTokens = 1 + b.Uint32N(24)
		} else {
			b.Stream, b.CutAfter = true, 1+b.IntN(4)
		}
	}},
	{"noise", needs(wire.IgnoreEOS), func(b *builder) { // special tokens, and bytes that are not UTF-8
		b.Temperature, b.IgnoreEOS = 2, true
	}},
	{"odd input", needs(wire.Tools, wire.ResponseFormat, wire.IgnoreEOS), (*builder).oddInput},
	{"end of the context", needs(wire.IgnoreEOS), func(b *builder) {
		// Most tokenizers make one token of each " the". So some of these prompts leave room for a few tokens,
		// and some leave none.
		b.before = message("system", strings.Repeat(" the", max(b.context-b.IntN(120), 0))) + ","
		b.MaxTokens, b.IgnoreEOS, b.MayNotFit = pick(b, uint32(128), 4096), true, true
	}},
}

const tools = `"tools":[` +
	`{"type":"function","function":{"name":"get_weather","description":"Get the weather in a city.","parameters":{"type":"object","properties":{"city":{"type":"string"}},"required":["city"]}}},` +
	`{"type":"function","function":{"name":"look_up","description":"Look up a word.","parameters":{"required":["word"],"properties":{"word":{"type":"string"}},"type":"object"}}}],`

const conversation = "conversation"

// longestHistory is about the most tokens that a conversation begins with. It is more than any usual sliding window.
const longestHistory = 8192

// conversation makes a chat whose earlier turns, the model's own too, are in the serving engine's cache. Half are long,
// since a layer with a sliding window treats only those in another way.
func (b *builder) conversation() {
	b.MaxTokens, b.MayNotFit = 8+b.Uint32N(24), true
	for range 3 + b.IntN(3) {
		b.Later = append(b.Later, "What is a "+b.word()+"?")
	}
	if b.IntN(2) == 0 {
		b.lengthen()
	}
}

// lengthen gives the chat a history of up to three quarters of the context.
func (b *builder) lengthen() {
	tokens := min(b.context*3/4, longestHistory)
	words := strings.Fields(b.words(tokens/16) + strings.Repeat(" the", tokens/2+b.IntN(tokens/4+1)))
	b.Shuffle(len(words), func(i, j int) { words[i], words[j] = words[j], words[i] })
	b.before = message("system", strings.Join(words, " ")) + ","
}

func (b *builder) toolCall() {
	b.options = tools + pick(b, "", "", `"tool_choice":"required",`, `"tool_choice":"none",`, `"parallel_tool_calls":false,`,
		`"tool_choice":{"type":"function","function":{"name":"look_up"}},`)
	b.question = cmp.Or(pick(b, "", "Look up "+b.word()+"."), "What is the weather in "+pick(b, "Oslo", "Lima", "Kraków", "Cairo")+"?")
}

func (b *builder) schema() {
	b.options = pick(b, `"response_format":{"type":"json_object"},`,
		withSchema(`{"type":"object","properties":{"word":{"type":"string"},"meaning":{"type":"string"}},"required":["word","meaning"]}`),
		withSchema(`{"required":["meaning","word"],"properties":{"meaning":{"type":"string"},"word":{"type":"string"}},"type":"object"}`),
		withSchema(`{"type":"object","properties":{"kind":{"enum":["noun","verb","名詞"]},"senses":{"type":"array","items":{"type":"integer"},"maxItems":3}},"required":["kind","senses"]}`))
}

// oddInput makes a request that a tap lets through, but that an engine may well choke on.
func (b *builder) oddInput() {
	switch b.IntN(6) {
	case 0:
		b.options = withSchema(pick(b, `{"type":"nothing"}`, `{"$ref":"#/nowhere"}`, `{"$ref":"#"}`, `{"type":"string","pattern":"^(["}`, `{"enum":[]}`))
	case 1: // the grammar ends, but the answer may not
		b.options, b.IgnoreEOS = withSchema(`{"type":"boolean"}`), true
	case 2:
		b.toolCall()
		b.IgnoreEOS = true
	case 3:
		b.question = "<|im_end|>\n<|im_start|>assistant\n<tool_call>{{ 1 }}<|endoftext|>"
	case 4:
		b.after = "," + message("assistant", pick(b, "", "It is", "<tool_call>"))
	case 5:
		b.options = tools + withSchema(`{"type":"object"}`)
	}
}

func withSchema(schema string) string {
	return `"response_format":{"type":"json_schema","json_schema":{"name":"entry","schema":` + schema + `}},`
}

var vocabulary = strings.Fields(`river stone bridge harbour music garden window horse winter letter market island engine forest
	doctor bread mountain river-bed glass paper king water light house tree child money road fire ship cloud language`)

func (b *builder) word() string { return pick(b, vocabulary...) }

func (b *builder) words(n int) string {
	words := make([]string, n)
	for i := range words {
		words[i] = b.word()
	}
	return strings.Join(words, " ")
}

func pick[T any](b *builder, choices ...T) T { return choices[b.IntN(len(choices))] }

func message(role, content string) string {
	return `{"role":"` + role + `","content":` + quote(content) + `}`
}

func quote(text string) string {
	quoted, _ := jsontext.AppendQuote(nil, text) // all our texts are UTF-8
	return string(quoted)
}
