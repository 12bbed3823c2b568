//go:build linux

package offices

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/torchwood"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func startProcesses(t *testing.T, flags ...string) *harness.Cluster {
	t.Parallel()
	small := []string{"--offices=2", "--no-restart", "--taps=1", "--vaults=3", "--epoch=1s", "--samples=4"}
	return harness.Start(t, append(small, flags...)...)
}

func TestASecondOfficeCarriesOnAndDrawsTheSameSamples(t *testing.T) {
	archive := t.TempDir()
	c := startProcesses(t, "--node-flag=office=--archive="+archive)
	answers, lost := c.Chat(8), c.As("office-0")
	before := c.WantClean().Epoch
	c.Kill("office-0")
	c.Wipe("office-0")
	must(0, os.Remove(site.Dir(c.Dir).Key("office-0")))

	answers = append(answers, c.Chat(8)...)
	last := c.WantClean().Epoch
	c.WantSealed(answers...)
	drawn := 0
	for epoch := uint64(before + 1); epoch <= uint64(last); epoch++ {
		b := must(ledger.New(c.As("office-1")).Bundle(t.Context(), epoch))
		if own := must(evidence.NewDraw(lost.Accord(), &b.Published.Seal, lost.Secrets.Draw)); own.Office != b.Draw.Office {
			t.Errorf("the lost office would have drawn other samples of epoch %d", epoch)
		}
		drawn += len(b.Challenges)
	}
	if findings := c.Findings(); drawn == 0 || len(findings) > 0 {
		t.Errorf("the second office drew %d samples, and the findings are %+v", drawn, findings)
	}
	if status, body := harness.Get(c.Node("office-1").Console + "/api/v1/standing"); status != http.StatusOK {
		t.Errorf("the second console answers %d: %s", status, body)
	}
	c.Must("case", "list", "--as=operator") // which asks a console
	for _, line := range harness.Lines[struct{ Name, State string }](t, c.Run("status", "--json").Stdout) {
		if want := map[string]string{"office-0": "down", "office-1": "ok"}[line.Name]; want != "" && line.State != want {
			t.Errorf("status calls %s %s", line.Name, line.State)
		}
	}
	harness.Eventually(t, "the shared archive to have every epoch", func() bool {
		return len(must(filepath.Glob(filepath.Join(archive, "*", "*.bundle")))) >= last
	})
	if doubled := must(filepath.Glob(filepath.Join(archive, "*", "*.2"))); len(doubled) > 0 {
		t.Errorf("one office took the other's files for unsound: %v", doubled)
	}
}

func TestTheSurvivorReplacesAnOfficeThatIsGoneForGood(t *testing.T) {
	longtest.Only(t)
	c := startProcesses(t)
	dir, scratch := site.Dir(c.Dir), t.TempDir()
	propose := func(change func(*wire.Terms)) string {
		terms, proposal := filepath.Join(t.TempDir(), "terms.toml"), filepath.Join(scratch, "proposal")
		c.Must("accord", "terms", "--out", terms)
		edited := must(accord.LoadTerms(terms))
		change(&edited)
		must(0, accord.Save(terms+".new", edited))
		c.Must("accord", "propose", terms+".new", "--in=8s", "--out", proposal)
		return proposal
	}
	retire := func(t *wire.Terms, name string) {
		t.Nodes = slices.DeleteFunc(t.Nodes, func(n wire.Node) bool { return n.Name == name })
	}
	answers := c.Chat(8)
	c.Kill("office-0")
	must(0, os.Remove(dir.Key("office-0")))

	harness.Must(t, "keys", "new", "--dir", filepath.Join(c.Dir, "keys"), "office-2")
	var public accord.Public
	must(0, config.Read(filepath.Join(c.Dir, "keys", "office-2.pub"), &public))
	console := fmt.Sprint("http://127.0.0.1:", must(cluster.FreePorts(1))[0])
	c.Must("accord", "enact", "--sign", "--force", propose(func(t *wire.Terms) {
		retire(t, "office-0")
		t.Nodes = append(t.Nodes, wire.Node{Name: "office-2", Role: wire.Office, Key: public.Key, Public: console})
	}))
	added := must(cluster.StartProcess([]string{
		harness.Binary(t), "node", "--key", dir.Key("office-2"), "--accord", dir.Accord(), "--data", dir.Data("office-2"),
	}, cluster.LogFile(dir, "office-2")))
	defer added.Stop()

	// The new office now retires the other, which is running.
	proposal := propose(func(t *wire.Terms) { retire(t, "office-1") })
	if own := c.Run("accord", "enact", "--sign", "--as=office-1", proposal); !strings.Contains(own.Stderr, "itself") {
		t.Fatalf("an office retired itself: %+v", own)
	}
	if kept := c.Run("accord", "enact", "--sign", proposal); !strings.Contains(kept.Stderr, "keep the draw key") {
		t.Fatalf("an office retired with the draw key: %+v", kept)
	}
	c.Must("accord", "enact", "--sign", "--force", proposal)
	pid := c.Node("office-1").PID
	harness.Eventually(t, "the retired office to exit", func() bool { return !harness.Running(pid) })
	answers = append(answers, c.Chat(8)...)
	c.WantClean()
	id := must(config.LoadAccord(dir.Accord())).ID().String()
	verified := harness.Must(t, "receipt", "verify", "--json", "--console", console, "--accord", id, c.History(answers...))
	if n := strings.Count(verified, `"sealed"`); n != len(answers) {
		t.Errorf("the new office proves %d of %d receipts: %s", n, len(answers), verified)
	}
	added.Stop()
	c.Down()
	c.Up()
	c.Chat(2)
	c.WantClean()
}

func TestAWitnessThatTheOtherOfficeReachedFirstIsInNoConflict(t *testing.T) {
	c := startProcesses(t)
	c.WaitClosed(2)
	behind := c.As("office-1")
	behind.Dir = t.TempDir()
	log := epochlog.New(behind)
	must(0, log.Extend([]*evidence.Summary{evidence.SummaryOf(must(ledger.New(behind).Seal(t.Context(), 1)))}))
	signer := must(torchwood.NewCosignatureSigner("witness.example", ed25519.NewKeyFromSeed(make([]byte, 32))))
	for held, conflict := range map[int]bool{2: false, 1_000_000: true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, fmt.Sprint(held), http.StatusConflict)
		}))
		err := must(epochlog.NewWitness(log, signer.Verifier().String()+"@"+server.URL)).Submit(t.Context())
		server.Close()
		if err == nil || errors.Is(err, epochlog.ErrConflict) != conflict {
			t.Errorf("for a witness that holds %d epochs: %v", held, err)
		}
	}
}

func TestARosterKeepsTheBalancerOfASitesOffices(t *testing.T) {
	longtest.Only(t)
	c := startProcesses(t, "--sites=2")
	const balancer = "https://site.example:443"
	for _, flag := range []string{"--console=site-1=" + balancer, "--name=Renamed"} {
		proposal := filepath.Join(t.TempDir(), "proposal")
		c.Must("roster", "propose", flag, "--out", proposal)
		c.Must("roster", "enact", "--sign", proposal)
		sites := must(accord.LoadRoster(site.Dir(c.Dir).Roster())).Latest().Sites
		if sites[0].Console == balancer || sites[1].Console != balancer {
			t.Errorf("after %s the sites are %+v", flag, sites)
		}
	}
}

func TestTheSecondOfficeAloneCanDeclareALoss(t *testing.T) {
	longtest.Only(t)
	c := startProcesses(t)
	c.WaitClosed(2)
	replicas := []string{"replica-0", "replica-1", "replica-2", "replica-3"}
	c.Kill(append(replicas, "office-0")...)
	c.Wipe(append(replicas, "office-0")...)
	c.Restart(replicas...)
	key, successor := site.Dir(c.Dir).Key("office-0"), filepath.Join(t.TempDir(), "successor.toml")
	must(0, os.Rename(key, key+".offline"))
	harness.Eventually(t, "the loss", func() bool { return c.Run("loss", "declare", "--out", successor).Exit == 0 })
	must(0, os.Rename(key+".offline", key))
	c.Must("loss", "accept", "--sign", successor)
	c.Down()
	c.Must("loss", "resume", successor)
	c.Up()
	answers := c.Chat(2)
	c.Settle()
	c.WantSealed(answers...)
}

// The successor would say that the accord ended sooner than it did.
func TestAnOfficeThatIsBehindCannotDeclareALoss(t *testing.T) {
	longtest.Only(t)
	c := startProcesses(t)
	c.WaitClosed(2)
	c.Kill("office-1")
	later := fmt.Sprint(c.Node("office-0").Console, "/checkpoints/", len(c.Epochs())+3)
	harness.Eventually(t, "a later root", func() bool { status, _ := harness.Get(later); return status == http.StatusOK })
	replicas := []string{"replica-0", "replica-1", "replica-2", "replica-3"}
	c.Kill(replicas...)
	c.Wipe(replicas...)
	c.Restart(replicas...)
	declareWithout := func(elsewhere string) harness.Result {
		key := site.Dir(c.Dir).Key(elsewhere)
		must(0, os.Rename(key, key+".offline"))
		defer func() { must(0, os.Rename(key+".offline", key)) }()
		return c.Run("loss", "declare", "--nothing-accepted", "--out", filepath.Join(t.TempDir(), "successor.toml"))
	}
	harness.Eventually(t, "the other to declare it", func() bool { return declareWithout("office-1").Exit == 0 })
	if behind := declareWithout("office-0"); !strings.Contains(behind.Stderr, "declare the loss on the host of office-0") {
		t.Errorf("the office that is behind exits with %d: %s", behind.Exit, behind.Stderr)
	}
}
