package link

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"

	"github.com/tapseal/tapseal/core/canon"
)

// A hashState is a running SHA-256, as crypto/sha256 marshals it. Unlike a [hash.Hash], it is stored inside its exchange, with
// no pointer to follow. A tap has thousands of slow answers open, and a cache miss takes longer than hashing a token.
type hashState [108]byte

var emptyHash = func() (s hashState) {
	_, _ = sha256.New().(encoding.BinaryAppender).AppendBinary(s[:0]) // cannot fail
	return s
}()

// startHash returns the state after the given input.
func startHash(input ...[]byte) hashState {
	s := emptyHash
	s.write(input...)
	return s
}

// write adds to the input.
func (s *hashState) write(input ...[]byte) {
	for len(input) > 0 && s.fits(input[0]) {
		input = input[1:]
	}
	if len(input) == 0 {
		return
	}
	h := sha256.New()
	_ = h.(encoding.BinaryUnmarshaler).UnmarshalBinary(s[:]) // cannot fail, since code checks what it reads
	for _, b := range input {
		h.Write(b)
	}
	_, _ = h.(encoding.BinaryAppender).AppendBinary(s[:0])
}

// fits adds input if that completes no block, and reports whether it did.
func (s *hashState) fits(input []byte) bool {
	const buffer, count = 36, 100 // where the input beyond the last whole block is, and the length of all input
	length := binary.BigEndian.Uint64(s[count:])
	room := s[buffer+length%64 : count]
	if len(input) >= len(room) {
		return false
	}
	binary.BigEndian.PutUint64(s[count:], length+uint64(copy(room, input)))
	return true
}

// sum returns the hash of the input so far, followed by last. It does not change s.
func (s *hashState) sum(last []byte) (sum [32]byte) {
	h := sha256.New()
	_ = h.(encoding.BinaryUnmarshaler).UnmarshalBinary(s[:])
	h.Write(last)
	h.Sum(sum[:0])
	return sum
}

// code saves or restores the state. It includes up to one block of the input itself.
func (s *hashState) code(c *canon.Coder) {
	state := s[:]
	c.Bytes(&state)
	if c.Reading() {
		valid := len(state) == len(s) && sha256.New().(encoding.BinaryUnmarshaler).UnmarshalBinary(state) == nil
		c.Require(valid, "bad hash state")
		copy(s[:], state)
	}
}
