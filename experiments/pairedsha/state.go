// Package pairedsha keeps many running SHA-256 hashes, and advances them cheaply. A tap hashes about twelve blocks for each
// token, in many short hashes that do not depend on each other.
//
// A [State] by itself uses only crypto/sha256. A [Batch] gives the same results, two hashes at a time.
package pairedsha

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"

	"github.com/tapseal/tapseal/core/canon"
)

// A State is a running SHA-256, as crypto/sha256 marshals it. Unlike a [hash.Hash], it is stored inside its owner, with
// no pointer to follow. A tap has thousands of slow answers open, and a cache miss takes longer than hashing a token.
type State [108]byte

// These are the parts of a State, after four bytes that name the algorithm.
func (s *State) chain() *[32]byte  { return (*[32]byte)(s[4:]) }
func (s *State) buffer() *[64]byte { return (*[64]byte)(s[36:]) } // input beyond the last whole block, and then zeros
func (s *State) length() uint64    { return binary.BigEndian.Uint64(s[100:]) }

var empty = func() (s State) {
	_, _ = sha256.New().(encoding.BinaryAppender).AppendBinary(s[:0]) // cannot fail
	return s
}()

// Start returns the state after the given input.
func Start(input ...[]byte) State {
	s := empty
	s.Write(input...)
	return s
}

// Write adds to the input.
func (s *State) Write(input ...[]byte) {
	for len(input) > 0 && s.fits(input[0]) {
		input = input[1:]
	}
	if len(input) == 0 {
		return
	}
	h := sha256.New()
	_ = h.(encoding.BinaryUnmarshaler).UnmarshalBinary(s[:]) // cannot fail, since Code checks what it reads
	for _, b := range input {
		h.Write(b)
	}
	_, _ = h.(encoding.BinaryAppender).AppendBinary(s[:0])
}

// fits adds input if that completes no block, and reports whether it did.
func (s *State) fits(input []byte) bool {
	length := s.length()
	room := s.buffer()[length%64:]
	if len(input) >= len(room) {
		return false
	}
	binary.BigEndian.PutUint64(s[100:], length+uint64(copy(room, input)))
	return true
}

// Sum returns the hash of the input so far, followed by last. It does not change s.
func (s *State) Sum(last []byte) (sum [32]byte) {
	h := sha256.New()
	_ = h.(encoding.BinaryUnmarshaler).UnmarshalBinary(s[:])
	h.Write(last)
	h.Sum(sum[:0])
	return sum
}

// Code saves or restores the state. It includes up to one block of the input itself.
func (s *State) Code(c *canon.Coder) {
	state := s[:]
	c.Bytes(&state)
	if c.Reading() {
		valid := len(state) == len(s) && sha256.New().(encoding.BinaryUnmarshaler).UnmarshalBinary(state) == nil
		c.Require(valid, "bad hash state")
		copy(s[:], state)
	}
}
