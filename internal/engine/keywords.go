package engine

import (
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// This file has what the keywords of JSON Schema mean. Clients mix its drafts with OpenAPI's, so each keyword is read by
// its own form. One that is unknown or malformed is ignored, and the others still count.

// fits reports whether a value obeys a schema.
func (v *validator) fits(schema, value any) bool {
	s, _ := schema.(map[string]any)
	text, _ := value.(string)
	v.nesting++
	defer func() { v.nesting-- }()
	v.spend(8 + len(text)/bytesPerStep)
	if s == nil || value == nil && s["nullable"] == true {
		return schema != false
	}
	return v.hasType(s["type"], value) && v.isListed(s, value) && v.fitsItsKind(s, value) && v.fitsParts(s, value)
}

func (v *validator) hasType(want, value any) bool {
	names, _ := want.([]any)
	if name, ok := want.(string); ok {
		names = []any{name}
	}
	v.spend(len(names))
	types := []any{"object", "array", "string", "boolean", "number", "integer", "null"}
	unknown := slices.ContainsFunc(names, func(name any) bool { return !slices.Contains(types, name) })
	has := func(name any) bool { return names == nil || unknown || slices.Contains(names, name) }
	switch value := value.(type) {
	case map[string]any:
		return has("object")
	case []any:
		return has("array")
	case string:
		return has("string")
	case bool:
		return has("boolean")
	case number:
		return has("number") || has("integer") && !strings.Contains(value.fraction, "/")
	}
	return has("null")
}

func (v *validator) isListed(s map[string]any, value any) bool {
	among := func(list ...any) bool {
		v.spend((1 + len(list)/4) * sizeOf(value))
		return slices.ContainsFunc(list, func(other any) bool { return reflect.DeepEqual(value, other) })
	}
	constant, isConstant := s["const"]
	list, isList := s["enum"].([]any)
	return (!isConstant || among(constant)) && (!isList || among(list...))
}

// fitsParts applies the keywords that apply other schemas to the same value.
func (v *validator) fitsParts(s map[string]any, value any) bool {
	fits := func(part any) bool { return v.fits(part, value) }
	ref, refers := s["$ref"].(string)
	all, _ := s["allOf"].([]any)
	some, _ := s["anyOf"].([]any)
	if refers && !v.fitsReferred(ref, value) || slices.ContainsFunc(all, func(part any) bool { return !fits(part) }) ||
		len(some) > 0 && !slices.ContainsFunc(some, fits) || s["not"] != nil && fits(s["not"]) {
		return false
	}
	if one, _ := s["oneOf"].([]any); len(one) > 0 {
		if i := slices.IndexFunc(one, fits); i < 0 || slices.ContainsFunc(one[i+1:], fits) {
			return false
		}
	}
	if s["if"] != nil && fits(s["if"]) {
		return fits(s["then"])
	}
	return s["if"] == nil || fits(s["else"])
}

func (v *validator) fitsItsKind(s map[string]any, value any) bool {
	switch value := value.(type) {
	case map[string]any:
		return v.within(len(value), s["minProperties"], s["maxProperties"]) && v.hasAll(s["required"], value) &&
			v.fitsMembers(s, value)
	case []any:
		return v.within(len(value), s["minItems"], s["maxItems"]) && v.fitsItems(s, value)
	case string:
		return v.within(utf8.RuneCountInString(value), s["minLength"], s["maxLength"]) && v.fitsText(s, value)
	case number:
		return v.fitsNumber(s, value)
	}
	return true
}

// below reports whether two values are numbers, and the first is less, or perhaps equal.
func (v *validator) below(a, b any, orEqual bool) bool {
	if a == nil || b == nil {
		return false
	}
	x, y := v.rational(a), v.rational(b)
	return x != nil && y != nil && (x.Cmp(y) < 0 || orEqual && x.Cmp(y) == 0)
}

func (v *validator) within(count int, least, most any) bool {
	n := number{strconv.Itoa(count)}
	return !v.below(n, least, false) && !v.below(most, n, false)
}

func (v *validator) fitsNumber(s map[string]any, n number) bool {
	if v.below(n, s["minimum"], s["exclusiveMinimum"] == true) || v.below(n, s["exclusiveMinimum"], true) ||
		v.below(s["maximum"], n, s["exclusiveMaximum"] == true) || v.below(s["exclusiveMaximum"], n, true) {
		return false
	}
	unit := v.rational(s["multipleOf"])
	return unit == nil || unit.Sign() == 0 || new(big.Rat).Quo(v.rational(n), unit).IsInt()
}

// formats has the library's checks of those formats that take linear time.
var formats = sync.OnceValue(func() map[string]*jsonschema.Format {
	c, all := jsonschema.NewCompiler(), map[string]*jsonschema.Format{}
	c.AssertFormat()
	for name := range strings.FieldsSeq("date time date-time duration email hostname ipv4 ipv6 uuid uri uri-reference") {
		_ = c.AddResource("urn:format:"+name, map[string]any{"format": name}) // or MustCompile panics
		all[name] = c.MustCompile("urn:format:" + name).Format
	}
	return all
})

func (v *validator) fitsText(s map[string]any, text string) bool {
	if name, ok := s["format"].(string); ok && v.strict && formats()[name] != nil && formats()[name].Validate(text) != nil {
		return false
	}
	pattern, ok := s["pattern"].(string)
	if !ok {
		return true
	}
	matches, valid := v.matches(pattern, text)
	return matches || !valid
}

func (v *validator) fitsItems(s map[string]any, items []any) bool {
	first, _ := s["prefixItems"].([]any)
	rest := s["items"]
	if tuple, ok := rest.([]any); ok {
		first, rest = tuple, s["additionalItems"]
	}
	contained, seen := 0, map[string]bool{}
	for i, item := range items {
		schema := rest
		if i < len(first) {
			schema = first[i]
		}
		if !v.fits(schema, item) {
			return false
		}
		if s["contains"] != nil && v.fits(s["contains"], item) {
			contained++
		}
		if s["uniqueItems"] == true {
			v.spend(8 * sizeOf(item))
			seen[fmt.Sprintf("%#v", item)] = true
		}
	}
	contains := (contained > 0 || s["minContains"] != nil) && v.within(contained, s["minContains"], s["maxContains"])
	return (s["contains"] == nil || contains) && (s["uniqueItems"] != true || len(seen) == len(items))
}

// hasAll reports whether an object has all the members that a list names. What is no list names none.
func (v *validator) hasAll(list any, members map[string]any) bool {
	names, _ := list.([]any)
	v.spend(sizeOf(names))
	return !slices.ContainsFunc(names, func(item any) bool {
		name, isName := item.(string)
		_, has := members[name]
		return isName && !has
	})
}

func (v *validator) fitsMembers(s, members map[string]any) bool {
	in := func(keyword string) map[string]any { m, _ := s[keyword].(map[string]any); return m }
	for name, member := range members {
		schema, described := in("properties")[name]
		ok := v.fits(schema, member) && v.fits(s["propertyNames"], name)
		for pattern, schema := range in("patternProperties") {
			matches, valid := v.matches(pattern, name)
			described, ok = described || matches || !valid, ok && (!matches || v.fits(schema, member))
		}
		for _, keyword := range []string{"dependencies", "dependentRequired", "dependentSchemas"} {
			if needed := in(keyword)[name]; needed != nil {
				ok = ok && v.hasAll(needed, members) && v.fits(needed, members)
			}
		}
		if !ok || !described && !v.fits(s["additionalProperties"], member) {
			return false
		}
	}
	return true
}
