package engine

import (
	"math"
	"regexp"
	"strings"
)

// This file has the later rules for schemas. They follow llama.cpp more closely than those of schema.go: in how it reads a
// number, and in which parts of a schema it copies into their place, where a plain reference would only name a rule.

const (
	// maxExpanded is the most objects that one object of a schema may come to, once all that llama.cpp copies has been copied.
	maxExpanded = 10 * maxObjects
	// maxRepeats is the most copies that llama.cpp makes for one repetition.
	maxRepeats = 2000
	// objectSymbols is about how many symbols of grammar an object needs, apart from its names and strings.
	objectSymbols = 32
	// symbolSize is how many bytes a symbol takes.
	symbolSize = 8
)

const (
	errCircle   = brokenRule("a schema has a circle of references within allOf; write a recursive reference as a plain $ref")
	errOddIndex = brokenRule("a schema has a reference to an item that its array lacks")
)

// An expansion is how much one object of a schema comes to.
type expansion struct {
	objects, symbols int64
	repeats          int64 // each becomes a rule, whose name has those of all the members around it
}

// checkExpansion applies the later rules to all of a schema's objects, which have passed the others. size is as for [guard].
func checkExpansion(root any, all []*schema) (size int64, err error) {
	for _, s := range all {
		for _, name := range []string{"properties", "allOf", "anyOf", "oneOf"} {
			if list, ok := s.members[name].(*schema); ok {
				list.listsSchemas = true
			}
		}
		if ref, ok := s.members["$ref"].(string); ok {
			if _, plain := lookUp(root, ref); !plain {
				return 0, errOddIndex
			}
		}
		if pattern, _ := s.members["pattern"].(string); crossedBraces(pattern) {
			return 0, errCrossedBounds
		}
	}
	named := map[*schema]bool{} // those that become rules of their own
	for i, s := range all {
		if err := s.expand(); err != nil {
			return 0, err
		}
		if i == 0 {
			size += s.expanded.symbols
		}
		if s.target != nil && !named[s.target] {
			if err := s.target.expand(); err != nil {
				return 0, err
			}
			named[s.target], size = true, size+s.target.expanded.symbols
			size += int64(len(s.members["$ref"].(string))) * s.target.expanded.repeats / symbolSize
		}
	}
	return size, nil
}

// expand works out s.expanded. Whether it fails does not depend on the order of the calls, though the error may.
func (s *schema) expand() error {
	if s.expanding {
		return errCircle
	} else if s.expanded.objects > 0 {
		return nil
	}
	s.expanding = true
	total, copied := expansion{objects: 1, symbols: objectSymbols}, []*schema(nil)
	var longestName int64
	for name, member := range s.members {
		longestName = max(longestName, int64(len(name)))
		// Definitions are used only through references. Among an object's properties, though, those are names like any other.
		if s.listsSchemas || name != "$defs" && name != "definitions" {
			total.symbols += int64(len(name)) + collect(member, &copied)
		}
	}
	for _, part := range objectsIn(s.members["allOf"]) {
		for _, component := range append(objectsIn(part.members["anyOf"]), part) {
			if component.target == nil {
				continue
			}
			for component.target != nil { // at most maxAliases times
				component = component.target
			}
			if properties, ok := component.members["properties"].(*schema); ok {
				copied = append(copied, properties)
			} else if component.members["properties"] != nil || component.members["enum"] != nil {
				copied = append(copied, component)
			}
		}
	}
	pattern, _ := s.members["pattern"].(string)
	total.repeats = s.repeats()
	total.symbols += total.repeats * (objectSymbols + int64(len(escape.ReplaceAllString(pattern, "?"))))
	for _, inner := range copied {
		if err := inner.expand(); err != nil {
			return err
		}
		total.objects += inner.expanded.objects
		total.repeats = min(total.repeats+inner.expanded.repeats, math.MaxInt32)
		total.symbols = min(total.symbols+inner.expanded.symbols+longestName*inner.expanded.repeats/symbolSize, math.MaxInt32)
	}
	if total.objects > maxExpanded {
		return errLargeSchema
	}
	s.expanding, s.expanded = false, total
	return nil
}

// collect appends the outermost objects in a member's value, and returns how many bytes the rest of it has.
func collect(value any, objects *[]*schema) (size int64) {
	switch value := value.(type) {
	case *schema:
		*objects = append(*objects, value)
	case string:
		size = int64(len(value))
	case []any:
		for _, item := range value {
			size += collect(item, objects)
		}
	}
	return size + 1
}

// objectsIn returns the objects in a list. Given an object in its place, llama.cpp goes over that object's values.
func objectsIn(list any) (objects []*schema) {
	s, isObject := list.(*schema)
	if !isObject {
		collect(list, &objects)
		return objects
	}
	for _, member := range s.members {
		collect(member, &objects)
	}
	return objects
}

// repeats returns how many copies the repetitions in s can make at most.
func (s *schema) repeats() (n int64) {
	for _, name := range []string{"minLength", "maxLength", "minItems", "maxItems"} {
		if bound, ok := s.members[name].(float64); ok && 0 <= bound && bound < maxRepeats {
			n += int64(bound)
		} else if s.members[name] != nil {
			n += maxRepeats
		}
	}
	pattern, _ := s.members["pattern"].(string)
	for at := range occurrences([]byte(pattern), "{") {
		n += maxRepeats
		if bounds := smallBounds.FindStringSubmatch(pattern[at:min(at+len("{999,999}"), len(pattern))]); bounds != nil {
			low, _ := leadingNumber(bounds[1])
			high, _ := leadingNumber(bounds[2])
			n += max(low, high) - maxRepeats
		}
	}
	return n
}

// escape matches what stands for one character in a pattern.
var escape = regexp.MustCompile(`\\(x[[:xdigit:]]{2}|.)`)

var smallBounds = regexp.MustCompile(`^\{(\d{0,3})(?:,(\d{0,3}))?\}`)

// crossedBraces reports whether llama.cpp could read any part of a pattern as a repetition whose minimum is above its maximum.
// It takes all from an opening brace to the next closing one, and reads a number at the start and after the comma.
func crossedBraces(pattern string) bool {
	for part := range strings.SplitSeq(pattern, "}") {
		comma := strings.LastIndexByte(part, ',')
		high, bounded := leadingNumber(part[comma+1:])
		if comma < 0 || !bounded {
			continue
		}
		for _, start := range strings.Split(part[strings.LastIndexByte(part[:comma], ',')+1:comma], "{")[1:] {
			if low, _ := leadingNumber(start); low > high {
				return true
			}
		}
	}
	return false
}

// leadingNumber reads a number as C++'s stoi does, but without its sign.
func leadingNumber(text string) (n int64, ok bool) {
	for _, c := range strings.TrimLeft(strings.TrimLeft(text, " \t\n\v\f\r"), "+-") {
		if c < '0' || c > '9' {
			break
		}
		n, ok = min(10*n+int64(c-'0'), math.MaxInt32), true
	}
	return n, ok
}
