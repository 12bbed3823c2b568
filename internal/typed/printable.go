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
		case r != '\n' && r != '\t' && unicode.IsControl(r):
			return unicode.ReplacementChar
		}
		return r
	}, strings.ReplaceAll(text, "\r\n", "\n"))
}
