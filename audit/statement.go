package audit

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
)

// This file has what all signed statements share: how they are encoded, signed and verified. Throughout
// the package, a method named code or body lists a type's fields once, and a canon.Coder uses that one
// list both to encode and to decode.

// tagPrefix starts everything that Tapseal hashes or signs under a domain tag.
const tagPrefix = "tapseal/v2/"

// Domain returns the domain-separation prefix for one purpose under this accord. Because of it, a hash
// or signature that was made for one purpose or accord is never valid for another.
func (a *Accord) Domain(purpose string) []byte {
	b := append(make([]byte, 0, 256), tagPrefix...)
	return append(append(append(b, purpose...), '\n'), a.id[:]...)
}

// A Statement is something that one node signs.
type Statement interface {
	// Verify checks the signature, the signer's role, and everything else that can be checked with only
	// the accord.
	Verify(*Accord) error

	kind() string      // the name of the statement's type, in its encoding and its signature's domain
	body(*canon.Coder) // encodes or decodes every field except those of Signed
	signed() *Signed
}

// A Fact is a statement that the replicas keep under the fact's Key. Once
// written, a fact never changes. The exceptions are a [Watch], a [ProbeReport], a [Measurement] and an
// [Attestation], whose signer may replace them with a later version.
type Fact interface {
	Statement
	Key() string
}

// MaxPageBytes ends a page of a replica's facts early, so that it fits in one message. A single exhibit can hold two whole seals.
const MaxPageBytes = 4 * MaxSeal

// factConstructors has a function for each kind of fact, which returns an empty one to decode into.
var factConstructors = []func() Fact{
	func() Fact { return new(Vote) },
	func() Fact { return new(Reveal) },
	func() Fact { return new(Lapse) },
	func() Fact { return new(LaneClaim) },
	func() Fact { return new(Seal) },
	func() Fact { return new(Cosignature) },
	func() Fact { return new(Draw) },
	func() Fact { return new(Amendment) },
	func() Fact { return new(Probe) },
	func() Fact { return new(ProbeReport) },
	func() Fact { return new(Watch) },
	func() Fact { return new(Measurement) },
	func() Fact { return new(Exhibit) },
	func() Fact { return new(Summary) },
	func() Fact { return new(Attestation) },
	func() Fact { return new(Note) },
	func() Fact { return new(Published) },
}

// Signed is embedded at the end of every statement. It names the signing node and holds its signature.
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
		return []byte(a.checkpointText(co.Epoch, co.LogRoot)) // the signed-note format, so that transparency logs' tools can verify it
	}
	return canon.Append(a.Domain(s.kind()), func(c *canon.Coder) {
		s.body(c)
		c.Name(&s.signed().Signer)
	})
}

// anyEpoch is passed to checkSigned for statements that belong to no particular epoch. It accepts any
// key that the signer has ever had, because epoch 0 comes before every amendment.
const anyEpoch = 0

// checkSigned verifies that a node in one of the given roles signed s. It accepts the key that the node
// had in the given epoch, and any that an amendment gave it later, because a node may work on an old
// epoch after its key has been replaced. It refuses a key that was retired before that epoch.
func (a *Accord) checkSigned(s Statement, epoch uint64, roles ...Role) error {
	sig, message := s.signed(), a.message(s)
	for _, key := range a.keysSince(sig.Signer, epoch, roles) {
		if key.signs(message, sig.Signature) {
			return nil
		}
	}
	return fmt.Errorf("the %s lacks a valid signature by %q as %s", s.kind(), sig.Signer, roles)
}

// signedWithOneKey reports whether one node, in the given role, signed both statements with the same key.
func (a *Accord) signedWithOneKey(s, t Statement, role Role) bool {
	return s.signed().Signer == t.signed().Signer && slices.ContainsFunc(a.keysSince(s.signed().Signer, anyEpoch, []Role{role}), func(key Key) bool {
		return key.signs(a.message(s), s.signed().Signature) && key.signs(a.message(t), t.signed().Signature)
	})
}

// keysSince returns the keys that the named node has had in one of the roles, from the given epoch on.
// The latest comes first, since most statements are new. Each key is listed only once, so that the cost
// of verifying an old statement does not grow with amendments that left its signer's key alone.
func (a *Accord) keysSince(name string, epoch uint64, roles []Role) (keys []Key) {
	oldest := a.At(epoch)
	for terms := a; ; terms = terms.previous {
		n, ok := terms.Node(name)
		if ok && slices.Contains(roles, n.Role) && !slices.Contains(keys, n.Key) {
			keys = append(keys, n.Key)
		}
		if terms == oldest {
			return keys
		}
	}
}

// codeSigned encodes or decodes a statement that is nested in another, so that its kind need not be
// stated.
func codeSigned[S Statement](s S, c *canon.Coder) {
	s.body(c)
	c.Name(&s.signed().Signer)
	c.Fixed(s.signed().Signature[:])
}

// codeWithKind returns the encoding of a statement that stands alone, which starts with its kind.
func codeWithKind(s Statement) func(*canon.Coder) {
	return func(c *canon.Coder) {
		kind := s.kind()
		c.Name(&kind)
		c.Require(kind == s.kind(), "not a "+s.kind())
		codeSigned(s, c)
	}
}

// Marshal returns the canonical encoding of s.
func Marshal(s Statement) []byte { return canon.Encode(codeWithKind(s)) }

// Unmarshal decodes s, which it does not verify.
func Unmarshal(data []byte, s Statement) error { return canon.Decode(data, codeWithKind(s)) }

// ParseFact decodes a fact of any kind, which it does not verify.
func ParseFact(data []byte) (Fact, error) {
	// The encoding starts with the kind's name, after one byte that gives the name's length.
	if len(data) > 0 && len(data) > int(data[0]) {
		kind := string(data[1:][:data[0]])
		for _, empty := range factConstructors {
			if f := empty(); f.kind() == kind {
				return f, Unmarshal(data, f)
			}
		}
	}
	return nil, fmt.Errorf("%w: not a fact", canon.ErrMalformed)
}

// EpochPrefix returns the common prefix of the keys of an epoch's draw, reveals and votes. The ledger
// deletes those facts when it archives the epoch in a bundle.
func EpochPrefix(epoch uint64) string { return fmt.Sprintf("epoch/%010d/", epoch) }
