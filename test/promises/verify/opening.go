package verify

import (
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"slices"
	"unicode/utf8"
)

// An Opening is an exchange, as a vault showed it to the checkers.
type Opening struct {
	Salt          Hash
	Request, Text []byte // the request in canonical form
	Declared      bool   // whether it names the digest that its epoch's terms give the model
}

// Opening decrypts the blob of one of a bundle's challenges, and checks that it opens the commitment.
func (a *Accord) Opening(b *Bundle, index int, secret, blob []byte) (Opening, error) {
	key, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(secret)
	if err != nil {
		return Opening{}, err
	}
	info := slices.Concat(a.domain("opening"), u64(b.Epoch), u32(uint32(index)))
	data, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), info, blob)
	if err != nil {
		return Opening{}, err
	}
	return a.opens(b.Epoch, b.Challenges[index], data)
}

func (a *Accord) opens(epoch uint64, c Challenge, data []byte) (o Opening, _ error) {
	r := &reader{data: data}
	number, salt1, salt2 := r.u64(), r.hash(), r.take(32)
	request := r.at
	model, _, _ := r.name(), r.u32(), r.u32()
	if r.bool() {
		r.u64() // the seed
	}
	_, _, _ = r.bool(), r.bool(), r.bytes()
	o.Salt, o.Request = salt1, r.since(request)

	r.require(r.u64() == number, "the piece is another exchange's")
	var weights, end []byte
	if r.bool() {
		weights = r.take(32)
		o.Declared = Hash(weights) == a.at(epoch).models[model]
	}
	o.Text = r.bytes()
	steps, length := r.bytes(), 0
	for step := range slices.Chunk(steps, 3) {
		if r.require(len(step) == 3 && step[0]|step[1] != 0 && step[2] != 0, "a step is malformed"); r.err == nil {
			length += int(step[2])
		}
	}
	r.require(length == len(o.Text) && utf8.Valid(o.Text), "the tokens are not the text")
	if ending := r.u8(); ending != 0 {
		r.require(ending <= 6, "the ending is not a piece's")
		end = append([]byte{0, 0, 0, ending}, r.take(32)...)
	}
	text, metadata := sum(a.domain("text"), salt1[:], o.Request, o.Text), sum(a.domain("metadata"), salt2, weights, steps, end)

	var leaves [][]byte
	r.each(func() { leaves = append(leaves, r.take(32+4)) })
	committed := c.Record.Digest
	if c.ByByte {
		committed = sampledLeaf(r, c, leaves)
	} else {
		r.require(leaves == nil, "a sample by request has leaves")
		r.require(number == c.Record.Number && len(o.Text) == int(c.Record.Size), "it is not the recorded exchange")
	}
	r.require(sum(tag("digest"), text[:], metadata[:]) == committed, "it does not hash to the commitment")
	return o, r.end()
}

// sampledLeaf returns the digest of the piece that holds the drawn byte.
func sampledLeaf(r *reader, c Challenge, leaves [][]byte) Hash {
	r.require(leaves != nil && uint64(len(leaves)) == c.Record.Number && treeRoot(leaves) == c.Record.Digest, "the leaves are not the frame's")
	end := c.Record.Totals.Bytes - uint64(c.Record.Size)
	for _, leaf := range leaves {
		if end += uint64(binary.BigEndian.Uint32(leaf[32:])); c.Position < end {
			return Hash(leaf[:32])
		}
	}
	return Hash{}
}
