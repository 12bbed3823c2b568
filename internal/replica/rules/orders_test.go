package rules_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// holdingWorld has three settled epochs on two links. It holds three epochs, and a seal may open two reserves.
func holdingWorld(t testing.TB) *rulestest.World {
	w := rulestest.New(t, 2, secondVault, func(terms *wire.Terms) {
		terms.Policy.Hold, terms.Policy.FollowUps, terms.Policy.ReceiptWindow.Duration = 3, 2, time.Second
		terms.Policy.MaxAge.Duration = time.Second
	})
	w.Open("tap-0")
	w.Open("tap-1")
	for range 3 {
		settleNext(w)
	}
	return w
}

// settleNext serves an exchange on each lane, and has the epoch revealed and judged.
func settleNext(w *rulestest.World) *wire.Seal {
	for _, lane := range w.Lanes {
		lane.Add(1)
	}
	epoch := w.Publish()
	must(w.T, w.Draw(epoch))
	var reveals []wire.Reveal
	for index := range w.State().ChallengeCount(epoch) {
		reveals = append(reveals, wire.Reveal{Epoch: epoch, Index: index, Blob: wire.Hash{1}})
		w.SignAs(&reveals[index], "tap-0")
	}
	must(w.T, w.Decide(w.ProposeBatch(epoch, reveals...)))
	w.VoteAll(epoch, evidence.Replayed, 0, 1, 2)
	return w.State().Seal(epoch)
}

func orderFor(w *rulestest.World, epoch uint64, link string) *wire.Order {
	o := evidence.NewOrder(w.Accord, w.State().Seal(epoch), w.OfficeDraw(epoch), link)
	w.SignAs(o, "office-0")
	return o
}

// checkSealWith returns what an endorser says to the next seal, if its proposer gives it these orders.
func checkSealWith(w *rulestest.World, orders ...*wire.Order) error {
	p, seal := w.ProposeSeal(time.Minute, 0), new(wire.Seal)
	must(w.T, wire.Unmarshal(p.Value, seal))
	seal.Orders = nil
	for _, o := range orders {
		seal.Orders = append(seal.Orders, *o)
	}
	w.SignAs(seal, "replica-0")
	return w.Check(w.State(), rulestest.Proposal{Slot: p.Slot, Value: wire.Marshal(seal)})
}

func wantRefusal(t *testing.T, err error, why string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("got %v, want a refusal that says %q", err, why)
	}
}

func TestAnOrderCanOpenOnlyAWholeReserve(t *testing.T) {
	w := holdingWorld(t)
	for name, aim := range map[string]func(*wire.Order){
		"fewer bytes":     func(o *wire.Order) { o.Lanes[0].From.Bytes++ },
		"more samples":    func(o *wire.Order) { o.Counts[wire.ByByte]++ },
		"fewer samples":   func(o *wire.Order) { o.Counts[wire.ByByte]-- },
		"another's lanes": func(o *wire.Order) { o.Link = "tap-1" },
		"no link":         func(o *wire.Order) { *o = *orderFor(w, 2, "tap-9") },
		"another seed":    func(o *wire.Order) { o.Draw.Office = w.OfficeDraw(3).Office },
		"another root":    func(o *wire.Order) { o.Draw.Root = w.OfficeDraw(3).Root },
	} {
		o := orderFor(w, 2, "tap-0")
		aim(o)
		if w.Offer(o, "office-0", nil) == nil || checkSealWith(w, o) == nil {
			t.Errorf("an order with %s is taken", name)
		}
	}
	for _, signer := range []string{"checker-0", "tap-0", "replica-0"} {
		o := orderFor(w, 2, "tap-0")
		wantRefusal(t, w.Offer(o, signer, nil), "lacks a valid signature")
		wantRefusal(t, checkSealWith(w, o), "lacks a valid signature")
	}
}

func TestAReserveIsOpenedOnceWithinTheQuotaAndTheHold(t *testing.T) {
	w := holdingWorld(t)
	oldest, second, third := orderFor(w, 1, "tap-0"), orderFor(w, 2, "tap-0"), orderFor(w, 3, "tap-0")
	tooOld := orderFor(w, 1, "tap-1")
	for _, o := range []*wire.Order{oldest, oldest, second, second} {
		must(t, w.Offer(o, "office-0", nil))
	}
	wantRefusal(t, w.Offer(third, "office-0", nil), "quota of 2")
	wantRefusal(t, checkSealWith(w, oldest, second, third), "allows 2")
	wantRefusal(t, checkSealWith(w, second, second), "repeated")
	if seal := settleNext(w); len(seal.Orders) != 2 || w.State().ChallengeCount(4) != 4+2*(1+64) {
		t.Fatalf("the seal has %d orders, and %d challenges", len(seal.Orders), w.State().ChallengeCount(4))
	}

	must(t, w.Offer(second, "office-0", nil))
	wantRefusal(t, checkSealWith(w, second), "again")
	wantRefusal(t, w.Offer(tooOld, "office-0", nil), "no longer held")
	wantRefusal(t, checkSealWith(w, tooOld), "was not held")
	must(t, w.Offer(third, "office-0", nil))
	if seal := settleNext(w); len(seal.Orders) != 1 || seal.Orders[0].Key() != third.Key() {
		t.Errorf("the next seal has %d orders", len(seal.Orders))
	}
}

func TestAProposerCannotLeaveOutAnOrderAndTheOfficeCannotHoldUpASeal(t *testing.T) {
	w := holdingWorld(t)
	inTime := orderFor(w, 2, "tap-0")
	must(t, w.Offer(inTime, "office-0", nil))
	wantRefusal(t, checkSealWith(w), "leaves out the order")

	w.Skip(time.Minute)
	wantRefusal(t, w.Offer(orderFor(w, 1, "tap-0"), "office-0", nil), "already due")
	must(t, w.Offer(orderFor(w, 3, "tap-0"), "office-0", nil))
	must(t, checkSealWith(w, inTime))
}

func TestRaisingTheHoldReopensNothingAndLoweringItFreesAtOnce(t *testing.T) {
	w := holdingWorld(t)
	for _, hold := range []int64{0, 5} { // from epochs 5 and 6
		enact(w, func(terms *wire.Terms) { terms.Policy.Hold = hold })
		settleNext(w)
	}
	var unheld []uint64
	for epoch := range uint64(14) {
		unheld = append(unheld, w.Accord.Unheld(epoch))
	}
	if got := fmt.Sprint(unheld); got != "[0 0 0 0 1 5 5 5 5 5 5 6 7 8]" {
		t.Errorf("the unheld epochs are %s", got)
	}
	settleNext(w)
	settleNext(w)
	wantRefusal(t, w.Offer(orderFor(w, 5, "tap-0"), "office-0", nil), "no longer held")
	must(t, w.Offer(orderFor(w, 6, "tap-0"), "office-0", nil))
}

func TestRecordsAndRetiredVaultsStayWhileAnOrderCanNeedThem(t *testing.T) {
	w := holdingWorld(t)
	from := enact(w, replaceVault)
	for epoch := uint64(1); epoch <= 8; epoch++ {
		settled := settleNext(w).Epoch
		w.Archive(epoch)
		if expired := w.State().LastExpired(); expired != max(epoch, 3)-3 {
			t.Errorf("with epoch %d archived, epoch %d has expired", epoch, expired)
		}
		if released := w.State().Released() == from; released != (settled >= from+3) {
			t.Errorf("with epoch %d settled, the vault retired from %d is released: %v", settled, from, released)
		}
	}
}

func bundleWithOrders(t testing.TB) (*rulestest.World, *evidence.Bundle) {
	w := holdingWorld(t)
	must(t, w.Offer(orderFor(w, 1, "tap-1"), "office-0", nil))
	settleNext(w)
	return w, w.State().Bundle(4, w.Proofs[4])
}

func TestABundleMustCarryTheSealsThatItReopens(t *testing.T) {
	w, b := bundleWithOrders(t)
	must(t, b.Verify(w.Accord))
	unsigned := b.Reopened[0]
	unsigned.Cosignatures = nil
	for _, seals := range [][]wire.Published{nil, {*b.Previous}, {unsigned}, slices.Repeat(b.Reopened, 2)} {
		b.Reopened = seals
		w.SignAs(b, "replica-0")
		wantRefusal(t, b.Verify(w.Accord), "the follow-ups")
	}
}

// Whatever the office signs, a node that trusts the seal can work out the samples.
func FuzzOrder(f *testing.F) {
	w, b := bundleWithOrders(f)
	f.Add(wire.Marshal(&b.Published.Seal.Orders[0]))
	f.Fuzz(func(t *testing.T, data []byte) {
		o := new(wire.Order)
		if wire.Unmarshal(data, o) != nil {
			return
		}
		if !bytes.Equal(wire.Marshal(o), data) {
			t.Fatal("an order has two encodings")
		}
		w.SignAs(o, "office-0")
		_ = evidence.CheckOrder(w.Accord, o, &b.Reopened[0].Seal)
		seal := b.Published.Seal
		seal.Orders = []wire.Order{*o}
		checkers := accord.CheckersDrawKey(w.Secrets["checker-0"])
		draw, err := evidence.NewDraw(w.Accord, &seal, w.Secrets["office-0"].Draw, checkers)
		must(t, err)
		if samples, err := draw.Samples(w.Accord, &seal); err == nil && len(samples) != seal.SampleCount(w.Accord) {
			t.Errorf("%d samples are drawn, and %d counted", len(samples), seal.SampleCount(w.Accord))
		}
	})
}

// Only a seal ends an order's wait, so one that its orders made too large would be the last.
func TestNoOrdersMakeASealTooLarge(t *testing.T) {
	w := rulestest.New(t, 64, func(terms *wire.Terms) { terms.Policy.Hold, terms.Policy.FollowUps = 1000, 1000 })
	for _, tap := range w.Accord.Own().Names(wire.Tap) {
		w.Kill(w.Open(tap)) // Later seals name these lanes, but have no entries for them.
	}
	w.Pass(10 * time.Second)
	settleNext(w)
	w.Skip(evidence.LongestPutOff)
	w.Publish()
	o := orderFor(w, 1, "tap-0")
	lanes := slices.Repeat(o.Lanes, 256) // as of a link that restarted so often
	for i := range 100 {
		o.Link, o.Lanes = fmt.Sprintf("tap-%02d", i), lanes[:max(1, len(lanes)>>max(0, i-60))]
		w.SignAs(o, "office-0")
		w.Commit(kv.Txn{Put: []kv.Entry{{Key: o.Key(), Value: wire.Marshal(o)}}})
	}
	if size := len(w.ProposeSeal(time.Minute, 0).Value); size > wire.MaxSeal || size < wire.MaxSeal/4 {
		t.Errorf("the seal has %d bytes, and may have %d", size, wire.MaxSeal)
	}
}

// Its thief and a lying replica could otherwise fill each seal's quota, until the hold of a suspect epoch had ended.
// When a seal is due is not fixed, and a replica may learn only later what the time was.
func TestAConfirmedOrderStaysBindingWhateverTheClockThenSays(t *testing.T) {
	for name, test := range map[string]func(w *rulestest.World, o *wire.Order){
		"ended lanes bring the seal forward": func(w *rulestest.World, o *wire.Order) {
			w.Pass(wire.ShortestEpoch + time.Second)
			must(w.T, w.Offer(o, "office-0", nil))
			for i := range wire.CrowdedLanes {
				w.Kill(w.Open(fmt.Sprint("tap-", i%2)))
				if i > 190 && i%2 == 1 { // Beyond its share, a tap may claim one lane a second.
					w.Skip(time.Second)
				}
			}
			w.Skip(10 * time.Second)
			w.Listen()
			if due := w.State().DueAfter(); due != wire.ShortestEpoch {
				w.T.Fatalf("the seal is due after %v", due)
			}
		},
		"the replica's time was out of date": func(w *rulestest.World, o *wire.Order) {
			for range 2 { // Each fact is sent twice.
				state := w.State()
				state.TimeIsOld = true
				_, err := state.Admit("office-0", wire.Marshal(o))
				must(w.T, err)
				w.Commit(state.Save(o))
			}
			w.Skip(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := holdingWorld(t)
			o := orderFor(w, 1, "tap-0")
			test(w, o)
			wantRefusal(t, checkSealWith(w), "leaves out the order")
			must(t, checkSealWith(w, o))
			must(t, w.Offer(o, "office-0", nil))
		})
	}
}
