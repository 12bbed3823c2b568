package audit_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/transparency-dev/formats/log"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"golang.org/x/mod/sumdb/note"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// parties holds every key of an accord, and one tap's lane.
type parties struct {
	*nodetest.Cluster
	t        testing.TB
	records  []audit.Record
	previous *audit.Published
}

func newParties(t testing.TB) *parties {
	return &parties{Cluster: nodetest.New(t, nil, func(t *audit.Terms) { t.Policy.Samples = 4 }), t: t}
}

func (p *parties) laneTree() audit.Tree {
	var leaves []audit.Hash
	for _, r := range p.records {
		leaves = append(leaves, audit.LeafHash(r.Append(nil)))
	}
	return audit.NewTree(leaves)
}

// publish adds ten exchanges to the lane, and seals them as the next epoch.
func (p *parties) publish() audit.Published {
	seal := audit.Seal{Epoch: 1, Previous: p.Accord.ID(), Length: time.Second, Cut: make([]audit.Entry, 1)}
	entry := &seal.Cut[0]
	if was := p.previous; was != nil {
		next := was.Seal.Next()
		seal.Epoch, seal.Previous, seal.Earlier = next.Epoch, next.Previous, next.Earlier
		entry.FromSize, entry.From = was.Seal.Cut[0].Head.Size, was.Seal.Cut[0].Head.Counters.Totals
	}
	totals := entry.From
	for i := range 20 {
		r := audit.Record{Kind: audit.FrameRecord + audit.RecordKind(i%2), Size: 100, Digest: audit.Hash(accord.NewSecret())}
		totals = totals.After(&r)
		r.Totals = totals
		p.records = append(p.records, r)
	}
	entry.Head = audit.Head{
		Lane: audit.LaneID{Tap: "tap-0", Number: 1},
		Size: uint64(len(p.records)), Root: p.laneTree().Root(), Counters: audit.Counters{Totals: totals},
	}
	p.Sign(&entry.Head, "tap-0")
	p.Justify(&seal, nil)
	p.Sign(&seal, "replica-0")
	published := audit.Published{Seal: seal}
	for _, replica := range []string{"replica-0", "replica-1"} {
		cosignature := *seal.Cosignature()
		p.Sign(&cosignature, replica)
		published.Cosignatures = append(published.Cosignatures, cosignature)
	}
	return published
}

// closeEpoch takes the next epoch from seal to verdicts. Its last challenge is a mismatch.
func (p *parties) closeEpoch() *audit.Bundle {
	b := &audit.Bundle{Amendments: p.Accord.Amendments(), Previous: p.previous, Published: p.publish()}
	p.previous = &b.Published
	seal := &b.Published.Seal
	draw, err := audit.NewDraw(p.Accord, seal, p.Secrets["office-0"].Draw, p.Secrets["checker-0"].CheckersDraw())
	if err != nil {
		p.t.Fatal(err)
	}
	p.Sign(draw, "replica-0")
	b.Draw = *draw
	samples, err := draw.Samples(p.Accord, seal)
	if err != nil {
		p.t.Fatal(err)
	}
	for i, sample := range samples {
		at := slices.IndexFunc(p.records, func(r audit.Record) bool { return sample.Holds(&r) })
		challenge := audit.Challenge{
			Proof:  audit.Proof{Index: uint64(at), Record: p.records[at], Path: p.laneTree().AppendPath(nil, at)},
			Reveal: &audit.Reveal{Epoch: seal.Epoch, Index: sample.Index, Blob: audit.Hash(accord.NewSecret())},
		}
		p.Sign(challenge.Reveal, "tap-0")
		for _, checker := range []string{"checker-0", "checker-1"} {
			vote := audit.Vote{Epoch: seal.Epoch, Index: sample.Index, Blob: challenge.Reveal.Blob, Reason: audit.Replayed}
			if i == len(samples)-1 {
				vote.Reason = audit.TextDiffers
			}
			p.Sign(&vote, checker)
			challenge.Votes = append(challenge.Votes, vote)
		}
		b.Challenges = append(b.Challenges, challenge)
	}
	p.Sign(b, "replica-0")
	return b
}

func (p *parties) secondEpoch() *audit.Bundle {
	p.closeEpoch()
	return p.closeEpoch()
}

func verifyEncoded(a *audit.Accord, data []byte) error {
	var b audit.Bundle
	if err := audit.Unmarshal(data, &b); err != nil {
		return err
	}
	return b.Verify(a)
}

// The replica signs the bundle again after each change, so that only the part's
// own proof can give the change away.
func TestATamperedBundleSaysWhatIsWrong(t *testing.T) {
	for name, tamper := range map[string]struct {
		change func(*parties, *audit.Bundle)
		want   string
	}{
		"a smaller lane": {func(_ *parties, b *audit.Bundle) { b.Published.Seal.Cut[0].Head.Size-- }, "the root: the head lacks a valid signature"},
		"a shorter epoch": {func(p *parties, b *audit.Bundle) {
			b.Published.Seal.Length--
			p.Justify(&b.Published.Seal, nil)
			p.Sign(&b.Published.Seal, "replica-0")
		}, "cosigned another root"},
		"one cosignature":        {func(_ *parties, b *audit.Bundle) { b.Published.Cosignatures = b.Published.Cosignatures[:1] }, "cosigned by 1 replicas"},
		"one cosigner twice":     {func(_ *parties, b *audit.Bundle) { b.Published.Cosignatures[1] = b.Published.Cosignatures[0] }, "the root"},
		"the office cosigns":     {func(p *parties, b *audit.Bundle) { p.Sign(&b.Published.Cosignatures[1], "office-0") }, "cosignature lacks a valid signature"},
		"no previous root":       {func(_ *parties, b *audit.Bundle) { b.Previous = nil }, "the link to the previous root"},
		"a longer compact range": {func(_ *parties, b *audit.Bundle) { b.Published.Seal.Earlier = make(audit.CompactRange, 2) }, "has 2 hashes, and needs 1"},
		"another previous root": {func(p *parties, b *audit.Bundle) {
			p.records, p.previous = nil, nil
			b.Previous = new(p.publish())
		}, "does not name the root of epoch 1"},
		"a draw by another key": {func(p *parties, b *audit.Bundle) {
			b.Draw.Office = b.Draw.Checkers
			p.Sign(&b.Draw, "replica-0")
		}, "no valid proof by the office"},
		"a draw by the office alone": {func(p *parties, b *audit.Bundle) {
			b.Draw.Checkers = audit.VRFProof{}
			p.Sign(&b.Draw, "replica-0")
		}, "no valid proof by the checkers"},
		"another epoch's draw": {func(p *parties, b *audit.Bundle) { b.Draw = p.closeEpoch().Draw }, "the draw is not for the root of epoch 2"},
		"a dropped challenge":  {func(_ *parties, b *audit.Bundle) { b.Challenges = b.Challenges[:3] }, "4 samples, but the bundle has 3"},
		"a repeated challenge": {func(_ *parties, b *audit.Bundle) { b.Challenges[3] = b.Challenges[0] }, "challenge 3: the record is not the one that was drawn"},
		"another record":       {func(_ *parties, b *audit.Bundle) { b.Challenges[1].Proof.Record.Digest[0]++ }, "challenge 1: the record is not in lane tap-0/1"},
		"another opening":      {func(_ *parties, b *audit.Bundle) { b.Challenges[2].Reveal.Blob[0]++ }, "challenge 2: the reveal lacks a valid signature"},
		"a dropped vote":       {func(_ *parties, b *audit.Bundle) { b.Challenges[3].Votes = b.Challenges[3].Votes[:1] }, "challenge 3: no two votes agree"},
		"one vote twice":       {func(_ *parties, b *audit.Bundle) { b.Challenges[3].Votes[1] = b.Challenges[3].Votes[0] }, "challenge 3: its votes are repeated"},
		"borrowed votes":       {func(_ *parties, b *audit.Bundle) { b.Challenges[3].Votes = b.Challenges[0].Votes }, "challenge 3: the vote of checker-0 is for another"},
		"a vote by the office": {func(p *parties, b *audit.Bundle) { p.Sign(&b.Challenges[0].Votes[1], "office-0") }, "challenge 0: the vote lacks a valid signature"},
		"a reversed verdict": {func(_ *parties, b *audit.Bundle) {
			b.Challenges[3].Votes[0].Reason, b.Challenges[3].Votes[1].Reason = audit.Replayed, audit.Replayed
		}, "challenge 3: the vote lacks a valid signature"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newParties(t)
			b := p.secondEpoch()
			if err := b.Verify(p.Accord); err != nil {
				t.Fatal(err)
			}
			tamper.change(p, b)
			p.Sign(b, "replica-0")
			if err := verifyEncoded(p.Accord, audit.Marshal(b)); err == nil || !strings.Contains(err.Error(), tamper.want) {
				t.Errorf("got %v, want %q", err, tamper.want)
			}
		})
	}
}

func TestEveryByteOfABundleCounts(t *testing.T) {
	p := newParties(t)
	data := audit.Marshal(p.secondEpoch())
	for i := range data {
		changed := bytes.Clone(data)
		changed[i] ^= 1 << (i % 8)
		if verifyEncoded(p.Accord, changed) == nil || verifyEncoded(p.Accord, data[:i]) == nil {
			t.Fatalf("the bundle still verifies when changed or cut at byte %d", i)
		}
	}
	if verifyEncoded(newParties(t).Accord, data) == nil {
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
	p := newParties(t)
	first, oldKey := p.Accord, p.Secrets["checker-0"]
	before := p.closeEpoch()
	p.replaceKey("checker-0", 3)
	amended, notice, after := p.Accord, p.closeEpoch(), p.closeEpoch()
	for _, b := range []*audit.Bundle{before, notice, after} {
		for _, a := range []*audit.Accord{first, amended} {
			if err := verifyEncoded(a, audit.Marshal(b)); err != nil {
				t.Errorf("epoch %d, under %d amendments: %v", b.Draw.Epoch, len(a.Amendments()), err)
			}
		}
	}

	p.Secrets["checker-0"] = oldKey
	if err := p.closeEpoch().Verify(amended); err == nil || !strings.Contains(err.Error(), "checker-0") {
		t.Errorf("a bundle with votes under the retired key: %v", err)
	}
	p.Accord = first
	if err := p.closeEpoch().Verify(amended); err == nil || !strings.Contains(err.Error(), "sealed without") {
		t.Errorf("a bundle that leaves out the amendment, to use the retired key: %v", err)
	}
	p.replaceKey("checker-1", 2)
	if err := p.closeEpoch().Verify(amended); err == nil || !strings.Contains(err.Error(), "two different amendments") {
		t.Errorf("a bundle with a rival amendment: %v", err)
	}
}

func TestStockVerifiersAcceptCheckpointsAndProofs(t *testing.T) {
	p := newParties(t)
	b := p.secondEpoch()
	checkpoint, root := must(audit.Checkpoint(&b.Published, p.Accord)), b.Published.Seal.LogRoot()
	var verifiers []note.Verifier
	for i := range 3 {
		replica, _ := p.Accord.Node(fmt.Sprint("replica-", i))
		verifiers = append(verifiers, must(note.NewVerifier(must(audit.VerifierKey(replica)))))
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
		p := newParties(t)
		if err := os.WriteFile(exampleBundle, audit.Marshal(p.secondEpoch()), 0o644); err != nil {
			t.Fatal(err)
		}
		if err := accord.Update(exampleAccordFile, p.Accord); err != nil {
			t.Fatal(err)
		}
	}
	if err := verifyEncoded(exampleAccord(), must(os.ReadFile(exampleBundle))); err != nil {
		t.Error(err)
	}
}
