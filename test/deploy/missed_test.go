package deploy

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
)

// replace gives a replica a new key by amendment, and a new address too if move is set. It stops the
// old process, and returns a function that starts the new one with the accord as it then stands.
func (c *amendable) replace(name string, move bool) (start func()) {
	c.t.Helper()
	key, public := c.newKey(name, "--replacing", c.keys())
	if earlier := must(accord.Load(c.desk.Accord())).Amendments(); len(earlier) > 0 {
		from := int(earlier[len(earlier)-1].From) // each must start later than the one before
		harness.Eventually(c.t, "the last amendment to apply", func() bool { return len(c.Epochs()) >= from })
	}
	c.amend(func(t *audit.Terms) {
		n := nodeNamed(t, name)
		n.Key = public.Key
		if move {
			n.Addr = elsewhere(n.Addr)
		}
	})
	c.Stop(name)
	return func() { c.RestartWith(name, "--key", key, "--accord", c.desk.Accord()) }
}

// An amendment must not deadlock the replicas. replica-0 is down while replica-1 gets a new key. The new replica-1
// cannot start without replica-0, which does not know that key, and there is no quorum from which to read the
// amendment.
func TestAReplicaThatMissedAnAmendmentLearnsItWithNoQuorum(t *testing.T) {
	t.Parallel()
	c := startAmendable(t, "--replicas=3")
	answers := c.Chat(10)
	c.Kill("replica-0")
	c.enactFlags = []string{"--force"}
	c.replace("replica-1", false)()

	if fetched := c.accord("fetch"); fetched.Exit != 0 || !strings.Contains(fetched.Stderr, "no quorum") {
		t.Errorf("with no quorum, fetch gives %+v", fetched)
	}
	c.Restart("replica-0")
	c.WaitReady("replica-0", "replica-1", "replica-2")
	answers = append(answers, harness.WaitAnswer(t, c.Links[0], askFor("nano")))
	c.WantClean()
	c.WantSealed(answers...)
}

// A wiped node forgets every amendment. It must rejoin even though its accord.toml has the wrong key and address
// for every replica.
func TestWipedNodesWithTheFirstAccordFindReplicasThatHaveAllChanged(t *testing.T) {
	longtest.Variant(t) // internal/node tests each of these paths
	t.Parallel()
	c := startAmendable(t, "--replicas=3")
	answers := c.Chat(10)
	for _, name := range []string{"replica-1", "replica-2"} {
		c.replace(name, true)()
		c.WaitReady(name)
	}
	c.Wipe("replica-0")
	c.Restart("replica-0")
	c.WaitReady("replica-0")

	c.replace("replica-0", true)()
	c.WaitReady("replica-0")
	others := []string{"tap-0", "gateway-0", "vault-0", "checker-0", "office-0"}
	c.Wipe(others...)
	c.Restart(others...)
	c.WaitReady(others...)
	answers = append(answers, harness.WaitAnswer(t, c.Links[0], askFor("nano")))

	c.Must("accord", "fetch")
	if shown := harness.Must(t, "accord", "check", site.Dir(c.Dir).Accord()); !strings.Contains(shown, "number 3") {
		t.Errorf("after a fetch, the first accord reads:\n%s", shown)
	}
	c.WantClean()
	c.WantSealed(answers...)
}
