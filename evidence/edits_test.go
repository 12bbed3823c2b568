package evidence_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/evidencetest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAnAmendmentGivesExactlyTheTermsThatWereAgreed(t *testing.T) {
	p, rng := evidencetest.New(t), rand.New(rand.NewPCG(1, 2))
	everDeclared := maps.Collect(p.Accord.Models())
	for i := range uint64(200) {
		var want wire.Terms
		m := amendment(p, i+2, func(terms *wire.Terms) {
			terms.Models = slices.DeleteFunc(terms.Models, func(wire.Model) bool { return rng.IntN(8) == 0 })
			for range 1 + rng.IntN(3) {
				profile := nodetest.Model(fmt.Sprint("p", rng.IntN(60))).Profile
				terms.Models = accord.WithModel(terms.Models, wire.Model{Name: fmt.Sprint("m", rng.IntN(20)), Profile: profile})
			}
			slices.Reverse(terms.Models[rng.IntN(len(terms.Models)):])
			terms.Nodes[rng.IntN(len(terms.Nodes))].Party = fmt.Sprint(rng.IntN(2))
			want = *terms
		})
		if _, err := evidence.CheckProposal(p.Accord, m); err != nil {
			t.Fatal(err)
		}
		before := p.Accord
		p.Accord = must(p.Accord.Amend(m))
		if !bytes.Equal(canon.Encode(p.Accord.Latest().Code), canon.Encode(want.Code)) {
			t.Fatalf("amendment %d gives other terms", m.Number)
		}
		maps.Insert(everDeclared, p.Accord.Models())
		if got := maps.Collect(p.Accord.Profiles()); len(got) != len(everDeclared) {
			t.Fatalf("%d profiles have been declared, and %d are listed", len(everDeclared), len(got))
		}
		for profile, old := range before.Models() {
			if from := p.Accord.ModelChanges(i)[old.Name]; (from == 0) != p.Accord.Declares(old.Name, profile) {
				t.Fatalf("amendment %d is said to change %s from epoch %d", m.Number, old.Name, from)
			}
		}
	}
}

func TestAnAccordGrowsWithItsChangesAlone(t *testing.T) {
	const models, amendments = 1000, 200
	p := evidencetest.New(t)
	add := func(terms *wire.Terms) {
		terms.Models = append(terms.Models, nodetest.Model(fmt.Sprint("m", len(terms.Models))))
	}
	amend(p, 100, func(terms *wire.Terms) {
		for range models {
			add(terms)
		}
	})
	for i := range uint64(amendments) {
		amend(p, 101+i, add)
	}
	terms, bundle := len(canon.Encode(p.Accord.Latest().Code)), p.CloseEpoch()
	if size := len(wire.Marshal(bundle)); size > terms+50*models+1000*amendments {
		t.Errorf("the terms have %d bytes, and a bundle %d", terms, size)
	}
	packed := bundle.Pack()
	if len(packed) > 20_000 || !bytes.Equal(wire.Marshal(must(evidence.Unpack(p.Accord, packed))), wire.Marshal(bundle)) {
		t.Errorf("a packed bundle has %d bytes, or unpacks to another", len(packed))
	}
	if _, err := evidence.Unpack(p.Accord.Previous(), packed); !errors.Is(err, evidence.ErrLacksAmendments) {
		t.Errorf("with too few amendments: %v", err)
	}

	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := heap()
	again := must(evidence.ParseAccord(evidence.MarshalAccord(p.Accord)))
	for terms := range again.Since(0) {
		terms.Latest()
	}
	fromAPeer := must(again.At(0).Merge(p.Accord.Amendments()))
	if grown := heap() - before; grown > 40*models*amendments || fromAPeer != again {
		t.Errorf("the accord takes %d bytes, and is held once: %v", grown, fromAPeer == again)
	}
	runtime.KeepAlive([]any{p, again})
}

// The parties may sign several amendments under one number, of which the ledger takes one.
func TestAnAmendmentDoesNotApplyAfterARivalOfTheOneBefore(t *testing.T) {
	p := evidencetest.New(t)
	rival := must(p.Accord.Amend(amendment(p, 5, func(t *wire.Terms) { t.Models[0] = nodetest.Model("refused") })))
	amend(p, 6, func(t *wire.Terms) { t.Policy.Samples++ })
	if _, err := rival.Amend(amendment(p, 7, func(t *wire.Terms) { t.Policy.Samples++ })); err == nil {
		t.Error("it applies")
	}
}

// signAsItIs has both parties sign an amendment without reducing it to its changes.
func signAsItIs(p *evidencetest.Parties, m *wire.Amendment) {
	body := canon.Encode(m.Body)
	message := append(p.Accord.Domain("agreement"), body[:len(body)-len(m.Agreement)]...)
	copy(m.Agreement[:], ed25519.Sign(p.Secrets[accord.OperatorName].SigningKey(), message))
	p.Sign(m, "office-0")
}

func TestAnAmendmentThatListsAllItsTermsStillApplies(t *testing.T) {
	p := evidencetest.New(t)
	m := &wire.Amendment{Number: 1, From: 5, Terms: *p.Accord.Latest()}
	m.Terms.Models = []wire.Model{nodetest.Model("other")}
	signAsItIs(p, m)
	p.Accord = must(p.Accord.Amend(m))
	amend(p, 6, func(t *wire.Terms) { t.Policy.Samples++ })
	a := must(evidence.ParseAccord(evidence.MarshalAccord(p.Accord)))
	if err := p.CloseEpoch().Verify(a.At(0)); err != nil || !a.Declares("other", m.Terms.Models[0].Digest()) {
		t.Errorf("its model is lost, or a bundle fails: %v", err)
	}
}

func TestAProposalIsRefusedIfItIsTooLargeOrHidesSomething(t *testing.T) {
	p := evidencetest.New(t)
	large := amendment(p, 5, func(t *wire.Terms) {
		t.Models[0].KnownAnswers = []wire.KnownAnswer{{Prompt: strings.Repeat("a", wire.MaxAmendment), MaxTokens: 1}}
	})
	if _, err := evidence.CheckProposal(p.Accord, large); err == nil || !strings.Contains(err.Error(), "among several") {
		t.Errorf("a large one: %v", err)
	}

	// The model gets the old profile in place of the new one, which then rides along unseen.
	secret, padded := nodetest.Model("secret"), new(wire.Amendment)
	data := wire.Marshal(amendment(p, 5, func(t *wire.Terms) { t.Models = append(t.Models, secret) }))
	unused, old := secret.Digest(), p.Accord.Latest().Models[0].Digest()
	err := wire.Unmarshal(bytes.Replace(data, unused[:], old[:], 1), padded)
	if err == nil {
		_, err = evidence.CheckProposal(p.Accord, padded)
	}
	if err == nil || !strings.Contains(err.Error(), "more than its changes") {
		t.Errorf("one with a profile that no model has: %v", err)
	}
}

func TestABundleThatLeavesOutAnAmendmentCastsNoDoubtOnIt(t *testing.T) {
	p := evidencetest.New(t)
	amended := must(p.Accord.Amend(amendment(p, 2, func(t *wire.Terms) { t.Policy.Samples++ })))
	if err := p.CloseEpoch().Verify(amended); err == nil || strings.Contains(err.Error(), "never took") {
		t.Error(err)
	}
}

func FuzzAmendmentsAndPackedBundles(f *testing.F) {
	p := evidencetest.New(f)
	amend(p, 5, func(t *wire.Terms) { t.Policy.Samples++ })
	f.Add(p.CloseEpoch().Pack())
	f.Add(wire.Marshal(amendment(p, 6, func(t *wire.Terms) {
		t.Models, t.Nodes[1].Party = append(t.Models, nodetest.Model("other")), "other"
	})))
	f.Fuzz(func(t *testing.T, data []byte) {
		if b, err := evidence.Unpack(p.Accord, data); err == nil && data[0] == 0 && !bytes.Equal(b.Pack(), data) {
			t.Error("a bundle packs in two ways")
		}
		var m wire.Amendment
		if wire.Unmarshal(data, &m) != nil {
			return
		}
		if next, err := evidence.Proposed(p.Accord, &m); err == nil {
			must(wire.NewAccord(*next.Latest()))
		}
	})
}
