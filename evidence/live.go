package evidence

import (
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

// CheckSigner returns an error if a statement is signed with a dead key, and so must not be taken as new. It does not verify the
// statement, and costs nothing while the signer has no dead key.
func CheckSigner(keys wire.LiveKeys, st wire.Statement) error {
	signer := wire.SignerOf(st)
	for _, role := range wire.SigningOf(st.Kind()).By {
		for _, key := range keys.Accord.KeysOf(signer, role) {
			if dead := keys.Check(wire.Node{Name: signer, Role: role, Key: key}); dead != nil && keys.Accord.SignedWith(st, key) {
				return dead
			}
		}
	}
	return nil
}

// SignedWithOneKey reports whether one node, in the given role, signed both statements with the same key.
func SignedWithOneKey(a *wire.Accord, s, t wire.Statement, role wire.Role) bool {
	both := func(key wire.Key) bool { return a.SignedWith(s, key) && a.SignedWith(t, key) }
	return wire.SignerOf(s) == wire.SignerOf(t) && slices.ContainsFunc(a.KeysOf(wire.SignerOf(s), role), both)
}
