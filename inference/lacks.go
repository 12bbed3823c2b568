package inference

import (
	"bytes"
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
