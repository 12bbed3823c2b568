package deploy

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// An amendable is a cluster whose nodes keep the first accord.toml, so that they can learn of amendments only from
// the ledger. The parties propose and sign amendments in desk, a folder with a copy of the accord and the keys.
type amendable struct {
	*harness.Cluster
	t    *testing.T
	desk site.Dir
}

func startAmendable(t *testing.T, flags ...string) *amendable {
	c := &amendable{Cluster: harness.Start(t, flags...), t: t, desk: site.Dir(t.TempDir())}
	copyFile(site.Dir(c.Dir).Accord(), c.desk.Accord())
	check(os.CopyFS(c.keys(), os.DirFS(filepath.Join(c.Dir, "keys"))))
	return c
}

func (c *amendable) keys() string { return filepath.Join(string(c.desk), "keys") }

// accord runs a subcommand of "tapseal accord" in the parties' folder.
func (c *amendable) accord(args ...string) harness.Result {
	return harness.Run(c.t, slices.Concat([]string{"accord"}, args, []string{"--dir", string(c.desk)})...)
}

// editTerms applies edit to the current terms, and returns a file that holds the result, and the result itself.
func (c *amendable) editTerms(edit func(*wire.Terms)) (string, *wire.Terms) {
	path := filepath.Join(c.t.TempDir(), "terms.toml")
	harness.Must(c.t, "accord", "terms", "--dir", string(c.desk), "--out", path)
	terms := must(accord.LoadTerms(path))
	edit(&terms)
	return write(path, string(must(toml.Marshal(terms)))), &terms
}

// amend has the operator propose an amendment and the office enact it, and returns the first epoch under the new
// terms. If that epoch is sealed too soon for the amendment, amend tries again with a later one.
func (c *amendable) amend(edit func(*wire.Terms), enactFlags ...string) (from int) {
	c.t.Helper()
	file, _ := c.editTerms(edit)
	proposal, slack := filepath.Join(c.t.TempDir(), "proposal"), 0
	harness.Eventually(c.t, "the amendment to come in time", func() bool {
		slack++
		from = int(evidence.EarliestEpoch(uint64(len(c.Epochs())))) + slack
		result := c.accord("propose", file, fmt.Sprint("--from=", from), "--out", proposal)
		if result.Exit == 0 {
			result = c.accord(append([]string{"enact", proposal, "--sign"}, enactFlags...)...)
		}
		if result.Exit != 0 && !strings.Contains(result.Stderr, "these terms can") {
			c.t.Fatalf("%+v", result)
		}
		return result.Exit == 0
	})
	return from
}

// newKey makes a key for a node, in a folder of its own, and returns its file and public half.
func (c *amendable) newKey(name string, flags ...string) (string, accord.Public) {
	dir := c.t.TempDir()
	harness.Must(c.t, append([]string{"keys", "new", "--dir", dir, name}, flags...)...)
	var public accord.Public
	check(toml.Unmarshal(must(os.ReadFile(filepath.Join(dir, name+".pub"))), &public))
	return filepath.Join(dir, name+".key"), public
}

func nodeNamed(t *wire.Terms, name string) *wire.Node {
	return &t.Nodes[slices.IndexFunc(t.Nodes, func(n wire.Node) bool { return n.Name == name })]
}

// elsewhere returns the same port at another loopback address.
func elsewhere(addr string) string {
	_, port, _ := net.SplitHostPort(strings.TrimPrefix(addr, "http://"))
	return "127.0.0.9:" + port
}

// wantBundlesVerify checks every epoch up to last under both the first and the amended accord.
func (c *amendable) wantBundlesVerify(last int) {
	bundle := filepath.Join(c.t.TempDir(), "bundle")
	for epoch := 1; epoch <= last; epoch++ {
		c.Must("export", fmt.Sprint("--epoch=", epoch), "--out", bundle)
		harness.Must(c.t, "verify", "--accord", site.Dir(c.Dir).Accord(), bundle)
		harness.Must(c.t, "verify", "--accord", c.desk.Accord(), bundle)
	}
}

// askFor returns a request for the named model.
func askFor(name string) string {
	return strings.Replace(harness.Request("Hello", 20, false), "nano", name, 1)
}

// An amendment can change the models without a false mismatch (P7). The new model must not be served before its
// first epoch, and the old one cannot be retired while its exchanges may still be running.
func TestAModelIsDeclaredAndAnotherRetired(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := startAmendable(t, "--models=nano", "--policy=max_age=3s")
	c.Chat(10)
	if answer := harness.Post(c.Links[0], askFor("small")); answer.Status != 404 {
		t.Fatalf("an undeclared model got status %d", answer.Status)
	}
	swap := func(t *wire.Terms) { t.Models = []wire.Model{model.Named("small").Declaration()} }
	file, _ := c.editTerms(swap)
	hasty := c.accord("propose", file, fmt.Sprint("--from=", len(c.Epochs())+3), "--out", file+".proposal")
	if hasty.Exit != 2 || !strings.Contains(hasty.Stderr, "at the earliest") {
		t.Errorf("retiring a model under running exchanges gave %+v", hasty)
	}

	from := c.amend(swap)
	harness.Eventually(t, "nano to be refused", func() bool { return harness.Post(c.Links[0], askFor("nano")).Status == 404 })
	first := harness.WaitAnswer(t, c.Links[0], askFor("small"))
	last := c.WantClean().Epoch
	if got := harness.Lines[struct{ Epoch int }](t, c.Must("receipt", "verify", "--json", c.History(first))); got[0].Epoch < from {
		t.Errorf("the model was served in epoch %d, and is declared from %d", got[0].Epoch, from)
	}
	c.wantBundlesVerify(last)
}

// The first accord declares another profile than the operator serves. Nothing of that is released, so there is nothing
// for a later amendment to excuse. Package checker tests that an amendment would not excuse it either.
func TestAProfileIsNotServedBeforeItIsDeclared(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		other, file := model.Named("nano").Declaration(), filepath.Join(t.TempDir(), "nano.toml")
		other.Flags = "--other"
		err := accord.SaveModel(file, other)
		if err != nil {
			t.Fatal(err)
		}
		c := bubble.Start(t, "--models="+file, "--policy=max_age=2s")
		for range 20 {
			if answer := c.Post("tap-0", askFor("nano")); answer.Status != 503 {
				t.Fatalf("an answer from an undeclared profile got status %d", answer.Status)
			}
		}
		from := c.Amend(func(t *wire.Terms) { t.Models[0] = model.Named("nano").Declaration() })
		c.WaitAnswer("tap-0", askFor("nano"))
		sum := c.Settle()
		for _, e := range c.WaitClosed(sum.Epoch)[:from-1] {
			if e.Totals.Exchanges > 0 {
				t.Errorf("before the declaration: %+v", e)
			}
		}
		if sum.Match == 0 || sum.Match != sum.Challenges {
			t.Errorf("in all: %+v", sum)
		}
	})
}

// One amendment adds a tap, and moves a replica and a vault to new hosts with empty disks. No request may fail,
// and every receipt must be sealed (P1).
func TestALinkIsAddedAndAHostReplacedUnderLoad(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--replicas=3", "--pace=200")
		tr := startTraffic(t, direct(poster(c), "tap-0"))
		moved := map[string]*node.Self{"replica-2": c.Self("replica-2"), "vault-4": c.Self("vault-4")}
		c.Amend(c.Add("tap-1"), c.Move("replica-2", "vault-4"), func(t *wire.Terms) {
			bubble.Entry(t, "tap-1").Gateways = []string{"gateway-1", "gateway-0"}
		})
		for _, name := range []string{"replica-2", "vault-4"} {
			bubble.Eventually(t, name+" to leave its old host", func() bool { return c.Self(name) != moved[name] })
			if log := c.Log("test"); strings.Contains(log, "restart "+name+" with the amended accord") {
				t.Errorf("%s did not leave by itself:\n%s", name, log)
			}
			c.Wipe(name)
			c.Restart(name)
			c.WaitReady(name)
		}
		added := c.WaitAnswer("tap-1", askFor("nano"))

		// Service now depends on the replica at its new host.
		c.Kill("replica-0")
		tr.flow(t)
		answers := append(tr.wantAllWhole(t), added.Answer)
		c.WantClean()
		wantSealed(c, answers)

		// Nodes with the first accord.toml find the moved replica after a restart too.
		c.Restart("replica-0", "replica-1", "tap-0")
		c.WaitAnswer("tap-0", askFor("nano"))
	})
}

// One amendment replaces a key of every role, the draw key and the opening key. The audit must stay clean (P7),
// old bundles must still verify, and a retired key must be good for nothing.
func TestEveryKindOfKeyIsReplaced(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	t.Run("the replica first", func(t *testing.T) { replaceEveryKindOfKey(t, true) })
	t.Run("all together", func(t *testing.T) { replaceEveryKindOfKey(t, false) })
}

func replaceEveryKindOfKey(t *testing.T, replicaFirst bool) {
	t.Parallel()
	c := startAmendable(t)
	answers := c.Chat(20)

	// The checkers take up a new opening key before the accord asks for it.
	names := []string{"tap-0", "gateway-0", "vault-0", "replica-0", "office-0", "checker-0", "checker-1", "checker-2"}
	files, publics := map[string]string{}, map[string]accord.Public{}
	for _, name := range names {
		files[name], publics[name] = c.newKey(name, "--replacing", c.keys())
	}
	shared, checkers := t.TempDir(), names[5:]
	opening := []string{"keys", "opening", "--dir", shared}
	for _, name := range checkers {
		opening = append(opening, strings.TrimSuffix(files[name], "key")+"pub")
	}
	harness.Must(t, opening...)
	for _, name := range checkers {
		harness.Must(t, "keys", "accept", "--key", files[name], filepath.Join(shared, "opening.age"))
	}
	copyFile(files["checker-2"], c.desk.Key("checker-2")) // No running checker can show that it holds the new opening key.
	var openingKey accord.Public
	check(toml.Unmarshal(must(os.ReadFile(filepath.Join(shared, "opening.pub"))), &openingKey))

	from := c.amend(func(t *wire.Terms) {
		for name, public := range publics {
			nodeNamed(t, name).Key = public.Key
		}
		t.DrawKey, t.OpeningKey, t.CheckersDrawKey = publics["office-0"].Draw, openingKey.Key, openingKey.Draw
	}, "--force") // since it stops the seals
	first := filepath.Join(t.TempDir(), "first.toml")
	copyFile(site.Dir(c.Dir).Accord(), first)
	if replicaFirst { // The other old processes are left alone until their keys are no longer good for the open epoch.
		copyFile(files["replica-0"], site.Dir(c.Dir).Key("replica-0"))
		copyFile(c.desk.Accord(), site.Dir(c.Dir).Accord())
		c.Restart("replica-0")
		harness.Eventually(t, "the seal to wait", func() bool {
			return strings.Contains(string(must(os.ReadFile(c.Node("replica-1").Log))), "until an office or a checker answers")
		})
		copyFile(files["checker-2"], site.Dir(c.Dir).Key("checker-2")) // as enact has said
		c.Restart("checker-2")
		harness.Eventually(t, "the new keys' epoch", func() bool { return len(c.Epochs("--as=replica-1")) > from })
	} else { // With no office and no checker, three replicas may not seal.
		harness.Eventually(t, "the seal to wait", func() bool {
			return strings.Contains(string(must(os.ReadFile(c.Node("replica-1").Log))), "the seal waits to hear from")
		})
	}
	if result := c.Run("epochs", "--as=checker-0"); result.Exit != 2 {
		t.Errorf("a retired key is still answered: %+v", result)
	}
	for _, name := range names {
		copyFile(files[name], site.Dir(c.Dir).Key(name))
	}
	for i, name := range checkers {
		file := site.Dir(c.Dir).Key(fmt.Sprint("replayer-", i))
		check(os.Remove(file))
		harness.Must(t, "keys", "replayer", "--key", files[name], "--out", file)
	}
	c.Must("accord", "fetch")
	c.Restart(append(names, "replayer-0", "replayer-1", "replayer-2")...)

	c.WaitClosed(from)
	c.WaitReady("tap-0")
	answers = append(answers, c.Chat(20)...)
	last := c.WantClean().Epoch
	c.WantSealed(answers...)

	// Whoever holds the tap's old key can no longer forge a receipt to accuse the operator with.
	a, dir := must(config.LoadAccord(c.desk.Accord())), site.Dir(c.Dir)
	office := must(node.New(a, "office-0", must(config.LoadSecrets(dir.Key("office-0"))), "", slog.New(slog.DiscardHandler)))
	defer office.Close()
	forged := wire.Release{Lane: wire.LaneID{Tap: "tap-0", Number: 2}, Pieces: 1}
	wire.Sign(a, &forged, "tap-0", must(config.LoadSecrets(c.desk.Key("tap-0"))).SigningKey())
	if _, err := ledger.New(office).Complain(t.Context(), forged); !errors.Is(err, quorum.ErrRejected) {
		t.Errorf("a complaint under a retired key gave %v", err)
	}

	copyFile(first, c.desk.Accord())
	c.wantBundlesVerify(last)
}

// Neither party can change the accord alone or for the past. The test tries each wrong way to amend it, and then
// checks that the ledger holds no amendment.
func TestAnAmendmentNeedsBothPartiesAndAFutureEpoch(t *testing.T) {
	t.Parallel()
	c := startAmendable(t)
	c.WaitClosed(1)
	file, _ := c.editTerms(func(t *wire.Terms) { t.Policy.Samples = 2 })
	proposal, desk := filepath.Join(t.TempDir(), "proposal"), string(c.desk)
	wantFailure(t, 2, "at the earliest", "accord", "propose", file, "--from=2", "--out", proposal, "--dir", desk)
	for want, edit := range map[string]func(*wire.Terms){
		"changes nothing":        func(*wire.Terms) {},
		"may not lower max_body": func(t *wire.Terms) { t.Policy.MaxBody-- },
		"every link would stop": func(t *wire.Terms) {
			for i := range 18 { // two after each vault
				at := slices.IndexFunc(t.Nodes, func(n wire.Node) bool { return n.Name == fmt.Sprint("vault-", i/2) })
				key := config.Secrets{Signing: wire.Key{byte(i + 1)}}.Public()
				t.Nodes = slices.Insert(t.Nodes, at+1, wire.Node{Name: fmt.Sprint("vault-", 20+i), Role: wire.Vault, Party: t.Nodes[at].Party, Key: key, Addr: fmt.Sprint("127.0.0.1:", i+1)})
			}
		},
	} {
		hopeless, _ := c.editTerms(edit)
		wantFailure(t, 2, want, "accord", "propose", hopeless, "--from=1000", "--out", proposal, "--dir", desk)
	}
	harness.Must(t, "accord", "propose", file, "--from=1000", "--out", proposal, "--dir", desk)

	if shown := c.accord("enact", proposal); !strings.Contains(shown.Stdout, "the policy changes: samples 2 (was 20). Nothing stops.") {
		t.Errorf("the office is shown %+v", shown)
	}
	wantFailure(t, 2, "as [office]", "accord", "enact", proposal, "--sign", "--as=gateway-0", "--dir", desk)
	altered := must(accord.DecodeAmendment(string(must(os.ReadFile(proposal)))))
	altered.Terms.Policy.Samples = 2000
	wantFailure(t, 2, "the operator did not sign", "accord", "enact", write(proposal, accord.EncodeAmendment(altered)), "--sign", "--dir", desk)
	if fetched := c.accord("fetch"); fetched.Exit != 0 || strings.Contains(fetched.Stdout, "amended") {
		t.Errorf("after all that, fetch gives %+v", fetched)
	}
}

// The operator could declare a model that the checkers have no engine for, and then serve anything under its name.
func TestAModelThatTheCheckersLackIsNeverServed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--models=nano", "--vaults=3")
		c.Amend(func(t *wire.Terms) {
			t.Models = append(t.Models, nodetest.Model("ghost"), model.Named("small").Declaration())
		})
		c.WaitAnswer("tap-0", askFor("small"))
		if answer := c.Post("tap-0", askFor("ghost")); answer.Status != 503 || !strings.Contains(string(answer.Response), "model_not_attested") {
			t.Errorf("a model that nobody can replay got status %d: %s", answer.Status, answer.Response)
		}
		c.WaitReady("tap-0")
		c.WantClean()
	})
}
