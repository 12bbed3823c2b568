// Package tenant tells the operator's customers apart, by the credentials that their requests bear.
package tenant

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/link"
)

// Credentials are the headers that say whose a request is. Tracing headers differ for each request, and are left out.
var Credentials = [...]string{"Authorization", "Api-Key", "X-Api-Key", "OpenAI-Organization", "OpenAI-Project"}

// keyHeaders is how many of those, from the first, hold a key.
const keyHeaders = 3

// An ID is the same for two requests only if all their credentials are. It is a plain hash, with which a guess of
// a key can be tested, so it must not be logged or stored. The zero ID is that of a request with no credential.
type ID [sha256.Size]byte

// Of returns the tenant of a request. Nobody has checked its credentials, so a client can be any number of tenants.
func Of(h *link.Headers) ID {
	credentials := Append(make([]byte, 0, 256), h)
	if len(credentials) == 0 {
		return ID{}
	}
	return sha256.Sum256(credentials)
}

// Append appends an encoding of a request's credentials, or nothing if it has none.
func Append(b []byte, h *link.Headers) []byte {
	before := len(b)
	for _, value := range h[:len(Credentials)] { // They are the first of [link.HeaderNames].
		b = append(binary.AppendUvarint(b, uint64(len(value))), value...)
	}
	if len(b) == before+len(Credentials) {
		return b[:before]
	}
	return b
}

// A Tag stands for a tenant in a log. Without its secret, no guess of a key can be tested with it. It is zero if the ID is.
type Tag [8]byte

// TagOf returns the tag of what [Append] has appended.
func TagOf(secret *[16]byte, credentials []byte) Tag {
	if len(credentials) == 0 {
		return Tag{}
	}
	sum := sha256.Sum256(append(append(make([]byte, 0, 128), secret[:]...), credentials...))
	return Tag(sum[:])
}

// KeyOf is like [Of], but is the same for all the tenants that the holder of one key can make up. It is the zero ID if
// the request has no key, or two different ones, of which only one may be checked.
func KeyOf(h *link.Headers) ID {
	if key := Key(h); key != "" {
		return sha256.Sum256([]byte(key))
	}
	return ID{}
}

// Key returns the key itself that [KeyOf] stands for, or "".
func Key(h *link.Headers) (key string) {
	for i, name := range &link.HeaderNames {
		if h[i] == "" || !slices.Contains(Credentials[:keyHeaders], name) {
			continue
		}
		var last string // without "Bearer", which has many spellings
		for last = range strings.FieldsSeq(h[i]) {
		}
		if key != "" && last != "" && last != key {
			return ""
		}
		key = cmp.Or(key, last)
	}
	return key
}
