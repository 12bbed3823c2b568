package engine

import (
	"bytes"
	"iter"

	"github.com/go-json-experiment/json"

	"github.com/tapseal/tapseal/core/link"
)

// This file finds the parts of a canonical prompt without parsing it. Quotes are escaped within a string, so what it
// searches for can stand only in the prompt's own structure, or in a schema, and those come before the messages.

// split divides a canonical prompt where its array of messages begins. If it has none, all of it is options.
func split(prompt []byte) (options, messages []byte) {
	at := len(prompt)
	for i := range occurrences(prompt, `[{"role":"`) {
		if bytes.HasSuffix(prompt[:i], []byte(`"messages":`)) {
			at = i
		}
	}
	return prompt[:at:at], prompt[at:]
}

// occurrences yields each offset at which a text has a string. It is fast if that begins with a rare byte.
func occurrences(text []byte, s string) iter.Seq[int] {
	return func(yield func(int) bool) {
		for from := 0; ; {
			i := bytes.Index(text[from:], []byte(s))
			if i < 0 || !yield(from+i) {
				return
			}
			from += i + len(s)
		}
	}
}

// hasOption reports whether the members before a prompt's messages contain a string.
func hasOption(prompt []byte, s string) bool {
	if link.PlainPrompt(prompt) {
		return false
	}
	options, _ := split(prompt)
	return bytes.Contains(options, []byte(s))
}

// readOptions decodes a prompt as if it had no messages.
func readOptions(prompt []byte, into any) error {
	options, messages := split(prompt)
	if len(messages) > 0 {
		options = append(options, "[]}"...)
	}
	return json.Unmarshal(options, into, lenient)
}
