package wire

import (
	"slices"
	"testing"
)

// Trying the latest key once for each amendment made the cost of reading the ledger grow with the square of its age.
func TestEachOfANodesKeysIsTriedOnceAndTheLatestFirst(t *testing.T) {
	var a *Accord
	for version := range 30 { // the key changes at every tenth amendment
		a = &Accord{previous: a}
		a.byName = map[string]Node{"replica-0": {Role: Replica, Key: Key{byte(version / 10)}}}
		if version > 0 {
			a.amendment = &Amendment{From: uint64(version)}
		}
	}
	for epoch, want := range map[uint64][]Key{5: {{2}, {1}, {0}}, 15: {{2}, {1}}, 40: {{2}}} {
		if got := a.keysSince("replica-0", epoch, []Role{Replica}); !slices.Equal(got, want) {
			t.Errorf("from epoch %d, the keys are %x, want %x", epoch, got, want)
		}
	}
	if got := a.keysSince("replica-0", 5, []Role{Vault}); len(got) > 0 {
		t.Errorf("a replica has the keys %x as a vault", got)
	}
}
