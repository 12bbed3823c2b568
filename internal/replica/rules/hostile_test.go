package rules_test

import (
	"crypto/sha256"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func TestNoNumberOfRestartsMakesASealTooLargeToWrite(t *testing.T) {
	w := rulestest.New(t, 4, func(terms *wire.Terms) {
		for i, n := range terms.Nodes {
			if n.Role == wire.Tap {
				terms.Nodes[i].Name += strings.Repeat("x", 63-len(n.Name))
			}
		}
	})
	taps := w.Accord.Own().Names(wire.Tap)
	for _, tap := range taps {
		for number := uint64(1); number <= 600; number++ {
			id := wire.LaneID{Tap: tap, Number: number}
			if w.Offer(&wire.LaneClaim{Lane: id}, tap, nil) != nil {
				break
			}
			w.Lanes[id] = new(rulestest.Lane)
			w.Lanes[id].Add(1)
		}
		if opened := w.State().LatestLane(tap); opened < 100 {
			t.Fatalf("a tap got only %d lanes", opened)
		}
	}
	w.Pass(rules.TickEvery)
	if size := len(w.ProposeSeal(time.Minute, 0).Value); size > evidence.MaxPageBytes {
		t.Fatalf("the seal takes %d bytes, so no epoch can ever be sealed again", size)
	}
	w.Publish()
	w.Open(taps[0])
}

func TestABlobLargerThanAnyOpeningIsRefused(t *testing.T) {
	w := rulestest.New(t, 1)
	epoch := w.DrawnEpoch()
	largest := strings.Repeat("x", w.Accord.MaxOpening())
	if w.Reveal(epoch, 0, largest+"x") == nil {
		t.Error("a tap may fill the replicas' disks")
	}
	must(t, w.Reveal(epoch, 1, largest))
}

func TestAnOfferIsRefusedBeforeItCostsMuch(t *testing.T) {
	w := rulestest.New(t, 1)
	refuse := func(f wire.Fact) (allocated uint64, err error) {
		data := wire.Marshal(f)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err = w.State().Admit("tap-0", data)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc, err
	}
	// Every cosignature of a summary would be verified, and one that is public can be repeated.
	if _, err := refuse(&evidence.Summary{Cosignatures: make([]wire.Cosignature, 1)}); !strings.Contains(err.Error(), "no such fact") {
		t.Errorf("a replica's kind of fact was looked into: %v", err)
	}
	// An empty name is one byte, and sixteen once it is decoded.
	names := &wire.Amendment{Terms: wire.Terms{Nodes: []wire.Node{{Gateways: make([]string, 4<<20)}}}}
	if allocated, err := refuse(names); err == nil || allocated > 32<<20 {
		t.Errorf("4 MiB of names took %d bytes: %v", allocated, err)
	}
}

// FuzzSignedOffers is like FuzzAdmit, but the caller has a key and signs its input. Whatever one
// node gets into the ledger, sealing must go on, and no verdict or term may change. The only
// finding that it can cause is that of its own dissent.
func FuzzSignedOffers(f *testing.F) {
	base := rulestest.New(f, 2)
	lane, epoch := wire.LaneID{Tap: "tap-0", Number: 1}, base.DrawnEpoch()
	must(f, base.Reveal(epoch, 0, "opening"))
	must(f, base.Vote(1, epoch, 0, evidence.Replayed))
	must(f, base.Vote(2, epoch, 0, evidence.Replayed))
	blob := wire.Hash(sha256.Sum256([]byte("opening")))
	for caller, fact := range map[string]wire.Fact{
		"tap-0":     &wire.LaneClaim{Lane: rules.Successor(lane)},
		"tap-1":     &wire.Reveal{Epoch: epoch, Index: 1, Blob: blob},
		"checker-0": &evidence.Vote{Epoch: epoch, Blob: blob, Reason: evidence.TextDiffers},
		"checker-1": &evidence.Probe{Lane: lane, Outcome: evidence.ProbeBypass},
		"office-0":  &wire.Amendment{Number: 1, From: 3, Terms: *base.Accord.Latest()},
	} {
		base.SignAs(fact, caller)
		f.Add(wire.Marshal(fact))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fact, err := evidence.ParseFact(data)
		if err != nil {
			return
		}
		w, caller := *base, reflect.ValueOf(fact).Elem().FieldByName("Signer").String()
		w.T, w.Lanes = t, map[wire.LaneID]*rulestest.Lane{lane: base.Lanes[lane]}
		w.StartObservers()
		if n, ok := w.Accord.Own().Node(caller); !ok || n.Role == wire.Replica || w.Offer(fact, caller, []byte("opening")) != nil {
			return
		}
		if o, ok := fact.(*wire.LaneClaim); ok && o.Lane != lane {
			w.Lanes[o.Lane] = new(rulestest.Lane)
		}
		w.Pass(rules.TickEvery)
		w.Publish()
		state := w.State()
		state.Unvoted("checker-0", 0)
		must(t, state.Bundle(epoch, w.Proofs[epoch]).VerifySoFar(w.Accord))
		if v := state.Summary(epoch, state.CountVotes(epoch)).Verdicts(); v.Match != 1 || v.Mismatch+v.Missed > 0 || state.AmendmentCount() > 0 {
			t.Fatalf("%s alone changed the terms or a verdict: %+v", caller, v)
		}
		for _, f := range w.Findings() {
			if f.Subject != caller || f.Cause != evidence.Dissented {
				t.Fatalf("%s alone made the finding %s", caller, f.Key())
			}
		}
	})
}
