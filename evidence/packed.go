package evidence

import (
	"encoding/binary"
	"errors"

	"github.com/tapseal/tapseal/core/wire"
)

// A bundle carries every amendment, so that it can be verified from the accord's first terms. Nodes have the amendments
// already. So replicas store and send a bundle packed: with the number of its amendments in their place. The office's
// archive does too, beside a copy of the accord.

// ErrLacksAmendments means that a packed bundle has more amendments than the accord that was to supply them.
var ErrLacksAmendments = errors.New("the bundle has amendments that this copy of the accord lacks")

// packedHeader is the size of what starts a packed bundle: a zero, which starts no statement, and the number.
const packedHeader = 1 + 8

// Pack returns the bundle's packed encoding. With no amendments, that is the same as from [wire.Marshal].
func (b Bundle) Pack() []byte {
	if len(b.Amendments) == 0 {
		return wire.Marshal(&b)
	}
	header := binary.BigEndian.AppendUint64([]byte{0}, uint64(len(b.Amendments)))
	b.Amendments = nil
	return append(header, wire.Marshal(&b)...)
}

// IsPacked reports whether some bytes begin as a packed bundle that has left amendments out.
func IsPacked(data []byte) bool {
	return len(data) > packedHeader && data[0] == 0 && wire.KindOf(data[packedHeader:]) == new(Bundle).Kind()
}

// Unpack reverses [Bundle.Pack], with the amendments of a. It also takes a bundle that is not packed. It verifies
// nothing, but the bundle's signature will fail if it had other amendments.
func Unpack(a *wire.Accord, data []byte) (*Bundle, error) {
	b := new(Bundle)
	if len(data) < packedHeader || data[0] != 0 {
		return b, wire.Unmarshal(data, b)
	}
	n := binary.BigEndian.Uint64(data[1:])
	if n > a.AmendmentCount() { // One of those may raise the level, and so change how the rest is encoded.
		return nil, ErrLacksAmendments
	}
	if err := wire.Unmarshal(data[packedHeader:], b); err != nil {
		return nil, err
	}
	if n == 0 || len(b.Amendments) > 0 {
		return nil, errors.New("the bundle is wrongly packed")
	}
	b.Amendments = a.UpTo(n).Amendments()
	return b, nil
}
