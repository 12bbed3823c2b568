package formats

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file makes the vectors of what a user fetches from the console: the accord, and a proof of inclusion.

// provedExchange is the exchange whose receipt the vectors prove.
const provedExchange = 2

// inclusion returns the unsigned proof that an exchange's last receipt is in the example's epoch.
func (e *epoch) inclusion(exchange int) *evidence.Inclusion {
	release := e.receipts[exchange].Release
	record := wire.Proof{Index: release.Index, Record: e.records[release.Index], Path: laneTree(e.records).AppendPath(nil, int(release.Index))}
	return &evidence.Inclusion{Release: release, Epoch: 1, Path: must(evidence.NewInclusionPath(&e.bundle.Published, &release, record))}
}

func verifyInclusion(a *wire.Accord, data []byte) error {
	var n evidence.Inclusion
	if err := wire.Unmarshal(data, &n); err != nil {
		return err
	}
	return n.Verify(a)
}

// falseInclusions are proofs that the office has signed, but that must not verify.
var falseInclusions = []struct {
	why, fails string
	forge      func(*epoch, *evidence.Inclusion)
}{
	{"no path", "must have a path", func(_ *epoch, n *evidence.Inclusion) { n.Path = nil }},
	{"the path of another frame", "another record", func(e *epoch, n *evidence.Inclusion) { n.Path = e.inclusion(0).Path }},
	{"a changed record", "not in lane", func(_ *epoch, n *evidence.Inclusion) { n.Path.Record.Record.Size++ }},
	{"a record from before the epoch", "earlier epoch", func(_ *epoch, n *evidence.Inclusion) { n.Path.Entry.FromSize = n.Release.Index + 1 }},
	{"a changed entry", "not under the epoch's root", func(_ *epoch, n *evidence.Inclusion) { n.Path.Entry.Closed = true }},
	{"another epoch", "cosigned another root", func(_ *epoch, n *evidence.Inclusion) { n.Epoch, n.Path.Earlier = 2, wire.CompactRange{{}} }},
	{"a seal that was not cosigned", "cosigned another root", func(e *epoch, n *evidence.Inclusion) {
		e.bundle.Published.Seal.Length++
		n.Path = e.inclusion(provedExchange).Path
	}},
	{"one cosignature twice", "cosigned by 1", func(_ *epoch, n *evidence.Inclusion) { n.Path.Cosignatures[1] = n.Path.Cosignatures[0] }},
	{"a cosignature by the office", "lacks a valid signature", func(e *epoch, n *evidence.Inclusion) { e.sign(&n.Path.Cosignatures[1], "office-0") }},
}

func inclusionVectors(t *testing.T) object {
	e := workedExample()
	proof := e.inclusion(provedExchange)
	e.sign(proof, "office-0")
	must(0, verifyInclusion(e.accord, wire.Marshal(proof)))
	var invalid []object
	for _, f := range falseInclusions {
		e := workedExample()
		n := e.inclusion(provedExchange)
		f.forge(e, n)
		e.sign(n, "office-0")
		wantFailure(t, f.why, verifyInclusion(e.accord, wire.Marshal(n)), f.fails)
		invalid = append(invalid, object{"why": f.why, "fails": f.fails, "proof": wire.Hex(wire.Marshal(n))})
	}
	return object{"exchange": provedExchange, "proof": wire.Hex(wire.Marshal(proof)), "invalid": invalid}
}

// accordVectors has the example's accord as the console serves it, before and after an amendment that gives the tap a new key.
func accordVectors(t *testing.T) object {
	e := workedExample()
	a, terms := e.accord, *e.accord.Latest()
	terms.Nodes = slices.Clone(terms.Nodes)
	terms.Nodes[0].Key = secrets("new tap-0").Public()
	amendment := func(number uint64, operator, office string) *wire.Amendment {
		m := &wire.Amendment{Number: number, From: 3, Terms: terms}
		m.Agree(a, secrets(operator).SigningKey())
		e.sign(m, office)
		return m
	}
	genuine := amendment(1, "operator", "office-0")
	amended := evidence.MarshalAccord(must(a.Amend(genuine)))
	if parsed := must(evidence.ParseAccord(amended)); parsed.ID() != a.ID() || parsed.Own().Nodes[0].Key != terms.Nodes[0].Key {
		t.Error("an amended accord does not survive its encoding")
	}
	signedOnly := func(m *wire.Amendment) []byte { return wire.Marshal(m)[len("\x09amendment"):] }
	edited := func(old, now []byte) *wire.Amendment {
		m := new(wire.Amendment)
		must(0, wire.Unmarshal(bytes.Replace(wire.Marshal(genuine), old, now, 1), m))
		signAsItIs(e, a, m)
		return m
	}
	id, nodes := a.ID(), byte(len(terms.Nodes))
	allButTheTap := func(count byte) []byte { return []byte{0, 0, 0, 1, 0, 0, 0, count, 0, 0, 0, 0} } // a run of nodes
	var invalid []object
	for _, v := range []struct {
		why, fails string
		amendment  *wire.Amendment
	}{
		{"the office alone", "the operator did not sign", amendment(1, "office-0", "office-0")},
		{"a replica in place of the office", "lacks a valid signature", amendment(1, "operator", "replica-0")},
		{"an amendment left out", "does not follow", amendment(2, "operator", "office-0")},
		{"edits of another version", "made for other terms", edited(id[:], make([]byte, len(id)))},
		{"a run past the end of the list", "nodes than there were", edited(allButTheTap(nodes-1), allButTheTap(nodes))},
	} {
		data := slices.Concat(amended[:len(amended)-len(signedOnly(genuine))], signedOnly(v.amendment))
		_, err := evidence.ParseAccord(data)
		wantFailure(t, v.why, err, v.fails)
		invalid = append(invalid, object{"why": v.why, "fails": v.fails, "accord": wire.Hex(data)})
	}
	receipt := e.receipts[provedExchange]
	wire.Sign(a, &receipt.Release, "tap-0", secrets("new tap-0").SigningKey())
	return object{
		"first": wire.Hex(evidence.MarshalAccord(a)), "amended": wire.Hex(amended), "invalid": invalid,
		"exchange": provedExchange, "receipt_by_new_key": string(receipt.Append(nil)),
		"amended_in_both_forms": wire.Hex(evidence.MarshalAccord(amendedInBothForms(e))),
	}
}

// signAsItIs has both parties sign an amendment, without reducing it to its changes.
func signAsItIs(e *epoch, a *wire.Accord, m *wire.Amendment) {
	body := canon.Encode(m.Body)
	agreed := append(a.Domain("agreement"), body[:len(body)-len(m.Agreement)]...)
	copy(m.Agreement[:], ed25519.Sign(secrets("operator").SigningKey(), agreed))
	e.sign(m, "office-0")
}

// amendedInBothForms returns the example's accord after amendments that list all their terms, and others that have
// edits. Each declares a model and moves the tap to another place among the nodes. The last gives the tap a new key.
func amendedInBothForms(e *epoch) *wire.Accord {
	a := e.accord
	for i, listsAll := range []bool{true, false, false, true, false} {
		m := &wire.Amendment{Number: uint64(i + 1), From: uint64(i + 3), Terms: *a.Latest()}
		added, tap := m.Terms.Models[0], a.Own().Nodes[i]
		added.Name, added.Weights = fmt.Sprint("model-", i), wire.Hash{byte(i + 1)}
		if i == 4 {
			tap.Key = secrets("new tap-0").Public()
		}
		m.Terms.Models, m.Terms.Nodes = append(slices.Clip(m.Terms.Models), added), slices.Clone(a.Own().Nodes)
		m.Terms.Nodes[i], m.Terms.Nodes[i+1] = a.Own().Nodes[i+1], tap
		if !listsAll {
			m.Agree(a, secrets("operator").SigningKey())
		}
		signAsItIs(e, a, m)
		a = must(a.Amend(m))
	}
	return a
}

func TestNoByteOfAProofOfInclusionCanChange(t *testing.T) {
	e := workedExample()
	proof := e.inclusion(provedExchange)
	e.sign(proof, "office-0")
	data := wire.Marshal(proof)
	for i := range data {
		data[i] ^= 1 << (i % 8)
		if verifyInclusion(e.accord, data) == nil {
			t.Errorf("byte %d changed and the proof still verifies", i)
		}
		data[i] ^= 1 << (i % 8)
	}
}

// FuzzWhatAUserFetches checks that nothing from a console can crash a client, and that each value has one encoding.
func FuzzWhatAUserFetches(f *testing.F) {
	e := workedExample()
	f.Add(evidence.MarshalAccord(e.accord))
	f.Add(wire.Marshal(e.inclusion(provedExchange)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if a, err := evidence.ParseAccord(data); err == nil && !slices.Equal(evidence.MarshalAccord(a), data) {
			t.Error("an accord has two encodings")
		}
		var n evidence.Inclusion
		if wire.Unmarshal(data, &n) != nil {
			return
		}
		if !slices.Equal(wire.Marshal(&n), data) {
			t.Error("a proof has two encodings")
		}
		e.sign(&n, "office-0")
		if n.Verify(e.accord) == nil && (n.Epoch != 1 || !evidence.Promised(&n.Release, &e.records[n.Release.Index])) {
			t.Error("the office can prove something false")
		}
	})
}
