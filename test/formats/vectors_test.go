// Package formats tests the signed formats of docs/formats.md. vectors_test.go builds one small epoch
// from fixed keys, and checks that docs/vectors.json holds exactly its encodings. fuzz_test.go fuzzes
// the decoders, starting from that epoch.
package formats

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	vrf "filippo.io/mostly-harmless/vrf-r255"
	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/node/nodetest"
	"github.com/tapseal/tapseal/internal/openai"
	"github.com/tapseal/tapseal/link"
)

var update = flag.Bool("update", false, "rewrite docs/vectors.json")

const vectorsFile = "../../docs/vectors.json"

type object = map[string]any

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fixed stands in for randomness. Every secret of the vectors is the SHA-256 of its name.
func fixed(name string) [32]byte { return sha256.Sum256([]byte(name)) }

func secrets(name string) accord.Secrets { return accord.Secrets{Signing: fixed(name)} }

func drawSecret() audit.Key {
	k := fixed("draw")
	k[31] &= 0x0f // a scalar
	return k
}

func fixedAccord() *audit.Accord {
	draw, opening := drawSecret(), fixed("opening")
	t := audit.Terms{
		Name: "Vectors", Nonce: fixed("nonce"), Operator: secrets("operator").Public(),
		OpeningKey: audit.Key(must(ecdh.X25519().NewPrivateKey(opening[:])).PublicKey().Bytes()),
		DrawKey:    audit.Key(must(vrf.NewPrivateKey(draw[:])).PublicKey().Bytes()),
		Policy:     accord.DefaultPolicy(time.Hour, 4, 10*time.Minute),
		Models:     []audit.Model{{Name: "nano", Digest: fixed("weights")}},
	}
	for _, name := range strings.Fields("tap-0 gateway-0 vault-0 replica-0 replica-1 replica-2 office-0 checker-0 checker-1 checker-2") {
		n := audit.Node{Name: name, Role: audit.Role(name[:len(name)-2]), Key: secrets(name).Public(), Addr: name + ".example:7000"}
		if n.Role == audit.Tap {
			n.Public, n.Gateways = "https://link-0.example:443", []string{"gateway-0"}
		}
		t.Nodes = append(t.Nodes, n)
	}
	return must(audit.NewAccord(t))
}

// An epoch is the worked example: one frame with pieces of three exchanges, two of which finish in it.
type epoch struct {
	accord   *audit.Accord
	bundle   audit.Bundle
	receipts []audit.Receipt
	texts    []audit.Hash
	served   []link.Opening // each exchange, with no leaves
	leaves   []audit.Leaf
	openings []*link.JointOpening // of the exchanges that were drawn
	vectors  object
}

func (e *epoch) sign(s audit.Statement, name string) {
	audit.Sign(e.accord, s, name, secrets(name).SigningKey())
}

// workedExample builds the worked example, and its vectors, step by step.
func workedExample() *epoch {
	a := fixedAccord()
	e := &epoch{accord: a, vectors: object{"accord_toml": string(must(toml.Marshal(a.Terms))), "accord_id": a.ID()}}
	records := e.serve()
	e.seal(records)
	e.judge(records)
	e.observe()
	e.open()
	e.lose()
	return e
}

// lose ends the accord after its one epoch, in favour of a successor that differs only in its nonce.
func (e *epoch) lose() {
	terms := e.accord.Terms
	terms.Nonce = fixed("successor's nonce")
	successor := must(audit.NewAccord(terms))
	l := &audit.Loss{Predecessor: e.accord.ID(), Epoch: 1, Root: e.bundle.Published.Seal.Root()}
	l.Office, l.Operator = l.Sign(successor, secrets("office-0").SigningKey()), l.Sign(successor, secrets("operator").SigningKey())
	must(successor.WithLoss(l))
	e.vectors["successor"] = object{"nonce": terms.Nonce, "id": successor.ID(), "loss_toml": string(must(toml.Marshal(l)))}
}

// serve plays the tap. It makes the frame, its receipts and the lane's records, and returns the records.
func (e *epoch) serve() []audit.Record {
	var leaves []audit.Leaf
	var exchanges []object
	records := []audit.Record{{Kind: audit.HeartbeatRecord}, {Kind: audit.FrameRecord, Conn: 1, Frame: 1, Number: 3}}
	for i, x := range []struct {
		body   string
		tokens []string
		finish audit.FinishReason
	}{
		{`{"model":"nano","messages":[{"role":"user","content":"Hello"}]}`, []string{"Good", " day", "."}, audit.Stop},
		{`{"model":"nano","stream":true,"seed":-1,"temperature":0.7,"messages":[{"role":"system","content":"Be brief."},{"role":"user","content":"Caf\u00e9?"}]}`, []string{"Thé"}, audit.Open},
		{`{"model":"nano","max_tokens":2,"ignore_eos":true,"temperature":0,"messages":[{"role":"user","content":[{"type":"text","text":"a"},{"type":"text","text":"b"}]}]}`, []string{" c", " d"}, audit.Length},
	} {
		request, _, err := openai.ParseRequest([]byte(x.body), openai.MaxTokens)
		exchange := &link.Exchange{Number: uint64(i + 1), Request: must(request, err), TextSalt: fixed(fmt.Sprint("salt1 ", i)), MetaSalt: fixed(fmt.Sprint("salt2 ", i))}
		p := link.Piece{Exchange: exchange.Number, Model: fixed("weights"), Finish: x.finish, State: fixed("state")}
		for _, token := range x.tokens {
			p.Text, p.Steps = append(p.Text, token...), p.Steps.Append(3, len(token))
		}
		opening := link.Opening{Exchange: *exchange, Answer: p}
		text, metadata := opening.Hashes(e.accord)
		leaf := audit.Leaf{Digest: audit.Digest(text, metadata), Size: uint32(len(p.Text))}
		leaves, e.texts, e.served = append(leaves, leaf), append(e.texts, text), append(e.served, opening)
		e.receipts = append(e.receipts, audit.Receipt{Piece: uint32(i), Size: leaf.Size, Salt: exchange.TextSalt, Metadata: metadata})
		exchanges = append(exchanges, object{"request": x.body, "answer": string(p.Text), "text": text, "metadata": metadata, "digest": leaf.Digest})
		records[1].Size += leaf.Size
		if x.finish != audit.Open {
			records = append(records, audit.Record{Kind: audit.ExchangeRecord, Finish: x.finish, Conn: 1, First: 1, Frame: 1, Number: exchange.Number, Size: leaf.Size, Digest: leaf.Digest})
		}
	}
	e.leaves = leaves
	tree := audit.FrameTree(leaves)
	records[1].Digest = tree.Root()
	release := audit.Release{Lane: audit.LaneID{Tap: "tap-0", Number: 1}, Index: 1, Pieces: 3, Root: tree.Root()}
	e.sign(&release, "tap-0")
	for i := range e.receipts {
		e.receipts[i].Release, e.receipts[i].Path = release, tree.AppendPath(nil, i)
		exchanges[i]["receipt"] = string(e.receipts[i].Append(nil))
	}
	var encoded []string
	var totals audit.Totals
	for i := range records {
		totals = totals.After(&records[i])
		records[i].Totals = totals
		encoded = append(encoded, hex.EncodeToString(records[i].Append(nil)))
	}
	e.vectors["exchanges"], e.vectors["frame_root"], e.vectors["records"] = exchanges, tree.Root(), encoded
	return records
}

func laneTree(records []audit.Record) audit.Tree {
	var leaves []audit.Hash
	for _, r := range records {
		leaves = append(leaves, audit.LeafHash(r.Append(nil)))
	}
	return audit.NewTree(leaves)
}

// seal signs the lane's head, seals it as epoch 1, and has two replicas cosign the root.
func (e *epoch) seal(records []audit.Record) {
	counters := audit.Counters{Totals: records[len(records)-1].Totals, Oldest: 2, Admitted: 3, AdmittedBytes: 43}
	head := audit.Head{Lane: e.receipts[0].Release.Lane, Size: uint64(len(records)), Root: laneTree(records).Root(), Counters: counters}
	e.sign(&head, "tap-0")
	p := &e.bundle.Published
	p.Seal = audit.Seal{Epoch: 1, Previous: e.accord.ID(), Length: time.Hour, UnixTime: 1_800_000_000, Cut: []audit.Entry{{Head: head}}}
	nodetest.Justify(e.accord, &p.Seal, nil, e.sign)
	e.sign(&p.Seal, "replica-0")
	for _, name := range []string{"replica-0", "replica-2"} {
		co := *p.Seal.Cosignature()
		e.sign(&co, name)
		p.Cosignatures = append(p.Cosignatures, co)
	}
	e.vectors["head"], e.vectors["seal"] = hex.EncodeToString(audit.Marshal(&head)), hex.EncodeToString(audit.Marshal(&p.Seal))
	e.vectors["epoch_root"], e.vectors["checkpoint"] = p.Seal.Root(), string(must(p.Checkpoint(e.accord)))
	var log []object // of this epoch and seven empty ones
	for seal := &p.Seal; seal.Epoch <= 8; seal = seal.Next() {
		log = append(log, object{"epoch": seal.Epoch, "root": seal.Root(), "earlier": append([]audit.Hash{}, seal.Earlier...), "log_root": seal.LogRoot()})
	}
	e.vectors["epoch_log"] = log
}

// judge draws the samples, gives each a proof, a reveal and two votes, and signs the bundle.
func (e *epoch) judge(records []audit.Record) {
	b := &e.bundle
	b.Draw = *must(audit.NewDraw(e.accord, &b.Published.Seal, drawSecret()))
	b.Draw.At, b.Draw.Due = time.Hour, 70*time.Minute
	e.sign(&b.Draw, "replica-0")
	var samples []object
	for _, s := range must(b.Draw.Samples(e.accord, &b.Published.Seal)) {
		index := 0
		for !s.Holds(&records[index]) {
			index++
		}
		ch := audit.Challenge{
			Proof:  audit.Proof{Index: uint64(index), Record: records[index], Path: laneTree(records).AppendPath(nil, index)},
			Reveal: &audit.Reveal{Epoch: 1, Index: s.Index, Blob: fixed(fmt.Sprint("blob ", s.Index))},
		}
		e.sign(ch.Reveal, "tap-0")
		for _, name := range []string{"checker-0", "checker-1"} {
			v := audit.Vote{Epoch: 1, Index: s.Index, Blob: ch.Reveal.Blob, Reason: audit.Replayed}
			e.sign(&v, name)
			ch.Votes = append(ch.Votes, v)
		}
		b.Challenges = append(b.Challenges, ch)
		samples = append(samples, object{"by": s.By.String(), "lane": s.Lane.String(), "position": s.Position, "record": index})
	}
	e.sign(b, "replica-1")
	e.vectors["draw"], e.vectors["seed"] = hex.EncodeToString(audit.Marshal(&b.Draw)), hex.EncodeToString(must(b.Draw.Seed(e.accord)))
	e.vectors["samples"], e.vectors["bundle"] = samples, hex.EncodeToString(audit.Marshal(b))
}

// open makes one opening of each exchange that was drawn, for all its samples.
func (e *epoch) open() {
	var vectors []object
	for i, served := range e.served {
		var samples []uint32
		openings, opened := map[uint32]*link.Opening{}, map[audit.Record]bool{}
		for _, s := range must(e.bundle.Draw.Samples(e.accord, &e.bundle.Published.Seal)) {
			o, record := served, e.bundle.Challenges[s.Index].Proof.Record
			if s.By == audit.ByByte {
				o.Leaves = e.leaves
			}
			if !o.Opens(e.accord, s, &record) {
				continue
			}
			samples = append(samples, s.Index)
			if !opened[record] {
				openings[s.Index], opened[record] = &o, true
			}
		}
		if len(samples) > 0 {
			joint := link.Join(openings)
			e.openings = append(e.openings, joint)
			vectors = append(vectors, object{"exchange": i, "samples": samples, "opening": hex.EncodeToString(canon.Encode(joint.Code))})
		}
	}
	e.vectors["openings"] = vectors
}

// observe adds a replica's watch and a checker's probe report.
func (e *epoch) observe() {
	start := time.Unix(1_799_996_400, 0)
	watch := &audit.Watch{Epoch: 1, From: time.Second, To: 20 * time.Second, Length: 21 * time.Second, Start: start, End: start.Add(21 * time.Second), Silent: []string{"tap-0"}}
	report := &audit.ProbeReport{
		Epoch: 1, Run: 7, Version: 120, Delivered: 55, Links: []audit.LinkProbes{{Sent: 60, Receipted: 50}},
		Failures: []audit.LinkFailure{{Tap: "tap-0", Length: 10 * time.Minute}},
	}
	e.sign(watch, "replica-0")
	e.sign(report, "checker-0")
	e.vectors["watch"], e.vectors["probe_report"] = hex.EncodeToString(audit.Marshal(watch)), hex.EncodeToString(audit.Marshal(report))
}

// forgeries are bundles that a replica has signed, but that must not verify.
var forgeries = []struct {
	name, fails string
	forge       func(*epoch, *audit.Bundle)
}{
	{"one cosignature twice", "cosigned by 1", func(_ *epoch, b *audit.Bundle) { b.Published.Cosignatures[1] = b.Published.Cosignatures[0] }},
	{"a changed VRF proof", "no valid proof", func(e *epoch, b *audit.Bundle) { b.Draw.Proof[40] ^= 1; e.sign(&b.Draw, "replica-0") }},
	{"a dropped challenge", "has 3 challenges", func(_ *epoch, b *audit.Bundle) { b.Challenges = b.Challenges[:3] }},
	{"another record", "not the one that was drawn", func(_ *epoch, b *audit.Bundle) { b.Challenges[0].Proof = b.Challenges[1].Proof }},
	{"one vote", "no two votes agree", func(_ *epoch, b *audit.Bundle) { b.Challenges[2].Votes = b.Challenges[2].Votes[:1] }},
	{"a vote by the office", "as [checker]", func(e *epoch, b *audit.Bundle) { e.sign(&b.Challenges[0].Votes[1], "office-0") }},
}

func verify(a *audit.Accord, data []byte) error {
	var b audit.Bundle
	if err := audit.Unmarshal(data, &b); err != nil {
		return err
	}
	return b.Verify(a)
}

// Signed formats must not change by accident, because evidence has to verify for years. This test rebuilds the
// vectors, the forged bundles included, and compares them with docs/vectors.json byte for byte.
func TestVectorsAreCurrent(t *testing.T) {
	e := workedExample()
	if err := verify(e.accord, audit.Marshal(&e.bundle)); err != nil {
		t.Fatal(err)
	}
	var invalid []object
	for _, f := range forgeries {
		b := &workedExample().bundle
		f.forge(e, b)
		e.sign(b, "replica-1")
		if err := verify(e.accord, audit.Marshal(b)); err == nil || !strings.Contains(err.Error(), f.fails) {
			t.Errorf("%s: got %v, want an error with %q", f.name, err, f.fails)
		}
		invalid = append(invalid, object{"why": f.name, "bundle": hex.EncodeToString(audit.Marshal(b))})
	}
	e.vectors["invalid"] = invalid

	got := append(must(json.MarshalIndent(e.vectors, "", "  ")), '\n')
	if *update {
		must(0, os.WriteFile(vectorsFile, got, 0o644))
	}
	if !bytes.Equal(got, must(os.ReadFile(vectorsFile))) {
		t.Error("a format changed. If that is meant, change docs/formats.md and run this test with -update")
	}
}

func TestNoByteOfABundleCanChange(t *testing.T) {
	e := workedExample()
	data := audit.Marshal(&e.bundle)
	for i := range data {
		data[i] ^= 1 << (i % 8)
		if verify(e.accord, data) == nil {
			t.Errorf("byte %d changed and the bundle still verifies", i)
		}
		data[i] ^= 1 << (i % 8)
	}
}

func TestNoCharacterOfAReceiptCanChange(t *testing.T) {
	e := workedExample()
	valid := func(line []byte, text audit.Hash) bool {
		r, err := audit.ParseReceipt(string(line))
		return err == nil && r.Release.Verify(e.accord) == nil && r.Covers(text) == nil && r.Salt == e.receipts[1].Salt
	}
	line := e.receipts[1].Append(nil)
	if !valid(line, e.texts[1]) || valid(line, e.texts[0]) {
		t.Fatal("a receipt must cover its own exchange, and no other in the frame")
	}
	for i := range line {
		line[i] ^= 1
		if valid(line, e.texts[1]) {
			t.Errorf("character %d changed and the receipt still verifies", i)
		}
		line[i] ^= 1
	}
}
