package amendments

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

type changes = []bubble.Change

// A kind is one of the amendments that docs/operate/amend.md allows. Where it is about one node, that is number 1 of its role.
type kind struct {
	name    string
	changes func(c *bubble.Cluster) changes
	flags   []string
}

// Other kinds make do with five vaults, which cost less.
var nineVaults = []string{"--vaults=9"}

var kinds = []kind{
	{name: "tighten-policy", changes: func(c *bubble.Cluster) changes {
		return changes{c.SetPolicy("samples=8", "epoch=1s", "deadline=5s", "silence=2s", "probe=500ms", "restart_budget=5")}
	}},
	{name: "loosen-policy", changes: func(c *bubble.Cluster) changes {
		return changes{c.SetPolicy("samples=4", "epoch=4s", "deadline=20s", "silence=8s", "probe=2s")}
	}},
	{name: "declare-model", changes: func(c *bubble.Cluster) changes { return changes{c.SetModels("nano", "small")} }, flags: []string{"--models=nano"}},
	{name: "retire-model", changes: func(c *bubble.Cluster) changes { return changes{c.SetModels("nano")} }},

	{name: "add-tap", changes: func(c *bubble.Cluster) changes { return changes{c.Add("tap-2")} }},
	{name: "add-gateway", changes: func(c *bubble.Cluster) changes { return changes{c.Add("gateway-2")} }},
	{name: "add-vault", changes: func(c *bubble.Cluster) changes { return changes{c.Add("vault-9")} }, flags: nineVaults},
	{name: "change-gateways", changes: func(*bubble.Cluster) changes {
		return changes{func(t *wire.Terms) { bubble.Entry(t, "tap-1").Gateways = []string{"gateway-0"} }}
	}},

	{name: "retire-tap", changes: func(c *bubble.Cluster) changes { return changes{c.Retire("tap-1")} }},
	{name: "retire-gateway", changes: func(c *bubble.Cluster) changes { return changes{c.Retire("gateway-1")} }},
	{name: "retire-vault", changes: func(c *bubble.Cluster) changes { return changes{c.Retire("vault-1")} }, flags: []string{"--vaults=10"}},
	{name: "replace-vault", changes: func(c *bubble.Cluster) changes { return changes{c.Retire("vault-1"), c.Add("vault-9")} }, flags: nineVaults},
	{name: "replace-all-taps", changes: func(c *bubble.Cluster) changes {
		return changes{c.Retire("tap-0"), c.Retire("tap-1"), c.Add("tap-2")}
	}},
	{name: "replace-all-gateways", changes: func(c *bubble.Cluster) changes {
		return changes{c.Retire("gateway-0"), c.Retire("gateway-1"), c.Add("gateway-2")}
	}},

	{name: "move-all-taps", changes: func(c *bubble.Cluster) changes { return changes{c.Move("tap")} }},
	{name: "move-all-gateways", changes: func(c *bubble.Cluster) changes { return changes{c.Move("gateway")} }},
	{name: "move-vault", changes: func(c *bubble.Cluster) changes { return changes{c.Move("vault-1")} }, flags: nineVaults},
	{name: "move-replica", changes: func(c *bubble.Cluster) changes { return changes{c.Move("replica-1")} }},
	{name: "move-all-checkers", changes: func(c *bubble.Cluster) changes { return changes{c.Move("checker")} }},
	{name: "move-link-and-console", changes: func(c *bubble.Cluster) changes { return changes{c.MovePublic("tap-1", "office-0")} }},

	{name: "rekey-all-taps", changes: func(c *bubble.Cluster) changes { return changes{c.NewKey("tap")} }},
	{name: "rekey-all-gateways", changes: func(c *bubble.Cluster) changes { return changes{c.NewKey("gateway")} }},
	{name: "rekey-vault", changes: func(c *bubble.Cluster) changes { return changes{c.NewKey("vault-1")} }, flags: nineVaults},
	{name: "rekey-replica", changes: func(c *bubble.Cluster) changes { return changes{c.NewKey("replica-1")} }},
	{name: "rekey-checkers-and-openings", changes: func(c *bubble.Cluster) changes { return changes{c.NewOpeningKey()} }},
	{name: "rekey-office-and-operator", changes: func(c *bubble.Cluster) changes { return changes{c.NewKey("office-0", "operator")} }},

	{name: "second-profile", changes: func(c *bubble.Cluster) changes { return changes{bothProfiles(c)} }},
	{name: "new-weights", changes: func(c *bubble.Cluster) changes { return changes{c.Declare("nano", model.Retrained())} }},
}

// victims has, for each role, the node that an amendment is about and one that it is not.
var victims = []string{
	"tap-1", "gateway-1", "vault-1", "replica-1", "checker-1", "office-0", "tap-0", "gateway-0", "vault-0", "replica-0", "replayer-0",
}

// A fault strikes a node before the amendment, and is undone well after it.
type fault struct {
	name   string
	strike func(c *bubble.Cluster, victim string) (undo func())
}

var faults = []fault{
	{"dead", func(c *bubble.Cluster, victim string) func() {
		c.Crash(victim)
		return func() { c.Restart(victim) }
	}},
	{"paused", func(c *bubble.Cluster, victim string) func() {
		c.Pause(victim)
		return func() { c.Resume(victim) }
	}},
	{"unable-to-dial", func(c *bubble.Cluster, victim string) func() {
		for _, n := range c.Accord().Own().Nodes {
			if n.Addr != "" {
				c.CutPort(n.Addr, victim)
			}
		}
		return c.Heal
	}},
	{"unreachable", func(c *bubble.Cluster, victim string) func() {
		c.CutPort(c.Node(victim).Addr, c.Names()...)
		return c.Heal
	}},
}

var wholeMatrix = flag.Bool("matrix", false, "try every amendment with every victim and every fault, which takes hours")

var (
	parts = flag.Int("parts", 1, "deal the kinds of amendment into this many parts")
	part  = flag.Int("part", 0, "try only this part, counted from 0")
)

// The diagonal gives each kind of amendment one victim and one fault. An ordinary run takes one case of it, and a long run all.
func TestAnAmendmentAcrossAnyOneFaultLosesNothingAndAccusesNobody(t *testing.T) {
	for i, k := range kinds {
		for j, victim := range victims {
			for n, f := range faults {
				diagonal := j == i%len(victims) && n == i%len(faults) && (k.name == "retire-tap" || longtest.On())
				nothingToCut := f.name == "unreachable" && (victim == "office-0" || victim == "replayer-0")
				if nothingToCut || !diagonal && !*wholeMatrix || i%*parts != *part {
					continue
				}
				t.Run(fmt.Sprint(k.name, "/", victim, "/", f.name), func(t *testing.T) {
					bubble.Test(t, func(t *testing.T) { amendAcross(t, k, victim, f) })
				})
			}
		}
	}
}

func start(t *testing.T, flags ...string) *bubble.Cluster {
	return bubble.Start(t, append([]string{"--taps=2", "--vaults=5", "--epoch=2s", "--samples=6", "--pace=50", "--policy=max_age=3s", "--policy=probe=1s"}, flags...)...)
}

func amendAcross(t *testing.T, k kind, victim string, f fault) {
	c := start(t, k.flags...)
	first, stop := c.Accord(), c.StartLoad(bubble.Load{Timeout: 5 * time.Second})
	time.Sleep(3 * time.Second)
	undo := f.strike(c, victim)
	// If the victim makes the amendment unsafe, that is refused. But it could as well have failed just after the check.
	edits := k.changes(c)
	from, err := c.TryAmend(edits...)
	refusal := fmt.Sprint(err)
	if strings.Contains(refusal, "cannot spare") {
		from, err = c.ForceAmend(edits...)
	}
	if err != nil {
		t.Fatal(err)
	}

	// The fault outlasts the deadline for reveals. Unless it stops the ledger, it also outlasts the stated epoch.
	time.Sleep(first.Latest().Policy.Deadline.Duration + 3*time.Second)
	bubble.Within(30*time.Second, func() bool {
		return slices.ContainsFunc(c.Names("replica"), func(name string) bool { return c.Self(name) != nil && c.Self(name).Epoch() > from })
	})
	undo()

	wantRecovery(t, c, from, stop)
	noMajority := strings.Contains(refusal, "the ledger cannot spare") // and the amendment was forced
	for _, found := range c.Findings() {
		if !(noMajority && found.Cause == evidence.SealOverdue) && !follows(found, victim, first, c.Accord()) {
			t.Errorf("%s: %s", found.Key(), found.Detail())
		}
	}
}

// follows reports whether a finding is the plain truth about the fault, or about the restart of a node that the amendment changed.
func follows(f *evidence.Finding, victim string, before, after *wire.Accord) bool {
	node := f.Subject
	if f.Cause == evidence.DrawOverdue {
		node = "office-0"
	}
	was, _ := before.Directory().Node(node)
	is, _ := after.Directory().Node(node)
	disturbed := node == victim || was.Key != is.Key || was.Addr != is.Addr || was.Public != is.Public
	switch f.Cause {
	case evidence.TapSilent, evidence.TapReturned, evidence.TapRetired, evidence.GapsOverBudget, evidence.DrawOverdue:
		return disturbed
	case evidence.RevealsOverdue:
		// No other tap was left to take the openings.
		return slices.Equal(after.Own().Names(wire.Tap), []string{victim})
	case evidence.CheckerAbsent:
		return disturbed || victim == "replayer-0" && f.Subject == "checker-0"
	}
	return false
}

// wantRecovery checks that the cluster finds its way to the new terms with nobody's help, that every answer so far is
// sealed, that every sample matched, and that a later period is in order.
func wantRecovery(t *testing.T, c *bubble.Cluster, from uint64, stopLoad func() bubble.History) {
	t.Helper()
	c.WaitSealed(from)
	for _, name := range c.Names() {
		bubble.Eventually(t, name+" to have the amendment", func() bool { return c.Self(name) != nil && c.Self(name).Accord().Version() == c.Accord().Version() })
	}
	c.WaitReady()
	for _, tap := range c.Names("tap") {
		c.WaitAnswer(tap, bubble.Request("Hello", 10, true))
	}
	for _, r := range c.Accord().Retirements() {
		bubble.Eventually(t, r.Name+" to exit", func() bool { return c.Self(r.Name) == nil })
	}
	c.WaitSealed(c.Progress().Sealed + 2)
	calm := time.Now()
	var s standing.Standing
	inOrder := func() bool {
		time.Sleep(4 * time.Second) // for enough samples and probes
		s = c.StandingBetween(calm, time.Time{})
		return s.Overall.InOrder()
	}
	if !bubble.Within(time.Minute, inOrder) {
		t.Errorf("a later period is %s: %s", s.Overall, s.Because)
	}

	answers := stopLoad().Whole()
	c.WantClean()
	c.WantSealed(answers...)
	for _, line := range c.Status() {
		if line.State != health.OK {
			t.Errorf("status: %+v", line)
		}
	}
	explained := map[wire.LaneID]bool{}
	for _, f := range c.Findings() {
		if lane := (wire.LaneID{Tap: f.Subject, Number: f.Lane}); f.Kind() == "outage" || f.Cause == evidence.TapSilent {
			explained[lane] = explained[lane] || f.Kind() == "outage"
		}
	}
	for lane, ok := range explained {
		if !ok {
			t.Errorf("the gap after lane %s is never explained", lane)
		}
	}
}
