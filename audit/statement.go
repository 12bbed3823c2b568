package audit

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/internal/canon"
)

const tagPrefix = "tapseal/v1/"

// Domain returns the prefix of whatever is hashed or signed for one purpose under this accord.
func (a *Accord) Domain(purpose string) []byte {
	b := append(make([]byte, 0, 256), tagPrefix...)
	return append(append(append(b, purpose...), '\n'), a.id[:]...)
}

// A Statement is something that one node signs.
type Statement interface {
	// Verify checks the signature, the signer's role, and all else that needs only the accord.
	Verify(*Accord) error

	kind() string
	body(*canon.Coder)
	signed() *Signed
}

// A Fact is a statement that the ledger holds, at most once under its key.
// Only a [Watch] and a [ProbeReport] are ever replaced, by a later version from the same signer.
type Fact interface {
	Statement
	Key() string
}

// facts makes an empty fact of each kind.
var facts = []func() Fact{
	func() Fact { return new(Vote) },
	func() Fact { return new(Reveal) },
	func() Fact { return new(LaneClaim) },
	func() Fact { return new(Seal) },
	func() Fact { return new(Cosignature) },
	func() Fact { return new(Draw) },
	func() Fact { return new(Amendment) },
	func() Fact { return new(Probe) },
	func() Fact { return new(ProbeReport) },
	func() Fact { return new(Watch) },
	func() Fact { return new(Finding) },
	func() Fact { return new(Summary) },
}

// Signed is the last part of every statement.
type Signed struct {
	Signer    string
	Signature [ed25519.SignatureSize]byte
}

func (s *Signed) signed() *Signed { return s }

// Sign signs s in place, as the named node.
func Sign(a *Accord, s Statement, signer string, key ed25519.PrivateKey) {
	s.signed().Signer = signer
	copy(s.signed().Signature[:], ed25519.Sign(key, a.message(s)))
}

// message returns the bytes that s's signature covers.
func (a *Accord) message(s Statement) []byte {
	if co, ok := s.(*Cosignature); ok {
		return []byte(a.checkpointText(co.Epoch, co.Root)) // so that stock note verifiers accept it
	}
	return canon.Append(a.Domain(s.kind()), func(c *canon.Coder) {
		s.body(c)
		c.Name(&s.signed().Signer)
	})
}

// anyEpoch is for statements that belong to no one epoch: every key that the signer ever had will do.
const anyEpoch = 0

// checkSigned verifies that s was signed by a node in one of the given roles, with the key
// that it had for the given epoch or one that it was given later.
func (a *Accord) checkSigned(s Statement, epoch uint64, roles ...Role) error {
	sig, oldest := s.signed(), a.At(epoch)
	for terms := a; ; terms = terms.previous {
		n, ok := terms.Node(sig.Signer)
		if ok && slices.Contains(roles, n.Role) && ed25519.Verify(n.Key[:], a.message(s), sig.Signature[:]) {
			return nil
		}
		if terms == oldest {
			return fmt.Errorf("the %s lacks a valid signature by %q as %s", s.kind(), sig.Signer, roles)
		}
	}
}

// codeSigned codes a statement whose kind is known from its place.
func codeSigned[S Statement](s S, c *canon.Coder) {
	s.body(c)
	c.Name(&s.signed().Signer)
	c.Fixed(s.signed().Signature[:])
}

// tagged codes a statement that stands alone.
func tagged(s Statement) func(*canon.Coder) {
	return func(c *canon.Coder) {
		kind := s.kind()
		c.Name(&kind)
		c.Require(kind == s.kind(), "not a "+s.kind())
		codeSigned(s, c)
	}
}

// Marshal returns the canonical encoding of s.
func Marshal(s Statement) []byte { return canon.Encode(tagged(s)) }

// Unmarshal decodes s, which it does not verify.
func Unmarshal(data []byte, s Statement) error { return canon.Decode(data, tagged(s)) }

// ParseFact decodes a fact of any kind, which it does not verify.
func ParseFact(data []byte) (Fact, error) {
	if len(data) > 0 && len(data) > int(data[0]) {
		kind := string(data[1:][:data[0]])
		for _, empty := range facts {
			if f := empty(); f.kind() == kind {
				return f, Unmarshal(data, f)
			}
		}
	}
	return nil, fmt.Errorf("%w: not a fact", canon.ErrMalformed)
}

// EpochPrefix starts the key of every fact that leaves the ledger when its epoch is archived.
func EpochPrefix(epoch uint64) string { return fmt.Sprintf("epoch/%010d/", epoch) }
