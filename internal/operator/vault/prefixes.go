package vault

import "github.com/tapseal/tapseal/core/wire"

// prefixSize returns how many bytes a joint opening needs for the prefix of a sample that falls in r, with its text hash.
func prefixSize(r *wire.Record) int {
	const fixed, leaf = 4 + 4 + 4 + 1 + 4 + 32, 32 + 4
	if r.Kind == wire.FrameRecord {
		return fixed + leaf*int(r.Number)
	}
	return fixed
}

// maxPrefixBytes is how many bytes of prefixes one joint opening can always hold: even with the largest
// exchange, it then stays within [wire.Accord.MaxOpening]. That is enough for one prefix with the
// fullest frame's leaves, at 36 bytes each, and one for an exchange record.
const maxPrefixBytes = wire.MaxPieces*36 + 128
