package link

import (
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"errors"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
)

// An Opening is what lies behind one sample.
type Opening struct {
	Exchange Exchange
	Answer   Piece        // all of the exchange's pieces up to the record's frame, as one
	Leaves   []audit.Leaf // of the record's frame, for a sample by byte
}

// Code describes the opening's canonical encoding.
func (o *Opening) Code(c *canon.Coder) {
	o.Exchange.Code(c)
	o.Answer.Code(c)
	canon.List(c, &o.Leaves, func(l *audit.Leaf, c *canon.Coder) {
		c.Fixed(l.Digest[:])
		c.U32(&l.Size)
	})
}

// Hashes returns the hashes of the text and the metadata that the opening claims.
func (o *Opening) Hashes(a *audit.Accord) (text, meta audit.Hash) {
	t := NewTranscript(a, &o.Exchange)
	t.Add(&o.Answer)
	return t.Hashes()
}

// Opens reports whether o is what the tap committed in r, the record that holds the sample.
func (o *Opening) Opens(a *audit.Accord, sample audit.Sample, r *audit.Record) bool {
	// Without this check, steps could pass for an ending and hash the same.
	if o.Answer.Check() != nil {
		return false
	}
	digest := audit.Digest(o.Hashes(a))
	if sample.By == audit.ByRequest {
		return len(o.Leaves) == 0 && digest == r.Digest
	}
	i := sample.Piece(r, o.Leaves)
	return i >= 0 && uint64(len(o.Leaves)) == r.Number && o.Leaves[i].Digest == digest && audit.FrameTree(o.Leaves).Root() == r.Digest
}

var kem = hpke.DHKEM(ecdh.X25519())

// openingInfo binds a blob to its challenge.
func openingInfo(a *audit.Accord, s audit.Sample) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(a.Domain("opening"), s.Epoch), s.Index)
}

// Encrypt returns the blob that answers the sample, which only the checkers can read.
func (o *Opening) Encrypt(a *audit.Accord, sample audit.Sample) ([]byte, error) {
	key, err := kem.NewPublicKey(a.At(sample.Epoch).OpeningKey[:])
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES128GCM(), openingInfo(a, sample), canon.Encode(o.Code))
}

// ErrBadBlob means that a blob is not an opening of the sample. That is the operator's doing.
var ErrBadBlob = errors.New("the blob is not an opening of this sample")

// DecryptOpening reads a blob. Any error but [ErrBadBlob] is the checker's own fault,
// such as holding another key than the accord's.
func DecryptOpening(a *audit.Accord, secret audit.Key, sample audit.Sample, blob []byte) (*Opening, error) {
	key, err := kem.NewPrivateKey(secret[:])
	if err != nil {
		return nil, err
	}
	if audit.Key(key.PublicKey().Bytes()) != a.At(sample.Epoch).OpeningKey {
		return nil, errors.New("this checker does not hold the accord's opening key")
	}
	o := new(Opening)
	data, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), openingInfo(a, sample), blob)
	if err != nil || canon.Decode(data, o.Code) != nil {
		return nil, ErrBadBlob
	}
	return o, nil
}
