package accord

import (
	"bytes"
	"errors"

	"github.com/tapseal/tapseal/core/wire"
)

// successorMark begins the nonce of an accord that follows a loss. The loss is signed for the accord's identity, so it
// cannot be part of that. The mark is, so nobody can leave the loss out unnoticed.
const successorMark = "succeeds"

// NewSuccessorNonce returns a nonce that gives a successor its own identity.
func NewSuccessorNonce() wire.Hash {
	nonce := wire.Hash(NewSecret())
	copy(nonce[:], successorMark)
	return nonce
}

// CheckHasItsLoss returns an error if an accord is a successor, and does not say of what.
func CheckHasItsLoss(a *wire.Accord) error {
	if a.Loss() == nil && bytes.HasPrefix(a.At(0).Latest().Nonce[:], []byte(successorMark)) {
		return errors.New("the accord succeeds one whose record was lost, but its table [loss] has been left out")
	}
	return nil
}
