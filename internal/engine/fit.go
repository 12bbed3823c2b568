package engine

import (
	"bytes"
	stdjson "encoding/json"
	"errors"
	"regexp"
	"slices"
	"time"

	"github.com/dlclark/regexp2/v2"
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
func Fits(prompt, text []byte) bool {
	all, _ := definitionsOf(prompt) // An engine has read them.
	content, calls := readText(text)
	if len(calls) == 0 && all.Format != nil {
		format := all.Format.JSONSchema
		if format.Schema == nil {
			format.Schema = []byte(`{"type":"object"}`)
		}
		return newValidator(format.Strict).allows(format.Schema, content)
	}
	arguments := map[string][]string{}
	for _, call := range calls {
		arguments[call.name] = append(arguments[call.name], call.arguments)
	}
	for _, tool := range all.Tools {
		f := tool.Function
		if f.Strict && arguments[f.Name] != nil && !newValidator(true).allows(f.Parameters, arguments[f.Name]...) {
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
	timeLeft  time.Duration // for backtracking
}

const (
	// maxSteps is how many times a validator applies a part of a schema to a value. A text may be long, so
	// each bytesPerStep bytes of it count as a step too.
	maxSteps     = 200_000
	bytesPerStep = 16
	// maxChecked is the size in bytes of the largest schema that is compiled.
	maxChecked = 128 << 10
	// maxBacktracking is the time for all the patterns that Go's own matcher, which takes linear time, cannot compile.
	maxBacktracking = 250 * time.Millisecond
)

func newValidator(strict bool) *validator {
	v := &validator{jsonschema.NewCompiler(), maxSteps, maxBacktracking}
	v.UseLoader(jsonschema.SchemeURLLoader{}) // so that a reference opens no file
	v.UseRegexpEngine(func(text string) (jsonschema.Regexp, error) {
		return &pattern{v: v, text: text}, nil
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
	if tooLarge || json.Unmarshal(schema, &decoded, exact) != nil || v.AddResource(name, withNull(decoded)) != nil {
		return true
	}
	compiled, err := v.Compile(name)
	return err != nil || !slices.ContainsFunc(texts, func(text string) bool {
		var value any
		return json.Unmarshal([]byte(text), &value, lenient, exact) != nil || compiled.Validate(value) != nil
	})
}

// cheapNumber matches the numbers that take little time to turn into fractions.
var cheapNumber = regexp.MustCompile(`^[-\d.]{1,400}([eE][-+]?\d{1,3})?$`)

// exact decodes those without rounding them.
var exact = json.WithUnmarshalers(json.UnmarshalFromFunc(func(d *jsontext.Decoder, into *any) error {
	if d.PeekKind() != '0' {
		return errors.ErrUnsupported
	}
	number, err := d.ReadValue()
	*into = stdjson.Number(number)
	if err == nil && !cheapNumber.Match(number) {
		panic("a number is too long to check") // as [validator.spend] does
	}
	return err
}))

// withNull rewrites OpenAPI's "nullable", which clients often send, as JSON Schema has it.
func withNull(schema any) any {
	switch s := schema.(type) {
	case []any:
		for _, item := range s {
			withNull(item)
		}
	case map[string]any:
		for _, member := range s {
			withNull(member)
		}
		if kind, ok := s["type"].(string); ok && s["nullable"] == true && kind != "null" {
			s["type"] = []any{kind, "null"}
		}
	}
	return schema
}

// A pattern is compiled only once it is used.
type pattern struct {
	v            *validator
	text         string
	linear       *regexp.Regexp
	backtracking *regexp2.Regexp // in its place, as for a pattern that looks ahead
}

var unicodeEscape = regexp.MustCompile(`\\u([0-9a-fA-F]{4})`)

func (p *pattern) String() string { return p.text }

// MatchString ends the validation, as [validator.spend] does, if it runs out of time. What is no pattern matches all.
func (p *pattern) MatchString(s string) bool {
	if p.linear == nil && p.backtracking == nil {
		p.v.spend(bytesPerStep * len(p.text))
		p.linear, _ = regexp.Compile(unicodeEscape.ReplaceAllString(p.text, `\x{$1}`))
		if p.linear == nil {
			p.backtracking, _ = regexp2.Compile(p.text, regexp2.RE2) // with Go's meaning of \d and $
		}
	}
	if p.backtracking == nil {
		return p.linear == nil || p.linear.MatchString(s)
	}
	if p.v.timeLeft <= 0 {
		panic(p.v)
	}
	began := time.Now()
	p.backtracking.MatchTimeout = p.v.timeLeft
	matches, err := p.backtracking.MatchString(s)
	p.v.timeLeft -= time.Since(began)
	if err != nil {
		panic(p.v)
	}
	return matches
}
