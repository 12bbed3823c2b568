package rpc

import (
	"bytes"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/lab/allkeys"
)

// Anybody who can reach a node's port can send these bytes.
func FuzzReadAmendments(f *testing.F) {
	terms := wire.Terms{
		Name: "test", Policy: accord.DefaultPolicy(time.Second, 20, 10*time.Second), Models: []wire.Model{{Name: "nano", Profile: wire.Profile{Engine: "none", Context: 1, KnownAnswers: []wire.KnownAnswer{{MaxTokens: 1}}}}},
		Nodes: []wire.Node{
			{Name: "tap-0", Role: wire.Tap, Addr: "h:99", Public: "http://h:1", Gateways: []string{"gateway-0"}},
			{Name: "office-0", Role: wire.Office, Public: "http://h:2"},
			{Name: "gateway-0", Role: wire.Gateway, Addr: "h:3"},
			{Name: "vault-0", Role: wire.Vault, Addr: "h:4"},
		},
	}
	for _, n := range []string{"0", "1", "2"} {
		terms.Nodes = append(terms.Nodes,
			wire.Node{Name: "replica-" + n, Role: wire.Replica, Addr: "h:1" + n}, wire.Node{Name: "checker-" + n, Role: wire.Checker, Addr: "h:2" + n})
	}
	allkeys.Generate(&terms)
	a, err := wire.NewAccord(terms)
	if err != nil {
		f.Fatal(err)
	}
	var unsigned bytes.Buffer
	WriteAmendments(&unsigned, []wire.Amendment{{Number: 1, From: 2, Terms: terms}})
	f.Add(unsigned.Bytes())
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := ReadAmendments(bytes.NewReader(data), a, 1, wire.MaxAmendment); err == nil {
			t.Fatal("an amendment that nobody signed was accepted")
		}
	})
}
