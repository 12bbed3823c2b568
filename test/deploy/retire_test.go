package deploy

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A retired node's process must end in a way that its supervisor can tell from a crash. Package amendments tests the rest of
// retirement, for every role.
func TestARetiredTapExitsAndIsNotStartedAgain(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := startAmendable(t, "--taps=2", "--vaults=3", "--restart")
	answers := []harness.Answer{harness.WaitAnswer(t, c.Links[1], askFor("nano"))}
	tap := c.Node("tap-1")
	from := c.amend(func(t *wire.Terms) {
		t.Nodes = slices.DeleteFunc(t.Nodes, func(n wire.Node) bool { return n.Name == tap.Name })
	})
	harness.Eventually(t, "the tap to exit", func() bool { return !harness.Running(tap.PID) })
	if sealed := len(c.Epochs()); sealed < from-2 { // the last seal may not be published yet
		t.Errorf("the tap exited after epoch %d, and is retired from %d", sealed, from)
	}
	c.WaitClosed(from + 1)
	log := string(must(os.ReadFile(cluster.LogFile(site.Dir(c.Dir), "up"))))
	if c.Node(tap.Name).PID != tap.PID || !strings.Contains(log, "node retired") {
		t.Errorf("the supervisor did not let the tap go:\n%s", log)
	}

	// With the first accord and an empty disk, and long after the others have stopped admitting it, it is told again.
	wantFailure(t, 3, "retired", "node", "--key", c.desk.Key(tap.Name), "--data", t.TempDir(), "--accord", site.Dir(c.Dir).Accord())
	c.WantSealed(answers...)
}

// An amendment that is safe by itself is refused while the cluster cannot spare the node that it takes out of service.
func TestANodeThatCannotBeSparedIsNotTakenOutOfService(t *testing.T) {
	t.Parallel()
	c := startAmendable(t)
	c.Kill("vault-0", "vault-1", "replica-0")
	if status := c.Run("status"); status.Exit != 1 || !strings.Contains(status.Stdout, "replica-0") {
		t.Errorf("with three nodes down, status gives %+v", status)
	}
	move := func(name string) []string {
		file, _ := c.editTerms(func(t *wire.Terms) { nodeNamed(t, name).Addr = elsewhere(nodeNamed(t, name).Addr) })
		return []string{"accord", "propose", file, "--from=1000", "--out", file + ".proposal", "--dir", string(c.desk)}
	}
	harness.Eventually(t, "a dead vault's move to be accepted", func() bool { return harness.Run(t, move("vault-0")...).Exit == 0 })
	wantFailure(t, 2, "cannot spare vault-2", move("vault-2")...)
	harness.Must(t, append(move("vault-2"), "--force")...)

	enact := func(name string) []string {
		propose := move(name)
		harness.Must(t, propose...)
		return []string{"accord", "enact", propose[5], "--sign", "--dir", string(c.desk)}
	}
	wantFailure(t, 2, "cannot spare replica-1", enact("replica-1")...)
	harness.Must(t, enact("replica-0")...)
}
