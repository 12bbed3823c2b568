package wire

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

// validSignatures remembers recent signatures that were valid, because a node meets each one many times: a seal comes
// with every challenge of its epoch, and a vote comes alone and then again in a bundle.
//
// An entry is the hash of a key, a signature and a message, which are all that validity depends on. So it is true under
// any accord and for ever, and the whole process can share it. Whether the key may sign is decided anew each time.
// A hash has one slot, and replaces whatever was there, so the table always takes 640 KiB.
var validSignatures [1 << 14]struct {
	mu    sync.Mutex
	entry Hash
}

// signs is [ed25519.Verify], but does not repeat the work for a signature that it recently found valid.
func (k Key) signs(message []byte, signature [ed25519.SignatureSize]byte) bool {
	h := sha256.New()
	h.Write(k[:])
	h.Write(signature[:])
	h.Write(message) // last, since only its length varies
	entry := Hash(h.Sum(nil))
	slot := &validSignatures[binary.BigEndian.Uint16(entry[:])%uint16(len(validSignatures))]
	slot.mu.Lock()
	known := slot.entry == entry
	slot.mu.Unlock()
	if known {
		return true
	}
	if !ed25519.Verify(k[:], message, signature[:]) {
		return false
	}
	slot.mu.Lock()
	slot.entry = entry
	slot.mu.Unlock()
	return true
}
