package formats

import (
	"bytes"
	"encoding/hex"
	"errors"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

// sameBytes checks the property that all these fuzzers share: whatever decodes must encode to the same bytes, so
// that each value has one encoding. The fuzzers also verify what they decode, which must not panic.
func sameBytes(t *testing.T, in, out []byte) {
	t.Helper()
	if !bytes.Equal(in, out) {
		t.Fatalf("%x has a second encoding, %x", out, in)
	}
}

func FuzzStatements(f *testing.F) {
	e := workedExample()
	b := &e.bundle
	amendment := &wire.Amendment{Number: 1, From: 2, Terms: *e.accord.Latest()}
	for _, s := range []wire.Statement{b, &b.Published.Seal, &b.Published.Cosignatures[0], &b.Published.Seal.Cut[0].Head,
		&b.Draw, b.Challenges[0].Reveal, &b.Challenges[0].Votes[0], &e.receipts[0].Release, amendment} {
		f.Add(wire.Marshal(s))
	}
	for _, name := range []string{"watch", "probe_report", "probe_report_waiting", "attestation"} {
		f.Add(must(hex.DecodeString(e.vectors[name].(string))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		check := func(s wire.Statement, err error) {
			if err == nil {
				sameBytes(t, data, wire.Marshal(s))
				_ = s.Verify(e.accord)
			}
		}
		check(evidence.ParseFact(data))
		for _, s := range []wire.Statement{new(evidence.Bundle), new(wire.Head), new(wire.Release)} {
			check(s, wire.Unmarshal(data, s))
		}
	})
}

func FuzzProofsAndRecords(f *testing.F) {
	e := workedExample()
	seal := &e.bundle.Published.Seal
	sample := must(e.bundle.Draw.Samples(e.accord, seal))[0]
	genuine := &e.bundle.Challenges[0].Proof
	f.Add(genuine.Marshal())
	f.Add(genuine.Record.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := tile.ParseRecord(data); err == nil {
			sameBytes(t, data, r.Append(nil))
		}
		var p wire.Proof
		if p.Unmarshal(data) != nil {
			return
		}
		sameBytes(t, data, p.Marshal())
		if p.Check(seal, sample) == nil && !bytes.Equal(data, genuine.Marshal()) {
			t.Fatal("a second proof holds the sample")
		}
	})
}

func FuzzReceipts(f *testing.F) {
	e := workedExample()
	for i := range e.receipts {
		f.Add(string(e.receipts[i].Append(nil)))
	}
	f.Fuzz(func(t *testing.T, line string) {
		if r, err := evidence.ParseReceipt(line); err == nil {
			sameBytes(t, []byte(line), r.Append(nil))
			_ = e.checkReceipt(0, line)
		}
	})
}

func FuzzLink(f *testing.F) {
	e := workedExample()
	samples := must(e.bundle.Draw.Samples(e.accord, &e.bundle.Published.Seal))
	var proofs []wire.Proof
	for _, ch := range e.bundle.Challenges {
		proofs = append(proofs, ch.Proof)
	}
	for _, o := range e.openings {
		f.Add(canon.Encode(o.Code))
		f.Add(canon.Encode(inference.NewJob(o).Code))
	}
	for _, o := range currentExample().openings {
		f.Add(canon.Encode(o.CodePosted))
	}
	for _, o := range e.served {
		f.Add(canon.Encode(o.Answer.Code))
		f.Add(canon.Encode((&link.Frame{Number: 1, Pieces: []link.Piece{o.Answer}}).Code))
		f.Add(canon.Encode((&link.RequestBatch{Start: []*link.Exchange{&o.Exchange}, Cancel: []uint64{1}}).Code))
		f.Add(canon.Encode(link.NewTranscript(e.accord, &o.Exchange).Code))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, code := range []func(*canon.Coder){new(link.ConnID).Code, new(link.RequestBatch).Code, new(link.Frame).Code, new(link.Piece).Code} {
			if canon.Decode(data, code) == nil {
				sameBytes(t, data, canon.Encode(code))
			}
		}
		if transcript := new(link.Transcript); canon.Decode(data, transcript.Code) == nil {
			transcript.Digest(wire.Nonce{})
			sameBytes(t, data, canon.Encode(transcript.Code))
		}
		if o := new(link.JointOpening); canon.Decode(data, o.CodePosted) == nil {
			sameBytes(t, data, canon.Encode(o.CodePosted))
			o.Verify(e.accord, samples, proofs)
		}
		if o := new(link.JointOpening); canon.Decode(data, o.Code) == nil {
			sameBytes(t, data, canon.Encode(o.Code))
			o.Verify(e.accord, samples, proofs)
		}
		if job := new(inference.Job); canon.Decode(data, job.Code) == nil {
			sameBytes(t, data, canon.Encode(job.Code))
			if hashes, _, err := job.Run(t.Context(), e.accord, scripted{}); err != nil || len(hashes) != len(job.Extents) {
				t.Fatalf("%d hashes for %d extents: %v", len(hashes), len(job.Extents), err)
			}
		}
	})
}

// FuzzProfiles reads terms as TOML. Those that make an accord must come back the same from both of their
// forms: the file, and the encoding inside an amendment.
func FuzzProfiles(f *testing.F) {
	f.Add(must(toml.Marshal(*fixedAccord().Latest())))
	f.Fuzz(func(t *testing.T, text []byte) {
		var terms, fromFile wire.Terms
		if toml.Unmarshal(text, &terms) != nil {
			return
		}
		a, err := wire.NewAccord(terms)
		if err != nil {
			return
		}
		var amendment wire.Amendment
		if err := errors.Join(
			toml.Unmarshal(must(toml.Marshal(terms)), &fromFile),
			wire.Unmarshal(wire.Marshal(&wire.Amendment{Terms: terms}), &amendment),
		); err != nil {
			t.Fatal(err)
		}
		for _, again := range []wire.Terms{fromFile, amendment.Terms} {
			if b, err := wire.NewAccord(again); err != nil || b.ID() != a.ID() {
				t.Fatalf("the terms changed on the way: %v", err)
			}
		}
	})
}
