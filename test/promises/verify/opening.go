package verify

import (
	"crypto/ecdh"
	"crypto/hpke"
	"math/bits"
	"slices"
)

// worked is the finish reason of a seed that has results.
const worked = 20

// An Opening is an exchange, as a tap showed it to the checkers.
type Opening struct {
	Salt     Hash
	Request  []byte   // in canonical form
	Length   int      // of the answer's text, as far as the challenge reaches
	Ending   Ending   // zero unless the challenge reaches it
	Declared bool     // whether it names a profile that the terms of its epoch, or an earlier one, give the model
	Sizes    []uint32 // of the frame's leaves, for a sample by byte
	Leaf     int      // which of those is the exchange's
	Results  []byte   // of idle work, if the exchange is a seed

	// HasText reports whether that much of the answer is the given text. An opening has only a hash of it.
	HasText func([]byte) bool

	Number uint64 // the exchange's, which a tap sets to 0 before it posts the opening

	// Mislabelled means that its two copies of the exchange's number differ, or that an exchange record has another
	// size. No hash covers those, so the opening is still sound, but no honest vault and tap would do it.
	Mislabelled bool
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

// opens is [Accord.Opening], for an opening that is not encrypted. Each error starts with the part that is unsound.
func (a *Accord) opens(b *Bundle, index int, data []byte) (o Opening, _ error) {
	r := &reader{data: data}
	number, salt1, salt2, date := r.u64(), r.hash(), r.take(32), r.u32()
	legacy := date < 1<<31
	date &^= 1 << 31
	start := r.at
	model, _ := r.request()
	o.Salt, o.Request = salt1, r.since(start)

	o.Number, o.Mislabelled = number, r.u64() != number
	var profile Hash
	if r.bool() {
		profile = r.hash()
		r.require(profile != Hash{}, "piece: its profile is zero")
	}
	o.Declared = slices.ContainsFunc(a.since(0), func(t terms) bool {
		return t.from <= b.Epoch && slices.Contains(t.models[model], profile)
	})
	text, metadata, ending := r.bytes(), r.bytes(), r.ending()
	if ending.Finish == worked {
		n := len(metadata)
		r.require(len(text) == 0 && profile == Hash{} && 0 < n && n <= 1024*16 && n%16 == 0 && slices.Max(metadata[n-16:]) > 0, "results: they are malformed")
		r.require(model == "(idle)", "results: they are not those of a seed")
		o.Results = metadata
	}
	prefixes := r.prefixes(len(metadata), ending)
	if r.err != nil {
		return o, r.err
	}
	length := prefixes[len(prefixes)-1].text
	r.require(ending.Finish == worked || ending.Size(length) > 0 && wellFormed(text), "text: it is malformed, or there is no output")
	r.require(length == len(text) || !legacy && ending.Finish != worked, "prefixes: the last is not the whole piece")
	r.require(legacy || len(text) == 0, "text: only a legacy opening has any")
	textHash := func(text []byte, e Ending) Hash {
		if legacy {
			return a.textHash(salt1, o.Request, text, e)
		}
		return sum(a.domain("answer"), salt1[:], text, e.end())
	}

	wanted, covered := b.Challenges[index], false
	for _, p := range prefixes {
		r.require(p.index < len(b.Challenges), "prefixes: one names no challenge")
		if r.err != nil {
			break
		}
		c := b.Challenges[p.index]
		committed, same := c.Record.Digest, c.Lane == wanted.Lane && c.Record == wanted.Record
		r.require(c.ByByte || p.digests == nil, "leaves: a sample by request has some")
		if c.ByByte {
			leaf := p.sampledLeaf(c)
			r.require(leaf >= 0 && c.Record.HasPieces(uint64(len(p.digests))) && p.root(c.Record.Nonce) == c.Record.Digest, "leaves: they are not the frame's")
			if r.err != nil {
				break
			}
			committed, same = p.digests[leaf], same && leaf == p.sampledLeaf(wanted)
		} else if !c.Record.hasSize(p.ending.Size(p.text)) {
			o.Mislabelled = true
		}
		var ofText, got Hash
		if legacy {
			metadataHash := sum(a.domain("metadata"), salt2, u32(date), profile[:], metadata[:p.metadata])
			ofText = textHash(text[:p.text], p.ending)
			got = digest(ofText, sum([]byte("blind\n"), c.Record.Nonce[:], metadataHash[:]))
		} else {
			ofText = r.hash()
			got = sum([]byte{0}, a.domain("exchange"), salt1[:], salt2, u32(date), o.Request, profile[:], metadata[:p.metadata],
				p.ending.end(), ofText[:], u32(uint32(p.text)), u32(uint32(p.metadata)), c.Record.Nonce[:])
		}
		r.require(got == committed, "digest: it is not the one that was committed")
		if same && !covered {
			o.Length, o.Ending, o.Sizes, o.Leaf, covered = p.text, p.ending, p.sizes, p.sampledLeaf(wanted), true
			o.HasText = func(text []byte) bool { return textHash(text, p.ending) == ofText }
		}
	}
	r.require(covered, "prefixes: none covers the challenge")
	for r.err == nil && r.at < len(data) {
		r.require(r.u8() == 0, "padding: it is not zero")
	}
	return o, r.end()
}

// request reads a request, and returns its model and its prompt.
func (r *reader) request() (model string, prompt []byte) {
	model, _ = r.name(), r.take(8*4) // max_tokens, and the seven numbers for sampling
	if r.bool() {
		r.u64() // the seed
	}
	_, _ = r.bool(), r.bool()
	return model, r.bytes()
}

type prefix struct {
	index, text, metadata int
	ending                Ending
	digests               []Hash // these two are its leaves
	sizes                 []uint32
}

// prefixes reads the prefixes of a piece that has so many bytes of metadata, and checks their order.
func (r *reader) prefixes(metadata int, ending Ending) (list []prefix) {
	var last prefix
	order := func(p prefix) []int { return []int{p.text, int(p.ending.Finish), p.index} }
	whole := func(p prefix) bool { return p.metadata == metadata && p.ending == ending }
	r.each(func() {
		p := prefix{index: int(r.u32()), text: int(r.u32()), metadata: int(r.u32())}
		if r.bool() {
			p.ending = ending
			r.require(ending.Finish != 0 && whole(p), "prefixes: one has ended, and is not the whole of an answer that has")
		}
		r.each(func() { p.digests, p.sizes = append(p.digests, r.hash()), append(p.sizes, r.u32()) })
		r.require(list == nil || slices.Compare(order(last), order(p)) < 0 && last.metadata <= p.metadata, "prefixes: they are out of order")
		r.require(last.ending.Finish == 0 || p.text == last.text, "prefixes: one has ended, and another is longer")
		list, last = append(list, p), p
	})
	r.require(0 < len(list) && len(list) <= 131_072 && whole(last), "prefixes: the last is not the whole piece")
	return list
}

// sampledLeaf returns which of the prefix's leaves holds the drawn byte, or -1.
func (p prefix) sampledLeaf(c Challenge) int {
	end := c.Record.Totals.Bytes - uint64(c.Record.Size)
	for i, size := range p.sizes {
		end += uint64(size)
		if c.Position < end {
			return i
		}
	}
	return -1
}

// root returns the root of the frame that has the prefix's leaves.
func (p prefix) root(nonce [16]byte) Hash {
	sizes := slices.Concat([]byte{0}, tag("sizes"), nonce[:])
	for _, size := range p.sizes {
		sizes = append(sizes, u32(size)...)
	}
	return rootOver(append(slices.Clip(p.digests), sum(sizes)))
}

// rootOver returns the root of the tree with the given leaf hashes.
func rootOver(hashes []Hash) Hash {
	if len(hashes) == 1 {
		return hashes[0]
	}
	half := 1 << (bits.Len(uint(len(hashes)-1)) - 1)
	left, right := rootOver(hashes[:half]), rootOver(hashes[half:])
	return sum([]byte{1}, left[:], right[:])
}
