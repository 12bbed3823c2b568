package engine

import (
	"bytes"
	"regexp"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/santhosh-tekuri/jsonschema/v6"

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
	return hasOption(prompt, `"response_format":`) || hasOption(prompt, `"strict":true`)
}

// Fits reports whether an answer that the model has ended obeys its prompt's response format and strict tools.
func Fits(m *wire.Model, prompt, text []byte) bool {
	ignoresPatterns := dialects[m.Engine].owner == "llamacpp" // The others refuse one that they cannot compile.
	all, _ := definitionsOf(prompt)                           // An engine has read them.
	content, calls := readText(text)
	if len(calls) == 0 && all.Format != nil {
		format := all.Format.JSONSchema
		if format.Schema == nil && len(all.Tools) > 0 && dialects[m.Engine].schemaHidesTools {
			return true // Any grammar would switch the tools off, so the server applies none.
		} else if format.Schema == nil {
			format.Schema = []byte(`{"type":"object"}`)
		}
		return newValidator(format.Strict, ignoresPatterns).allows(format.Schema, content)
	}
	arguments := map[string][]string{}
	for _, call := range calls {
		arguments[call.name] = append(arguments[call.name], call.arguments)
	}
	for _, tool := range all.Tools {
		f := tool.Function
		if f.Strict && arguments[f.Name] != nil && !newValidator(true, ignoresPatterns).allows(f.Parameters, arguments[f.Name]...) {
			return false
		}
		delete(arguments, f.Name)
	}
	return true
}

// A validator does a bounded amount of work, since a small schema can ask for any amount.
type validator struct {
	*jsonschema.Compiler
	stepsLeft int
}

const (
	// maxSteps is how many times a validator applies a part of a schema to a value. A text may be long, so
	// each bytesPerStep bytes of it count as a step too.
	maxSteps     = 200_000
	bytesPerStep = 16
	// maxChecked is the size in bytes of the largest schema that is compiled.
	maxChecked = 128 << 10
)

func newValidator(strict, ignoresPatterns bool) *validator {
	v := &validator{jsonschema.NewCompiler(), maxSteps}
	v.UseLoader(jsonschema.SchemeURLLoader{}) // so that a reference opens no file
	v.UseRegexpEngine(func(text string) (jsonschema.Regexp, error) {
		return &pattern{v: v, text: text, ifUnreadable: !strict || !ignoresPatterns}, nil
	})
	v.RegisterVocabulary(&jsonschema.Vocabulary{
		URL:     "urn:tapseal:steps",
		Compile: func(*jsonschema.CompilerContext, map[string]any) (jsonschema.SchemaExt, error) { return v, nil },
	})
	v.AssertVocabs()
	if strict {
		v.AssertFormat()
	}
	return v
}

// Validate implements [jsonschema.SchemaExt].
func (v *validator) Validate(_ *jsonschema.ValidatorContext, value any) {
	text, _ := value.(string)
	items, _ := value.([]any)
	members, _ := value.(map[string]any)
	v.spend(1 + len(text)/bytesPerStep + len(items) + len(members))
}

// spend panics with v once the steps have run out. The library has no other way to be stopped.
func (v *validator) spend(steps int) {
	v.stepsLeft -= steps
	if v.stepsLeft < 0 {
		panic(v)
	}
}

// allows reports whether no text is known to break a schema. It may be called only once.
func (v *validator) allows(schema jsontext.Value, texts ...string) (ok bool) {
	defer func() {
		if recover() != nil {
			ok = true
		}
	}()
	const name = "urn:tapseal:schema"
	var decoded any
	tooLarge := len(schema) > maxChecked || bytes.Count(schema, []byte("{")) > maxObjects
	if tooLarge || json.Unmarshal(schema, &decoded) != nil || v.AddResource(name, decoded) != nil {
		return true
	}
	compiled, err := v.Compile(name)
	return err != nil || !slices.ContainsFunc(texts, func(text string) bool {
		var value any
		return json.Unmarshal([]byte(text), &value, lenient) != nil || compiled.Validate(value) != nil
	})
}

// A pattern is compiled only once it is used.
type pattern struct {
	v            *validator
	text         string
	compiled     *regexp.Regexp
	ifUnreadable bool // whether it matches if Go cannot compile it, as when it looks ahead
}

var unicodeEscape = regexp.MustCompile(`\\u([0-9a-fA-F]{4})`)

func (p *pattern) String() string { return p.text }

func (p *pattern) MatchString(s string) bool {
	if p.compiled == nil {
		p.v.spend(bytesPerStep * len(p.text))
		p.compiled, _ = regexp.Compile(unicodeEscape.ReplaceAllString(p.text, `\x{$1}`))
	}
	if p.compiled == nil {
		return p.ifUnreadable
	}
	return p.compiled.MatchString(s)
}
