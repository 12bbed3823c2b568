package wire

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
)

// This file defines a client's proof that its response was recorded. A gateway sends output to the tap in frames, and a
// frame holds one piece of new output for each of many exchanges. The tap builds two Merkle trees for it:
//
//   - The frame's tree has a [Leaf] for each piece. Samples are opened against it, so vaults can rebuild it.
//   - The tree of receipts has a leaf for the bytes of each client's request and response. The tap signs its root once,
//     in a [Release]. A client's [Receipt] is that release, with the path from the client's own leaf.
//
// One record commits both: its digest is the first root, and its nonce is a hash of the second.

// A Salt is random bytes that the tap mixes into a hash, so that nobody can confirm a guess of the text
// from the hash.
type Salt [32]byte

// A Nonce is unpredictable bytes that a tap makes for a frame, once that frame has arrived. Every hash that the
// tap then publishes about the frame depends on it. Without it, the operator could try variations of a
// frame until a receipt spelled out some bits of its choosing.
type Nonce [16]byte

// Blind mixes a tap's nonce into the hash of an exchange's metadata. The metadata is what a replay must
// use or reproduce, besides the text.
func Blind(nonce Nonce, metadata Hash) Hash {
	const tag = "blind\n" // short, so that the input is a single block of SHA-256
	var b [len(tag) + len(nonce) + len(metadata)]byte
	copy(b[:], tag)
	copy(b[len(tag):], nonce[:])
	copy(b[len(tag)+len(nonce):], metadata[:])
	return sha256.Sum256(b[:])
}

// Digest returns the hash that a tap of data format 5 or earlier committed for an exchange, given the hash of its text and the result of
// [Blind]. The text is the request and the answer. The digest is an RFC 6962 leaf hash, so that it goes
// into a frame's tree as it is.
func Digest(text, blinded Hash) Hash {
	var b [1 + 2*len(text)]byte
	copy(b[1:], text[:])
	copy(b[1+len(text):], blinded[:])
	return sha256.Sum256(b[:])
}

// MaxPieces is the most pieces that a tap takes in one frame.
const MaxPieces = 1 << 17

// A Leaf represents one piece in the Merkle tree of its frame.
type Leaf struct {
	Digest Hash   // of the exchange up to and including the piece
	Size   uint32 // the piece's share of the frame's padded size
}

// FrameTree builds the tree over a frame's leaves. One more leaf comes after them, with the nonce and all
// their sizes. The root therefore fixes which piece holds each byte of the frame, and yet a receipt shows
// no size.
func FrameTree(nonce Nonce, leaves []Leaf) Tree {
	hashes := make([]Hash, 0, 2*len(leaves)+20)
	for i := range leaves {
		hashes = append(hashes, leaves[i].Digest)
	}
	return NewTree(append(hashes, SizesLeaf(nonce, leaves)))
}

// SizesLeaf returns the last leaf of a frame's tree. It reads no digest.
func SizesLeaf(nonce Nonce, leaves []Leaf) Hash {
	const tag = "\x00" + TagPrefix + "sizes\n" // the zero makes it a leaf hash
	sizes := append(append(make([]byte, 0, len(tag)+len(nonce)+4*len(leaves)), tag...), nonce[:]...)
	for i := range leaves {
		sizes = binary.BigEndian.AppendUint32(sizes, leaves[i].Size)
	}
	return sha256.Sum256(sizes)
}

// A Release is a tap's signed statement that a majority of replicas has stored one frame's record. An
// honest tap signs it only after that has happened. A release reveals nothing about anyone's text, so a
// user can safely give it to the office to be looked up.
//
// Under a release schedule it is for a [TickRecord] instead, and its index is masked.
type Release struct {
	Lane   LaneID
	Index  uint64  // of the record in the lane; read it with IndexWith
	Pieces uint32  // how many leaves the tree of receipts has
	Tag    LaneTag // zero in a release of protocol 3 or earlier
	Root   Hash    // of that tree
	Signed
}

func (*Release) Kind() string             { return "release" }
func (r *Release) Verify(a *Accord) error { return r.Lane.checkWriter(a, r) }

func (r *Release) Body(c *canon.Coder) {
	r.Lane.Code(c)
	c.U64(&r.Index)
	pieces := r.Pieces
	if r.Tagged() {
		pieces |= taggedBit
	}
	c.U32(&pieces)
	if c.Reading() {
		r.Pieces, r.Tag = pieces&^taggedBit, LaneTag{}
	}
	r.Root.Code(c)
	if pieces&taggedBit != 0 {
		c.Fixed(r.Tag[:])
		c.Require(r.Tagged(), "empty tag")
	}
}

// taggedBit is added to the encoding of a release's Pieces if a tag follows.
const taggedBit = 1 << 31

// Tagged reports whether the release names its lane's tag.
func (r *Release) Tagged() bool { return r.Tag != LaneTag{} }

// maskedBit is set in the Index of a masked release. No lane is that long.
const maskedBit = 1 << 63

// MaskIndex hides the release's index from whoever lacks its lane's [LaneClaim.Mask]. A client could otherwise tell from two
// receipts how many frames the operator had sent between them. Call it once Root is set, and before signing.
func (r *Release) MaskIndex(mask Hash) { r.Index = (r.Index ^ r.pad(mask)) | maskedBit }

// Masked reports whether the release's index is hidden.
func (r *Release) Masked() bool { return r.Index&maskedBit != 0 }

// IndexWith returns the index of the release's record, given its lane's claim. If that is nil, a masked release gets an
// index beyond the end of any lane.
func (r *Release) IndexWith(claim *LaneClaim) uint64 {
	if !r.Masked() || claim == nil {
		return r.Index
	}
	return (r.Index ^ r.pad(claim.Mask)) &^ maskedBit
}

// pad returns what the index is masked with. No two records have the same root, so no pad is used twice.
func (r *Release) pad(mask Hash) uint64 {
	h := sha256.Sum256(slices.Concat([]byte(TagPrefix+"mask\n"), mask[:], r.Root[:]))
	return binary.BigEndian.Uint64(h[:])
}

// Nonce returns the nonce of the release's record. Nobody can predict it, since each leaf has a [Coverage.Blind].
func (r *Release) Nonce() Nonce {
	h := sha256.Sum256(canon.Append([]byte(TagPrefix+"nonce\n"), func(c *canon.Coder) {
		r.Lane.Code(c)
		c.U32(&r.Pieces)
		r.Root.Code(c)
	}))
	return Nonce(h[:])
}

// A Receipt proves that a request, and the response that its client has received so far, were committed. Package
// receipt checks one.
type Receipt struct {
	Release  Release
	Vouchers []Signed // of the release's lane and tag, by name; none in the middle of a stream
	Leaf     uint32   // the position of the client's leaf in the tree of receipts
	Path     []Hash   // the inclusion path from there to Release.Root
	Preamble
	Coverage

	// Legacy marks a saved receipt of protocol 3 or earlier, which binds the canonical request and the answer's text, by
	// a path in the frame's tree. Of the two parts above it has only Salt, Blind, Finish and Usage.
	Legacy bool
}

// A Preamble is what all the receipts of one response share.
type Preamble struct {
	Salt     Salt
	Endpoint string // the path of the request's URL

	// A tap that cuts a stream may be unable to commit anything more. So it lists in advance the error events that may
	// follow a receipt.
	Failures []Failure
}

// A Failure is the start of the SHA-256 of an error event.
type Failure [16]byte

// FailureOf returns the Failure that stands for an event.
func FailureOf(event []byte) Failure {
	h := sha256.Sum256(event)
	return Failure(h[:])
}

func (p *Preamble) code(c *canon.Coder) {
	c.Fixed(p.Salt[:])
	c.Label(&p.Endpoint)
	canon.List(c, &p.Failures, func(f *Failure, c *canon.Coder) { c.Fixed(f[:]) })
}

// Digest returns the hash by which a leaf binds the preamble and the accord.
func (p *Preamble) Digest(a *Accord) Hash {
	return sha256.Sum256(canon.Append(a.Domain("receipt"), p.code))
}

// A Coverage says how much of a response a receipt is for.
type Coverage struct {
	Blind   Hash         // random, and drawn once the frame has come, so that the operator cannot shape a receipt
	Finish  FinishReason // Open, unless the answer has ended
	Usage   Usage        // zero unless Finish is complete; a stream need not show it
	Closing Hash         // of all that follows the receipt, such as "data: [DONE]"; zero if Finish is Open
	Length  uint64       // of the response before the receipt, without comments
}

// AppendTo appends the coverage as a receipt has it. It runs for each token, so it does without a [canon.Coder].
func (v *Coverage) AppendTo(b []byte) []byte {
	b = append(append(b, v.Blind[:]...), byte(v.Finish))
	if v.Finish.Complete() {
		b = v.Usage.AppendTo(b)
	}
	if v.Finish != Open {
		b = append(b, v.Closing[:]...)
	}
	return binary.BigEndian.AppendUint64(b, v.Length)
}

// AppendTo appends what Code would, and allocates nothing.
func (u Usage) AppendTo(b []byte) []byte {
	for _, count := range [...]uint32{u.Prompt, u.Completion, u.Reasoning} {
		b = binary.BigEndian.AppendUint32(b, count)
	}
	return b
}

// ReceiptPrefix starts a receipt's text.
const ReceiptPrefix = "ts2."

// ReceiptEncoding is that of the rest of the text.
var ReceiptEncoding = base64.RawURLEncoding.Strict()

// Code encodes or decodes the receipt. It begins with a zero, where a legacy one has the length of its tap's name.
// To decode one of those, set Legacy first.
func (r *Receipt) Code(c *canon.Coder) {
	if !r.Legacy {
		canon.Enum(c, new(uint8), 0)
	}
	CodeSigned(&r.Release, c)
	if r.Release.Tagged() {
		canon.ListUpTo(c, Vouchers, &r.Vouchers, func(s *Signed, c *canon.Coder) {
			c.Name(&s.Signer)
			c.Fixed(s.Signature[:])
		})
	}
	c.U32(&r.Leaf)
	canon.List(c, &r.Path, (*Hash).Code)
	if r.Legacy {
		c.Fixed(r.Salt[:])
	} else {
		r.Preamble.code(c)
	}
	r.Blind.Code(c)
	canon.Enum(c, &r.Finish, LastPieceReason)
	if r.Finish.Complete() {
		r.Usage.Code(c)
	}
	if r.Legacy {
		return
	}
	if r.Finish != Open {
		r.Closing.Code(c)
	}
	c.U64(&r.Length)
}

// Append appends the receipt as one line of printable ASCII.
func (r *Receipt) Append(dst []byte) []byte {
	start := len(dst)
	dst = canon.Append(dst, r.Code) // scratch, which the text then replaces
	end := len(dst)
	dst = ReceiptEncoding.AppendEncode(append(dst, ReceiptPrefix...), dst[start:end])
	return append(dst[:start], dst[end:]...)
}
