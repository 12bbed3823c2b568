package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func wantGone(t *testing.T, nodes []cluster.Node) {
	t.Helper()
	for _, node := range nodes {
		harness.Eventually(t, node.Name+" to be gone", func() bool { return !harness.Running(node.PID) })
	}
}

// Killing "tapseal up" must kill its nodes, even a paused one. A new "up" in the same folder resumes the cluster
// with its addresses, roots (P2) and receipts (P1) intact.
func TestAKilledUpLeavesNoProcessAndResumes(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	answers := c.Chat(20)
	before, links := c.WaitClosed(1), c.Links
	if result := c.Run("up"); result.Exit != 2 || !strings.Contains(result.Stderr, "already") {
		t.Errorf("a second up on the same folder gave %+v", result)
	}

	for _, name := range []string{"replica-0", "vault-0"} {
		if result := harness.Run(t, append(c.Node(name).Argv[1:], "--monitor=")...); result.Exit != 2 || !strings.Contains(result.Stderr, "another process") {
			t.Errorf("a second %s on the same data gave %+v", name, result)
		}
	}

	c.Pause("vault-0")
	c.KillUp()
	wantGone(t, c.Nodes())

	if result := c.Run("up", "--taps=3"); result.Exit != 2 || !strings.Contains(result.Stderr, "--taps cannot change") {
		t.Errorf("another shape gave %+v", result)
	}
	c.Up("--epoch=1s") // as it was made
	if !slices.Equal(c.Links, links) {
		t.Errorf("the links moved from %v to %v", links, c.Links)
	}
	answers = append(answers, c.Chat(20)...)
	c.WantClean()
	if after := c.WaitClosed(1); after[0] != before[0] {
		t.Errorf("epoch 1 changed from %+v to %+v", before[0], after[0])
	}
	c.WantSealed(answers...)

	nodes := c.Nodes()
	c.Down()
	for _, node := range nodes {
		if harness.Running(node.PID) {
			t.Errorf("%s is still running after up has stopped", node.Name)
		}
	}
}

func TestNodesWorkFromTheirArgvAlone(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := harness.Start(t)
	c.KillUp()
	wantGone(t, c.Nodes())
	for _, node := range c.Nodes() {
		c.Restart(node.Name)
	}
	c.WaitReady("tap-0")
	harness.WaitAnswer(t, c.Links[0], harness.Request("Hello", 20, false))
	c.WantClean()
}

func TestUpRestartsNodesThatDie(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--restart")
	for _, name := range []string{"tap-0", "gateway-0", "vault-0", "replica-0", "office-0", "checker-0", "replayer-0"} {
		old := c.Node(name).PID
		c.Kill(name)
		harness.Eventually(t, name+" to have a new pid", func() bool { return c.Node(name).PID != old })
		c.WaitReady(name)
	}
	c.Chat(20)
	c.WantClean()
}

func TestANodeThatCannotStartEndsUpAndSaysWhy(t *testing.T) {
	t.Parallel()
	result := harness.New(t).Run("up", "--bare", "--node-flag=tap-1=--nonsense")
	if result.Exit != 2 || !strings.Contains(result.Stderr, "tap-1 failed to start: tapseal: unknown flag --nonsense") {
		t.Errorf("%+v", result)
	}
}

func TestBareServesWithNoAudit(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--bare", "--taps=2")
	if nodes := c.Nodes(); len(nodes) != 2 || len(c.Links) != 2 {
		t.Errorf("nodes %v, links %v", nodes, c.Links)
	}
	for _, answer := range c.Chat(8) {
		if answer.Receipt != "" {
			t.Errorf("a bare server gave the receipt %q", answer.Receipt)
		}
	}
}

// This tests the bypass cheat itself, on which other tests rely: while the tap is dead, a bare server answers at
// its address.
func TestBypassHoldsADeadTapsAddress(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := harness.Start(t, "--cheat=bypass", "--restart")
	answered := func(withReceipt bool) func() bool {
		return func() bool {
			answer := harness.Post(c.Links[0], harness.Request("Hello", 20, false))
			return answer.Whole() && (answer.Receipt != "") == withReceipt
		}
	}
	c.Kill("tap-0")
	harness.Eventually(t, "an answer with no receipt", answered(false))
	harness.Eventually(t, "cluster.json to name the bypass", func() bool { return c.Node("tap-0").BypassPID > 0 })
	if pid := c.Node("tap-0").BypassPID; syscall.Kill(pid, syscall.SIGKILL) != nil {
		t.Fatalf("the bypass has pid %d", pid)
	}
	harness.Eventually(t, "the tap to be back", answered(true))
}

func TestMistakesExitWithStatusTwoAndSayWhy(t *testing.T) {
	t.Parallel()
	for want, args := range map[string][]string{
		"3 to 6 replicas": {"up", "--replicas=2"},
		"other-model":     {"up", "--cheat=unheard-of"},
		"0 to 1":          {"up", "--cheat=withhold=2"},
		"unknown flag":    {"up", "--nonsense"},
		"gatway":          {"up", "--node-flag=gatway=--pace=20"},
		"at least 1":      {"up", "--replayers=0"},
		"accord.toml":     {"epochs"},
	} {
		dir := t.TempDir()
		if result := harness.Run(t, append(args, "--dir", dir)...); result.Exit != 2 || !strings.Contains(result.Stderr, want) {
			t.Errorf("%v gave %+v, want exit status 2 and %q", args, result, want)
		}
		if _, err := os.Stat(filepath.Join(dir, "accord.toml")); err == nil {
			t.Errorf("%v made a cluster all the same", args)
		}
	}
}

func TestUpServesHTTPSWithACertificateOfItsOwn(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, flags := range [][]string{{"--https"}, {"--https", "--bare"}} {
		c := harness.Start(t, flags...)
		if !strings.HasPrefix(c.Links[0], "https://") {
			t.Fatalf("with %v, the link is %s", flags, c.Links[0])
		}
		// curl has another TLS library, so this also shows that the chain is well formed.
		curl := exec.Command(harness.Tool(t, "curl"), "-sSf", "--cacert", filepath.Join(c.Dir, "ca.pem"), c.Links[0]+"/v1/models")
		if out, err := curl.CombinedOutput(); err != nil {
			t.Errorf("with %v, curl: %v\n%s", flags, err, out)
		}
		if counts := c.Load("--rate=50", "--duration=1s").Counts(); counts.Answered == 0 || counts.Failed > 0 {
			t.Errorf("with %v, the load had %+v", flags, counts)
		}
		if !slices.Contains(flags, "--bare") {
			harness.Eventually(t, "the checkers' probes to confirm coverage", func() bool { return c.Standing().Claims.Coverage.State == "holds" })
		}
		c.Down()
	}
}
