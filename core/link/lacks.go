package link

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

// AppendLacks appends a gateway's word on its engines: the digests of the profiles that it cannot serve now. If the
// engines of some are only being restarted, a digest of zeros follows, and then those again. It sorts both lists.
func AppendLacks(b []byte, lacking, restarting []wire.Hash) []byte {
	for i, list := range [][]wire.Hash{lacking, restarting} {
		if i > 0 && len(list) > 0 {
			list = append(list, wire.Hash{})
		}
		slices.SortFunc(list, func(a, b wire.Hash) int { return bytes.Compare(a[:], b[:]) })
		for _, digest := range list {
			b = append(b, digest[:]...)
		}
	}
	return b
}

// OwnServers returns what a gateway lacks if it could serve a name only from another name's servers.
func OwnServers(name string) wire.Hash { return sha256.Sum256([]byte(name)) }

// SplitLacks returns the two lists of digests that [AppendLacks] wrote.
func SplitLacks(b []byte) (lacking, restarting []byte) {
	const size = len(wire.Hash{})
	for at := 0; at+size <= len(b); at += size {
		if wire.Hash(b[at:]) == (wire.Hash{}) {
			return b[:at], b[at+size:]
		}
	}
	return b, nil
}
