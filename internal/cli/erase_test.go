package cli

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/bubble"
)

func TestErasureAsksARetiringVaultToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=1s", "--samples=2", "--policy=hold=100")
		c.WaitSealed(c.Amend(c.Add("vault-3"), c.Retire("vault-2")))
		c.Kill("vault-2")
		err := eraseCmd{Epoch: 1}.erase(t.Context(), c.As("vault-0"))
		if err == nil || !strings.HasPrefix(err.Error(), "vault-2 may still have a copy") {
			t.Errorf("it says: %v", err)
		}
	})
}
