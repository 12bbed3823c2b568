package link

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tapseal/tapseal/core/wire"
)

// A RecordKey hides the numbers by which a record says where its text is retained. Only the vaults need those. The
// office could count an answer's frames by them, and so its tokens.
//
// Gateways and vaults derive the key from the retention key, and a gateway gives it to its taps.
type RecordKey [32]byte

// MaskedBit is set in the Frame of a masked record.
const MaskedBit = 1 << 63

// Mask hides the numbers of a frame record or an exchange record, or shows those of one that is masked. Each digest has
// a fresh nonce in it, so no pad is used twice.
func (k *RecordKey) Mask(r *wire.Record) {
	var input [len(k) + 16]byte // one block of SHA-256
	copy(input[copy(input[:], k[:]):], r.Digest[:])
	pad := sha256.Sum256(input[:])
	r.First ^= binary.BigEndian.Uint64(pad[:])
	r.Frame ^= binary.BigEndian.Uint64(pad[8:]) | MaskedBit
	if r.Kind == wire.ExchangeRecord {
		r.Number ^= binary.BigEndian.Uint64(pad[16:])
	}
}

// Resize makes the sizes of arranged slots add up to size, which a tap has chosen to hide an answer's length. The last
// slot with output grows. Only a record that repeats a frame can be smaller than that frame, and its last slots shrink.
func Resize(slots []Slot, size uint32) {
	last := 0
	for i := range slots {
		if slots[i].Size > 0 {
			last = i
		}
		slots[i].Size = min(slots[i].Size, size)
		size -= slots[i].Size
	}
	if len(slots) > 0 {
		slots[last].Size += size
	}
}
