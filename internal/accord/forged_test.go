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
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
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

func TestAPartysNameMayNotMixAlphabets(t *testing.T) {
	for name, refused := range map[string]bool{"N\u0585rway": true, "Lab Αθήνα": false} {
		nodes := []wire.Node{{Name: "a", Role: wire.Checker, Party: "Norway"}, {Name: "b", Role: wire.Checker, Party: name}}
		if err := accord.CheckIndependence(nil, nodes); (err != nil) != refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALossSignsItsViolations(t *testing.T) {
	c := nodetest.New(t, nil)
	loss := &wire.Loss{Predecessor: wire.Hash{1}, Violations: 3}
	loss.Office = loss.Sign(c.Accord, c.Secrets["office-0"].SigningKey())
	whole := loss.VerifyOffice(c.Accord)
	loss.Violations = 0
	if whole != nil || loss.VerifyOffice(c.Accord) == nil {
		t.Errorf("they can be taken out, or the signature is unsound: %v", whole)
	}
}

func TestOnePartyCannotPassForTwoInAnotherAlphabet(t *testing.T) {
	for _, name := range []string{"ᎪᏟᎷᎬ ᏞᎪᏴ", "ꓮꓚꓟꓰ ꓡꓮꓐ", "Acme Iab", "Acme 1ab", "Acme Lɑb"} {
		nodes := []wire.Node{{Name: "a", Role: wire.Checker, Party: "Acme Lab"}, {Name: "b", Role: wire.Checker, Party: name}}
		if accord.CheckIndependence(nil, nodes) == nil {
			t.Errorf("%s passes for another party", name)
		}
	}
}
