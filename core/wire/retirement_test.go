package wire_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestARetiredVaultOutstaysItsAnswersHoweverEpochsChange(t *testing.T) {
	for _, lengths := range [][]time.Duration{{time.Minute}, {2 * time.Second}, {time.Hour, time.Second}, {20 * time.Second, 3 * time.Second, 7 * time.Second}} {
		c := nodetest.New(t, nodetest.Counts{wire.Vault: 10}, func(t *wire.Terms) {
			t.Policy.Epoch.Duration, t.Policy.MaxAge.Duration = time.Minute, 2*time.Hour
		})
		a := c.Amend(func(t *wire.Terms) {
			t.Nodes = slices.DeleteFunc(t.Nodes, func(n wire.Node) bool { return n.Name == "vault-0" })
		})
		for _, length := range lengths {
			a = c.Amend(func(t *wire.Terms) { t.Policy.Epoch.Duration = length })
		}
		r, _ := a.Retirement("vault-0")
		var stay time.Duration
		for epoch := r.From; !r.Done(wire.Progress{Settled: epoch - 1}); epoch++ {
			stay += a.At(epoch).Policy.Epoch.Duration
		}
		if longest := a.Policy.MaxAge.Duration + wire.CancelTime + a.Policy.Silence.Duration; stay < longest {
			t.Errorf("with epochs of %v it stays for %v, and an answer may last %v", lengths, stay, longest)
		}
	}
}
