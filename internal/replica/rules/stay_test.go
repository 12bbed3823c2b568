package rules_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// enact amends the accord from the earliest epoch, and returns that.
func enact(w *rulestest.World, edit func(*wire.Terms)) uint64 {
	m := &wire.Amendment{Number: w.Accord.AmendmentCount() + 1, From: evidence.EarliestEpoch(w.State().LastSealed()), Terms: *w.Accord.Latest()}
	m.Terms.Nodes = slices.Clone(m.Terms.Nodes)
	edit(&m.Terms)
	m.Agree(w.Accord, w.Keys[accord.OperatorName])
	w.SignAs(m, "office-0")
	amended, err := w.Accord.Amend(m)
	must(w.T, err)
	must(w.T, w.Offer(m, "office-0", nil))
	w.Accord = amended
	return m.From
}

func secondVault(t *wire.Terms) {
	t.Nodes = append(t.Nodes, wire.Node{Name: "vault-1", Role: wire.Vault, Addr: "vault:1"})
}

func replaceVault(t *wire.Terms) {
	n := &t.Nodes[slices.IndexFunc(t.Nodes, func(n wire.Node) bool { return n.Role == wire.Vault })]
	n.Name, n.Key, n.Addr = "vault-new", wire.Key{1}, "new:1"
}

// The receipt window is far shorter than the stay, so the replicas would otherwise forget the seals that measure it.
func TestARetiredVaultIsReleasedOnceItsLongestAnswerIsSettledAndNoSooner(t *testing.T) {
	for name, later := range map[string]time.Duration{"with the same epochs": 0, "with shorter epochs": 10 * time.Second, "with longer epochs": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			w := rulestest.New(t, 1, secondVault, func(t *wire.Terms) {
				p := &t.Policy
				p.Epoch.Duration, p.MaxAge.Duration, p.ReceiptWindow.Duration, p.Samples = time.Minute, 5*time.Minute, time.Minute, 2
			})
			from := enact(w, replaceVault)
			r, _ := w.Accord.Retirement("vault-0")
			done := func() bool {
				return r.Done(wire.Progress{Sealed: w.State().LastSealed(), Released: w.State().Released()})
			}
			var stayed time.Duration
			for over := 0; over < 10; {
				if w.State().LastSealed() == from && later > 0 {
					enact(w, func(t *wire.Terms) { t.Policy.Epoch.Duration = later })
				}
				length := w.Accord.InForce(w.State().LastSealed() + 1).Policy.Epoch.Duration
				if len(w.Lanes) == 0 {
					w.Open("tap-0")
				}
				w.Lanes[wire.LaneID{Tap: "tap-0", Number: 1}].Add(1)
				must(t, w.Decide(w.ProposeSeal(length, 0)))
				epoch := w.State().LastSealed()
				must(t, w.Draw(epoch))
				if done() != (over > 0) {
					t.Fatalf("with epoch %d sealed and not settled, done is %t", epoch, done())
				}
				w.RevealAll(epoch)
				w.VoteAll(epoch, evidence.Replayed, 0, 1, 2)
				w.Archive(epoch)
				w.Forget()
				if epoch >= from {
					stayed += length
				}
				if stayed > rules.LongestExchange(w.Accord.Latest().Policy) {
					over++
				}
				if done() != (over > 0) {
					t.Fatalf("after %v, done is %t", stayed, done())
				}
			}
			if w.State().LastForgotten() < from {
				t.Error("the replicas still keep the seals of the stay")
			}
		})
	}
}

func TestLinksThatFlapGetAnEarlySealWhileARetiredVaultStays(t *testing.T) {
	w := rulestest.New(t, 64, secondVault, hourly)
	from := enact(w, replaceVault)
	for w.State().LastSealed()+1 < from {
		w.Publish()
	}
	for flap := range 30 {
		for _, tap := range w.Accord.Own().Names(wire.Tap) {
			if err := tryLane(w, tap); err != nil {
				t.Fatalf("after %d flaps: %v", flap, err)
			}
		}
		w.Skip(time.Second)
		w.Listen()
		sealIfDue(w)
	}
	for epoch := uint64(1); epoch <= w.State().LastSealed(); epoch++ {
		must(t, w.Draw(epoch))
		w.RevealAll(epoch)
	}
	if w.State().LastSettled() < from+5 || w.State().Released() != 0 {
		t.Errorf("half a minute after its retirement, epoch %d is settled, and vaults are released up to %d", w.State().LastSettled(), w.State().Released())
	}
}

// The others have forgotten the seals that measured the stay, and list what they have in the order in which they saved it.
func TestAReplicaOnAnEmptyDiskFindsThatAStayIsOver(t *testing.T) {
	w := rulestest.New(t, 1, secondVault, func(t *wire.Terms) {
		p := &t.Policy
		p.Epoch.Duration, p.MaxAge.Duration, p.ReceiptWindow.Duration, p.Samples = time.Minute, 5*time.Minute, time.Minute, 2
	})
	from := enact(w, replaceVault)
	for w.State().LastForgotten() < from+10 {
		must(t, w.Decide(w.ProposeSeal(time.Minute, 0)))
		must(t, w.Draw(w.State().LastSealed()))
		w.Archive(w.State().LastSealed())
		w.Forget()
	}
	source := w.State()
	page, _ := source.SavedPage(0, -1)
	w.Reset(t)
	for _, data := range page {
		w.Commit(w.State().Save(w.State().Wanted(data)))
		if expired := w.State().LastExpired(); expired > w.State().LastForgotten() {
			w.State().ExpiredHeads(expired)
			w.Forget()
		}
	}
	if s := w.State(); s.Released() != from || s.LastForgotten() != source.LastForgotten() || !s.HasEverySeal() {
		t.Errorf("vaults are released up to epoch %d, and seals forgotten up to %d", s.Released(), s.LastForgotten())
	}
}
