package recovery

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func anybody(*member) bool    { return true }
func inspects(m *member) bool { return m.inspects() }
func isAbsent(m *member) bool { return m.state == absent }
func is(role wire.Role) func(*member) bool {
	return func(m *member) bool { return m.role == role }
}

func (w *world) remembering(among func(*member) bool) int {
	return w.count(func(m *member) bool { return among(m) && m.remembers() })
}

// wasCosigned reports whether the replicas could decide a slot, given who was cut off.
func (w *world) wasCosigned() bool { return w.may(Cosign, w.before(Word{Heard: true, Holds: 1})) }

// ignoresVaults spares a promise that says nothing of vaults all but one of their states.
func (w *world) ignoresVaults() bool { return w.members[8].state != running }

// A promise reports whether a world breaks it. A node that is heard, and remembers a seal which the replicas lack, stops them.
type promise struct {
	what   string
	broken func(*world) bool
}

var promises = []promise{
	{"nothing is served or sealed while any node remembers a seal that the replicas lack", func(w *world) bool {
		remembered := w.remembering(anybody) > 0 || w.omits
		return w.forgot && remembered && !w.isTold(anybody) && w.wasCosigned() && w.may(Seal, w.after())
	}},
	{"nor while most vaults do, though the other nodes were restored with their memory", func(w *world) bool {
		if !w.forgot || w.remembering(is(wire.Vault)) < 2 || w.isTold(anybody) {
			return false
		}
		snapshot := func(m *member) bool { return m.state == old && m.role != wire.Vault }
		return w.may(Seal, w.each(w.after(), snapshot, func(n *Node) { n.KeptRunning = true }))
	}},
	{"nor while an outside witness does", func(w *world) bool {
		if !w.forgot || w.ignoresVaults() || w.members[0].state == running { // That office would remember it too.
			return false
		}
		return slices.ContainsFunc([]uint64{math.MaxUint64, 8}, func(witnessed uint64) bool {
			reports := func(m *member) bool { return m.role == wire.Office && w.speaks(m) }
			return w.may(Seal, w.each(w.after(), reports, func(n *Node) { n.Witnessed = witnessed }))
		})
	}},
	{"nor by replicas that were restored with their memory, if three parties remember it", func(w *world) bool {
		if w.ignoresVaults() || !w.omits || w.remembering(inspects) < 3 || w.isTold(inspects) {
			return false
		}
		v := w.each(w.after(), w.speaks, func(n *Node) { n.Fresh = true })
		v.Notes = Notes{}
		return w.may(SealWithoutAReplica, v)
	}},
	{"nor before an office that runs is heard, though the copies are from before it ever was", func(w *world) bool {
		if !w.forgot || w.ignoresVaults() || !w.isTold(is(wire.Office)) {
			return false
		}
		v := w.each(w.after(), anybody, func(n *Node) { n.Known, n.Word = false, Word{} })
		v.Waited, v.Nodes[0].Omitted = 0, false
		return w.may(Seal, v) && w.may(Extend, v)
	}},
	{"no slot is decided again while an absent replica has its certificate", func(w *world) bool {
		if !w.forgot || !w.omits || w.ignoresVaults() || !w.wasCosigned() {
			return false
		}
		v := w.after()
		v.Behind = w.isTold(func(m *member) bool { return m.role != wire.Vault && m.state == running }) // Disks may lag.
		return w.may(Audit, v)
	}},
	{"three old disks wait for the fourth replica, if three parties know better", func(w *world) bool {
		if !w.forgot || !w.omits || w.ignoresVaults() || w.remembering(inspects) < 3 {
			return false
		}
		knows := func(m *member) bool { return m.remembers() && w.speaks(m) }
		return w.may(JoinWithoutAReplica, w.each(w.after(), knows, func(n *Node) { n.KnowsMore = true }))
	}},
	{"no reader is answered from disks that lack a seal, if three parties remember it", func(w *world) bool {
		return w.forgot && !w.ignoresVaults() && w.remembering(inspects) >= 3 && !w.isTold(inspects) && w.may(Answer, w.after())
	}},
	{"nor before a tap that runs and remembers it is heard", func(w *world) bool {
		if !w.forgot || w.ignoresVaults() || !w.isTold(is(wire.Tap)) || w.isTold(inspects) {
			return false
		}
		v := w.each(w.after(), is(wire.Tap), func(n *Node) { n.Word = Word{} })
		v.Waited = 0
		return w.may(Answer, v)
	}},
	{"no verdict is decided or read while an office or a checker that may have its only copy is away", func(w *world) bool {
		return w.forgot && !w.ignoresVaults() && w.remembering(inspects) >= 1 && !w.isTold(inspects) && w.may(Audit, w.after())
	}},
	{"a second genesis gives out no bookmark, if two parties remember the first", func(w *world) bool {
		if w.ignoresVaults() || w.remembering(inspects) < 2 || w.isTold(inspects) {
			return false
		}
		v := w.each(w.after(), anybody, func(n *Node) { n.Known = false })
		v.Notes = Notes{Founding: true, Halted: true, InDoubt: true}
		return w.may(GiveBookmark, v)
	}},
	{"a genesis serves nothing that a second could lose, while every office and checker keeps its disk", func(w *world) bool {
		current := func(m *member) bool { return m.inspects() && m.isCurrent() }
		if w.ignoresVaults() || w.count(current) < 4 || w.remembering(inspects) >= 2 {
			return false
		}
		v := w.before(Word{Heard: true, Holds: 1})
		v.Notes = Notes{Founding: true, Halted: true, InDoubt: true}
		return w.may(Answer, w.each(v, anybody, func(n *Node) { n.Known = false }))
	}},
	{"no exhibit is shown, and no fact confirmed before it is on the disk of each office and checker that is in touch", func(w *world) bool {
		slow := func(m *member) bool { return m.inspects() && !m.cutOff && m.state == restarted }
		if w.ignoresVaults() || w.count(slow) == 0 {
			return false
		}
		v := w.each(w.before(Word{Heard: true, InTouch: true, Synced: 1}), slow, func(n *Node) { n.Synced = 0 })
		v.Revision = 1
		return w.may(Accuse, v) || w.may(Confirm, v)
	}},
	{"no decision is shown, and no fact confirmed, while all of them are cut off", func(w *world) bool {
		if w.ignoresVaults() || w.count(func(m *member) bool { return m.inspects() && m.cutOff }) < 4 {
			return false
		}
		v := w.before(Word{Heard: true})
		v.Revision = 1
		return w.may(Show, v) || w.may(Confirm, v)
	}},

	// The rest are broken by a rule that waits for too much.
	{"sound disks wait for no node that is there, and can be heard", func(w *world) bool {
		if !w.sound || w.count(func(m *member) bool { return m.cutOff }) > 0 {
			return false
		}
		v := w.after()
		for _, a := range []Action{JoinWithoutAReplica, Answer, Audit, Seal, Extend} {
			for _, wait := range v.waitsBy(w.table, a) {
				i := slices.IndexFunc(w.members, func(m member) bool { return m.name == wait.Node })
				if i < 0 && !w.omits || i >= 0 && w.speaks(&w.members[i]) {
					return true
				}
			}
		}
		return false
	}},
	{"sound disks take the amendment that replaces any one node, after a power cut", func(w *world) bool {
		if !w.sound || w.count(isAbsent) > 1 || w.count((*member).isCurrent) < len(w.members) {
			return false
		}
		v := w.after()
		return !w.may(JoinWithoutAReplica, v) || !w.may(Answer, v)
	}},
	{"sound disks serve and seal without any taps and a vault, or without a replica, if all else has kept running", func(w *world) bool {
		ran := func(role wire.Role) int {
			return w.count(func(m *member) bool { return m.role == role && m.state == running })
		}
		up := func(role wire.Role) int {
			return w.count(func(m *member) bool { return m.role == role && w.speaks(m) })
		}
		return w.sound && ran(wire.Office)+ran(wire.Checker) == 4 && up(wire.Vault) >= 2 &&
			(ran(wire.Tap) == 2 || !w.omits) && !w.may(Seal, w.after())
	}},
}

// firstBreach describes a world that breaks a promise, or returns "" and how many there are.
func firstBreach(table []rule, office int, promises []promise) (breach string, n int) {
	for w := range worlds(table, office) {
		n++
		for _, p := range promises {
			if p.broken(w) {
				return fmt.Sprintf("it is false that %s: %s", p.what, w), n
			}
		}
	}
	return "", n
}

func TestTheRulesKeepEveryPromiseInEveryState(t *testing.T) {
	if longtest.Race() {
		t.Skip("it shares nothing between goroutines")
	}
	for office := range kinds {
		t.Run(fmt.Sprint(office), func(t *testing.T) {
			t.Parallel()
			breach, n := firstBreach(rules, office, promises)
			if breach != "" {
				t.Fatal(breach)
			}
			t.Log(n, "states")
		})
	}
}

func TestEachRuleIsNeededForSomePromise(t *testing.T) {
	if longtest.Race() {
		t.Skip("it shares nothing between goroutines")
	}
	// To save time, each removal is tried only against the promise that the rule is for, and where the office is as given.
	needs := map[Reason]struct{ promise, office int }{
		MayRememberASeal: {0, 2}, LacksThePledge: {0, 5}, MayKeepASeal: {1, 2}, AsksWitnesses: {2, 2}, WitnessIsAhead: {2, 2},
		MayKnowOfASnapshot: {3, 4}, OfficeComesFirst: {4, 0}, MayRememberASlot: {5, 2}, MayKnowOfOldDisks: {6, 4}, KnowsMore: {6, 0},
		MayKnowOfLaterEpochs: {7, 4}, MayKeepRecords: {8, 2}, MayHoldACopy: {9, 4}, MayKnowAHistory: {10, 4},
		LacksAnOrigin: {11, 5}, LacksACopy: {12, 0}, NobodyHasACopy: {13, 5},
	}
	for i, r := range rules {
		t.Run(fmt.Sprint("reason ", r.reason), func(t *testing.T) {
			t.Parallel()
			need := needs[r.reason]
			breach, _ := firstBreach(slices.Delete(slices.Clone(rules), i, i+1), need.office, promises[need.promise:][:1])
			if breach == "" {
				t.Error("the promise holds without it")
			}
			t.Log("without it,", breach)
		})
	}
}
