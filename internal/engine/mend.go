package engine

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file rewrites the messages that the APIs allow, and that an engine or its chat template would refuse or garble. Like the rest
// of a dialect, it is a format. Quotes are escaped within a string, so what it searches for stands only in the messages' own structure.

// mended returns x as the server must get it.
func mended(x *link.Exchange, p *wire.Profile) *link.Exchange {
	options, was := split(x.Prompt)
	messages := withWholeArguments(withoutEmptyEnd(was))
	if !slices.ContainsFunc(p.KnownAnswers, func(k wire.KnownAnswer) bool { return k.Prompt == lateSystemPrompt }) {
		messages = withOneSystem(messages)
	}
	if bytes.Equal(messages, was) {
		return x
	}
	changed := *x
	changed.Prompt = append(options, messages...)
	return &changed
}

// withoutEmptyEnd leaves out the last messages from the assistant that have nothing in them. To continue one is to begin a new one, but
// llama.cpp would leave out the turn's header, and the model would write it into the answer.
func withoutEmptyEnd(messages []byte) []byte {
	const empty = `,{"role":"assistant","content":""}`
	if !bytes.HasSuffix(messages, []byte(empty+"]}")) {
		return messages
	}
	before := messages[:len(messages)-len("]}")]
	for more := true; more; {
		before, more = bytes.CutSuffix(before, []byte(empty))
	}
	return slices.Concat(before, []byte("]}"))
}

// withWholeArguments wraps the arguments of each call that are no JSON object, as the Messages API does. An answer that reaches its
// limit within a call has such arguments. Engines parse them, and so would refuse every later turn of that conversation.
func withWholeArguments(messages []byte) []byte {
	const member = `,"arguments":`
	var changed []byte
	var d jsontext.Decoder
	copied := 0
	for at := range occurrences(messages, member) {
		at += len(member)
		d.Reset(bytes.NewBuffer(messages[at:]), lenient)
		quoted, err := d.ReadValue()
		if err != nil || at < copied || quoted.Kind() != '"' {
			return messages // which is for the guard to reject
		}
		text, _ := jsontext.AppendUnquote(nil, quoted) // It mends what is not UTF-8.
		if arguments := jsontext.Value(text); arguments.Kind() == '{' && arguments.IsValid(lenient) {
			continue
		} else if depth(string(text)) > maxArgumentDepth {
			return messages // likewise
		}
		object := []byte("{}")
		if len(text) > 0 {
			object = slices.Concat([]byte(`{"INVALID_JSON":`), quoted, []byte("}"))
		}
		changed, _ = jsontext.AppendQuote(append(changed, messages[copied:at]...), object)
		copied = at + len(quoted)
	}
	if changed == nil {
		return messages
	}
	return append(changed, messages[copied:]...)
}

// lateSystemPrompt has a system message between its turns. A profile has it as a known answer if its model reads such a message
// where it stands. Many chat templates refuse one, or pass over it.
const (
	lateSystem       = `{"role":"system","content":"The date has changed."},`
	lateSystemPrompt = `{"messages":[{"role":"system","content":"Be brief."},{"role":"user","content":"What is a day?"},` +
		`{"role":"assistant","content":"A time."},` + lateSystem + `{"role":"user","content":"And a night?"}]}`
)

// withOneSystem joins the texts of all the system's and the developer's messages into one, which comes first.
func withOneSystem(messages []byte) []byte {
	if !bytes.Contains(messages, []byte(`,{"role":"system"`)) && !bytes.Contains(messages, []byte(`,{"role":"developer"`)) {
		return messages
	}
	var texts [][]byte
	var others []byte
	d := jsontext.NewDecoder(bytes.NewBuffer(messages), lenient)
	for _, err := d.ReadToken(); err == nil && d.PeekKind() != ']'; {
		message, err := d.ReadValue()
		if err != nil {
			return messages // which is for the engine to reject
		}
		if text, ok := systemText(message); ok {
			texts = append(texts, text)
		} else {
			others = append(append(others, ','), message...)
		}
	}
	return slices.Concat([]byte(`[{"role":"system","content":"`), bytes.Join(texts, []byte(`\n\n`)), []byte(`"}`), others, []byte("]}"))
}

// systemText returns the text of a message from the system or the developer, still escaped.
func systemText(message []byte) (text []byte, ok bool) {
	for _, start := range []string{`{"role":"system","content":`, `{"role":"developer","content":`} {
		if rest, found := bytes.CutPrefix(message, []byte(start)); found {
			quoted, err := jsontext.NewDecoder(bytes.NewBuffer(rest), lenient).ReadValue()
			if err == nil && quoted.Kind() == '"' {
				return slices.Clone(quoted[1 : len(quoted)-1]), true
			}
		}
	}
	return nil, false
}
