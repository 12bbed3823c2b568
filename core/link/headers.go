package link

import (
	"strings"

	"github.com/tapseal/tapseal/core/canon"
)

// HeaderNames lists the client's HTTP headers that the operator gets: those for keys, accounts and tracing. None of them may
// change an answer, since no checker sees them.
var HeaderNames = [...]string{
	"Authorization", "Api-Key", "X-Api-Key", "OpenAI-Organization", "OpenAI-Project",
	"Traceparent", "Tracestate", "X-Client-Request-Id", "Idempotency-Key",
}

// Authorization, XAPIKey and Traceparent are the indexes of those headers.
const Authorization, XAPIKey, Traceparent = 0, 2, 5

// Headers holds the value of each of [HeaderNames], or "". The server's limit on a request's headers bounds their size.
type Headers [len(HeaderNames)]string

// Place returns where the value of a header belongs, or nil if the operator does not get that header or has it already.
func (h *Headers) Place(name string) *string {
	for i, known := range &HeaderNames {
		if len(name) == len(known) && h[i] == "" && strings.EqualFold(name, known) {
			return &h[i]
		}
	}
	return nil
}

// Size returns the total length of the values.
func (h *Headers) Size() (n int) {
	for _, value := range h {
		n += len(value)
	}
	return n
}

// Code describes the headers' encoding on the link.
func (h *Headers) Code(c *canon.Coder) {
	for i := range h {
		value := []byte(h[i])
		c.Bytes(&value)
		if c.Reading() {
			h[i] = string(value)
		}
	}
}

// CacheHints are what a client says about the engines' caches of prompts. Like the headers, they may not change an
// answer, and are never hashed, stored or shown to a checker. Each is the SHA-256 of the client's value, or empty.
type CacheHints struct {
	Key  []byte // prompt_cache_key: requests that have the same should go to the same server
	Salt []byte // cache_salt: only requests that have the same may share what is cached
	User []byte // user, and fields like it: requests that differ in those share nothing
}

// Code describes the hints' encoding on the link.
func (h *CacheHints) Code(c *canon.Coder) {
	c.Bytes(&h.Key)
	c.Bytes(&h.Salt)
	c.Bytes(&h.User)
}
