package link

import (
	"cmp"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A JointOpening is what the operator shows the checkers for all of an epoch's samples that fall in one
// exchange. It joins their [Opening] values, and holds the request and the answer only once, however
// often they were drawn.
//
// For a sample by byte, the committed digest covers the answer only up to the end of the piece that
// holds the byte. So different samples need different amounts of the answer, and each has a [Prefix]
// that says how much. For example, take an answer that came in three pieces of ten bytes. A sample in
// its first piece needs a prefix of 10 bytes, and a sample by request needs all 30 and the finish reason.
//
// A vault's opening has the answer's text. The one that a tap posts has only the text's hashes, so a checker can learn
// the text only by replaying it. An opening of a [Exchange.Legacy] exchange always has its text.
type JointOpening struct {
	Exchange Exchange
	Answer   Piece    // up to the end of the longest prefix
	Prefixes []Prefix // in order of extent, and then of index

	// TextHashes has the text hash of each prefix if they stand in for Answer.Text, and is otherwise nil.
	TextHashes []wire.Hash
}

// A Prefix is the part of a joint opening that is specific to one committed digest. It serves the
// sample that it names, and any other sample in the same piece or exchange record.
type Prefix struct {
	Index uint32 // the sample's index in its epoch
	Extent
	Leaves []wire.Leaf // of the frame that holds the sample, for a sample by byte; otherwise empty
}

// An Extent says how much of an answer is meant, counting from its start.
type Extent struct {
	Text     uint32 // bytes of text
	Metadata uint32 // bytes of metadata
	Finished bool   // whether the finish reason is included, which may have come in a piece of its own
}

// Code describes the extent's encoding.
func (e *Extent) Code(c *canon.Coder) {
	c.U32(&e.Text)
	c.U32(&e.Metadata)
	c.Bool(&e.Finished)
}

// Within reports whether other includes all that e does.
func (e Extent) Within(other Extent) bool {
	return e.Text <= other.Text && e.Metadata <= other.Metadata && (!e.Finished || e == other)
}

// compare orders the extents of one answer. Every piece but the last adds text, so the metadata need not
// be compared.
func (e Extent) compare(other Extent) int {
	length := func(e Extent) uint64 {
		if e.Finished {
			return 2*uint64(e.Text) + 1
		}
		return 2 * uint64(e.Text)
	}
	return cmp.Compare(length(e), length(other))
}

func comparePrefixes(a, b Prefix) int {
	return cmp.Or(a.compare(b.Extent), cmp.Compare(a.Index, b.Index))
}

// Extent returns the extent of the whole piece.
func (p *Piece) Extent() Extent {
	return Extent{uint32(len(p.Text)), uint32(len(p.Metadata)), p.Finish != wire.Open}
}

// Prefix returns as much of the piece as lies within an extent. The result shares the piece's memory.
func (p *Piece) Prefix(e Extent) Piece {
	head := Piece{
		Exchange: p.Exchange, Profile: p.Profile, Server: p.Server,
		Text:     slices.Clip(p.Text[:min(int(e.Text), len(p.Text))]),
		Metadata: slices.Clip(p.Metadata[:min(int(e.Metadata), len(p.Metadata))]),
	}
	if e.Finished {
		head.Finish, head.Usage = p.Finish, p.Usage
	}
	return head
}

// HashPrefixes returns the exchange's hashes at the end of each extent, in one pass over the request
// and the answer. Each extent must be within the next. An extent that is longer than the answer covers all
// of it.
func HashPrefixes(a *wire.Accord, x *Exchange, answer *Piece, extents []Extent) []Hashes {
	t, hashes := NewTranscript(a, x), make([]Hashes, len(extents))
	for i, e := range extents {
		t.addUpTo(answer, e)
		hashes[i] = t.Hashes()
	}
	return hashes
}

// addUpTo adds what the transcript lacks of an answer, as far as an extent reaches.
func (t *Transcript) addUpTo(answer *Piece, e Extent) {
	if done := t.extent; !done.Finished {
		next := answer.Prefix(e)
		next.Text, next.Metadata = next.Text[min(int(done.Text), len(next.Text)):], next.Metadata[min(int(done.Metadata), len(next.Metadata)):]
		t.Add(&next)
	}
}

// Join combines openings of one exchange, keyed by their samples' indexes. There must be at least one,
// and no two for the same record. The result shares their memory.
func Join(openings map[uint32]*Opening) *JointOpening {
	j := new(JointOpening)
	for index, o := range openings {
		j.Prefixes = append(j.Prefixes, Prefix{index, o.Answer.Extent(), o.Leaves})
	}
	slices.SortFunc(j.Prefixes, comparePrefixes)
	longest := openings[j.Prefixes[len(j.Prefixes)-1].Index]
	j.Exchange, j.Answer = longest.Exchange, longest.Answer
	return j
}

// maxPrefixes is more than a vault puts in one opening, since all but one of an exchange's prefixes have a leaf.
const maxPrefixes = 1 << 17

// Code describes the encoding in which a vault hands the opening to a tap.
func (j *JointOpening) Code(c *canon.Coder) {
	j.Exchange.Code(c)
	j.Answer.Code(c)
	canon.ListUpTo(c, maxPrefixes, &j.Prefixes, func(p *Prefix, c *canon.Coder) {
		c.U32(&p.Index)
		p.Extent.Code(c)
		canon.List(c, &p.Leaves, func(l *wire.Leaf, c *canon.Coder) {
			c.Fixed(l.Digest[:])
			c.U32(&l.Size)
		})
	})
}

// CodePosted describes the encoding of an opening that a tap posts.
func (j *JointOpening) CodePosted(c *canon.Coder) {
	j.Code(c)
	if j.Exchange.Legacy {
		return
	}
	c.Require(len(j.Answer.Text) == 0, "a posted opening has text")
	if c.Reading() {
		j.TextHashes = make([]wire.Hash, len(j.Prefixes))
	}
	for i := range j.TextHashes {
		j.TextHashes[i].Code(c)
	}
}

// Posted returns the opening as a tap posts it, with hashes in place of the text. The result shares its memory.
func (j *JointOpening) Posted(a *wire.Accord) *JointOpening {
	if j.Exchange.Legacy || j.TextHashes != nil {
		return j
	}
	posted := &JointOpening{Exchange: j.Exchange, Answer: j.Answer, Prefixes: j.Prefixes}
	posted.Answer.Text = nil
	t := Transcript{text: newTextHash(a, &j.Exchange), meta: startHash()} // The request need not be hashed again.
	for _, p := range j.Prefixes {
		t.addUpTo(&j.Answer, p.Extent)
		posted.TextHashes = append(posted.TextHashes, t.Hashes().Text)
	}
	return posted
}

// Extents returns the extent of each prefix.
func (j *JointOpening) Extents() []Extent {
	extents := make([]Extent, len(j.Prefixes))
	for i := range j.Prefixes {
		extents[i] = j.Prefixes[i].Extent
	}
	return extents
}

// Verify checks that every prefix matches the digest that the tap committed for its sample, and returns
// the hashes of each prefix. The samples and proofs are all those of the epoch, by index, and the
// caller must have checked the proofs.
//
// One bad prefix makes the whole opening invalid. So does any answer beyond the longest prefix, because
// that would be room for bytes that nobody checks.
func (j *JointOpening) Verify(a *wire.Accord, samples []wire.Sample, proofs []wire.Proof) ([]Hashes, bool) {
	if !j.wellFormed() {
		return nil, false
	}
	for i, p := range j.Prefixes {
		unknownSample := uint64(p.Index) >= uint64(len(samples))
		outOfOrder := i > 0 && (comparePrefixes(j.Prefixes[i-1], p) >= 0 || !j.Prefixes[i-1].Within(p.Extent))
		if unknownSample || outOfOrder {
			return nil, false
		}
	}
	t, hashes := NewTranscript(a, &j.Exchange), make([]Hashes, len(j.Prefixes))
	for i, p := range j.Prefixes {
		t.addUpTo(&j.Answer, p.Extent)
		hashes[i] = t.Hashes()
		if j.TextHashes != nil {
			hashes[i].Text, t.extent.Text = j.TextHashes[i], p.Text
		}
		record := &proofs[p.Index].Record
		digest, ok := Committed(samples[p.Index], record, p.Leaves)
		if !ok || digest != t.digest(hashes[i].Text, record.Nonce) {
			return nil, false
		}
	}
	return hashes, true
}

// wellFormed reports whether the answer could be one from its start, and ends where the last prefix does.
func (j *JointOpening) wellFormed() bool {
	if len(j.Prefixes) == 0 {
		return false
	}
	last, whole := j.Prefixes[len(j.Prefixes)-1].Extent, j.Answer.Extent()
	if j.TextHashes == nil || j.Answer.Finish == wire.Worked {
		return last == whole && j.Answer.checkWhole() == nil
	}
	whole.Text = last.Text
	return last == whole && (last.Text > 0 || j.Answer.Finish.Complete())
}

// KEM is the key encapsulation with which openings are encrypted.
var KEM = hpke.DHKEM(ecdh.X25519())

// OpeningInfo returns the HPKE context string, which binds an encrypted opening to its accord and
// epoch.
func OpeningInfo(a *wire.Accord, epoch uint64) []byte {
	return binary.BigEndian.AppendUint64(a.Domain("opening"), epoch)
}

// sealOverhead is what HPKE adds to a message: an encapsulated key and a tag.
const sealOverhead = 32 + 16

// paddedOpening returns the size of an encoded opening with its zeros. The prompt and the rest are rounded up apart, so that a
// blob's size says no more of the prompt than the tap's records do.
func paddedOpening(prompt, rest int) int {
	return int(wire.PowerOfTwo(uint64(max(prompt, wire.ShortPrompt))) + wire.PowerOfTwo(uint64(max(rest, 1<<10))))
}

// Encrypt encodes the opening as it is posted, pads it with zeros, and encrypts it with HPKE to the checkers' key for the epoch.
// The result is the blob that a tap posts to the replicas, which cannot read it. It fails if they would not take one so large.
func (j *JointOpening) Encrypt(a *wire.Accord, epoch uint64) ([]byte, error) {
	key, err := KEM.NewPublicKey(a.InForce(epoch).OpeningKey[:])
	if err != nil {
		return nil, err
	}
	j = j.Posted(a)
	// Growing the buffer as it filled would copy a large prompt several times.
	prompt, most := len(j.Exchange.Prompt), a.MaxOpening()-sealOverhead
	data := canon.Append(make([]byte, 0, min(paddedOpening(prompt, len(j.Answer.Text)+len(j.Answer.Metadata)+1024), most)), j.CodePosted)
	if len(data) > most {
		return nil, errors.New("the opening has too many prefixes for one blob")
	}
	data = append(data, make([]byte, min(paddedOpening(prompt, len(data)-prompt), most)-len(data))...)
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES128GCM(), OpeningInfo(a, epoch), data)
}
