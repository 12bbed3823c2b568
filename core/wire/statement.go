package wire

import (
	"crypto/ed25519"
	"fmt"

	"github.com/tapseal/tapseal/core/canon"
)

// This file has what all signed statements share: how they are encoded, signed and verified. Throughout
// the package, a method named Code or Body lists a type's fields once, and a canon.Coder uses that one
// list both to encode and to decode.

// TagPrefix starts everything that Tapseal hashes or signs under a domain tag.
const TagPrefix = "tapseal/v2/"

// Domain returns the domain-separation prefix for one purpose under this accord. Because of it, a hash
// or signature that was made for one purpose or accord is never valid for another.
func (a *Accord) Domain(purpose string) []byte {
	b := append(make([]byte, 0, 256), TagPrefix...)
	return append(append(append(b, purpose...), '\n'), a.id[:]...)
}

// A Statement is something that one node signs.
type Statement interface {
	// Verify checks the signature, the signer's role, and everything else that can be checked with only
	// the accord.
	Verify(*Accord) error

	Kind() string      // the name of the statement's type, in its encoding and its signature's domain
	Body(*canon.Coder) // encodes or decodes every field except those of Signed
	signed() *Signed
}

// A Fact is a statement that the replicas keep under the fact's Key. Once
// written, a fact never changes. The exceptions are an [evidence.Watch], an [evidence.ProbeReport], an [evidence.Measurement] and an
// [Attestation], whose signer may replace them with a later version.
type Fact interface {
	Statement
	Key() string
}

// Signed is embedded at the end of every statement. It names the signing node and holds its signature.
type Signed struct {
	Signer    string
	Signature [ed25519.SignatureSize]byte
}

func (s *Signed) signed() *Signed { return s }

// SignerOf returns the name under which s is signed.
func SignerOf(s Statement) string { return s.signed().Signer }

// Sign signs s in place, as the named node.
func Sign(a *Accord, s Statement, signer string, key ed25519.PrivateKey) {
	s.signed().Signer = signer
	copy(s.signed().Signature[:], ed25519.Sign(key, a.message(s)))
}

// message returns the bytes that s's signature covers.
func (a *Accord) message(s Statement) []byte {
	if co, ok := s.(*Cosignature); ok {
		return []byte(a.CheckpointText(co.Epoch, co.LogRoot)) // the signed-note format, so that transparency logs' tools can verify it
	}
	return canon.Append(a.Domain(s.Kind()), func(c *canon.Coder) {
		s.Body(c)
		c.Name(&s.signed().Signer)
	})
}

// CodeSigned encodes or decodes a statement that is nested in another, so that its kind need not be
// stated.
func CodeSigned[S Statement](s S, c *canon.Coder) {
	s.Body(c)
	c.Name(&s.signed().Signer)
	c.Fixed(s.signed().Signature[:])
}

// codeWithKind returns the encoding of a statement that stands alone, which starts with its kind.
func codeWithKind(s Statement) func(*canon.Coder) {
	return func(c *canon.Coder) {
		kind := s.Kind()
		c.Name(&kind)
		c.Require(kind == s.Kind(), "not a "+s.Kind())
		CodeSigned(s, c)
	}
}

// Marshal returns the canonical encoding of s.
func Marshal(s Statement) []byte { return canon.Encode(codeWithKind(s)) }

// Unmarshal decodes s, which it does not verify.
func Unmarshal(data []byte, s Statement) error { return canon.Decode(data, codeWithKind(s)) }

// KindOf returns the kind of an encoded statement, or "". The encoding starts with that name, after one byte that gives its length.
func KindOf(data []byte) string {
	if len(data) == 0 || len(data) <= int(data[0]) {
		return ""
	}
	return string(data[1:][:data[0]])
}

// EpochPrefix returns the common prefix of the keys of an epoch's draw, reveals and votes. The ledger
// deletes those facts when it archives the epoch in a bundle.
func EpochPrefix(epoch uint64) string { return fmt.Sprintf("epoch/%010d/", epoch) }

// SignedBytes returns what a head's signature covers, for a tap that checks its own.
func (h *Head) SignedBytes(a *Accord) []byte { return a.message(h) }
