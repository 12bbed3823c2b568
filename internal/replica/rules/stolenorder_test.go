package rules_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// replaceOfficesKey returns the amendment's first epoch.
func replaceOfficesKey(w *rulestest.World) uint64 {
	public, key, _ := ed25519.GenerateKey(nil)
	from := enact(w, func(terms *wire.Terms) {
		terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Role == wire.Office })].Key = wire.Key(public)
	})
	w.Keys["office-0"] = key
	return from
}

func TestALiarCannotOpenAReserveWithAReplacedKey(t *testing.T) {
	w := holdingWorld(t)
	stolen := orderFor(w, 3, "tap-0") // No honest replica ever had it.
	for from := replaceOfficesKey(w); w.State().LastSealed()+1 < from; {
		settleNext(w)
	}
	wantRefusal(t, checkSealWith(w, stolen), "replaced key")
	if w.State().Wanted(wire.Marshal(stolen)) != nil {
		t.Error("a replica copies the order")
	}
}

func TestAReplacedKeysOrdersDoNotCrowdOutTheOffices(t *testing.T) {
	w := holdingWorld(t)
	stolen := []*wire.Order{orderFor(w, 3, "tap-0"), orderFor(w, 3, "tap-1")}
	replaceOfficesKey(w)
	seal, err := w.Certified(w.ProposeSeal(time.Minute, 0))
	must(t, err)
	for _, o := range stolen { // A liar passes them on just too late for the last seal that could take them.
		w.Save(o, "")
	}
	w.Save(seal, "")
	for _, genuine := range []*wire.Order{orderFor(w, 2, "tap-1"), orderFor(w, 3, "tap-0")} {
		must(t, w.Offer(genuine, "office-0", nil))
	}
	wantRefusal(t, checkSealWith(w, stolen...), "replaced key")
	wantRefusal(t, checkSealWith(w, orderFor(w, 2, "tap-1")), "leaves out the order for tap-0")
	must(t, checkSealWith(w, orderFor(w, 2, "tap-1"), orderFor(w, 3, "tap-0")))
}

func TestReplacingTheOfficesKeyLosesNoConfirmedOrder(t *testing.T) {
	w := holdingWorld(t)
	w.Skip(time.Hour) // The order comes after the seal is due, and so binds only the next.
	confirmed, afterwards := orderFor(w, 3, "tap-0"), orderFor(w, 3, "tap-1")
	must(t, w.Offer(confirmed, "office-0", nil))
	must(t, checkSealWith(w))
	replaceOfficesKey(w)
	_, err := w.State().Admit("office-0", wire.Marshal(afterwards)) // as from a call that was under way
	wantRefusal(t, err, "order with another")
	wantRefusal(t, checkSealWith(w), "leaves out the order")
	if seal := settleNext(w); len(seal.Orders) != 1 {
		t.Errorf("the seal has %d orders", len(seal.Orders))
	}
}
