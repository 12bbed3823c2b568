package rules_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestALiarCannotOpenAReserveWithAReplacedKey(t *testing.T) {
	w := holdingWorld(t)
	stolen := orderFor(w, 3, "tap-0") // No honest replica ever had it.
	public, key, _ := ed25519.GenerateKey(nil)
	from := enact(w, func(terms *wire.Terms) {
		terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Role == wire.Office })].Key = wire.Key(public)
	})
	w.Keys["office-0"] = key
	for w.State().LastSealed()+1 < from {
		settleNext(w)
	}
	var err error
	if checkSealWith(w, stolen) == nil {
		err = errors.New("its seal is endorsed")
	}
	knownbug.Shows(t, err, "endorsed")
}
