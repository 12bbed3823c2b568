package formats

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/audit"
)

// This file makes the vectors of what a user fetches from the console: the accord, and a proof of inclusion.

// provedExchange is the exchange whose receipt the vectors prove.
const provedExchange = 2

// inclusion returns the unsigned proof that an exchange's last receipt is in the example's epoch.
func (e *epoch) inclusion(exchange int) *audit.Inclusion {
	release := e.receipts[exchange].Release
	record := audit.Proof{Index: release.Index, Record: e.records[release.Index], Path: laneTree(e.records).AppendPath(nil, int(release.Index))}
	return &audit.Inclusion{Release: release, Epoch: 1, Path: must(audit.NewInclusionPath(&e.bundle.Published, &release, record))}
}

func verifyInclusion(a *audit.Accord, data []byte) error {
	var n audit.Inclusion
	if err := audit.Unmarshal(data, &n); err != nil {
		return err
	}
	return n.Verify(a)
}

// falseInclusions are proofs that the office has signed, but that must not verify.
var falseInclusions = []struct {
	why, fails string
	forge      func(*epoch, *audit.Inclusion)
}{
	{"no path", "must have a path", func(_ *epoch, n *audit.Inclusion) { n.Path = nil }},
	{"the path of another frame", "another record", func(e *epoch, n *audit.Inclusion) { n.Path = e.inclusion(0).Path }},
	{"a changed record", "not in lane", func(_ *epoch, n *audit.Inclusion) { n.Path.Record.Record.Size++ }},
	{"a record from before the epoch", "earlier epoch", func(_ *epoch, n *audit.Inclusion) { n.Path.Entry.FromSize = n.Release.Index + 1 }},
	{"a changed entry", "not under the epoch's root", func(_ *epoch, n *audit.Inclusion) { n.Path.Entry.Closed = true }},
	{"another epoch", "cosigned another root", func(_ *epoch, n *audit.Inclusion) { n.Epoch, n.Path.Earlier = 2, audit.CompactRange{{}} }},
	{"a seal that was not cosigned", "cosigned another root", func(e *epoch, n *audit.Inclusion) {
		e.bundle.Published.Seal.Length++
		n.Path = e.inclusion(provedExchange).Path
	}},
	{"one cosignature twice", "cosigned by 1", func(_ *epoch, n *audit.Inclusion) { n.Path.Cosignatures[1] = n.Path.Cosignatures[0] }},
	{"a cosignature by the office", "lacks a valid signature", func(e *epoch, n *audit.Inclusion) { e.sign(&n.Path.Cosignatures[1], "office-0") }},
}

func inclusionVectors(t *testing.T) object {
	e := workedExample()
	proof := e.inclusion(provedExchange)
	e.sign(proof, "office-0")
	must(0, verifyInclusion(e.accord, audit.Marshal(proof)))
	var invalid []object
	for _, f := range falseInclusions {
		e := workedExample()
		n := e.inclusion(provedExchange)
		f.forge(e, n)
		e.sign(n, "office-0")
		wantFailure(t, f.why, verifyInclusion(e.accord, audit.Marshal(n)), f.fails)
		invalid = append(invalid, object{"why": f.why, "fails": f.fails, "proof": audit.Hex(audit.Marshal(n))})
	}
	return object{"exchange": provedExchange, "proof": audit.Hex(audit.Marshal(proof)), "invalid": invalid}
}

// accordVectors has the example's accord as the console serves it, before and after an amendment that gives the tap a new key.
func accordVectors(t *testing.T) object {
	e := workedExample()
	a, terms := e.accord, e.accord.Terms
	terms.Nodes = slices.Clone(terms.Nodes)
	terms.Nodes[0].Key = secrets("new tap-0").Public()
	amendment := func(number uint64, operator, office string) *audit.Amendment {
		m := &audit.Amendment{Number: number, From: 3, Terms: terms}
		m.Agree(a, secrets(operator).SigningKey())
		e.sign(m, office)
		return m
	}
	genuine := amendment(1, "operator", "office-0")
	amended := must(a.Amend(genuine)).Marshal()
	if parsed := must(audit.ParseAccord(amended)); parsed.ID() != a.ID() || parsed.Nodes[0].Key != terms.Nodes[0].Key {
		t.Error("an amended accord does not survive its encoding")
	}
	signedOnly := func(m *audit.Amendment) []byte { return audit.Marshal(m)[len("\x09amendment"):] }
	var invalid []object
	for _, v := range []struct {
		why, fails string
		amendment  *audit.Amendment
	}{
		{"the office alone", "the operator did not sign", amendment(1, "office-0", "office-0")},
		{"a replica in place of the office", "lacks a valid signature", amendment(1, "operator", "replica-0")},
		{"an amendment left out", "does not follow", amendment(2, "operator", "office-0")},
	} {
		data := slices.Concat(amended[:len(amended)-len(signedOnly(genuine))], signedOnly(v.amendment))
		_, err := audit.ParseAccord(data)
		wantFailure(t, v.why, err, v.fails)
		invalid = append(invalid, object{"why": v.why, "fails": v.fails, "accord": audit.Hex(data)})
	}
	receipt := e.receipts[provedExchange]
	audit.Sign(a, &receipt.Release, "tap-0", secrets("new tap-0").SigningKey())
	return object{
		"first": audit.Hex(a.Marshal()), "amended": audit.Hex(amended), "invalid": invalid,
		"exchange": provedExchange, "receipt_by_new_key": string(receipt.Append(nil)),
	}
}

func TestNoByteOfAProofOfInclusionCanChange(t *testing.T) {
	e := workedExample()
	proof := e.inclusion(provedExchange)
	e.sign(proof, "office-0")
	data := audit.Marshal(proof)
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
	f.Add(e.accord.Marshal())
	f.Add(audit.Marshal(e.inclusion(provedExchange)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if a, err := audit.ParseAccord(data); err == nil && !slices.Equal(a.Marshal(), data) {
			t.Error("an accord has two encodings")
		}
		var n audit.Inclusion
		if audit.Unmarshal(data, &n) != nil {
			return
		}
		if !slices.Equal(audit.Marshal(&n), data) {
			t.Error("a proof has two encodings")
		}
		e.sign(&n, "office-0")
		if n.Verify(e.accord) == nil && (n.Epoch != 1 || !n.Release.Matches(&e.records[n.Release.Index])) {
			t.Error("the office can prove something false")
		}
	})
}
