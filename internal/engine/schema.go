package engine

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// This file keeps some kinds of schema away from llama.cpp. Each stops the whole server, and not only its own request.
//
//   - Given a repetition whose minimum is above its maximum, the grammar parser allocates memory without end.
//   - The sampler follows every way in which the text so far could fit the schema. If unions are nested, the ways
//     multiply, and with recursion they do so at every bracket. Such an answer begins well, so it can be sampled, and
//     then it stops the checkers' engines too.
//   - The server recurses over each byte of a name, and along references that lead to references, until its stack overflows.
//   - It copies what a reference within allOf names into its place, and does not look for circles. That is one of the later
//     rules, which are in expand.go.
//
// The check takes time in proportion to the schema's size: it reads each byte once, and then follows each link
// between two objects at most maxWays times.

const (
	// maxWays is how many readings of one text we let a schema have. With that many, a token took about a second.
	maxWays = 256
	// maxObjects is the most objects in one schema.
	maxObjects = 10_000
	// maxName is the most bytes in a member's name, or in a reference.
	maxName = 2048
	// maxAliases is how many references in a row may lead straight to another.
	maxAliases = 32
)

const (
	errCrossedBounds = brokenRule("a schema has a minimum length above its maximum")
	errAmbiguous     = brokenRule("a schema nests too many unions of objects or arrays")
	errLargeSchema   = brokenRule("a schema has too many objects, or too long a name")
	errAliases       = brokenRule("a schema has references that lead only to each other")
)

// llama.cpp reads the numbers of {2,5} with stoi, which allows a sign, and ignores whatever follows the digits.
var repetition = regexp.MustCompile(`\{\s*\+?(\d+)[^,{}]*,\s*(?:\+|-)?(\d+)[^,{}]*\}`)

// A schema is one object in a JSON schema. Every object counts, since a reference can make a schema of it.
type schema struct {
	members map[string]any // as decoded, but with each object replaced by its *schema
	names   []string       // of its members, in order
	inner   []*schema      // the objects in its members, and its target
	target  *schema        // what its $ref names, or nil
	fork    fork           // of its unions
	ways    int            // the most ways in which it has been reached at once

	opening  opening // zero unless it has a required property
	tagValue string

	listsSchemas bool      // llama.cpp reads each of its values as a schema, whatever their names
	expanding    bool      // expand is working on it
	expanded     expansion // zero until expand has finished with it
}

// checkSchema returns an error if a JSON schema is of one of those kinds. size is as for [guard].
func checkSchema(text jsontext.Value, r rules) (size int64, err error) {
	if len(text) == 0 {
		return 0, nil
	}
	var all []*schema
	document := schema{fork: fork{1, 1}}
	root, err := document.read(jsontext.NewDecoder(bytes.NewBuffer(text), lenient), &all)
	if err != nil {
		return 0, err
	}
	for _, s := range all {
		s.findOpening()
		if err := s.checkMembers(); err != nil {
			return 0, err
		}
		if ref, ok := s.members["$ref"].(string); ok {
			s.target, _ = lookUp(root, ref)
		}
		if s.target != nil {
			s.inner = append(s.inner, s.target)
		}
	}
	for _, s := range all {
		for alias, n := s.target, 0; alias != nil; alias, n = alias.target, n+1 {
			if n > maxAliases {
				return 0, errAliases
			}
		}
		for _, name := range []string{"anyOf", "oneOf", "type"} {
			f := forkOf(s.members[name])
			s.fork = fork{max(s.fork.atFirst, f.atFirst), max(s.fork.lasting, f.lasting)}
		}
	}
	if err := document.reach(1); err != nil || r < secondRules {
		return 0, err
	}
	return checkExpansion(root, all)
}

// read decodes one of s's values, with a schema for each object. It appends those to all, and stops as soon as they are
// too many, since each takes a hundred times its size.
func (s *schema) read(d *jsontext.Decoder, all *[]*schema) (value any, err error) {
	switch d.PeekKind() {
	case '[':
		items := []any{}
		for d.ReadToken(); err == nil && d.PeekKind() != ']'; items = append(items, value) {
			value, err = s.read(d, all)
		}
		value = items
	case '{':
		if len(*all) == maxObjects {
			return nil, errLargeSchema
		}
		child := &schema{members: map[string]any{}}
		s.inner, *all, value = append(s.inner, child), append(*all, child), child
		for d.ReadToken(); err == nil && d.PeekKind() == '"'; {
			token, _ := d.ReadToken() // The whole has been read once before.
			name := token.String()
			child.names = append(child.names, name)
			child.members[name], err = child.read(d, all)
		}
	default:
		if json.UnmarshalDecode(d, &value) != nil {
			err = errBadPrompt
		}
		return value, err
	}
	d.ReadToken() // the closing bracket
	return value, err
}

// checkMembers checks what shows in one object alone.
func (s *schema) checkMembers() error {
	m := s.members
	pattern, _ := m["pattern"].(string)
	if crossed(m["minLength"], m["maxLength"]) || crossed(m["minItems"], m["maxItems"]) || crossedInPattern(pattern) {
		return errCrossedBounds
	}
	ref, _ := m["$ref"].(string)
	longest := len(ref)
	for name := range m {
		longest = max(longest, len(name))
	}
	if longest > maxName {
		return errLargeSchema
	}
	return nil
}

// reach notes that s can be reached in so many ways at once, and passes that on. Whether it fails does not depend on
// the order of the visits, so every node gets the same result.
func (s *schema) reach(ways int) error {
	if ways <= s.ways {
		return nil
	}
	s.ways = ways
	if ways*s.fork.atFirst > maxWays {
		return errAmbiguous
	}
	for _, inner := range s.inner {
		if err := inner.reach(ways * s.fork.lasting); err != nil {
			return err
		}
	}
	return nil
}

// lookUp returns the object that a reference such as #/$defs/a names, or nil. plain is false if the reference has an index
// that is not a number from 0 to the array's end. llama.cpp may find an object all the same, as it does for "0z".
func lookUp(value any, ref string) (s *schema, plain bool) {
	for _, step := range strings.Split(ref, "/")[1:] {
		switch within := value.(type) {
		case *schema:
			value = within.members[step]
		case []any:
			i, err := strconv.Atoi(step)
			if err != nil || i < 0 || i >= len(within) {
				return nil, false
			}
			value = within[i]
		default:
			return nil, true
		}
	}
	s, _ = value.(*schema)
	return s, true
}

// crossed compares two bounds as llama.cpp reads them, which is by their lowest 32 bits, with true as 1. A float64 does
// not keep those bits of a number above 2^53, so crossed assumes the worst of such a number.
func crossed(minimum, maximum any) bool {
	read := func(bound any, worst int32) (n int32, ok bool) {
		f, ok := bound.(float64)
		if f >= 1<<53 || f <= -1<<53 {
			return worst, true
		} else if bound == true {
			return 1, true
		}
		return int32(int64(f)), ok
	}
	low, hasLow := read(minimum, 1<<31-1)
	high, hasHigh := read(maximum, 1)
	return hasLow && hasHigh && low > high
}

func crossedInPattern(pattern string) bool {
	for _, bounds := range repetition.FindAllStringSubmatch(pattern, -1) {
		low, _ := strconv.ParseUint(bounds[1], 10, 64) // too many digits give the largest number
		high, _ := strconv.ParseUint(bounds[2], 10, 64)
		if low > high {
			return true
		}
	}
	return false
}
