package rpc_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A history is an accord that is amended step by step, with the keys that are current.
type history struct {
	*nodetest.Cluster
	t      *testing.T
	latest *wire.Accord
}

func newHistory(t *testing.T) *history {
	c := nodetest.New(t, nil)
	return &history{c, t, c.Accord}
}

// replace gives a node a new key, and a new port too if move is set.
func (h *history) replace(name string, move bool) {
	last := uint64(len(h.latest.Amendments()))
	m := &wire.Amendment{Number: last + 1, From: last + 2, Terms: *h.latest.Latest()}
	m.Terms.Nodes = slices.Clone(m.Terms.Nodes)
	n := &m.Terms.Nodes[slices.IndexFunc(m.Terms.Nodes, func(n wire.Node) bool { return n.Name == name })]
	h.Secrets[name] = config.Secrets{Signing: accord.NewSecret()}
	n.Key = h.Secrets[name].Public()
	if move {
		host, port, _ := net.SplitHostPort(n.Addr)
		n.Addr = net.JoinHostPort(host, "1"+port)
	}
	m.Agree(h.latest, h.Secrets[accord.OperatorName].SigningKey())
	h.Sign(m, "office-0")
	var err error
	if h.latest, err = h.latest.Amend(m); err != nil {
		h.t.Fatal(err)
	}
}

// start runs a node that knows the given accord and is not ready. It listens if it has an address.
func (h *history) start(name string, a *wire.Accord) *node.Self {
	self, err := node.NewOn(h.Machine(name), a, name, h.Secrets[name], h.t.TempDir(), slog.New(slog.DiscardHandler))
	if err != nil {
		h.t.Fatal(err)
	}
	if addr := self.Node().Addr; addr != "" {
		l, err := self.Machine.Listen(addr)
		if err != nil {
			h.t.Fatal(err)
		}
		srv := self.RPC.Server()
		go srv.Serve(l)
		h.t.Cleanup(srv.Stop)
	}
	return self
}

// wantLearnt repeats a step until a node has all the amendments.
func (h *history) wantLearnt(self *node.Self, step func(context.Context)) {
	h.t.Helper()
	nodetest.Eventually(h.t, self.Name+" learns the amendments", func() bool {
		step(h.t.Context())
		return len(self.Accord().Amendments()) == len(h.latest.Amendments())
	})
}

func asking(self *node.Self) func(context.Context) {
	return func(ctx context.Context) { self.RPC.LearnAmendments(ctx) }
}

func TestAmendmentsAreLearntFromAReplicaWhoseKeyTheyIntroduce(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		h := newHistory(t)
		h.replace("replica-1", false)
		h.replace("replica-2", false)
		h.replace("replica-1", false)
		h.start("replica-1", h.latest)
		for _, name := range []string{"replica-0", "tap-0", "vault-0"} { // The vault learns from the tap.
			stale := h.start(name, h.Accord)
			h.wantLearnt(stale, asking(stale))
		}
	})
}

func TestAReplicaThatMovedOffersAmendmentsToOneThatIsNotServing(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		h := newHistory(t)
		h.replace("replica-1", true)
		h.replace("replica-2", true)
		moved, stale := h.start("replica-1", h.latest), h.start("replica-0", h.Accord)

		stale.SetReady(func() error { return nil })
		offer := func(ctx context.Context) { moved.RPC.GossipWith(ctx, stale.Node().Addr, false) }
		offer(t.Context())
		if stale.RPC.LearnAmendments(t.Context()) || stale.Accord() != h.Accord {
			t.Fatal("a replica that the ledger serves took a stranger's word")
		}
		stale.SetReady(func() error { return errors.New("starting") })
		h.wantLearnt(stale, offer)
	})
}

// The vault and the office hold an amendment that both parties signed, which says nothing of whether the ledger took it.
func TestAnotherRolesAmendmentsAreOnlyAHintOfWhereTheReplicasAre(t *testing.T) {
	h := newHistory(t)
	h.replace("replica-1", true)
	h.start("vault-0", h.latest)
	office, tap := h.start("office-0", h.latest), h.start("tap-0", h.Accord)
	for range 20 {
		tap.RPC.LearnAmendments(t.Context())
	}
	if tap.Accord() != h.Accord {
		t.Fatal("a tap took a vault's word for an amendment")
	}

	t.Run("nor does a replica take the office's", func(t *testing.T) {
		replica := (&history{h.Cluster, t, h.latest}).start("replica-0", h.Accord)
		for range 20 {
			office.RPC.GossipWith(t.Context(), replica.Node().Addr, false)
		}
		if replica.Accord() != h.Accord {
			t.Fatal("it did")
		}
	})

	h.start("replica-1", h.latest)
	h.wantLearnt(tap, asking(tap))
}

func TestARetiredKeyIsGivenNoAmendments(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		h := newHistory(t)
		retired := h.start("tap-0", h.Accord)
		h.replace("tap-0", false)
		h.start("replica-0", h.latest)
		if retired.RPC.LearnAmendments(t.Context()) || retired.Accord() != h.Accord {
			t.Error("a key that is not in the accord was answered")
		}
	})
}

func TestAReplicaGivesHintsOnlyToTheReplayersOfAConnectedChecker(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		h := newHistory(t)
		own, other := h.Replayer("checker-0"), h.Replayer("checker-1")
		h.replace("tap-0", true)
		replica := h.start("replica-0", h.latest)
		isHinted := func(replayer *node.Self) bool {
			hint, _, err := replayer.RPC.GossipWith(t.Context(), replica.Node().Addr, true)
			return err == nil && hint.AmendmentCount() > 0
		}
		checker := h.start("checker-0", h.latest)
		defer checker.Close()
		checker.RPC.Dial("replica-0")
		nodetest.Eventually(t, "the hint", func() bool { return isHinted(own) })
		if own.Accord() != h.Accord {
			t.Error("a replayer adopted an amendment on a replica's word")
		}
		if isHinted(other) {
			t.Error("a key that no checker named was answered")
		}
		h.replace("checker-0", false)
		replica.SetAccord(h.latest)
		if isHinted(own) {
			t.Error("the replayer of a replaced key was answered")
		}
	})
}

func TestOnlyARetiredKeyConcludesThatItWasReplaced(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		h := newHistory(t)
		retired, stale := h.start("tap-0", h.Accord), h.start("office-0", h.Accord)
		if retired.RPC.KeyReplaced(t.Context()) {
			t.Error("a node blames its key when the replicas are down")
		}
		h.replace("tap-0", false)
		h.start("replica-0", h.latest)
		nodetest.Eventually(t, "the tap to find that its key was replaced", func() bool { return retired.RPC.KeyReplaced(t.Context()) })
		if stale.RPC.KeyReplaced(t.Context()) {
			t.Error("a node blames its key when it only lacked an amendment")
		}
	})
}

// Ledgers of data format 3 took amendments of any size, and a replayer has no other way to learn one.
func TestAnAmendmentThatIsTooLargeToEnactIsStillPassedOn(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		h := newHistory(t)
		first := h.Accord
		h.latest = h.Amend(func(terms *wire.Terms) {
			large := nodetest.Model("large")
			large.KnownAnswers = []wire.KnownAnswer{{Prompt: strings.Repeat("a", wire.MaxAmendment), MaxTokens: 1}}
			terms.Models = []wire.Model{large}
		})
		h.start("replica-0", h.latest)
		h.start("replica-1", h.latest)
		for _, name := range []string{"tap-0", "vault-0"} { // The vault learns from the tap.
			stale := h.start(name, first)
			h.wantLearnt(stale, asking(stale))
		}
	})
}
