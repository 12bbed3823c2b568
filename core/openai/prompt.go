package openai

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file writes the Prompt of a [link.Request], for every dialect. docs/spec/formats.md specifies the same
// form, under "The prompt". Clients rebuild it to check their receipts, so any change here changes the format.

const (
	maxStops      = 16
	maxStopLength = 256 // bytes

	// maxTools is far more than a model can choose among. Without a limit, a body full of the shortest tools
	// would take dozens of times its size in memory, since each gets its defaults filled in.
	maxTools = 1024
)

// A promptBuilder collects the parts of a prompt, in whatever order the client sent them. Its zero fields
// stand for the defaults.
type promptBuilder struct {
	tools       []definition
	toolChoice  string      // one of toolChoices
	forcedTool  Quoted      // the name of the tool that the model must call, in place of toolChoice
	serialCalls bool        // parallel_tool_calls is false
	jsonObject  bool        // the answer must be some JSON object
	jsonSchema  *definition // the answer must follow this schema
	stop        []Quoted
	reasoning

	templateKwargs []byte // from [reader.schema]
	query, suffix  Quoted // see [link.TaskKind]

	// messages is promptStart and the messages so far. The rest is inserted later, in the same memory.
	messages        []byte
	hasToolMessages bool
	images, blindTo int // see blind.go
	leavesOutPDFs   bool
}

const promptStart = `{"messages":[`

var (
	roles       = []string{"system", "developer", "user", "assistant", "tool"}
	toolChoices = []string{"auto", "none", "required"}
)

// A definition is a named JSON schema: that of a tool's parameters, or of the answer.
type definition struct {
	name, description          Quoted
	schema                     []byte // from [Reader.schema]; nil for a tool without parameters
	strict                     bool
	custom, hasGrammar, search bool // see responses_tools.go
}

// A message is one turn of the conversation.
type message struct {
	role      string // one of roles
	text      Quoted // the content, if it is one string
	parts     []part // the content otherwise
	name      Quoted
	reasoning Quoted     // of an assistant
	calls     []toolCall // of an assistant
	callID    Quoted     // of a tool's result
}

// A part is some of a message's content: text, or else an image.
type part struct {
	text   Quoted
	image  Quoted // from [Reader.imageURL]
	detail string // from [Reader.detail]
}

// A toolCall is a call that the model made in an earlier answer.
type toolCall struct{ id, name, arguments Quoted }

// newPromptBuilder returns a builder with room for the messages of a request of the given size.
func newPromptBuilder(size int) promptBuilder {
	const defaults = 256 // With these filled in, a prompt can be a little longer than its request.
	return promptBuilder{messages: append(newPromptMemory(size+size/32+defaults), promptStart...)}
}

func (p *promptBuilder) hasMessages() bool { return len(p.messages) > len(promptStart) }

// add appends a message to the conversation.
func (p *promptBuilder) add(m *message) {
	for i := range m.parts {
		if m.parts[i].image != nil && p.blindTo > 0 {
			m.parts[i], p.blindTo = part{text: Quoted(imageLeftOut)}, p.blindTo-1
		} else if m.parts[i].image != nil {
			p.images++
		}
	}
	b := append(append(separate(p.messages), `{"role":"`...), m.role...)
	b = append(b, `","content":`...)
	switch {
	case m.hasImage():
		b = appendList(b, m.parts, appendPart)
	case len(m.parts) > 0:
		b = appendJoined(b, m.parts)
	default:
		b = m.text.append(b)
	}
	b = m.name.appendUnlessEmpty(b, `,"name":`)
	b = m.reasoning.appendUnlessEmpty(b, `,"reasoning_content":`)
	if len(m.calls) > 0 {
		b = appendList(append(b, `,"tool_calls":`...), m.calls, appendToolCall)
	}
	b = m.callID.appendUnlessEmpty(b, `,"tool_call_id":`)
	p.messages = append(b, '}')
	p.hasToolMessages = p.hasToolMessages || len(m.calls) > 0 || m.role == "tool"
}

// addFirst puts a message before all those that have been added.
func (p *promptBuilder) addFirst(m *message) {
	rest := p.messages
	p.messages = []byte(promptStart)
	p.add(m)
	p.messages = slices.Replace(rest, 0, len(promptStart), append(p.messages, ',')...)
}

func (m *message) hasImage() bool {
	return slices.ContainsFunc(m.parts, func(p part) bool { return p.image != nil })
}

// appendJoined appends the parts' texts as one string, since many chat templates can read nothing else. It puts
// a newline between them, as vLLM and llama.cpp would.
func appendJoined(b []byte, parts []part) []byte {
	b = append(b, '"')
	for i, p := range parts {
		if i > 0 {
			b = append(b, `\n`...)
		}
		b = append(b, p.text...)
	}
	return append(b, '"')
}

func appendPart(p part, b []byte) []byte {
	if p.image == nil {
		return append(p.text.append(append(b, `{"type":"text","text":`...)), '}')
	}
	b = p.image.append(append(b, `{"type":"image_url","image_url":{"url":`...))
	return append(AppendString(append(b, `,"detail":`...), cmp.Or(p.detail, "auto")), "}}"...)
}

func appendToolCall(c toolCall, b []byte) []byte {
	b = c.id.append(append(b, `{"id":`...))
	b = c.name.append(append(b, `,"type":"function","function":{"name":`...))
	return append(c.arguments.append(append(b, `,"arguments":`...)), "}}"...)
}

func (p *promptBuilder) isForced(d definition) bool { return bytes.Equal(d.name, p.forcedTool) }

// build returns the prompt. It must be called only once.
func (p *promptBuilder) build() ([]byte, error) {
	if p.toolChoice == "required" && len(p.tools) == 0 ||
		p.forcedTool != nil && !slices.ContainsFunc(p.tools, p.isForced) {
		return nil, errToolChoice
	}
	messages, room := append(p.messages, "]}"...), 0
	for _, d := range p.tools {
		room += len(d.description) + len(d.schema) + 200 // about what the rest of it takes
	}
	return slices.Insert(messages, len("{"), p.appendOptions(make([]byte, 0, room))...), nil
}

// appendOptions appends the members that come before the messages, with a comma after each.
func (p *promptBuilder) appendOptions(b []byte) []byte {
	if len(p.templateKwargs) > len("{}") {
		b = append(append(append(b, `"chat_template_kwargs":`...), p.templateKwargs...), ',')
	}
	if len(p.tools) > 0 {
		b = appendList(append(b, `"tools":`...), p.tools, appendTool)
		b = append(b, `,"tool_choice":`...)
		if p.forcedTool != nil {
			b = append(p.forcedTool.append(append(b, `{"type":"function","function":{"name":`...)), "}}"...)
		} else {
			b = AppendString(b, cmp.Or(p.toolChoice, "auto"))
		}
		b = append(strconv.AppendBool(append(b, `,"parallel_tool_calls":`...), !p.serialCalls), ',')
	}
	if p.jsonSchema != nil {
		b = append(p.jsonSchema.append(append(b, `"response_format":{"type":"json_schema","json_schema":`...), "schema"), "},"...)
	} else if p.jsonObject {
		b = append(b, `"response_format":{"type":"json_object"},`...)
	}
	if len(p.query) > 0 {
		b = append(p.query.append(append(b, `"query":`...)), ',')
	} else if len(p.suffix) > 0 {
		b = append(p.suffix.append(append(b, `"suffix":`...)), ',')
	}
	if len(p.stop) > 0 {
		b = append(appendList(append(b, `"stop":`...), p.stop, Quoted.append), ',')
	}
	if effort := p.reasoningEffort(); effort != "" {
		b = append(AppendString(append(b, `"reasoning_effort":`...), effort), ',')
	}
	return b
}

func appendTool(d definition, b []byte) []byte {
	if d.schema == nil {
		d.schema = []byte(`{"type":"object","properties":{}}`)
	}
	return append(d.append(append(b, `{"type":"function","function":`...), "parameters"), '}')
}

// append appends the definition as an object, with its schema under the given name.
func (d *definition) append(b []byte, schemaName string) []byte {
	b = d.name.append(append(b, `{"name":`...))
	b = d.description.append(append(b, `,"description":`...))
	b = append(append(AppendString(append(b, ','), schemaName), ':'), d.schema...)
	if d.strict {
		b = append(b, `,"strict":true`...)
	}
	return append(b, '}')
}

// appendList appends a JSON array.
func appendList[T any](b []byte, list []T, appendOne func(T, []byte) []byte) []byte {
	b = append(b, '[')
	for _, element := range list {
		b = appendOne(element, separate(b))
	}
	return append(b, ']')
}

// separate appends a comma, unless b ends with the start of an array or an object.
func separate(b []byte) []byte {
	if last := b[len(b)-1]; last == '[' || last == '{' {
		return b
	}
	return append(b, ',')
}

// The remaining functions read those values of a prompt that have limits, which are the same in each dialect.

// toolName reads the name of a tool. It accepts whatever a model may call, so that any answer can be sent back.
func (r *Reader) toolName() Quoted { return r.boundedText(link.MaxToolName) }

// callID reads the id of a call of a tool.
func (r *Reader) callID() Quoted {
	r.uses(wire.Tools)
	return r.Text()
}

// detail reads how closely the model should look at an image.
func (r *Reader) detail() string {
	if detail := r.OneOf("auto", "low", "high", "original"); detail != "original" {
		return detail
	}
	r.changes.add("lowered=detail")
	return "high"
}

// addTool adds the tool that r has just read.
func (p *promptBuilder) addTool(r *Reader, d definition) {
	if len(p.tools) == maxTools {
		r.Invalid(fmt.Sprintf("is one too many: a request may have %d tools", maxTools))
	}
	p.tools = append(p.tools, d)
}

// stops reads one stop string, or an array of them.
func (r *Reader) stops() (stops []Quoted) {
	r.uses(wire.StopStrings)
	if r.peek() != '[' {
		return []Quoted{r.boundedText(maxStopLength)}
	}
	for i := range r.Elements() {
		stops = append(stops, r.boundedText(maxStopLength))
		if i == maxStops {
			r.Invalid(fmt.Sprintf("is one too many: a request may have %d stop strings", maxStops))
		}
	}
	return stops
}

const noFetching = "A link fetches nothing: an audited site has no way out, and a checker must replay the same bytes"

var imageTypes = []string{"png", "jpeg", "jpg", "gif", "webp"}

// base64Digits has a 1 for each byte that is one.
var base64Digits = func() (is [256]byte) {
	for _, c := range "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/" {
		is[c] = 1
	}
	return is
}()

// imageURL reads a data URL that holds an image. Any other URL would have the engine fetch something that the
// tap has not committed, and that a checker might not be able to fetch again.
func (r *Reader) imageURL() Quoted {
	url := r.Text()
	r.uses(wire.Images)
	rest, isImage := bytes.CutPrefix(url, []byte("data:image/"))
	kind, data, _ := bytes.Cut(rest, []byte(";base64,"))
	if !isImage || !isBase64(data) || !slices.Contains(imageTypes, string(kind)) {
		r.unsupportedValue("must hold the image itself. " + noFetching +
			". Send a PNG, JPEG, GIF or WebP file in the form data:image/png;base64,DATA")
	}
	return url
}

func isBase64(data []byte) bool {
	digits := bytes.TrimSuffix(bytes.TrimSuffix(data, []byte("=")), []byte("="))
	all := byte(1)
	for _, c := range digits {
		all &= base64Digits[c]
	}
	return len(digits) > 0 && all == 1
}
