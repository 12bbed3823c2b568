package engine

import (
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/wire"
)

// This file keeps an answer that breaks its schema from passing as complete. Engines silently ignore whatever they cannot
// turn into a grammar, such as a number's bounds. A model often obeys that all the same, so the request is not refused.
//
// Only a gateway does this, and it may always reject an answer. So it is no part of a dialect.

var errBreaksSchema = &refusal{reason: wire.Rejected, what: "the engine's answer does not fit its schema"}

// A definition is a response format's schema, or a tool's.
type definition struct {
	Name       string         `json:"name"`
	Schema     jsontext.Value `json:"schema"`
	Parameters jsontext.Value `json:"parameters"`
	Strict     bool           `json:"strict"`
}

// definitions are those of a prompt.
type definitions struct {
	Tools []struct {
		Function definition `json:"function"`
	} `json:"tools"`
	Choice jsontext.Value `json:"tool_choice"`
	Format *struct {
		JSONSchema definition `json:"json_schema"`
	} `json:"response_format"`
}

func definitionsOf(prompt []byte) (d definitions, err error) {
	if readOptions(prompt, &d) != nil {
		err = errBadPrompt
	}
	return d, err
}

// promisesSchema reports whether [Fits] may have anything to check.
func promisesSchema(prompt []byte) bool {
	return hasOption(prompt, `"response_format":`) || hasOption(prompt, `"strict":true`) ||
		hasOption(prompt, `"tool_choice":"required"`) || hasOption(prompt, `"tool_choice":{`)
}

// Fits reports whether an answer that the model has ended obeys its prompt's response format, strict tools and demand for a call.
func Fits(prompt, text []byte) bool {
	all, _ := definitionsOf(prompt) // An engine has read them.
	content, calls := readText(text)
	if len(calls) == 0 && (all.Choice.Kind() == '{' || string(all.Choice) == `"required"`) {
		return false
	}
	v := newValidator()
	if len(calls) == 0 && all.Format != nil {
		format := all.Format.JSONSchema
		if format.Schema == nil {
			format.Schema = []byte(`{"type":"object"}`)
		}
		return v.allows(format.Schema, format.Strict, content)
	}
	arguments := map[string][]string{}
	for _, call := range calls {
		arguments[call.name] = append(arguments[call.name], call.arguments)
	}
	for _, tool := range all.Tools {
		f := tool.Function
		if f.Strict && arguments[f.Name] != nil && !v.allows(f.Parameters, true, arguments[f.Name]...) {
			return false
		}
		delete(arguments, f.Name)
	}
	return true
}
