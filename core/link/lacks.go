package link

import (
	"crypto/sha256"

	"github.com/tapseal/tapseal/core/wire"
)

// OwnServers returns what a gateway lacks if it could serve a name only from another name's servers.
func OwnServers(name string) wire.Hash { return sha256.Sum256([]byte(name)) }

// SplitLacks returns the two lists of digests in a gateway's word: what it lacks, and what is restarting.
func SplitLacks(b []byte) (lacking, restarting []byte) {
	const size = len(wire.Hash{})
	for at := 0; at+size <= len(b); at += size {
		if wire.Hash(b[at:]) == (wire.Hash{}) {
			return b[:at], b[at+size:]
		}
	}
	return b, nil
}
