package wire

import (
	"crypto/ed25519"
	"fmt"
	"slices"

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

// AnyEpoch is passed to CheckSigned for statements that belong to no particular epoch. It accepts any
// key that the signer has ever had, because epoch 0 comes before every amendment.
const AnyEpoch = 0

// CheckSigned verifies that a node in one of the given roles signed s. It accepts the key that the node
// had in the given epoch, and any that an amendment gave it later, because a node may work on an old
// epoch after its key has been replaced. It refuses a key that was retired before that epoch.
func (a *Accord) CheckSigned(s Statement, epoch uint64, roles ...Role) error {
	sig, message := s.signed(), a.message(s)
	for _, key := range a.keysSince(sig.Signer, epoch, roles) {
		if key.signs(message, sig.Signature) {
			return nil
		}
	}
	return fmt.Errorf("the %s lacks a valid signature by %q as %s", s.Kind(), sig.Signer, roles)
}

// SignedWithReplacedKey reports whether s is signed with a key that its signer once had, and that was retired before the given epoch.
func (a *Accord) SignedWithReplacedKey(s Statement, epoch uint64) bool {
	sig := s.signed()
	current := a.keysSince(sig.Signer, epoch, Roles)
	return slices.ContainsFunc(a.keysSince(sig.Signer, AnyEpoch, Roles), func(key Key) bool {
		return !slices.Contains(current, key) && key.signs(a.message(s), sig.Signature)
	})
}

// SignedWithEndedKey is like [Accord.SignedWithReplacedKey], but counts a key as replaced as soon as any amendment gives its node
// another, as connections do. The epoch then matters only for a node that retires.
func (a *Accord) SignedWithEndedKey(s Statement, epoch uint64) bool {
	name := s.signed().Signer
	last, _ := a.LastListed(name)
	retirement, retires := a.Retirement(name)
	return slices.ContainsFunc(a.keysSince(name, AnyEpoch, Roles), func(key Key) bool {
		return (key != last.Key || retires && retirement.From <= epoch) && a.SignedWith(s, key)
	})
}

// SignedWithOneKey reports whether one node, in the given role, signed both statements with the same key.
func (a *Accord) SignedWithOneKey(s, t Statement, role Role) bool {
	return s.signed().Signer == t.signed().Signer && slices.ContainsFunc(a.keysSince(s.signed().Signer, AnyEpoch, []Role{role}), func(key Key) bool {
		return key.signs(a.message(s), s.signed().Signature) && key.signs(a.message(t), t.signed().Signature)
	})
}

// SignedWith reports whether s is signed with the given key.
func (a *Accord) SignedWith(s Statement, key Key) bool {
	return key.signs(a.message(s), s.signed().Signature)
}

// KeysOf returns every key that a node has had in a role, newest first. The node may be retired.
func (a *Accord) KeysOf(name string, role Role) []Key {
	return a.keysSince(name, AnyEpoch, []Role{role})
}

// keysSince returns the keys that the named node has had in one of the roles, from the given epoch on.
// The latest comes first, since most statements are new. Each key is listed only once, so that the cost
// of verifying an old statement does not grow with amendments that left its signer's key alone.
func (a *Accord) keysSince(name string, epoch uint64, roles []Role) (keys []Key) {
	oldest := a.At(epoch)
	for terms := a; ; terms = terms.previous {
		n, ok := terms.LatestNode(name)
		if ok && slices.Contains(roles, n.Role) && !slices.Contains(keys, n.Key) {
			keys = append(keys, n.Key)
		}
		if terms == oldest {
			return keys
		}
	}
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
