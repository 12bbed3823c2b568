package engine

import (
	"bytes"
	"regexp"
	"strconv"

	"github.com/go-json-experiment/json"

	"github.com/tapseal/tapseal/audit"
)

// This file keeps one kind of schema away from llama.cpp. Given a repetition whose minimum is above its maximum,
// its grammar parser allocates memory until the process is killed, and answers nobody meanwhile. No value
// satisfies such a repetition, so rejecting it takes nothing from a client.

var errCrossedBounds = &refusal{reason: audit.Rejected, what: "a schema has a minimum length above its maximum"}

// llama.cpp reads the numbers of {2,5} with stoi, which allows a sign, and ignores whatever follows the digits.
var repetition = regexp.MustCompile(`\{\s*\+?(\d+)[^,{}]*,\s*(?:\+|-)?(\d+)[^,{}]*\}`)

// checkBounds returns an error if the prompt's tools or its response format have such a repetition.
func checkBounds(prompt []byte) error {
	if bytes.HasPrefix(prompt, []byte(`{"messages":`)) { // that member comes last
		return nil
	}
	var schemas struct {
		Tools  any `json:"tools"`
		Format any `json:"response_format"`
	}
	if json.Unmarshal(prompt, &schemas, lenient) != nil {
		return errBadPrompt
	}
	if hasCrossedBounds(schemas.Tools) || hasCrossedBounds(schemas.Format) {
		return errCrossedBounds
	}
	return nil
}

// hasCrossedBounds looks at every object in a JSON value, since a $ref can make any of them a schema.
func hasCrossedBounds(value any) bool {
	switch v := value.(type) {
	case []any:
		for _, element := range v {
			if hasCrossedBounds(element) {
				return true
			}
		}
	case map[string]any:
		pattern, _ := v["pattern"].(string)
		if crossed(v["minLength"], v["maxLength"]) || crossed(v["minItems"], v["maxItems"]) || crossedInPattern(pattern) {
			return true
		}
		for _, member := range v {
			if hasCrossedBounds(member) {
				return true
			}
		}
	}
	return false
}

// crossed compares two bounds as llama.cpp reads them, which is by their lowest 32 bits, with true as 1. It cannot
// know those bits of a number above 2^53, so it takes such a number to be the worst that it could be.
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
