package retention

import (
	"encoding/binary"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// A transcript's own encoding ends with two running hashes, half of which is constants and zeros. Frames have it packed:
// packedMark plus the size of what comes before the hashes, then that, and then for each hash its state, the length of its input
// as a uvarint, and the input beyond its last whole block. Data formats 5 and earlier have it as it is, which begins with a byte
// below packedMark.
const (
	packedMark = 0x80

	hashStart                = "\x00\x00\x00\x6csha\x03"
	stateSize, hashBlockSize = 32, 64
	hashSize                 = len(hashStart) + stateSize + hashBlockSize + 8
)

// packTranscript packs an encoded transcript, in its own memory.
func packTranscript(encoded []byte) []byte {
	before := len(encoded) - 2*hashSize
	copy(encoded[1:], encoded[:before])
	encoded[0] = packedMark + byte(before)
	packed := encoded[:1+before]
	for hash := range slices.Chunk(encoded[before:], hashSize) {
		hash = hash[len(hashStart):]
		length := binary.BigEndian.Uint64(hash[stateSize+hashBlockSize:])
		packed = binary.AppendUvarint(append(packed, hash[:stateSize]...), length) // which is far shorter than hashStart
		packed = append(packed, hash[stateSize:][:length%hashBlockSize]...)
	}
	return packed
}

// readTranscript decodes a transcript in either form.
func readTranscript(saved []byte) (*link.Transcript, error) {
	if len(saved) > 0 && saved[0] >= packedMark {
		c := shard.Cursor{Rest: saved[1:]}
		saved = append(make([]byte, 0, 3*hashSize), c.Take(uint64(saved[0]-packedMark))...)
		for range 2 {
			saved = append(append(saved, hashStart...), c.Take(stateSize)...)
			var block [hashBlockSize]byte
			length := c.Number()
			copy(block[:], c.Take(length%hashBlockSize))
			saved = binary.BigEndian.AppendUint64(append(saved, block[:]...), length)
		}
		if c.Failed || len(c.Rest) > 0 {
			return nil, errMalformed
		}
	}
	t := new(link.Transcript)
	return t, canon.Decode(saved, t.Code)
}
