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
	Request, Text []byte // the request in canonical form, and the answer as far as the challenge reaches
	Declared      bool   // whether it names the digest that its epoch's terms give the model
}

// Opening decrypts the blob of one of a bundle's challenges, and checks that it opens the commitment
// of that challenge, and of every other that it names.
func (a *Accord) Opening(b *Bundle, index int, secret, blob []byte) (Opening, error) {
	key, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(secret)
	if err != nil {
		return Opening{}, err
	}
	info := slices.Concat(a.domain("opening"), u64(b.Epoch))
	data, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), info, blob)
	if err != nil {
		return Opening{}, err
	}
	return a.opens(b, index, data)
}

func (a *Accord) opens(b *Bundle, index int, data []byte) (o Opening, _ error) {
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
		o.Declared = Hash(weights) == a.at(b.Epoch).models[model]
	}
	answer, steps := r.bytes(), r.bytes()
	ends := []int{0} // the length of the text after each number of tokens
	for step := range slices.Chunk(steps, 3) {
		r.require(len(step) == 3 && step[0]|step[1] != 0 && step[2] != 0, "a step is malformed")
		if r.err == nil {
			ends = append(ends, ends[len(ends)-1]+int(step[2]))
		}
	}
	all := len(ends) - 1
	r.require(ends[all] == len(answer) && utf8.Valid(answer), "the tokens are not the text")
	if ending := r.u8(); ending != 0 {
		r.require(ending <= 6, "the ending is not a piece's")
		end = append([]byte{0, 0, 0, ending}, r.take(32)...)
	}

	wanted, covered, whole := b.Challenges[index], false, false
	var previous []int
	r.each(func() {
		named, tokens, ended := int(r.u32()), int(r.u32()), r.bool()
		var leaves [][]byte
		r.each(func() { leaves = append(leaves, r.take(32+4)) })
		whole = tokens == all && ended == (end != nil)
		var ending []byte
		if ended {
			ending = end
		}
		order := []int{tokens, len(ending), named}
		r.require(named < len(b.Challenges) && tokens <= all && (whole || !ended), "a prefix names no challenge, or no part of the answer")
		r.require(slices.Compare(previous, order) < 0, "the prefixes are out of order")
		if r.err != nil {
			return
		}
		previous = order
		c, part := b.Challenges[named], answer[:ends[tokens]]
		committed, same := c.Record.Digest, c.Lane == wanted.Lane && c.Record == wanted.Record
		if c.ByByte {
			r.require(leaves != nil && uint64(len(leaves)) == c.Record.Number && treeRoot(leaves) == c.Record.Digest, "the leaves are not the frame's")
			piece := sampledPiece(c, leaves)
			r.require(piece >= 0, "no leaf holds the drawn byte")
			if r.err != nil {
				return
			}
			committed, same = Hash(leaves[piece][:32]), same && piece == sampledPiece(wanted, leaves)
		} else {
			r.require(leaves == nil, "a sample by request has leaves")
			r.require(number == c.Record.Number && len(part) == int(c.Record.Size), "it is not the recorded exchange")
		}
		text, metadata := sum(a.domain("text"), salt1[:], o.Request, part), sum(a.domain("metadata"), salt2, weights, steps[:3*tokens], ending)
		r.require(sum(tag("digest"), text[:], metadata[:]) == committed, "it does not hash to the commitment")
		if same {
			o.Text, covered = part, true
		}
	})
	r.require(whole, "it has more of the answer than any prefix covers")
	r.require(covered, "no prefix covers the challenge")
	return o, r.end()
}

// sampledPiece returns which of a frame's leaves holds the drawn byte, or -1.
func sampledPiece(c Challenge, leaves [][]byte) int {
	end := c.Record.Totals.Bytes - uint64(c.Record.Size)
	for i, leaf := range leaves {
		end += uint64(binary.BigEndian.Uint32(leaf[32:]))
		if c.Position < end {
			return i
		}
	}
	return -1
}
