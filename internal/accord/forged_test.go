package accord_test

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

func TestAKeyFileInBase64IsNotQuoted(t *testing.T) {
	for padding := range 3 {
		text := "seed = '" + strings.Repeat("5ec2e7", 11) + "'" + strings.Repeat("\n", padding)
		encoded, path := base64.StdEncoding.EncodeToString([]byte(text)), filepath.Join(t.TempDir(), "node.key")
		if err := os.WriteFile(path, []byte(encoded), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := config.LoadSecrets(path); err == nil || strings.Contains(err.Error(), encoded[16:32]) {
			t.Errorf("got %v", err)
		}
	}
}

func TestForgedTermsCostFewErrors(t *testing.T) {
	_, err := wire.NewAccord(wire.Terms{Nodes: []wire.Node{{Gateways: make([]string, 10_000)}}})
	if err == nil || len(err.Error()) > 10_000 {
		t.Errorf("the error has %d bytes", len(fmt.Sprint(err)))
	}
}
