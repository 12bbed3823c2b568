package evidence_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/transparency-dev/formats/log"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"golang.org/x/mod/sumdb/note"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/evidencetest"
)

func verifyEncoded(a *wire.Accord, data []byte) error {
	var b evidence.Bundle
	if err := wire.Unmarshal(data, &b); err != nil {
		return err
	}
	return b.Verify(a)
}

// The replica signs the bundle again after each change, so that only the part's
// own proof can give the change away.
func TestATamperedBundleSaysWhatIsWrong(t *testing.T) {
	for name, tamper := range map[string]struct {
		change func(*evidencetest.Parties, *evidence.Bundle)
		want   string
	}{
		"a smaller lane": {func(_ *evidencetest.Parties, b *evidence.Bundle) { b.Published.Seal.Cut[0].Head.Size-- }, "the root: the head lacks a valid signature"},
		"a shorter epoch": {func(p *evidencetest.Parties, b *evidence.Bundle) {
			b.Published.Seal.Length--
			p.Justify(&b.Published.Seal, nil)
			p.Sign(&b.Published.Seal, "replica-0")
		}, "cosigned another root"},
		"one cosignature": {func(_ *evidencetest.Parties, b *evidence.Bundle) {
			b.Published.Cosignatures = b.Published.Cosignatures[:1]
		}, "cosigned by 1 replicas"},
		"one cosigner twice": {func(_ *evidencetest.Parties, b *evidence.Bundle) {
			b.Published.Cosignatures[1] = b.Published.Cosignatures[0]
		}, "the root"},
		"the office cosigns": {func(p *evidencetest.Parties, b *evidence.Bundle) { p.Sign(&b.Published.Cosignatures[1], "office-0") }, "cosignature lacks a valid signature"},
		"no previous root":   {func(_ *evidencetest.Parties, b *evidence.Bundle) { b.Previous = nil }, "the link to the previous root"},
		"a longer compact range": {func(_ *evidencetest.Parties, b *evidence.Bundle) {
			b.Published.Seal.Earlier = make(wire.CompactRange, 2)
		}, "has 2 hashes, and needs 1"},
		"another previous root": {func(p *evidencetest.Parties, b *evidence.Bundle) {
			p.Records, p.Previous = nil, nil
			b.Previous = new(p.Publish())
		}, "does not name the root of epoch 1"},
		"a draw by another key": {func(p *evidencetest.Parties, b *evidence.Bundle) {
			b.Draw.Office = b.Draw.Checkers
			p.Sign(&b.Draw, "replica-0")
		}, "no valid proof by the office"},
		"a draw by the office alone": {func(p *evidencetest.Parties, b *evidence.Bundle) {
			b.Draw.Checkers = wire.VRFProof{}
			p.Sign(&b.Draw, "replica-0")
		}, "no valid proof by the checkers"},
		"another epoch's draw": {func(p *evidencetest.Parties, b *evidence.Bundle) { b.Draw = p.CloseEpoch().Draw }, "the draw is not for the root of epoch 2"},
		"a dropped challenge":  {func(_ *evidencetest.Parties, b *evidence.Bundle) { b.Challenges = b.Challenges[:3] }, "4 samples, but the bundle has 3"},
		"a repeated challenge": {func(_ *evidencetest.Parties, b *evidence.Bundle) { b.Challenges[3] = b.Challenges[0] }, "challenge 3: the record is not the one that was drawn"},
		"another record":       {func(_ *evidencetest.Parties, b *evidence.Bundle) { b.Challenges[1].Proof.Record.Digest[0]++ }, "challenge 1: the record is not in lane tap-0/1"},
		"another opening":      {func(_ *evidencetest.Parties, b *evidence.Bundle) { b.Challenges[2].Reveal.Blob[0]++ }, "challenge 2: the reveal lacks a valid signature"},
		"a dropped vote":       {func(_ *evidencetest.Parties, b *evidence.Bundle) { b.Challenges[3].Votes = b.Challenges[3].Votes[:1] }, "challenge 3: no two votes agree"},
		"one vote twice":       {func(_ *evidencetest.Parties, b *evidence.Bundle) { b.Challenges[3].Votes[1] = b.Challenges[3].Votes[0] }, "challenge 3: its votes are repeated"},
		"borrowed votes":       {func(_ *evidencetest.Parties, b *evidence.Bundle) { b.Challenges[3].Votes = b.Challenges[0].Votes }, "challenge 3: the vote of checker-0 is for another"},
		"a vote by the office": {func(p *evidencetest.Parties, b *evidence.Bundle) { p.Sign(&b.Challenges[0].Votes[1], "office-0") }, "challenge 0: the vote lacks a valid signature"},
		"a reversed verdict": {func(_ *evidencetest.Parties, b *evidence.Bundle) {
			b.Challenges[3].Votes[0].Reason, b.Challenges[3].Votes[1].Reason = evidence.Replayed, evidence.Replayed
		}, "challenge 3: the vote lacks a valid signature"},
	} {
		t.Run(name, func(t *testing.T) {
			p := evidencetest.New(t)
			b := p.SecondEpoch()
			if err := b.Verify(p.Accord); err != nil {
				t.Fatal(err)
			}
			tamper.change(p, b)
			p.Sign(b, "replica-0")
			if err := verifyEncoded(p.Accord, wire.Marshal(b)); err == nil || !strings.Contains(err.Error(), tamper.want) {
				t.Errorf("got %v, want %q", err, tamper.want)
			}
		})
	}
}

func TestEveryByteOfABundleCounts(t *testing.T) {
	p := evidencetest.New(t)
	data := wire.Marshal(p.SecondEpoch())
	for i := range data {
		changed := bytes.Clone(data)
		changed[i] ^= 1 << (i % 8)
		if verifyEncoded(p.Accord, changed) == nil || verifyEncoded(p.Accord, data[:i]) == nil {
			t.Fatalf("the bundle still verifies when changed or cut at byte %d", i)
		}
	}
	if verifyEncoded(evidencetest.New(t).Accord, data) == nil {
		t.Error("the bundle verifies under another accord")
	}
}

func FuzzVerifyBundle(f *testing.F) {
	a, genuine := exampleAccord(), must(os.ReadFile(exampleBundle))
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, data []byte) {
		if verifies := verifyEncoded(a, data) == nil; verifies != bytes.Equal(data, genuine) {
			t.Errorf("verifies: %v", verifies)
		}
	})
}

func TestBundlesVerifyAcrossAnAmendment(t *testing.T) {
	p := evidencetest.New(t)
	first, oldKey := p.Accord, p.Secrets["checker-0"]
	before := p.CloseEpoch()
	replaceKey(p, "checker-0", 3)
	amended, notice, after := p.Accord, p.CloseEpoch(), p.CloseEpoch()
	for _, b := range []*evidence.Bundle{before, notice, after} {
		for _, a := range []*wire.Accord{first, amended} {
			if err := verifyEncoded(a, wire.Marshal(b)); err != nil {
				t.Errorf("epoch %d, under %d amendments: %v", b.Draw.Epoch, len(a.Amendments()), err)
			}
		}
	}

	p.Secrets["checker-0"] = oldKey
	if err := p.CloseEpoch().Verify(amended); err == nil || !strings.Contains(err.Error(), "checker-0") {
		t.Errorf("a bundle with votes under the retired key: %v", err)
	}
	p.Accord = first
	if err := p.CloseEpoch().Verify(amended); err == nil || !strings.Contains(err.Error(), "sealed without") {
		t.Errorf("a bundle that leaves out the amendment, to use the retired key: %v", err)
	}
	replaceKey(p, "checker-1", 2)
	if err := p.CloseEpoch().Verify(amended); err == nil || !strings.Contains(err.Error(), "two different amendments") {
		t.Errorf("a bundle with a rival amendment: %v", err)
	}
}

func TestStockVerifiersAcceptCheckpointsAndProofs(t *testing.T) {
	p := evidencetest.New(t)
	b := p.SecondEpoch()
	checkpoint, root := must(evidence.Checkpoint(&b.Published, p.Accord)), b.Published.Seal.LogRoot()
	var verifiers []note.Verifier
	for i := range 3 {
		replica, _ := p.Accord.Own().Node(fmt.Sprint("replica-", i))
		verifiers = append(verifiers, must(note.NewVerifier(must(evidence.VerifierKey(replica)))))
	}

	if opened, err := note.Open(checkpoint, note.VerifierList(verifiers...)); err != nil || len(opened.Sigs) != 2 {
		t.Errorf("sumdb/note: %v, %v", opened, err)
	}
	parsed, _, _, err := log.ParseCheckpoint(checkpoint, p.Accord.Origin(), verifiers[0], verifiers[1:]...)
	if err != nil || parsed.Size != 2 || !bytes.Equal(parsed.Hash, root[:]) {
		t.Errorf("transparency-dev/formats: %v, %v", parsed, err)
	}
	if _, err := note.Open(bytes.Replace(checkpoint, []byte("\n2\n"), []byte("\n3\n"), 1), note.VerifierList(verifiers...)); err == nil {
		t.Error("sumdb/note accepts a checkpoint with another epoch")
	}

	before, leaf := b.Previous.Seal.LogRoot(), b.Published.Seal.Root()
	if err := proof.VerifyConsistency(rfc6962.DefaultHasher, 1, 2, [][]byte{rfc6962.DefaultHasher.HashLeaf(leaf[:])}, before[:], root[:]); err != nil {
		t.Errorf("transparency-dev/merkle, from the first checkpoint to the second: %v", err)
	}

	head := b.Published.Seal.Cut[0].Head
	for i, challenge := range b.Challenges {
		var path [][]byte
		for _, hash := range challenge.Proof.Path {
			path = append(path, hash[:])
		}
		leaf := rfc6962.DefaultHasher.HashLeaf(challenge.Proof.Record.Append(nil))
		if err := proof.VerifyInclusion(rfc6962.DefaultHasher, challenge.Proof.Index, head.Size, leaf, path, head.Root[:]); err != nil {
			t.Errorf("transparency-dev/merkle, challenge %d: %v", i, err)
		}
	}
}

var rewriteExample = flag.Bool("rewrite-example", false, "write the examples' accord and bundle anew")

// The stored bundle stands for those that users keep: a change of format that
// breaks it needs a new version, and code to read the old one.
func TestAStoredBundleStillVerifies(t *testing.T) {
	if *rewriteExample {
		p := evidencetest.New(t)
		if err := os.WriteFile(exampleBundle, wire.Marshal(p.SecondEpoch()), 0o644); err != nil {
			t.Fatal(err)
		}
		if err := config.UpdateAccord(exampleAccordFile, p.Accord); err != nil {
			t.Fatal(err)
		}
	}
	if err := verifyEncoded(exampleAccord(), must(os.ReadFile(exampleBundle))); err != nil {
		t.Error(err)
	}
}
