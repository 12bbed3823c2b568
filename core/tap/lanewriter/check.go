package lanewriter

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"

	"filippo.io/edwards25519"

	"github.com/tapseal/tapseal/core/wire"
)

// A headChecker lets a tap verify its own heads in under half the usual time. It is not safe for concurrent use.
//
// A signature (R, S) is valid if R = [S]B - [k]A, where B is the curve's base point, A the public key, and k a hash of R, A and
// the message. Whoever knows the secret a, with A = [a]B, can compute that point as [S - ka]B, from the table for B alone.
// That shares no table, key or code with the signing, so a fault in either makes the two disagree. The usual verification then decides.
type headChecker struct {
	secret *edwards25519.Scalar
	public []byte

	// Both ways have accepted a head of this signer's under this accord, which shows that it has the same key.
	accord *wire.Accord
	signer string
}

// newHeadChecker keeps its own copy of a tap's key.
func newHeadChecker(key ed25519.PrivateKey) *headChecker {
	expanded := sha512.Sum512(key.Seed())
	secret, _ := new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32]) // fails only for another length
	return &headChecker{secret: secret, public: new(edwards25519.Point).ScalarBaseMult(secret).Bytes()}
}

// verify returns the same as [wire.Head.Verify].
func (c *headChecker) verify(a *wire.Accord, h *wire.Head) error {
	valid := h.Size > 0 && h.Signer == h.Lane.Tap && c.signs(h.SignedBytes(a), &h.Signature)
	if valid && a == c.accord && h.Signer == c.signer {
		return nil
	}
	err := h.Verify(a)
	if valid && err == nil {
		c.accord, c.signer = a, h.Signer
	}
	return err
}

// signs runs in constant time, for any signature that is well formed.
func (c *headChecker) signs(message []byte, signature *[ed25519.SignatureSize]byte) bool {
	r, hash := signature[:32], sha512.New()
	s, err := new(edwards25519.Scalar).SetCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	hash.Write(r)
	hash.Write(c.public)
	hash.Write(message)
	k, _ := new(edwards25519.Scalar).SetUniformBytes(hash.Sum(nil)) // fails only for another length
	s.Subtract(s, k.Multiply(k, c.secret))
	return bytes.Equal(new(edwards25519.Point).ScalarBaseMult(s).Bytes(), r)
}
