package wire

import (
	"errors"
	"slices"
)

// A key is dead for one of these reasons. What it signed in its time still verifies (signers.go), but it may start nothing new.
var (
	ErrKeyWithdrawn = errors.New("this key is withdrawn, so an amendment must replace it")
	ErrKeyReplaced  = errors.New("an amendment has replaced this key")
	ErrKeyRetired   = errors.New("an amendment has retired this key's node")
)

// LiveKeys is what one node knows of which keys are dead.
type LiveKeys struct {
	Accord    *Accord         // A key is replaced as soon as this has the amendment, whatever its epoch.
	Progress  *Progress       // While this is nil, every retirement counts as complete.
	Withdrawn func(Node) bool // It may be nil.
}

// Check returns an error if a node's key is dead. It decides on every call, lease and new statement. It does not show that the
// key is the node's: a handshake or a signature does that.
func (k LiveKeys) Check(n Node) error {
	retirement, retires := k.Accord.Retirement(n.Name)
	switch listed, _ := k.Accord.Directory().Node(n.Name); {
	case k.Withdrawn != nil && k.Withdrawn(n):
		return ErrKeyWithdrawn
	case n.Key != listed.Key && slices.Index(k.Accord.KeysOf(n.Name, n.Role), n.Key) > 0:
		return ErrKeyReplaced
	case retires && (k.Progress == nil || !retirement.Admitted(*k.Progress)):
		return ErrKeyRetired
	}
	return nil
}
