package openai

import "crypto/sha256"

// cacheHint returns a string as one of the [link.CacheHints].
func cacheHint(text Quoted) []byte {
	if len(text) == 0 {
		return nil
	}
	sum := sha256.Sum256(text)
	return sum[:]
}

// addUser takes in a value that tells the users of one key apart.
func (q *Request) addUser(value []byte) {
	if len(value) > 0 {
		sum := sha256.Sum256(append(q.Cache.User, value...))
		q.Cache.User = sum[:]
	}
}
