package engine

import (
	"bytes"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"time"

	"github.com/dlclark/regexp2/v2"
	"github.com/go-json-experiment/json/jsontext"
)

// This file has a validator's patterns. Go's matcher takes linear time, but cannot look around, and writes out each
// repeat. The other backtracks, and can take minutes to compile a long pattern.

const (
	maxPattern      = 16 << 10 // bytes
	maxWrittenOut   = 16 << 10 // instructions, for Go's matcher
	maxBacktracking = 1 << 10  // bytes, for the other
	maxGroups       = 32       // likewise
)

type matcher func(text string) (bool, error)

// matches reports whether a text has a pattern. valid is false if that is none.
func (v *validator) matches(pattern, text string) (matches, valid bool) {
	v.spend(stepsToRemember + (len(pattern)+len(text))/bytesPerStep)
	began := time.Now()
	if _, known := v.patterns[pattern]; !known {
		v.patterns[pattern] = v.compile(pattern)
	}
	if v.patterns[pattern] == nil {
		return false, false
	}
	matches, err := v.patterns[pattern](text)
	if err != nil {
		panic(errTooDear)
	}
	v.timeLeft -= time.Since(began)
	return matches, true
}

var escapeOrBracket = regexp.MustCompile(`\\u[dD][89abAB]..\\u....|\\u[[:xdigit:]]{4}|\\.|[][]`)

// forGo rewrites the escapes that Go lacks, or reads otherwise than ECMAScript.
func forGo(pattern string) string {
	const spaces = `\s\v\pZ\x{feff}`
	inClass := false
	return escapeOrBracket.ReplaceAllStringFunc(pattern, func(part string) string {
		switch {
		case part == "[" || part == "]":
			inClass = part == "["
		case part == `\s` && inClass:
			return spaces
		case part == `\s`:
			return "[" + spaces + "]"
		case part[1] == 'u':
			if text, err := jsontext.AppendUnquote(nil, `"`+part+`"`); err == nil {
				return fmt.Sprintf(`\x{%x}`, bytes.Runes(text)[0])
			} else if len(part) == len(`\ud800`) { // half of a pair, as at the end of a range
				return `\x{` + part[2:] + "}"
			}
		}
		return part
	})
}

func (v *validator) compile(pattern string) matcher {
	if len(pattern) > maxPattern {
		panic(errTooDear)
	}
	inGo := forGo(pattern)
	v.spend(stepsToRemember * len(pattern))
	if tree, err := syntax.Parse(inGo, syntax.Perl); err == nil && writtenOut(tree) <= maxWrittenOut {
		v.spend(stepsToRemember * writtenOut(tree))
		linear := regexp.MustCompile(inGo)
		return func(text string) (bool, error) { return linear.MatchString(text), nil }
	}
	if len(pattern) > maxBacktracking || strings.Count(pattern, "(") > maxGroups {
		panic(errTooDear)
	}
	v.spend(len(pattern) * len(pattern))
	for _, dialect := range []regexp2.RegexOptions{regexp2.ECMAScript | regexp2.Unicode, regexp2.RE2} {
		if compiled, err := regexp2.Compile(pattern, dialect, regexp2.OptionMaxBacktrackingStackSize(1<<18)); err == nil {
			return func(text string) (bool, error) {
				compiled.MatchTimeout = v.timeLeft
				return compiled.MatchString(text)
			}
		}
	}
	return nil
}

// writtenOut returns about how many instructions Go makes of a pattern.
func writtenOut(r *syntax.Regexp) int {
	size := 1 + len(r.Rune)/bytesPerStep
	if r.Op == syntax.OpLiteral {
		size = len(r.Rune)
	}
	for _, part := range r.Sub {
		size += writtenOut(part)
	}
	return size * max(r.Min, r.Max, 1)
}
