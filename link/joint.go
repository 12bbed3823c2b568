package link

import (
	"cmp"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
)

// A JointOpening opens any number of an epoch's samples that fall in one exchange. It holds the request
// and the answer once, however often they were drawn. A sample by byte commits to the answer only as far
// as its own piece, so each drawn record has a prefix that says how much of the answer it covers.
type JointOpening struct {
	Exchange Exchange
	Answer   Piece    // as far as the last prefix reaches
	Prefixes []Prefix // in order of extent, and then of index
}

// A Prefix opens one record: for the sample that it names, and for any other in the same piece or exchange record.
type Prefix struct {
	Index uint32 // of a sample that the record holds
	Extent
	Leaves []audit.Leaf // of the record's frame, for a sample by byte
}

// An Extent is a part of an answer, from its start.
type Extent struct {
	Tokens   uint32
	Finished bool // it includes the answer's ending, which may have come in a piece of its own
}

// Code describes the extent's encoding.
func (e *Extent) Code(c *canon.Coder) {
	c.U32(&e.Tokens)
	c.Bool(&e.Finished)
}

func (e Extent) compare(other Extent) int {
	length := func(e Extent) uint64 {
		if e.Finished {
			return 2*uint64(e.Tokens) + 1
		}
		return 2 * uint64(e.Tokens)
	}
	return cmp.Compare(length(e), length(other))
}

func comparePrefixes(a, b Prefix) int {
	return cmp.Or(a.compare(b.Extent), cmp.Compare(a.Index, b.Index))
}

// Extent returns the extent of the whole piece.
func (p *Piece) Extent() Extent { return Extent{uint32(p.Steps.Len()), p.Finish != audit.Open} }

// Split divides a well-formed piece after an extent. Both parts share the piece's memory.
func (p *Piece) Split(e Extent) (head, rest Piece) {
	tokens, size := int(min(e.Tokens, uint32(p.Steps.Len()))), 0
	for i := range tokens {
		_, length := p.Steps.At(i)
		size += length
	}
	head = Piece{Exchange: p.Exchange, Model: p.Model, Text: slices.Clip(p.Text[:size]), Steps: slices.Clip(p.Steps[:tokens*StepSize])}
	rest = Piece{Exchange: p.Exchange, Text: p.Text[size:], Steps: p.Steps[tokens*StepSize:]}
	if e.Finished {
		head.Finish, head.State = p.Finish, p.State
	} else {
		rest.Finish, rest.State = p.Finish, p.State
	}
	return head, rest
}

// Hashes are the two halves of a transcript.
type Hashes struct{ Text, Metadata audit.Hash }

// Digest is what a tap commits.
func (h Hashes) Digest() audit.Hash { return audit.Digest(h.Text, h.Metadata) }

// HashPrefixes returns an exchange's hashes at each of some extents of a well-formed answer, which must
// be in order. It reads the request and the answer once. An extent beyond the answer gets all its tokens.
func HashPrefixes(a *audit.Accord, x *Exchange, answer *Piece, extents []Extent) []Hashes {
	t, hashes := NewTranscript(a, x), make([]Hashes, len(extents))
	rest, done := *answer, uint32(0)
	for i, e := range extents {
		var next Piece
		next, rest = rest.Split(Extent{e.Tokens - done, e.Finished})
		t.Add(&next)
		done = e.Tokens
		hashes[i].Text, hashes[i].Metadata = t.Hashes()
	}
	return hashes
}

// Join makes one opening of several, which must all be of one exchange. They are given by the index
// of a sample, at least one in all and only one for each record. The result shares their memory.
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

// maxPrefixes allows a piece for each token of the longest answer, one for its ending, and its exchange record.
const maxPrefixes = 32768 + 2

// Code describes the opening's canonical encoding.
func (j *JointOpening) Code(c *canon.Coder) {
	j.Exchange.Code(c)
	j.Answer.Code(c)
	canon.ListUpTo(c, maxPrefixes, &j.Prefixes, func(p *Prefix, c *canon.Coder) {
		c.U32(&p.Index)
		p.Extent.Code(c)
		canon.List(c, &p.Leaves, func(l *audit.Leaf, c *canon.Coder) {
			c.Fixed(l.Digest[:])
			c.U32(&l.Size)
		})
	})
}

// PrefixSize returns how many bytes the prefix for a record takes in a joint opening.
func PrefixSize(r *audit.Record) int {
	const fixed, leaf = 4 + 4 + 1 + 4, 32 + 4
	if r.Kind == audit.FrameRecord {
		return fixed + leaf*int(r.Number)
	}
	return fixed
}

// MaxPrefixBytes is the room for prefixes that [audit.Policy.MaxOpening] leaves beside the largest
// exchange. It is enough for the fullest frame and an exchange record.
const MaxPrefixBytes = audit.MaxPieces*36 + 64

// Extents returns the extent of each prefix.
func (j *JointOpening) Extents() []Extent {
	extents := make([]Extent, len(j.Prefixes))
	for i := range j.Prefixes {
		extents[i] = j.Prefixes[i].Extent
	}
	return extents
}

// Verify checks that every prefix opens the record of its sample, and returns the hashes that each one
// commits to. The samples and proofs are the epoch's, by index. An opening is sound as a whole or not at all,
// and may hold no more of the answer than was drawn, so it has no room for bytes that nobody checks.
func (j *JointOpening) Verify(a *audit.Accord, samples []audit.Sample, proofs []audit.Proof) ([]Hashes, bool) {
	whole := j.Answer.Extent()
	// Without the first check, steps could pass for an ending and hash the same.
	if j.Answer.Check() != nil || len(j.Prefixes) == 0 || j.Prefixes[len(j.Prefixes)-1].Extent != whole {
		return nil, false
	}
	for i, p := range j.Prefixes {
		if uint64(p.Index) >= uint64(len(samples)) || p.Finished && p.Extent != whole || i > 0 && comparePrefixes(j.Prefixes[i-1], p) >= 0 {
			return nil, false
		}
	}
	hashes := HashPrefixes(a, &j.Exchange, &j.Answer, j.Extents())
	for i, p := range j.Prefixes {
		digest, ok := Committed(samples[p.Index], &proofs[p.Index].Record, p.Leaves)
		if !ok || digest != hashes[i].Digest() {
			return nil, false
		}
	}
	return hashes, true
}

var kem = hpke.DHKEM(ecdh.X25519())

// openingInfo binds a blob to its epoch. The prefixes inside it name the challenges.
func openingInfo(a *audit.Accord, epoch uint64) []byte {
	return binary.BigEndian.AppendUint64(a.Domain("opening"), epoch)
}

// Encrypt returns the blob that answers the opening's samples in an epoch. Only the checkers can read it.
func (j *JointOpening) Encrypt(a *audit.Accord, epoch uint64) ([]byte, error) {
	key, err := kem.NewPublicKey(a.At(epoch).OpeningKey[:])
	if err != nil {
		return nil, err
	}
	// Growing the buffer as it filled would copy a large prompt several times.
	room := make([]byte, 0, len(j.Exchange.Prompt)+len(j.Answer.Text)+len(j.Answer.Steps)+1024)
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES128GCM(), openingInfo(a, epoch), canon.Append(room, j.Code))
}

// ErrBadBlob means that a blob is not an opening for the epoch. That is the operator's doing.
var ErrBadBlob = errors.New("the blob is not an opening for this epoch")

// DecryptOpening reads a blob. Any error but [ErrBadBlob] is the checker's own fault,
// such as holding another key than the accord's.
func DecryptOpening(a *audit.Accord, secret audit.Key, epoch uint64, blob []byte) (*JointOpening, error) {
	key, err := kem.NewPrivateKey(secret[:])
	if err != nil {
		return nil, err
	}
	if audit.Key(key.PublicKey().Bytes()) != a.At(epoch).OpeningKey {
		return nil, errors.New("this checker does not hold the accord's opening key")
	}
	j := new(JointOpening)
	data, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), openingInfo(a, epoch), blob)
	if err != nil || canon.Decode(data, j.Code) != nil {
		return nil, ErrBadBlob
	}
	return j, nil
}
