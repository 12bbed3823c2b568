package engine

import (
	"bytes"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/tapseal/tapseal/audit"
)

// This file keeps two kinds of schema away from llama.cpp. Each stops the whole server, and not only its own request.
//
//   - Given a repetition whose minimum is above its maximum, the grammar parser allocates memory without end.
//   - The sampler follows every way in which the text so far could fit the schema. If unions are nested, the ways
//     multiply, and with recursion they do so at every bracket. Such an answer begins well, so it can be sampled, and
//     then it stops the checkers' engines too.

const (
	// maxWays is how many readings of one text we let a schema have. With that many, a token took about a second.
	maxWays = 256
	// maxSchemaSteps bounds our own work on one request, since a definition can be visited many times.
	maxSchemaSteps = 200_000
)

var (
	errCrossedBounds = &refusal{reason: audit.Rejected, what: "a schema has a minimum length above its maximum"}
	errAmbiguous     = &refusal{reason: audit.Rejected, what: "a schema is too large, or nests too many unions of objects or arrays"}
)

// llama.cpp reads the numbers of {2,5} with stoi, which allows a sign, and ignores whatever follows the digits.
var repetition = regexp.MustCompile(`\{\s*\+?(\d+)[^,{}]*,\s*(?:\+|-)?(\d+)[^,{}]*\}`)

// checkSchemas returns an error if the prompt's tools or its response format have such a schema.
func checkSchemas(prompt []byte) error {
	if bytes.HasPrefix(prompt, []byte(`{"messages":`)) { // messages come last, so this prompt has no tools and no format
		return nil
	}
	var members struct {
		Tools  any `json:"tools"`
		Format any `json:"response_format"`
	}
	if json.Unmarshal(prompt, &members, lenient) != nil {
		return errBadPrompt
	}
	roots := []any{lookUp(members.Format, "#/json_schema/schema")}
	tools, _ := members.Tools.([]any)
	for _, tool := range tools {
		roots = append(roots, lookUp(tool, "#/function/parameters"))
	}
	var w schemaWalk
	for _, w.root = range roots {
		w.followed = map[string]int{}
		if err := w.visit(w.root, 1); err != nil {
			return err
		}
	}
	return nil
}

// A schemaWalk goes through a schema, and follows its references.
type schemaWalk struct {
	root     any
	followed map[string]int // for each reference, the most ways with which it has been followed
	steps    int
}

// visit checks a value that can be reached in so many ways at once. It treats every object as a schema, since a
// reference can make it one.
func (w *schemaWalk) visit(value any, ways int) error {
	w.steps++
	if ways > maxWays || w.steps > maxSchemaSteps {
		return errAmbiguous
	}
	children, _ := value.([]any)
	if schema, ok := value.(map[string]any); ok {
		pattern, _ := schema["pattern"].(string)
		w.steps += len(pattern) / 64
		if crossed(schema["minLength"], schema["maxLength"]) || crossed(schema["minItems"], schema["maxItems"]) || crossedInPattern(pattern) {
			return errCrossedBounds
		}
		ways *= max(w.rivals(schema["anyOf"]), w.rivals(schema["oneOf"]), w.rivals(schema["type"]))
		for _, key := range slices.Sorted(maps.Keys(schema)) { // in order, so that every node counts the same steps
			children = append(children, schema[key])
		}
		if ref, ok := schema["$ref"].(string); ok && ways > w.followed[ref] {
			w.followed[ref] = ways
			children = append(children, lookUp(w.root, ref))
		}
	}
	for _, child := range children {
		if err := w.visit(child, ways); err != nil {
			return err
		}
	}
	return nil
}

// rivals returns how many of a union's alternatives could open with the same bracket, and at least 1. It does not
// work out whether their members tell them apart, so it also counts some unions that do no harm.
func (w *schemaWalk) rivals(union any) int {
	alternatives, _ := union.([]any)
	var arrays, objects int
	for _, alternative := range alternatives {
		if ref, ok := lookUp(alternative, "#/$ref").(string); ok {
			alternative = lookUp(w.root, ref)
		}
		kind, _ := alternative.(string) // in a list of types
		if s, ok := alternative.(map[string]any); ok && s["$ref"] == nil && s["anyOf"] == nil && s["oneOf"] == nil && s["allOf"] == nil {
			kind, _ = s["type"].(string)
			if s["const"] != nil || s["enum"] != nil {
				continue
			}
		}
		if kind == "array" || kind == "" {
			arrays++
		}
		if kind == "object" || kind == "" {
			objects++
		}
	}
	return max(arrays, objects, 1)
}

// lookUp returns what a reference such as #/$defs/a names, or nil.
func lookUp(value any, ref string) any {
	for _, step := range strings.Split(ref, "/")[1:] {
		if list, ok := value.([]any); ok {
			i, err := strconv.Atoi(step)
			if err != nil || i < 0 || i >= len(list) {
				return nil
			}
			value = list[i]
		} else {
			members, _ := value.(map[string]any)
			value = members[step]
		}
	}
	return value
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
