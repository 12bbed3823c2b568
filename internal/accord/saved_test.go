package accord_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/saved"
)

// independentTerms returns valid terms in which each node is run by a party of its own name.
func independentTerms() wire.Terms {
	key := accord.NewSecret
	terms := wire.Terms{Name: "Traité", Operator: key(), OpeningKey: key(), DrawKey: key(), CheckersDrawKey: key(),
		Policy: accord.DefaultPolicy(time.Hour, 3000, time.Minute), Models: []wire.Model{nodetest.Model("nano")}}
	for i, name := range strings.Fields("tap-0 gateway-0 vault-0 office-0 checker-0 checker-1 checker-2 " +
		"replica-0 replica-1 replica-2 replica-3") {
		role, _, _ := strings.Cut(name, "-")
		terms.Nodes = append(terms.Nodes,
			wire.Node{Name: name, Role: wire.Role(role), Key: key(), Addr: fmt.Sprint("127.0.0.1:", 7000+i), Party: name})
	}
	terms.Nodes[0].Public, terms.Nodes[0].Gateways = "https://[::1]:443", []string{"gateway-0"}
	return terms
}

func fileOf(t *testing.T, terms wire.Terms) (*wire.Accord, string) {
	a, err := wire.NewAccord(terms)
	if err != nil {
		t.Fatal(err)
	}
	text, _ := accord.Encode(a)
	return a, string(text)
}

func wantError(t *testing.T, input any, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%q gives %v, want %q", input, err, want)
	}
}

func TestFilesReadAlikeHoweverTheyWereSaved(t *testing.T) {
	a, text := fileOf(t, independentTerms())
	saved.Each(t, strings.ReplaceAll(text, "'1h0m0s'", "'1 hour'"), func(t *testing.T, path string) {
		if read, err := config.LoadAccord(path); err != nil || read.ID() != a.ID() {
			t.Errorf("the accord differs: %v", err)
		}
		_, err := accord.LoadTerms(path)
		wantError(t, path, err, "")
	})
	key := accord.NewSecret()
	saved.Each(t, fmt.Sprintf("version =\u00a0'3'\nsigning = '%x'\n", key[:]), func(t *testing.T, path string) {
		if read, err := config.LoadSecrets(path); err != nil || read.Signing != key {
			t.Errorf("the key differs: %v", err)
		}
	})
	saved.Each(t, "\nsk-1 \nfor the engine\n", func(t *testing.T, path string) {
		if read, err := engine.ReadKey(path); err != nil || read != "sk-1" {
			t.Errorf("the API key is %q, %v", read, err)
		}
	})
}

func TestAMistakeInTermsNamesItsLineKeyAndCause(t *testing.T) {
	_, text := fileOf(t, independentTerms())
	for line, want := range map[string]string{
		"samples = 3,000": "samples: write a time", "samples = 0,2": "samples: write", "samples = 20%": "samples: write",
		"samples = 03000": "samples: write", "gap_budget = 60": "gap_budget: ", "gap_budget = '60'": "gap_budget: ",
		"epoch = 1h": "epoch: write", "epoch = “1h”": "epoch: put text in straight quotes",
		"epoch =\u00a0'1h'": "epoch: take out the no-break space", "party = 'Gen\xe8ve'": "save it as UTF-8",
	} {
		at := regexp.MustCompile(`(?m)^` + strings.Fields(line)[0] + ` =.*`).FindStringIndex(text)
		_, err := accord.LoadTerms(saved.File(t, text[:at[0]]+line+text[at[1]:]))
		wantError(t, line, err, want)
		wantError(t, line, err, fmt.Sprintf("saved:%d: ", 1+strings.Count(text[:at[0]], "\n")))
	}
	_, err := config.LoadAccord(saved.File(t, strings.Replace(text, "gap_budget", "#", 1)))
	wantError(t, "no gap_budget", err, "policy.gap_budget is missing")
	_, err = accord.LoadTerms(saved.File(t, strings.Replace(text, "restart_budget", "#", 1)))
	wantError(t, "no restart_budget", err, "lacks policy.restart_budget")
	_, err = config.LoadSecrets(saved.File(t, "\r\n"))
	wantError(t, "nothing", err, "is empty")
	_, err = accord.LoadTerms(saved.File(t, "v\x00e\x00"))
	wantError(t, "no mark", err, "UTF-16")
}

func TestPolicySettingsAsPeopleTypeThem(t *testing.T) {
	var got, want wire.Policy
	want.Samples, want.Compute.Budget, want.Compute.ServedCap = 3000, 0.2, 1
	want.ReceiptWindow.Duration, want.Epoch.Duration = 720*time.Hour, time.Minute
	for _, setting := range []string{
		"samples=03000", "compute.budget=20%", "compute.served_cap=100%", "receipt_window=30d", "epoch = '1m'",
	} {
		wantError(t, setting, accord.SetPolicy(&got, setting), "")
	}
	if got != want {
		t.Errorf("got %+v", got)
	}
	for _, setting := range []string{"samples=3.000", "samples=100%", "gap_budget=60", "000"} {
		wantError(t, setting, accord.SetPolicy(&got, setting), setting)
	}
}

func TestAPartyMayHaveAnyNameThatIsOnlyText(t *testing.T) {
	for name, want := range map[string]string{
		"Genève": "", "People’s": "", "Лаборатория": "", "实验室 #1": "",
		"آزمایشگاه\u200cها": "", "<b>'\"": "",
		"A\x1b[2J": "no control", "A\nB": "no control", "A\u009b": "no control", "A\u202eB": "direction",
		"A\u2067": "direction", "A\u2028": "no control", "Gen\xe8ve": "UTF-8",
	} {
		terms := independentTerms()
		terms.Nodes[4].Party = name
		_, err := wire.NewAccord(terms)
		wantError(t, name, err, want)
		var decoded wire.Terms
		if err := canon.Decode(canon.Append(nil, terms.Code), decoded.Code); (err == nil) != (want == "") {
			t.Errorf("decoding %q gives %v", name, err)
		} else if err == nil {
			a, text := fileOf(t, decoded)
			read, err := config.LoadAccord(saved.File(t, text))
			if err != nil || read.ID() != a.ID() || read.Own().Nodes[4].Party != name {
				t.Errorf("%q was changed: %v", name, err)
			}
		}
	}
}

// runBy returns independent nodes, but with the parties of some replaced. It takes a node's name and then its party.
func runBy(changes ...string) []wire.Node {
	nodes := independentTerms().Nodes
	for change := range slices.Chunk(changes, 2) {
		nodes[slices.IndexFunc(nodes, func(n wire.Node) bool { return n.Name == change[0] })].Party = change[1]
	}
	return nodes
}

func TestNoPartyMayDecideAlone(t *testing.T) {
	for changes, want := range map[[4]string]string{
		{"checker-0", "Lab 1", "checker-1", "Lab 2"}:               "",
		{"checker-0", "A", "replica-0", "A"}:                       "",
		{"gateway-0", "A", "replica-0", "A"}:                       "",
		{"checker-0", "Genève A", "checker-2", " GENE\u0300VE  a"}: "two checkers",
		{"checker-0", "People’s", "checker-1", "Ｐeo\u200bple's"}:   "two checkers",
		{"replica-0", "Straße", "replica-3", "STRASSE"}:            "two replicas",
		{"checker-0", "Acme", "checker-1", "\u0391\u0441me"}:       "two checkers",
		{"checker-0", "Центр А", "checker-1", "Центр A"}:           "two checkers",
		{"checker-0", "Центр Б", "checker-1", "Центр В"}:           "",
		{"checker-1", "A", "vault-0", "A"}:                         "check itself",
		{"checker-1", "A", "office-0", "A"}:                        "and the office",
		{"tap-0", "", "replica-0", " "}:                            "not every replica has a party",
	} {
		wantError(t, changes, accord.CheckIndependence(nil, runBy(changes[:]...)), want)
		wantError(t, changes, accord.CheckIndependence(runBy(), runBy(changes[:]...)), want)
	}
	flawed := runBy("checker-0", "A", "checker-1", "A", "replica-0", "")
	wantError(t, "no worse", accord.CheckIndependence(flawed, flawed), "")
	worse := runBy("checker-0", "A", "checker-1", "A", "checker-2", "A")
	wantError(t, "worse", accord.CheckIndependence(flawed, worse), "give checker-2 to another")
}

func TestAnAddressThatWasMistypedInTermsIsRefused(t *testing.T) {
	for address, want := range map[string]string{"a.example:1": "", "127.0.101:1": "not an IP", "a:70000": "the port"} {
		nodes := runBy()
		nodes[1].Addr = address
		wantError(t, address, accord.CheckAddresses(runBy(), nodes), want)
		wantError(t, address, accord.CheckAddresses(nodes, nodes), "")
	}
}
