package evidence

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A Withdrawal says that a node's key may be stolen. It takes the key out of service, and puts none in its place, so it needs no second
// party. Whoever could install a key alone could install its own.
//
//   - The operator withdraws a tap's key, since it can stop any link anyway. Replicas end that key's lanes, and let it prove nothing new.
//     Gateways and vaults refuse it too.
//   - A replica's or a checker's key withdraws itself, and replicas then refuse its calls. A thief can sign that too, but only turns
//     itself from a liar into a node that is down.
type Withdrawal struct {
	Node    string
	NodeKey wire.Key
	wire.Signed
}

// WithdrawsItself reports whether a key of the role signs its own [Withdrawal].
func WithdrawsItself(role wire.Role) bool { return role == wire.Replica || role == wire.Checker }

func (*Withdrawal) Kind() string  { return "withdrawal" }
func (w *Withdrawal) Key() string { return fmt.Sprintf("withdrawal/%s/%x", w.Node, w.NodeKey[:]) }

func (w *Withdrawal) Body(c *canon.Coder) {
	c.Name(&w.Node)
	c.Fixed(w.NodeKey[:])
}

func (w *Withdrawal) Verify(a *wire.Accord) error {
	n, _ := a.Directory().Node(w.Node)
	role := wire.Tap
	if WithdrawsItself(n.Role) { // No amendment gives those names to others.
		role = n.Role
	}
	if !w.signedSince(a, 0) {
		return errors.New("the withdrawal lacks a valid signature: the operator's for a tap, and otherwise that of the key itself")
	}
	if !slices.Contains(a.KeysOf(w.Node, role), w.NodeKey) {
		return fmt.Errorf("the %s never had the key that is withdrawn", role)
	}
	return nil
}

// signedSince accepts, for a tap, the key that the operator had in an epoch, and any later one.
func (w *Withdrawal) signedSince(a *wire.Accord, epoch uint64) bool {
	if n, _ := a.Directory().Node(w.Node); WithdrawsItself(n.Role) {
		return w.Signer == w.Node && a.SignedWith(w, w.NodeKey)
	}
	return w.Signer == Operator && a.CheckSignedSince(w, epoch) == nil
}

// Withdrawals is a list as it travels to the operator's nodes, and as they save it.
type Withdrawals []Withdrawal

// Marshal returns the list's encoding, which is empty for an empty list.
func (all Withdrawals) Marshal() []byte {
	if len(all) == 0 {
		return nil
	}
	return canon.Encode(all.code)
}

// ParseWithdrawals reverses [Withdrawals.Marshal], and verifies nothing.
func ParseWithdrawals(data []byte) (all Withdrawals, err error) {
	if len(data) > 0 {
		err = canon.Decode(data, all.code)
	}
	return all, err
}

// mostWithdrawals is more than an accord can have taps. It bounds the signatures that one message can have checked.
const mostWithdrawals = 4096

func (all *Withdrawals) code(c *canon.Coder) {
	canon.ListUpTo(c, mostWithdrawals, (*[]Withdrawal)(all), wire.CodeSigned)
}

// Covers reports whether a statement is signed with the withdrawn key.
func (w *Withdrawal) Covers(a *wire.Accord, s wire.Statement) bool {
	return a.SignedWith(s, w.NodeKey)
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
