package engine

import "slices"

// This file works out in how many ways a text can fit a union, for schema.go.

// A fork is by how much a union multiplies the ways.
type fork struct {
	atFirst int // just after its opening bracket
	lasting int // by the time that any object or array opens within that
}

// An opening is how every text of an object's schema begins. llama.cpp writes the required members first, in the
// order of the properties.
type opening struct {
	first string // the first member's name
	tag   string // the name of the first that is a constant string, if only scalars come before it
}

// forkOf returns the fork of a list of alternatives. It also counts some unions that do no harm.
func forkOf(union any) fork {
	alternatives, _ := union.([]any)
	var arrays, objects, unknown int
	tags := map[opening]map[string]int{} // how many alternatives have each value
	for _, alternative := range alternatives {
		kind, _ := alternative.(string) // in a list of types
		s, _ := alternative.(*schema)
		if s != nil && s.target != nil {
			s = s.target
		}
		plain := s != nil && s.isPlain()
		if plain {
			kind, _ = s.members["type"].(string)
			if s.members["const"] != nil || s.members["enum"] != nil {
				continue
			}
		}
		if kind == "array" || kind == "" {
			arrays++
		}
		if kind != "object" && kind != "" {
			continue
		}
		objects++
		if !plain || kind == "" || s.opening.first == "" {
			unknown++
			continue
		} else if tags[s.opening] == nil {
			tags[s.opening] = map[string]int{}
		}
		tags[s.opening][s.tagValue]++
	}
	alike, most := map[string]int{}, 0 // by their first member
	for opening, values := range tags {
		same := 0
		for _, n := range values {
			same = max(same, n)
		}
		alike[opening.first] += same
		most = max(most, alike[opening.first])
	}
	return fork{max(arrays, objects, 1), max(arrays, unknown+most, 1)}
}

// isPlain reports whether s is neither a reference nor made of other schemas.
func (s *schema) isPlain() bool {
	return s.members["$ref"] == nil && s.members["anyOf"] == nil && s.members["oneOf"] == nil && s.members["allOf"] == nil
}

// findOpening sets s.opening and s.tagValue.
func (s *schema) findOpening() {
	properties, _ := s.members["properties"].(*schema)
	list, _ := s.members["required"].([]any)
	if properties == nil {
		return
	}
	required := map[string]bool{}
	for _, item := range list {
		if name, ok := item.(string); ok {
			required[name] = true
		}
	}
	for _, name := range properties.names {
		if !required[name] {
			continue
		} else if name == "" {
			return
		} else if s.opening.first == "" {
			s.opening.first = name
		}
		member, _ := properties.members[name].(*schema)
		if member == nil || !member.isPlain() {
			return
		}
		value, isConstant := member.members["const"]
		if values, _ := member.members["enum"].([]any); !isConstant && len(values) == 1 {
			value = values[0]
		}
		if text, ok := value.(string); ok {
			s.opening.tag, s.tagValue = name, text
			return
		}
		if kind, _ := member.members["type"].(string); !slices.Contains([]string{"string", "integer", "number", "boolean"}, kind) {
			return
		}
	}
}
