package inference

import (
	"crypto/hpke"
	"errors"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// codePadded decodes the opening, and then any number of zeros.
func codePadded(j *link.JointOpening) func(*canon.Coder) {
	return func(c *canon.Coder) {
		j.CodePosted(c)
		for padding := uint8(0); c.More(); {
			c.U8(&padding)
			c.Require(padding == 0, "trailing bytes")
		}
	}
}

// ErrBadBlob means that a blob does not decrypt to an opening for the epoch. Only a tap that was
// tampered with posts such a blob.
var ErrBadBlob = errors.New("the blob is not an opening for this epoch")

// ErrWrongKey means that a checker's key file lacks the opening key of an epoch.
var ErrWrongKey = errors.New(`this checker does not hold the accord's opening key for that epoch: ` +
	`have one that does run "tapseal keys opening --key", accept the result, and restart`)

// DecryptOpening reverses [link.JointOpening.Encrypt], and does not verify the result. Any error other than
// [ErrBadBlob] is the checker's own fault, such as holding the wrong key, and must not be held against
// the operator.
func DecryptOpening(a *wire.Accord, secret wire.Key, epoch uint64, blob []byte) (*link.JointOpening, error) {
	key, err := link.KEM.NewPrivateKey(secret[:])
	if err != nil {
		return nil, err
	}
	if wire.Key(key.PublicKey().Bytes()) != a.InForce(epoch).OpeningKey {
		return nil, ErrWrongKey
	}
	j := new(link.JointOpening)
	data, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), link.OpeningInfo(a, epoch), blob)
	if err != nil || canon.Decode(data, codePadded(j)) != nil {
		return nil, ErrBadBlob
	}
	return j, nil
}
