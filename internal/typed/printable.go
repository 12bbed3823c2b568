package typed

import (
	"strings"
	"unicode"
)

// Printable returns text that somebody else wrote, in a form that cannot control a terminal. It keeps tabs and lines.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '\r':
			return '\n'
		case r != '\n' && r != '\t' && unicode.IsControl(r),
			'\u202A' <= r && r <= '\u202E', '\u2066' <= r && r <= '\u2069': // These reorder the text that follows.
			return unicode.ReplacementChar
		}
		return r
	}, strings.ReplaceAll(text, "\r\n", "\n"))
}
