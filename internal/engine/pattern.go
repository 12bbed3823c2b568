package engine

import (
	"regexp"
	"regexp/syntax"
	"strings"
	"time"

	"github.com/dlclark/regexp2/v2"
)

// This file has a validator's patterns. Go's matcher takes linear time, but cannot look around, and writes out each
// repeat. The other backtracks, and can take minutes to compile a long pattern.

const (
	maxPattern      = 4 << 10 // bytes
	maxWrittenOut   = 4 << 10 // instructions, for Go's matcher
	maxBacktracking = 1 << 10 // bytes, for the other
	maxGroups       = 32      // likewise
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

var unicodeEscape = regexp.MustCompile(`\\u([0-9a-fA-F]{4})`)

func (v *validator) compile(pattern string) matcher {
	if len(pattern) > maxPattern {
		panic(errTooDear)
	}
	inGo := unicodeEscape.ReplaceAllString(pattern, `\x{$1}`)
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
