package rules_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// closes ends some lanes, and returns how many the next seal closes, if so many replicas are absent.
func closes(t *testing.T, w *rulestest.World, ended, absent int, edits ...func(*rules.Cut)) int {
	t.Helper()
	for range ended {
		id := w.Open("tap-0")
		w.Lanes[id].Add(1)
		w.Commit(w.State().OpenGap(id, w.State().Now()))
	}
	state, replicas := w.State(), w.Accord.Replicas()
	cut := rules.Cut{Edges: state.Edges()}
	report := state.BeginReport(state.DueAfter(), 0)
	for _, e := range cut.Edges {
		head := w.Head(e.Previous.Lane)
		cut.Heads = append(cut.Heads, head)
		report.Lanes = append(report.Lanes, wire.HeldLane{Lane: head.Lane, Size: head.Size, Fenced: e.Fence})
	}
	for _, name := range replicas[absent:] {
		w.SignAs(report, name)
		cut.Reports = append(cut.Reports, *report)
	}
	for _, edit := range edits {
		edit(&cut)
	}
	cut.Kept = state.LanesToKeep(cut)
	seal, err := state.NextSeal(cut)
	if err == nil {
		err = w.Decide(rulestest.Proposal{Slot: state.NextSlot(evidence.Chain, 0), Value: wire.Marshal(seal)})
	}
	if err != nil {
		t.Fatal(err)
	}
	return seal.Closes()
}

func TestVaultsThatStayAwayPutASealOffForADayInAll(t *testing.T) {
	w, nobody := rulestest.New(t, 1), func(string) bool { return false }
	w.Commit(w.State().NoteReminder("vault-0"))
	for range 2 {
		w.Commit(w.State().NoteColdStart(nil))
		if awaitedVaults(w, nobody) == nil {
			t.Fatal("it does not wait")
		}
		w.Skip(evidence.LongestPutOff/2 + time.Second)
	}
	if vaults := awaitedVaults(w, nobody); len(vaults) > 0 {
		t.Errorf("it still waits for %v", vaults)
	}
}

// If it waits for fewer, those are a bare majority, of which one must have been running at the last write.
func TestASealWaitsForNoMoreVaultsThanAWriteDoes(t *testing.T) {
	for n := 1; n < 40; n++ {
		seal, write := recovery.VaultsToHear(n), shard.CodesFor(n, false).Sturdiest.Quorum()
		if seal > write || seal < write && (seal+write <= n || seal != n/2+1) {
			t.Errorf("of %d vaults, a seal needs %d and a write %d", n, seal, write)
		}
	}
}

// One rack can have been cut off, or have gone back to old disks, and can confirm no write by itself.
func TestTheVaultsOfOneRackDoNotEndASealsWait(t *testing.T) {
	w := rulestest.New(t, 1, func(terms *wire.Terms) {
		terms.Nodes = slices.DeleteFunc(terms.Nodes, func(n wire.Node) bool { return n.Role == wire.Vault })
		for i := range 18 {
			name := fmt.Sprint("vault-", i)
			vault := wire.Node{Name: name, Role: wire.Vault, Addr: name + ":1", Rack: fmt.Sprint(i / 6)}
			terms.Nodes = append(terms.Nodes, vault)
		}
	})
	vaults := w.Accord.Own().Names(wire.Vault)
	w.Commit(w.State().NoteReminder("vault-17"))
	w.Commit(w.State().NoteColdStart(nil))
	for n, want := range map[int]bool{6: true, 7: true, 8: false} {
		heard := func(name string) bool { return slices.Contains(vaults[:n], name) }
		if waits := len(awaitedVaults(w, heard)) > 0; waits != want {
			t.Errorf("with one rack and %d other vaults heard, it waits: %t", n-6, waits)
		}
	}
}

// awaitedForSeal returns whom a seal waits for, once the brief waits are over.
func awaitedForSeal(w *rulestest.World, said func(name string) recovery.Word) []string {
	v := w.State().Recovery(said, func(wire.LaneID) uint64 { return 0 })
	v.Waited = recovery.TapWait
	return recovery.Names(v.Waits(recovery.Seal))
}

// awaitedVaults is like awaitedForSeal, if all the other nodes have kept running.
func awaitedVaults(w *rulestest.World, heard func(vault string) bool) []string {
	return awaitedForSeal(w, func(name string) recovery.Word {
		isVault := strings.HasPrefix(name, "vault")
		return recovery.Word{Heard: !isVault || heard(name), KeptRunning: !isVault}
	})
}
