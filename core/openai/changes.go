package openai

import "slices"

// ChangedHeader lists each way in which an answer's request was not honoured in full, as in "dropped=web_search, unenforced=grammar".
// Agents send such requests by default, and could not work if they were refused. The list is in a header since checkers hold a
// response's body to every byte.
const ChangedHeader = "Tapseal-Changed"

// changes are the items of [ChangedHeader].
type changes []string

// maxChanges keeps the header within what proxies admit, however many fields the accord drops.
const maxChanges = 16

func (c *changes) add(item string) {
	if len(*c) >= maxChanges {
		item = "more"
	}
	if !slices.Contains(*c, item) {
		*c = append(*c, item)
	}
}
