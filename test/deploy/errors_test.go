package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nettest"
)

// followCeremony runs the shell blocks of the first three steps of docs/operate/deploy.md, as one person who plays every party.
// It changes only /etc/tapseal, and returns the accord's file.
func followCeremony(t *testing.T) string {
	guide, dir := string(must(os.ReadFile("../../docs/operate/deploy.md"))), t.TempDir()
	write(filepath.Join(dir, "hosts"), regexp.MustCompile("(?s)```\n(# address .*?)```").FindStringSubmatch(guide)[1])
	check(accord.SaveModel(filepath.Join(dir, "model.toml"), model.Named("nano").Declaration()))
	steps := guide[strings.Index(guide, "**1. Each party"):strings.Index(guide, "**4. Each party")]
	script := "tapseal keys new --dir /etc/tapseal/keys replica-{1..3} tap-{0,1} checker-{0..2} office-0\n" // the guide's "likewise"
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(steps, -1) {
		script += block[1]
	}
	script += "tapseal accord check accord.toml --key /etc/tapseal/keys/checker-1.key --key /etc/tapseal/keys/operator.key\n"
	shell := exec.CommandContext(t.Context(), harness.Tool(t, "bash"), "-ec", `tapseal() { "$0" "$@"; }; `+strings.ReplaceAll(script, "/etc/tapseal", "etc"), harness.Binary(t))
	shell.Dir = dir
	output, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("%s%v\n%s", script, err, output)
	}
	return filepath.Join(dir, "accord.toml")
}

func TestTheGuidesCeremonyWorksAsWritten(t *testing.T) {
	t.Parallel()
	file := followCeremony(t)
	if text := string(must(os.ReadFile(file))); strings.Count(text, "https://") != 3 {
		t.Errorf("the links and the console do not all use HTTPS:\n%s", text)
	}
	if shown := harness.Must(t, "accord", "check", file); !strings.Contains(shown, "Example inspection") ||
		!strings.Contains(shown, "8 accelerators") || !strings.Contains(shown, "answers may explain 30%") || !strings.Contains(shown, "Laboratory B runs checker-1") {
		t.Errorf("the accord reads:\n%s", shown)
	}
}

func TestMistakesOnTheCommandLineSayWhatToDo(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	wantFailure(t, 2, "see tapseal receipt verify --help", "receipt", "verify", "--bogus")
	wantFailure(t, 2, "see tapseal export --help", "export", "--dir", dir)
	wantFailure(t, 2, "--dir is given twice", "standing", "--dir", dir, "--dir", t.TempDir())
	wantFailure(t, 2, "may be minutes or months", "standing", "--dir", dir, "--last=1m")
	wantFailure(t, 2, "see tapseal --help", "exprot")
	wantFailure(t, 2, "epochs count from 1", "export", "--dir", dir, "--epoch=0", "--out", filepath.Join(dir, "bundle"))
	wantFailure(t, 2, "epochs count from 1", "challenges", "--dir", dir, "--epoch=0")
	wantFailure(t, 2, "nothing was answered", "load", "--links=http://"+nettest.RefusingAddress(t), "--rate=1000", "--duration=100ms", "--seed=1", "--quiet")
	wantFailure(t, 2, "must start with https://", "receipt", "verify", "--console=office.example:443", write(filepath.Join(dir, "history"), ""))
	wantFailure(t, 2, "that is a receipt", "receipt", "verify", "--console=http://"+nettest.RefusingAddress(t), "ts2."+strings.Repeat("A", 400))
	wantFailure(t, 2, "unpack it", "verify", "--accord", followCeremony(t), write(filepath.Join(dir, "epoch-2.zip"), "PK\x03\x04"))

	const keys = "there is no such key; the keys here are epoch, samples, "
	wantFailure(t, 2, "sampels=3: "+keys, "up", "--dir", dir, "--policy=sampels=3")
	wantFailure(t, 1, "accord.toml:2: policy.sampels: "+keys, "accord", "check", write(filepath.Join(dir, "accord.toml"), "[policy]\nsampels = 3\n"))
	wantFailure(t, 2, "the keys here are accelerators, ", "up", "--dir", t.TempDir(), "--policy=compute.budgte=1")
}

func TestWrongFilesFlagsAndFoldersAreNamedAsSuch(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--vaults=3")
	c.Down()
	dir, scratch := site.Dir(c.Dir), t.TempDir()
	empty := write(filepath.Join(scratch, "empty"), "")
	began := time.Now()
	wantFailure(t, 2, "every replica and checker refuses connections", "standing", "--dir", c.Dir, "--last=7d")
	if took := time.Since(began); took > 8*time.Second { // trying the replicas takes at least ten
		t.Errorf("a stopped cluster took %v to report", took)
	}
	wantFailure(t, 2, "24h or 7d", "standing", "--dir", c.Dir, "--last=week")
	wantFailure(t, 2, "has no accord.toml", "epochs", "--dir", scratch)
	wantFailure(t, 2, "print that to PDF", "report", "--dir", c.Dir, "--out=r.pdf")
	wantFailure(t, 2, "has no receipts", "receipt", "verify", "--accord", dir.Accord(), empty)
	wantFailure(t, 2, "give the whole receipt", "receipt", "complain", "--console=http://"+nettest.RefusingAddress(t), "ts2.AAAA")
	wantFailure(t, 2, "is this the right file?", "verify", "--accord", write(filepath.Join(scratch, "notes"), "Dear all"), empty)
	for _, program := range []string{"tapseald", "tapseal-tap"} {
		wantRefused(t, program, "to the Secret of keys", "--accord", dir.Accord(), "--key", scratch, "--data", t.TempDir())
	}
	wantFailure(t, 2, "to the Secret of keys", "genesis", "--accord", dir.Accord(), "--key", scratch, "--data", t.TempDir())
	wantFailure(t, 2, "is a public key", "accord", "check", dir.Accord(), "--key", write(filepath.Join(scratch, "tap-0.pub"), ""))
	wantFailure(t, 1, "is a key, and not an accord", "accord", "check", dir.Key("tap-0"))
	wantFailure(t, 2, "only signs amendments", "status", "--dir", c.Dir, "--as=operator")
	if shown := harness.Must(t, "help", "receipt"); !strings.Contains(shown, "receipt complain") {
		t.Errorf("the help is %s", shown)
	}

	vault := []string{"node", "--accord", dir.Accord(), "--key", dir.Key("vault-0"), "--data"}
	wantFailure(t, 2, "--webhook is a flag of the office", append(vault, scratch, "--capacity=1", "--webhook=http://"+nettest.RefusingAddress(t))...)
	wantFailure(t, 2, "--engine-timeout is a flag of the gateway or replayer", append(vault, scratch, "--engine-timeout=1m")...)
	wantFailure(t, 2, "is a replica's data folder", append(vault, dir.Data("replica-0"))...)
	wantFailure(t, 2, "is a vault's data folder", "node", "--accord", dir.Accord(), "--key", dir.Key("replica-0"), "--data", dir.Data("vault-0"))
}

// The parts share a cluster only to save time.
func TestAWrongAccordAndAReplacedKeyAreNamedAsSuch(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := startAmendable(t, "--vaults=3")
	c.Chat(2)
	c.WaitClosed(1)

	bundle := filepath.Join(t.TempDir(), "bundle")
	c.Must("export", "--epoch=1", "--out", bundle)
	if r := harness.Run(t, "verify", "--accord", followCeremony(t), bundle); r.Exit != 1 || !strings.HasPrefix(r.Stdout, "OTHER ACCORD") {
		t.Errorf("under another accord: %+v", r)
	}
	var tampered evidence.Bundle
	check(wire.Unmarshal(must(os.ReadFile(bundle)), &tampered))
	tampered.Published.Cosignatures[0].Signature[0]++
	if r := harness.Run(t, "verify", "--accord", site.Dir(c.Dir).Accord(), write(bundle, string(wire.Marshal(&tampered)))); r.Exit != 1 || !strings.HasPrefix(r.Stdout, "UNSOUND") {
		t.Errorf("with a forged cosignature: %+v", r)
	}

	// The tap is down for the amendment, so it cannot hear of it.
	c.Stop("tap-0")
	key, public := c.newKey("tap-0")
	c.amend(func(t *wire.Terms) { nodeNamed(t, "tap-0").Key = public.Key })
	wantFailure(t, 2, `a host that still works, after "tapseal accord fetch"`,
		"node", "--key", key, "--data", t.TempDir(), "--accord", site.Dir(c.Dir).Accord())
	c.Restart("tap-0")
	harness.Eventually(t, "the tap to log why it is refused", func() bool {
		return strings.Contains(string(must(os.ReadFile(c.Node("tap-0").Log))), "an amendment seems to have replaced this key")
	})
	for as, want := range map[string]string{"office-0": "amendment 1 replaced its key", "tap-0": "refuse the key of tap-0"} {
		harness.Eventually(t, "status to say "+want, func() bool {
			result := c.Run("status", "--as", as)
			return strings.Contains(result.Stdout, want) && result.Exit != 0
		})
	}
	c.RestartWith("tap-0", "--key", key, "--accord", c.desk.Accord())
	harness.WaitAnswer(t, c.Links[0], askFor("nano"))
	if !strings.Contains(string(must(os.ReadFile(c.Node("tap-0").Log))), `"version":"`+build.Release+`"`) {
		t.Error("the tap's log does not say which release it runs")
	}

	c.Must("accord", "fetch")
	if shown := harness.Must(t, "accord", "check", site.Dir(c.Dir).Accord()); !strings.Contains(shown, "number 1") {
		t.Errorf("after a fetch, the first accord reads:\n%s", shown)
	}
	c.Kill("replica-0", "replica-1")
	if fetched := c.accord("fetch"); fetched.Exit != 0 || !strings.Contains(fetched.Stderr, "no quorum") {
		t.Errorf("with no quorum, fetch gives %+v", fetched)
	}
	if result := c.Run("status"); result.Exit != 1 || !strings.Contains(result.Stdout, "start every replica that is down") || strings.Contains(result.Stdout, "replayer") {
		t.Errorf("with no majority: %+v", result)
	}
}
