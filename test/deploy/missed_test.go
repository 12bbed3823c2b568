package deploy

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// replace gives a replica a new key and a new address by amendment, and starts it again with the accord as it then stands.
func replace(c *bubble.Cluster, name string) {
	if earlier := c.Accord().Amendments(); len(earlier) > 0 {
		c.WaitSealed(earlier[len(earlier)-1].From)
	}
	c.Amend(c.NewKey(name), c.Move(name))
	restartInTurn(c, func() {}, name)
}

// An amendment must not deadlock the replicas. replica-0 is down while replica-1 gets a new key. The new replica-1
// cannot start without replica-0, which does not know that key, and there is no quorum from which to read the
// amendment.
func TestAReplicaThatMissedAnAmendmentLearnsItWithNoQuorum(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--replicas=3")
		answers := c.Chat(10)
		c.Kill("replica-0")
		must(c.ForceAmend(c.NewKey("replica-1")))
		// It stops by itself and gets its new key. If replica-2 happens to witness that stop, it can go on without
		// replica-0. After a kill it never can.
		time.Sleep(5 * time.Second)
		c.Kill("replica-1")
		c.Restart("replica-1")
		time.Sleep(5 * time.Second)
		if c.Ready("replica-1") == nil {
			t.Fatal("the new replica-1 is ready without replica-0, so this test shows nothing")
		}
		c.Restart("replica-0")
		c.WaitReady("replica-0", "replica-1", "replica-2")
		answers = append(answers, c.WaitAnswer("tap-0", askFor("nano")))
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// A wiped node forgets every amendment. It must rejoin even though its accord.toml has the wrong key and address
// for every replica.
func TestWipedNodesWithTheFirstAccordFindReplicasThatHaveAllChanged(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--replicas=3")
		first, answers := c.Accord(), c.Chat(10)
		for _, name := range []string{"replica-1", "replica-2"} {
			replace(c, name)
		}
		c.Wipe("replica-0")
		c.Restart("replica-0")
		c.WaitReady("replica-0")

		replace(c, "replica-0")
		others := []string{"tap-0", "gateway-0", "vault-0", "checker-0", "office-0"}
		c.Wipe(others...)
		c.Restart(others...)
		c.WaitReady(others...)
		answers = append(answers, c.WaitAnswer("tap-0", askFor("nano")))

		// This is what "tapseal accord fetch" does.
		reader := must(node.NewOn(c.Machine("laptop"), first, "office-0", c.Secrets("office-0"), "", slog.New(slog.DiscardHandler)))
		defer reader.Close()
		reader.RPC.LearnAmendments(t.Context())
		if _, err := ledger.New(reader).Status(t.Context()); err != nil || len(reader.Accord().Amendments()) != 3 {
			t.Errorf("a reader with the first accord learnt of %d amendments: %v", len(reader.Accord().Amendments()), err)
		}
		c.WantClean()
		c.WantSealed(answers...)
	})
}
