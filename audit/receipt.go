package audit

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/tapseal/tapseal/internal/canon"
)

// This file defines a client's proof that its text was recorded. A gateway sends output to the tap in
// frames, and a frame holds one piece of new output for each of many exchanges. The tap builds a Merkle
// tree with a [Leaf] for each piece, and signs the root once, in a [Release]. Each client's [Receipt] is
// that release, with the path from the client's own leaf to the root.

// A Salt is random bytes that the tap mixes into a hash, so that nobody can confirm a guess of the text
// from the hash.
type Salt [32]byte

// Digest combines the hashes of an exchange's text and metadata into the hash that a tap commits. The
// text is the request and the answer. The metadata is what else a replay must use or reproduce, such as
// the batch size at each token.
func Digest(text, metadata Hash) Hash {
	const tag = tagPrefix + "digest\n"
	var b [len(tag) + 64]byte
	copy(b[:], tag)
	copy(b[len(tag):], text[:])
	copy(b[len(tag)+32:], metadata[:])
	return sha256.Sum256(b[:])
}

// MaxPieces is the most pieces that a tap takes in one frame.
const MaxPieces = 1 << 17

// A Leaf represents one piece in the Merkle tree of its frame.
type Leaf struct {
	Digest Hash   // of the exchange up to and including the piece
	Size   uint32 // the length of that piece's text
}

// Hash returns the leaf's hash in the frame's tree.
func (l Leaf) Hash() Hash {
	var b [36]byte
	copy(b[:], l.Digest[:])
	binary.BigEndian.PutUint32(b[32:], l.Size)
	return LeafHash(b[:])
}

// FrameTree builds the tree over a frame's leaves, of which there must be at least one.
func FrameTree(leaves []Leaf) Tree {
	hashes := make([]Hash, len(leaves), 2*len(leaves)+16)
	for i, l := range leaves {
		hashes[i] = l.Hash()
	}
	return NewTree(hashes)
}

// A Release is a tap's signed statement that a majority of replicas has stored one frame's record. An
// honest tap signs it only after that has happened. A release reveals nothing about anyone's text, so a
// user can safely give it to the office to be looked up.
type Release struct {
	Lane   LaneID
	Index  uint64 // of the frame record in the lane
	Pieces uint32
	Root   Hash // over the frame's leaves
	Signed
}

func (*Release) kind() string             { return "release" }
func (r *Release) Verify(a *Accord) error { return r.Lane.checkWriter(a, r) }

// VerifyIn is like Verify, but refuses a tap's key that an amendment had retired by the given epoch.
// Otherwise whoever stole such a key could go on signing releases that are in no lane, and each would be
// taken as proof that the operator concealed traffic.
func (r *Release) VerifyIn(a *Accord, epoch uint64) error {
	if err := a.checkSigned(r, epoch, Tap); err != nil {
		return fmt.Errorf("%w, with a key that is in force in epoch %d", err, epoch)
	}
	return r.Verify(a)
}

func (r *Release) body(c *canon.Coder) {
	r.Lane.code(c)
	c.U64(&r.Index)
	c.U32(&r.Pieces)
	r.Root.code(c)
}

// Matches reports whether rec, the lane's record at r.Index, is the one that r promised.
func (r *Release) Matches(rec *Record) bool {
	return rec.Kind == FrameRecord && rec.Number == uint64(r.Pieces) && rec.Digest == r.Root
}

// A Receipt proves that the text which a client has received so far was committed. To check one, verify
// its Release and call [Receipt.Covers].
type Receipt struct {
	Release  Release
	Piece    uint32 // the index of the client's piece in the frame
	Size     uint32 // the length of that piece's text
	Path     []Hash // the piece's inclusion path to Release.Root
	Salt     Salt   // needed to compute the hash of the text
	Metadata Hash   // the hash of the exchange's metadata, which the client does not see
}

const receiptPrefix = "ts1."

var receiptEncoding = base64.RawURLEncoding.Strict()

func (r *Receipt) code(c *canon.Coder) {
	codeSigned(&r.Release, c)
	c.U32(&r.Piece)
	c.U32(&r.Size)
	canon.List(c, &r.Path, (*Hash).code)
	c.Fixed(r.Salt[:])
	r.Metadata.code(c)
}

// Append appends the receipt as one line of printable ASCII.
func (r *Receipt) Append(dst []byte) []byte {
	start := len(dst)
	dst = canon.Append(dst, r.code) // scratch, which the text then replaces
	end := len(dst)
	dst = receiptEncoding.AppendEncode(append(dst, receiptPrefix...), dst[start:end])
	return append(dst[:start], dst[end:]...)
}

// ParseReceipt decodes a receipt, which it does not verify.
func ParseReceipt(text string) (*Receipt, error) {
	rest, ok := strings.CutPrefix(text, receiptPrefix)
	data, err := receiptEncoding.DecodeString(rest)
	if !ok || err != nil || receiptEncoding.EncodedLen(len(data)) != len(rest) {
		return nil, fmt.Errorf("%w: not a receipt", canon.ErrMalformed)
	}
	r := new(Receipt)
	return r, canon.Decode(data, r.code)
}

// Covers checks that the released frame includes an exchange with the given text hash. A client
// computes that hash from its request and the answer, with TextHash in package link.
func (r *Receipt) Covers(text Hash) error {
	leaf := Leaf{Digest(text, r.Metadata), r.Size}
	if err := CheckPath(leaf.Hash(), uint64(r.Piece), uint64(r.Release.Pieces), r.Path, r.Release.Root); err != nil {
		return fmt.Errorf("the receipt is not for this request and response: %w", err)
	}
	return nil
}
