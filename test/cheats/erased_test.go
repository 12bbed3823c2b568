package cheats

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/proto/vaultpb"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestAnErasureOutlastsNewDisksAndABackup(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := withFailedSamples(t)
		vaults, restore, caller := c.Names("vault"), c.Backup("vault-0"), c.As("vault-0")
		for _, vault := range vaults {
			_, err := vaultpb.NewVaultClient(caller.RPC.Dial(vault)).Erase(t.Context(), &vaultpb.EraseRequest{Epoch: 1})
			if err != nil {
				t.Fatal(err)
			}
		}
		for _, vault := range vaults[1:] {
			c.Wipe(vault)
			c.Restart(vault)
			c.WaitReady(vault)
		}
		restore()
		c.Restart("vault-0")
		time.Sleep(6 * time.Second)
		for _, vault := range vaults {
			for name, file := range c.Files(vault) {
				if k, _, err := drawn.Decrypt(c.Secrets(vault), file); err == nil && k.Epoch == 1 && !k.Erased {
					t.Errorf("%s has the text of %s", vault, name)
				}
			}
		}
	})
}
