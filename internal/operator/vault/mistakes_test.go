package vault_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// A new accord numbers its lanes from 1 again, so old and new shards would bear the same names.
func TestAVaultRefusesTheFolderOfAnotherAccord(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		old := vaulttest.StartOnFiles(t, 1)
		filler(t, old.Link(old.Client(), 1), 1)
		old.Stop(0)
		other := nodetest.New(t, nil)
		other.RealFolders = true
		self := other.Self("vault-0")
		if err := os.CopyFS(self.Dir, os.DirFS(filepath.Dir(old.Folder(0)))); err != nil {
			t.Fatal(err)
		}
		if _, err := vault.Open(self, 0); err == nil || !strings.Contains(err.Error(), "another accord") {
			t.Errorf("opening it gives %v", err)
		}
	})
}

// complaints counts the log's lines about the retention key.
type complaints struct{ atomic.Int32 }

func (c *complaints) Write(order []byte) (int, error) {
	if strings.Contains(string(order), "retention key") {
		c.Add(1)
	}
	return len(order), nil
}

// Vaults store shards without decrypting them, so without this check a wrong key would show only at the first draw.
func TestAGatewayWithAnotherRetentionKeyRefusesRequests(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 3)
		secrets, log := ring.Secrets["gateway-0"], new(complaints)
		secrets.Retention[0]++
		self, err := node.NewOn(ring.Machine("gateway-0"), ring.Accord, "gateway-0", secrets, t.TempDir(), slog.New(slog.NewTextHandler(log, nil)))
		if err != nil {
			t.Fatal(err)
		}
		defer self.Close()
		client, err := retention.NewClient(t.Context(), self)
		if err != nil {
			t.Fatal(err)
		}
		nodetest.Eventually(t, "the vaults to greet", func() bool { return log.Load() == 3 || client.Err() == nil })
		if client.Err() == nil {
			t.Error("it would serve what no vault can open")
		}
	})
}

// The earlier format has no placement. Read as this one it would look like damage, and be pruned as empty.
func TestAVaultRefusesShardsOfTheEarlierFormat(t *testing.T) {
	t.Parallel()
	self := nodetest.New(t, nil).Self("vault-0")
	folder := vault.Folder(self.Dir)
	if err := errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, "000000000000.shards"), []byte{0xA1}, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := vault.Open(self, 0); err == nil || !strings.Contains(err.Error(), "format 1") {
		t.Errorf("opening it gives %v", err)
	}
}
