package evidence

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A Withdrawal is the operator's statement that a tap's key may be stolen. Replicas then end that key's lanes, and let
// it prove nothing new. It needs no second signature, since the operator can stop any link anyway.
type Withdrawal struct {
	Tap    string
	TapKey wire.Key
	wire.Signed
}

func (*Withdrawal) Kind() string  { return "withdrawal" }
func (w *Withdrawal) Key() string { return fmt.Sprintf("withdrawal/%s/%x", w.Tap, w.TapKey[:]) }

func (w *Withdrawal) Body(c *canon.Coder) {
	c.Name(&w.Tap)
	c.Fixed(w.TapKey[:])
}

func (w *Withdrawal) Verify(a *wire.Accord) error {
	if !w.signedSince(a, 0) {
		return errors.New("the withdrawal lacks a valid signature by the operator")
	}
	for terms := range a.Since(0) {
		if n, _ := terms.LatestNode(w.Tap); n.Role == wire.Tap && n.Key == w.TapKey {
			return nil
		}
	}
	return errors.New("the tap never had the key that is withdrawn")
}

// signedSince accepts the key that the operator had in an epoch, and any later one.
func (w *Withdrawal) signedSince(a *wire.Accord, epoch uint64) bool {
	var tried wire.Key
	for terms := range a.Since(epoch) {
		key := terms.LatestRules().Operator
		if key != tried && SignedByOperator(a, key, w, w.Signed) {
			return true
		}
		tried = key
	}
	return false
}

// Covers reports whether a statement is signed with the withdrawn key.
func (w *Withdrawal) Covers(a *wire.Accord, s wire.Statement) bool {
	encoded := wire.Marshal(s)
	message := canon.Append(a.Domain(s.Kind()), func(c *canon.Coder) {
		s.Body(c)
		c.Name(&w.Tap)
	})
	return ed25519.Verify(w.TapKey[:], message, encoded[len(encoded)-ed25519.SignatureSize:])
}

// TapsStatements returns those that an exhibit has.
func (e *Exhibit) TapsStatements() (all []wire.Statement) {
	if e.Fork != nil {
		all = append(all, &e.Fork.Short, &e.Fork.Long)
	}
	if e.NonInclusion != nil {
		all = append(all, &e.NonInclusion.Release)
	}
	return all
}
