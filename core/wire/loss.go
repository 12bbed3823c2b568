package wire

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
)

// A Loss is the statement, signed by both the office and the operator, that an accord's history is lost
// because a majority of its replicas have lost their disks.
//
// Nobody can know which epochs and lanes the lost disks held, so that accord must never publish again: it
// might give an epoch a second root. The inspection continues under a successor accord, which has the
// same terms but for the nonce, and so a new identity (see [Accord.ID]). The identity is part of
// everything that is signed, so no root, lane or receipt of the successor can contradict one of its
// predecessor.
//
// Both signatures cover both identities, so a Loss ends exactly one accord and starts exactly one
// successor.
type Loss struct {
	Predecessor Hash   `toml:"predecessor"`       // the identity of the accord that ended
	Earlier     []Hash `toml:"earlier,omitempty"` // those of the accords before that one, oldest first
	Epoch       uint64 `toml:"epoch"`             // the last epoch that the office had accepted, or 0
	Root        Hash   `toml:"root"`              // of that epoch
	// Violations counts those that the office had verified, under all the accords that have ended.
	Violations uint64    `toml:"violations,omitempty"`
	Office     Signature `toml:"office"`
	Operator   Signature `toml:"operator"`
}

// A Signature is an Ed25519 signature whose text form is hexadecimal.
type Signature [ed25519.SignatureSize]byte

func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

func (s *Signature) UnmarshalText(text []byte) error { return unhex(s[:], text) }

// message returns the bytes that both parties sign.
func (l *Loss) message(successor *Accord) []byte {
	return canon.Append(successor.Domain("loss"), func(c *canon.Coder) {
		l.Predecessor.Code(c)
		c.U64(&l.Epoch)
		l.Root.Code(c)
		for i := range l.Earlier {
			l.Earlier[i].Code(c)
		}
		if l.Violations > 0 {
			c.U64(&l.Violations)
		}
	})
}

// Sign returns a party's signature on the loss, and on the accord that is to follow it.
func (l *Loss) Sign(successor *Accord, key ed25519.PrivateKey) Signature {
	return Signature(ed25519.Sign(key, l.message(successor)))
}

// VerifyOffice checks the first of the two signatures, before the operator adds the second.
func (l *Loss) VerifyOffice(successor *Accord) error {
	signed := func(n Node) bool {
		return n.Role == Office && ed25519.Verify(n.Key[:], l.message(successor), l.Office[:])
	}
	if !slices.ContainsFunc(successor.terms.Nodes, signed) {
		return errors.New("the office has not signed this loss")
	}
	return nil
}

// WithLoss checks that both parties signed l with a as the successor, and returns a copy of a that
// carries l. The accord must have no amendments.
func (a *Accord) WithLoss(l *Loss) (*Accord, error) {
	if err := l.VerifyOffice(a); err != nil {
		return nil, err
	}
	if !ed25519.Verify(a.terms.Operator[:], l.message(a), l.Operator[:]) {
		return nil, errors.New("the operator has not signed this loss")
	}
	successor := *a
	successor.loss, successor.memo = l, new(memo)
	return &successor, nil
}

// Loss returns the loss that ended a's predecessor, or nil if it has none. The caller must not change it.
func (a *Accord) Loss() *Loss { return a.At(0).loss }

// Before returns what a knows of the accord that it succeeded: its identity, and the terms that were taken over from it.
func (a *Accord) Before(predecessor Hash) *Accord {
	before := *a.At(0)
	before.id, before.memo = predecessor, new(memo)
	return &before
}

// SignedBefore reports whether s was signed under the accord that a succeeded, with a key that a took over from it.
func (a *Accord) SignedBefore(predecessor Hash, s Statement) bool {
	before := a.Before(predecessor)
	signer, known := before.byName[s.signed().Signer]
	return known && ed25519.Verify(signer.Key[:], before.message(s), s.signed().Signature[:])
}
