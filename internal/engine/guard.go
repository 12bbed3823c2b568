package engine

import (
	"bytes"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
)

// This file refuses the requests that are known to stop a whole llama-server. There are surely others, so nothing
// else relies on it: see [Pool]. Each rule is a [brokenRule].

// rules is a version of the rules. Each has all those of the one before.
type rules int

const (
	noRules   rules = iota
	depthRule       // only the limit on the depth of arguments
	firstRules
	secondRules // also what schema.go marks as later rules
	latestRules // also maxGrammar
)

// maxArgumentDepth is how deeply the arguments of an earlier tool call may nest. Every engine parses them by recursion, and
// where that fails depends on such things as how the server was started.
const maxArgumentDepth = 256

// maxGrammar is the most symbols in a request's grammar, which is enough for 250 strings of up to 2,000 characters.
// A cheat could otherwise hide behind one for which no checker's engine has the memory.
const maxGrammar = 16 << 20

const (
	// The server continues such a message, and first feeds it to the answer's grammar. It aborts if the text has an end token.
	errContinuation  = brokenRule("a request with tools or a response format ends with a message from the assistant")
	errLargeGrammar  = brokenRule("the schemas of a request make too large a grammar")
	errDeepArguments = brokenRule("the arguments of a tool call nest too deeply")
)

// guard returns an error if an engine must not be given a prompt. It takes time in proportion to the prompt's size. Under the
// later rules it also returns about how many symbols the prompt's grammar has at most.
func guard(prompt []byte, r rules) (size int64, err error) {
	if r == noRules {
		return 0, nil
	}
	_, messages := split(prompt)
	if err := checkArguments(messages); err != nil || r == depthRule || link.PlainPrompt(prompt) {
		return 0, err
	}
	members, err := definitionsOf(prompt)
	if err != nil {
		return 0, err
	}
	var schemas []jsontext.Value
	for _, tool := range members.Tools {
		schemas = append(schemas, tool.Function.Parameters)
	}
	if members.Format != nil {
		schemas = append(schemas, members.Format.JSONSchema.Schema)
	}
	for _, schema := range schemas {
		symbols, err := checkSchema(schema, r)
		if err != nil {
			return 0, err
		}
		size += symbols
	}
	if r >= latestRules && size > maxGrammar {
		return 0, errLargeGrammar
	} else if len(schemas) > 0 && continues(messages) { // This comes last, since a count of tokens ignores it.
		return 0, errContinuation
	}
	return size, nil
}

// checkArguments applies maxArgumentDepth to each call in some canonical messages.
func checkArguments(messages []byte) error {
	var d jsontext.Decoder
	end := 0
	for at := range occurrences(messages, `{"name":"`) {
		var function struct {
			Arguments string `json:"arguments"`
		}
		d.Reset(bytes.NewBuffer(messages[at:]), lenient)
		if at < end || json.UnmarshalDecode(&d, &function) != nil {
			return errBadPrompt
		} else if depth(function.Arguments) > maxArgumentDepth {
			return errDeepArguments
		}
		end = at + int(d.InputOffset())
	}
	return nil
}

// depth returns how deeply brackets nest in a text that may be JSON.
func depth(text string) (deepest int) {
	open, inString := 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			inString = !inString
		case inString:
		case c == '[' || c == '{':
			open++
			deepest = max(deepest, open)
		case c == ']' || c == '}':
			open = max(open-1, 0)
		}
	}
	return deepest
}
