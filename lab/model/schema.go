package model

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/tapseal/tapseal/core/link"
)

// This file turns a JSON schema into an outline: the parts of a JSON value that satisfies it, whichever
// tokens fill them in. The outline fixes the value's shape, and the model's tokens choose its strings,
// numbers, booleans and members of enums.
//
// It follows type, properties, required, items, prefixItems, enum, const, anyOf, oneOf, allOf, local $ref,
// the common string formats, multipleOf, and the bounds on numbers, strings and arrays. It ignores all other
// keywords, such as pattern and not, and takes oneOf to mean anyOf.

const (
	maxSchema = 256 << 10 // bytes
	maxDepth  = 64        // of schemas within schemas, counting each $ref and anyOf

	// maxEffort bounds the time and memory that a schema can cost. Its unit is about a byte of either.
	maxEffort = 512 << 10
	stepCost  = 32

	// An outline has optional properties and items only down to this depth.
	generousDepth = 8

	maxOptions = 16
)

// A schema is a JSON schema as it is decoded into an empty interface.
type schema map[string]any

// number returns the value of a numeric keyword, or otherwise if the schema has none.
func (s schema) number(keyword string, otherwise float64) float64 {
	n, ok := s[keyword].(float64)
	if !ok {
		return otherwise
	}
	return n
}

// count is like number, for a keyword that counts something.
func (s schema) count(keyword string, otherwise int) int {
	return int(min(max(s.number(keyword, float64(otherwise)), 0), math.MaxInt32))
}

func (s schema) list(keyword string) []any {
	list, _ := s[keyword].([]any)
	return list
}

func (s schema) object(keyword string) map[string]any {
	object, _ := s[keyword].(map[string]any)
	return object
}

// outline returns the parts of a value that satisfies a schema. If there is no schema, or it names no type,
// the value is an object. It fails if the schema is too large, or if it finds no value of moderate size.
func outline(text []byte, kind link.Kind, random *rand.PCG) ([]part, error) {
	var root any
	if len(text) > maxSchema || len(text) > 0 && json.Unmarshal(text, &root, lenient) != nil {
		return nil, errRejected
	}
	for _, generous := range []bool{true, false} {
		o := outliner{root: root, kind: kind, random: random, generous: generous, effort: maxEffort, open: map[string]int{}}
		if o.value(root, 0) && o.effort >= 0 {
			return o.parts, nil
		}
	}
	return nil, errRejected
}

// An outliner searches depth first for an outline. Its methods report whether they found one. After a
// failure, parts may have leftovers, which [outliner.try] removes.
type outliner struct {
	root     any
	kind     link.Kind
	random   *rand.PCG
	generous bool // whether to include anything that the schema does not require

	parts  []part
	effort int            // what is left of maxEffort
	open   map[string]int // how often each $ref is being expanded, one within the other
}

// spend reports whether the search may go on after a step that handles so many bytes or members.
func (o *outliner) spend(size int) bool {
	o.effort -= stepCost + size
	return o.effort >= 0
}

// add appends a part that is one of the options.
func (o *outliner) add(options ...string) bool {
	size := 0
	for _, option := range options {
		size += len(option) + 16
	}
	o.parts = append(o.parts, part{kind: o.kind, options: options})
	return o.spend(size) && len(options) > 0
}

// try undoes whatever search added, if it fails.
func (o *outliner) try(search func() bool) bool {
	n := len(o.parts)
	found := search()
	if !found {
		o.parts = o.parts[:n]
	}
	return found
}

// anyOf tries each alternative, from a random one on, until one succeeds.
func (o *outliner) anyOf(alternatives []any, search func(any) bool) bool {
	first := int(o.random.Uint64() % uint64(len(alternatives)))
	for i := 0; i < len(alternatives) && o.spend(0); i++ {
		if o.try(func() bool { return search(alternatives[(first+i)%len(alternatives)]) }) {
			return true
		}
	}
	return false
}

func (o *outliner) value(v any, depth int) bool {
	if !o.spend(0) || depth > maxDepth || v == false {
		return false
	}
	object, _ := v.(map[string]any)
	s := schema(object)
	ref, hasRef := s["$ref"].(string)
	constant, hasConstant := s["const"]
	switch {
	case hasConstant:
		return o.enum([]any{constant})
	case s["enum"] != nil:
		return o.enum(s.list("enum"))
	case hasRef:
		return o.reference(s, ref, depth)
	case len(s.list("allOf")) > 0:
		return o.value(o.merge(s, "allOf", s.list("allOf")...), depth+1)
	}
	for _, keyword := range []string{"anyOf", "oneOf"} {
		if len(s.list(keyword)) > 0 {
			return o.anyOf(s.list(keyword), func(branch any) bool { return o.value(o.merge(s, keyword, branch), depth+1) })
		}
	}
	if len(s.list("type")) > 0 {
		return o.anyOf(s.list("type"), func(name any) bool { return o.typed(s, name, depth) })
	}
	return o.typed(s, s["type"], depth)
}

func (o *outliner) typed(s schema, name any, depth int) bool {
	switch {
	case name == "null":
		return o.add("null")
	case name == "boolean":
		return o.add("true", "false")
	case name == "integer" || name == "number":
		return o.add(numbers(s, name == "integer")...)
	case name == "array" || name == nil && s["items"] != nil:
		return o.array(s, depth)
	case name == "object" || name == nil && (depth == 0 || s["properties"] != nil || s["required"] != nil):
		return o.object(s, depth)
	}
	return o.string(s)
}

// reference expands a $ref. It fails if that one is being expanded already, or twice if the outline is
// generous. The search then backs up to the nearest choice, which is how a recursive schema ends.
func (o *outliner) reference(s schema, ref string, depth int) bool {
	if !o.spend(len(ref)) || o.open[ref] > 1 || o.open[ref] > 0 && !o.generous {
		return false
	}
	target := o.resolve(ref)
	o.open[ref]++
	defer func() { o.open[ref]-- }()
	return target != nil && o.value(o.merge(s, "$ref", target), depth+1)
}

var pointerEscapes = strings.NewReplacer("~1", "/", "~0", "~")

// resolve returns what a reference such as "#/$defs/step" points to within the schema, or nil.
func (o *outliner) resolve(ref string) any {
	path := strings.Split(ref, "/")
	if path[0] != "#" {
		return nil
	}
	target := o.root
	for _, name := range path[1:] {
		object, _ := target.(map[string]any)
		list, _ := target.([]any)
		target = object[pointerEscapes.Replace(name)]
		i, err := strconv.Atoi(name)
		if err == nil && 0 <= i && i < len(list) {
			target = list[i]
		}
	}
	return target
}

// merge returns s without one keyword, and with the keywords of other schemas. Lists of required properties
// and of allOf add up, and so do properties. For any other keyword, the last schema that has it decides.
func (o *outliner) merge(s schema, without string, others ...any) any {
	if others[0] == false { // no effort is spent on that, so nothing may be copied for it
		return false
	}
	merged := maps.Clone(s)
	delete(merged, without)
	for _, v := range others {
		object, _ := v.(map[string]any)
		other := schema(object)
		properties := map[string]any{}
		maps.Copy(properties, merged.object("properties"))
		maps.Copy(properties, other.object("properties"))
		required := slices.Concat(merged.list("required"), other.list("required"))
		all := slices.Concat(merged.list("allOf"), other.list("allOf"))
		if first, ok := merged["$ref"]; ok && other["$ref"] != nil {
			all = append(all, map[string]any{"$ref": first}) // so that it is not overwritten
		}
		if v == false || !o.spend(8*(len(merged)+len(other)+len(properties)+len(required)+len(all))) {
			return false
		}
		maps.Copy(merged, other)
		merged["allOf"] = all
		if len(properties)+len(required) > 0 {
			merged["properties"], merged["required"] = properties, required
		}
	}
	return map[string]any(merged)
}

func (o *outliner) enum(members []any) bool {
	var options []string
	for _, member := range members[:min(len(members), maxOptions)] {
		text, _ := json.Marshal(member, json.Deterministic(true)) // cannot fail on what was decoded
		options = append(options, string(text))
	}
	return o.add(options...)
}

// object writes the required properties in the order in which they are required, and then the others by name.
func (o *outliner) object(s schema, depth int) bool {
	properties, written := s.object("properties"), map[string]bool{}
	member := func(name string) bool {
		v, described := properties[name]
		if !described {
			v = s.object("additionalProperties")
		}
		found := (len(written) == 0 || o.add(",")) && o.enum([]any{name}) && o.add(":") && o.value(v, depth+1)
		if found {
			written[name] = true
		}
		return found
	}
	o.add("{")
	for _, v := range s.list("required") {
		name, ok := v.(string)
		if !o.spend(len(name)) || ok && !written[name] && !member(name) {
			return false
		}
	}
	if o.generous && depth < generousDepth && o.spend(stepCost*len(properties)) {
		for _, name := range slices.Sorted(maps.Keys(properties)) {
			if !written[name] && o.spend(len(name)) {
				o.try(func() bool { return member(name) })
			}
		}
	}
	return o.add("}")
}

func (o *outliner) array(s schema, depth int) bool {
	// Older drafts list the schemas of a tuple under items.
	tuple := s.list("prefixItems")
	if tuple == nil {
		tuple = s.list("items")
	}
	least, most := s.count("minItems", 0), s.count("maxItems", math.MaxInt32)
	wanted := least
	if o.generous && depth < generousDepth {
		extra := 1 + int(o.random.Uint64()%2)
		if tuple != nil || s["uniqueItems"] == true {
			extra = max(len(tuple), 1)
		}
		wanted = min(max(least, extra), most)
	}
	o.add("[")
	for i := range wanted {
		item := s["items"]
		if i < len(tuple) {
			item = tuple[i]
		}
		if !o.try(func() bool { return (i == 0 || o.add(",")) && o.value(item, depth+1) }) {
			return i >= least && o.add("]")
		}
	}
	return least <= most && o.add("]")
}

// formats has examples of the string formats that clients' validators commonly check.
var formats = map[string][]string{
	"date":      {"2001-02-03", "1999-12-31"},
	"time":      {"04:05:06Z", "23:59:00Z"},
	"date-time": {"2001-02-03T04:05:06Z", "1999-12-31T23:59:00Z"},
	"duration":  {"P1D", "PT5M"},
	"email":     {"fox@example.com", "owl@example.org"},
	"hostname":  {"example.com", "example.org"},
	"uri":       {"https://example.com/fox", "https://example.org/owl"},
	"ipv4":      {"192.0.2.1", "198.51.100.7"},
	"ipv6":      {"2001:db8::1", "2001:db8::7"},
	"uuid":      {"3f2b8c1e-5d4a-4e6f-9a7b-0c1d2e3f4a5b", "a1b2c3d4-e5f6-4a7b-8c9d-0e1f2a3b4c5d"},
}

func (o *outliner) string(s schema) bool {
	const usualLength = 10
	format, _ := s["format"].(string)
	least, most := s.count("minLength", 0), s.count("maxLength", math.MaxInt32)
	o.add(`"`)
	if formats[format] != nil {
		o.add(formats[format]...)
	} else if most > 0 {
		o.parts = append(o.parts, part{kind: o.kind, least: min(max(least, usualLength), most), most: most})
	}
	return least <= most && o.add(`"`)
}

// numbers returns some numbers that satisfy a schema, as close to 1 as it allows.
func numbers(s schema, integer bool) (options []string) {
	above, below := s.number("exclusiveMinimum", math.Inf(-1)), s.number("exclusiveMaximum", math.Inf(1))
	low, high := max(s.number("minimum", -math.MaxFloat64), above), min(s.number("maximum", math.MaxFloat64), below)
	offer := func(n float64) {
		if low <= n && n <= high && above < n && n < below && (!integer || n == math.Trunc(n)) {
			options = append(options, strconv.FormatFloat(n, 'f', -1, 64))
		}
	}
	step := s.number("multipleOf", 0)
	stated := step > 0
	if !stated {
		step = 1
	}
	first := max(math.Ceil(low/step), min(1, math.Floor(high/step)-maxOptions+1))
	for i := range maxOptions {
		offer(float64((first + float64(i)) * step))
	}
	if len(options) == 0 && !stated {
		offer(float64(low/2) + float64(high/2))
	}
	return options
}
