package link

import (
	"bytes"
	"encoding/binary"

	"github.com/tapseal/tapseal/core/wire"
)

// Sent is the running hash that receipts bind: of a request's body and of the response's so far, byte for byte, without
// a stream's comments. A tap and its client each keep one. A copy can be continued by itself.
type Sent struct {
	Length uint64 // of the response
	state  hashState
}

// NewSent hashes the body of a request, without the white space at its ends: tools add a newline when they save one.
func NewSent(request []byte) Sent {
	request = bytes.Trim(request, " \t\r\n")
	const tag = "\x00" + wire.TagPrefix + "sent\n" // the zero makes it a leaf hash
	return Sent{state: startHash(binary.BigEndian.AppendUint64([]byte(tag), uint64(len(request))), request)}
}

// Add hashes the next bytes of the response.
func (s *Sent) Add(response []byte) {
	s.Length += uint64(len(response))
	s.state.write(response)
}

// Leaf returns the leaf of a receipt for all that has been added. preamble is the receipt's [wire.Preamble.Digest].
func (s *Sent) Leaf(preamble *wire.Hash, c *wire.Coverage) wire.Hash {
	return s.state.sum(c.AppendTo(append(make([]byte, 0, 128), preamble[:]...)))
}
