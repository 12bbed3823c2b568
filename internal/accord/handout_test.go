package accord_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestARotationHandsOutNoSigningKeyThatWasReplaced(t *testing.T) {
	c, dir := nodetest.New(t, nil), t.TempDir()
	nodes := []string{"gateway-0", "vault-0"}
	for _, name := range append(nodes, accord.OperatorName) {
		if err := accord.SaveSecrets(c.Secrets[name], filepath.Join(dir, name+".key")); err != nil {
			t.Fatal(err)
		}
	}
	first := c.Accord
	amended := c.Amend(func(t *wire.Terms) {
		for i := range t.Nodes {
			if t.Nodes[i].Name == "gateway-0" {
				t.Nodes[i].Key = config.Secrets{Signing: accord.NewSecret()}.Public()
			}
		}
	})
	err := accord.ChangeRetentionKeys(dir, amended, nodes, accord.AddRetentionKey)
	operator, _ := config.LoadSecrets(filepath.Join(dir, "operator.key"))
	if err == nil || !strings.Contains(err.Error(), "now lists for gateway-0") || operator.NextRetention != (wire.Key{}) {
		t.Errorf("with a replaced key in the folder: %v", err)
	}
	if err := accord.ChangeRetentionKeys(dir, first, nodes, accord.AddRetentionKey); err != nil {
		t.Error(err)
	}
}
