package audit

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/tapseal/tapseal/internal/canon"
)

// A Salt keeps a hash from being matched against guesses.
type Salt [32]byte

// Digest commits to an exchange so far, given the hashes of its text and of its metadata.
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

// A Leaf stands for one piece in its frame.
type Leaf struct {
	Digest Hash   // of the exchange up to and including the piece
	Size   uint32 // of the piece's text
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

// A Release is a tap's word that a frame record is on a majority of replicas. The tap signs it only
// then. It says nothing about anyone's text, so a user may hand it to the office as a complaint.
type Release struct {
	Lane   LaneID
	Index  uint64 // of the frame record in the lane
	Pieces uint32
	Root   Hash // over the frame's leaves
	Signed
}

func (*Release) kind() string             { return "release" }
func (r *Release) Verify(a *Accord) error { return r.Lane.checkWriter(a, r) }

// VerifyIn is like Verify, but refuses a key that an amendment retired by the given epoch.
// Whoever stole such a key could otherwise go on accusing the operator for ever.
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

// A Receipt ties the text that a client has received so far to a committed frame.
// It is valid if Release verifies and [Receipt.Covers] the text.
type Receipt struct {
	Release  Release
	Piece    uint32 // index in the frame
	Size     uint32
	Path     []Hash
	Salt     Salt // of the text hash
	Metadata Hash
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

// Covers checks that the exchange whose text hash is given is in the released frame.
func (r *Receipt) Covers(text Hash) error {
	leaf := Leaf{Digest(text, r.Metadata), r.Size}
	if err := CheckPath(leaf.Hash(), uint64(r.Piece), uint64(r.Release.Pieces), r.Path, r.Release.Root); err != nil {
		return fmt.Errorf("the receipt is not for this request and response: %w", err)
	}
	return nil
}
