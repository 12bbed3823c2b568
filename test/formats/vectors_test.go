// Package formats tests the signed formats of docs/spec/formats.md. vectors_test.go builds one small epoch
// from fixed keys, and checks that docs/spec/vectors.json holds exactly its encodings. exchanges_test.go has that
// epoch's requests and answers, and invalid_test.go the inputs to be rejected. fuzz_test.go fuzzes the
// decoders, starting from that epoch.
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
	"slices"
	"strings"
	"testing"
	"time"

	vrf "filippo.io/mostly-harmless/vrf-r255"
	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

var update = flag.Bool("update", false, "rewrite docs/spec/vectors.json")

const vectorsFile = "../../docs/spec/vectors.json"

type object = map[string]any

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fixed stands in for randomness. Every secret of the vectors is the SHA-256 of its name.
func fixed(name string) [32]byte { return sha256.Sum256([]byte(name)) }

func secrets(name string) config.Secrets { return config.Secrets{Signing: fixed(name)} }

func drawSecret(name string) wire.Key {
	k := fixed(name)
	k[31] &= 0x0f // a scalar
	return k
}

func fixedAccord() *wire.Accord {
	draw, checkersDraw, opening := drawSecret("draw"), drawSecret("checkers-draw"), fixed("opening")
	t := wire.Terms{
		Name: "Vectors", Nonce: fixed("nonce"), Operator: secrets("operator").Public(),
		OpeningKey:      wire.Key(must(ecdh.X25519().NewPrivateKey(opening[:])).PublicKey().Bytes()),
		DrawKey:         wire.Key(must(vrf.NewPrivateKey(draw[:])).PublicKey().Bytes()),
		CheckersDrawKey: wire.Key(must(vrf.NewPrivateKey(checkersDraw[:])).PublicKey().Bytes()),
		Policy:          accord.DefaultPolicy(time.Hour, exampleSamples, 10*time.Minute),
		Models:          []wire.Model{{Name: "nano", Profile: fixedProfile()}},
	}
	t.Policy.VolumeRequests, t.Policy.VolumeBytes, t.Policy.MaxTokens = 144e6, 150e9, exampleTokens
	t.Policy.MaxBody = 8 << 20
	for _, name := range strings.Fields("tap-0 gateway-0 vault-0 replica-0 replica-1 replica-2 office-0 checker-0 checker-1 checker-2") {
		n := wire.Node{Name: name, Role: wire.Role(name[:len(name)-2]), Key: secrets(name).Public(), Addr: name + ".example:7000"}
		if n.Role == wire.Tap {
			n.Public, n.Gateways = "https://link-0.example:443", []string{"gateway-0"}
		}
		t.Nodes = append(t.Nodes, n)
	}
	return must(wire.NewAccord(t))
}

// An epoch is the worked example: one lane, with the two frames of exchanges_test.go.
type epoch struct {
	accord    *wire.Accord
	legacy    bool // its exchanges are those of data format 5
	bundle    evidence.Bundle
	records   []wire.Record
	receipts  []wire.Receipt
	responses []string       // of each exchange, up to its receipt
	served    []link.Opening // each exchange, as far as it went, with no leaves
	opened    []recordOpening
	openings  []*link.JointOpening // of the exchanges that were drawn
	vectors   object
}

func (e *epoch) sign(s wire.Statement, name string) {
	wire.Sign(e.accord, s, name, secrets(name).SigningKey())
}

// workedExample builds the worked example, and its vectors, step by step.
func workedExample() *epoch {
	a := fixedAccord()
	e := &epoch{accord: a, legacy: true, vectors: object{"accord_toml": "version = 3\n" + string(must(toml.Marshal(*a.Latest()))), "accord_id": a.ID()}}
	e.vectors["profile"] = a.Latest().Models[0].Digest()
	records := e.serve()
	e.records = records
	e.seal(records)
	e.judge(records)
	e.order(records)
	e.observe()
	e.find()
	e.open()
	e.lose()
	e.schedule()
	e.describeTags()
	return e
}

// lose ends the accord after its one epoch, in favour of a successor that differs only in its nonce.
func (e *epoch) lose() {
	terms := *e.accord.Latest()
	terms.Nonce = fixed("successor's nonce")
	successor := must(wire.NewAccord(terms))
	l := &wire.Loss{Predecessor: e.accord.ID(), Epoch: 1, Root: e.bundle.Published.Seal.Root()}
	l.Office, l.Operator = l.Sign(successor, secrets("office-0").SigningKey()), l.Sign(successor, secrets("operator").SigningKey())
	must(successor.WithLoss(l))
	e.vectors["successor"] = object{"nonce": terms.Nonce, "id": successor.ID(), "loss_toml": string(must(toml.Marshal(l)))}
}

func laneTree(records []wire.Record) wire.Tree {
	var leaves []wire.Hash
	for _, r := range records {
		leaves = append(leaves, wire.LeafHash(r.Append(nil)))
	}
	return wire.NewTree(leaves)
}

// seal signs the lane's head, seals it as epoch 1, and has two replicas cosign the root.
func (e *epoch) seal(records []wire.Record) {
	counters := e.counters(records)
	head := wire.Head{Lane: e.receipts[0].Release.Lane, Size: uint64(len(records)), Root: laneTree(records).Root(), Counters: counters}
	e.sign(&head, "tap-0")
	p := &e.bundle.Published
	p.Seal = wire.Seal{Epoch: 1, Rules: wire.Format5Rules, Previous: e.accord.ID(), Length: time.Hour, UnixMilli: 1_800_000_000, Cut: []wire.Entry{{Head: head}}}
	nodetest.Justify(e.accord, &p.Seal, nil, e.sign)
	e.sign(&p.Seal, "replica-0")
	for _, name := range []string{"replica-0", "replica-2"} {
		co := *p.Seal.Cosignature()
		e.sign(&co, name)
		p.Cosignatures = append(p.Cosignatures, co)
	}
	e.vectors["head"], e.vectors["seal"] = hex.EncodeToString(wire.Marshal(&head)), hex.EncodeToString(wire.Marshal(&p.Seal))
	e.vectors["epoch_root"], e.vectors["checkpoint"] = p.Seal.Root(), string(must(evidence.Checkpoint(p, e.accord)))
	var log []object // of this epoch and seven empty ones
	format6 := p.Seal
	format6.Rules = wire.Format6Rules
	e.vectors["epoch_root_in_format_6"] = format6.Root()
	for seal := &p.Seal; seal.Epoch <= 8; seal = seal.Next() {
		seal.Rules = wire.Format5Rules
		log = append(log, object{"epoch": seal.Epoch, "root": seal.Root(), "earlier": append([]wire.Hash{}, seal.Earlier...), "log_root": seal.LogRoot()})
	}
	e.vectors["epoch_log"] = log
}

// judge draws the samples, gives each a proof, a reveal and two votes, and signs the bundle.
func (e *epoch) judge(records []wire.Record) {
	b := &e.bundle
	b.Draw = *must(evidence.NewDraw(e.accord, &b.Published.Seal, drawSecret("draw"), drawSecret("checkers-draw")))
	b.Draw.At, b.Draw.Due = time.Hour, 70*time.Minute
	e.sign(&b.Draw, "replica-0")
	var samples []object
	for _, s := range must(b.Draw.Samples(e.accord, &b.Published.Seal)) {
		index := 0
		for !s.Holds(&records[index]) {
			index++
		}
		ch := evidence.Challenge{
			Proof:  wire.Proof{Index: uint64(index), Record: records[index], Path: laneTree(records).AppendPath(nil, index)},
			Reveal: &wire.Reveal{Epoch: 1, Index: s.Index, Blob: fixed(fmt.Sprint("blob ", s.Index))},
		}
		e.sign(ch.Reveal, "tap-0")
		for _, name := range []string{"checker-0", "checker-1"} {
			v := evidence.Vote{Epoch: 1, Index: s.Index, Blob: ch.Reveal.Blob, Reason: evidence.Replayed}
			v.Model = uint16(1 - s.Index%2) // so that there are votes with a model and without
			v.Tags = (&evidence.Trace{Salt: wire.Salt(fixed("salt")), State: fixed("trace")}).Tags(e.accord, 1, s.Index, name)
			e.sign(&v, name)
			ch.Votes = append(ch.Votes, v)
		}
		b.Challenges = append(b.Challenges, ch)
		samples = append(samples, object{"by": s.By.String(), "lane": s.Lane.String(), "position": s.Position, "record": index})
	}
	e.sign(b, "replica-1")
	e.vectors["draw"], e.vectors["seed"] = hex.EncodeToString(wire.Marshal(&b.Draw)), hex.EncodeToString(must(b.Draw.Seed(e.accord)))
	e.vectors["samples"], e.vectors["bundle"] = samples, hex.EncodeToString(wire.Marshal(b))
}

// order opens the link's reserve, and proves the first and the last of its samples. The example is far below its
// volume, and has no reserve, so this takes the same cut under an accord that declares none.
func (e *epoch) order(records []wire.Record) {
	terms := *e.accord.Latest()
	terms.Policy.VolumeRequests, terms.Policy.VolumeBytes, terms.Policy.Hold = 0, 0, 12
	a := must(wire.NewAccord(terms))
	draw := func(s *wire.Seal) *wire.Draw {
		return must(evidence.NewDraw(a, s, drawSecret("draw"), drawSecret("checkers-draw")))
	}
	seal := &wire.Seal{Epoch: 1, Rules: wire.Format5Rules, Previous: a.ID(), Version: a.Version(), Cut: e.bundle.Published.Seal.Cut}
	o := evidence.NewOrder(a, seal, draw(seal), "tap-0")
	wire.Sign(a, o, "office-0", secrets("office-0").SigningKey())
	next := seal.Next()
	next.Rules, next.Version, next.Orders = seal.Rules, seal.Version, []wire.Order{*o}
	all := must(draw(next).Samples(a, next))
	var samples []object
	for _, s := range []wire.Sample{all[0], all[len(all)-1]} {
		index := slices.IndexFunc(records, func(r wire.Record) bool { return s.Holds(&r) })
		proof := wire.Proof{Index: uint64(index), Record: records[index], Path: laneTree(records).AppendPath(nil, index)}
		samples = append(samples, object{
			"i": s.Index, "by": s.By.String(), "position": s.Position, "proof": hex.EncodeToString(canon.Encode(proof.Code)),
		})
	}
	e.vectors["order"] = object{
		"accord_toml": "version = 3\n" + string(must(toml.Marshal(terms))),
		"order":       hex.EncodeToString(wire.Marshal(o)), "samples": samples,
	}
}

// open makes one opening of each exchange that was drawn, for all its samples.
func (e *epoch) open() {
	var vectors []object
	for i, served := range e.served {
		var samples []uint32
		openings, opened := map[uint32]*link.Opening{}, map[wire.Record]bool{}
		for _, s := range must(e.bundle.Draw.Samples(e.accord, &e.bundle.Published.Seal)) {
			proof := e.bundle.Challenges[s.Index].Proof
			o := e.opening(served.Exchange.Number, proof.Index)
			if o == nil || !o.Opens(e.accord, s, &proof.Record) {
				continue
			}
			samples = append(samples, s.Index)
			if !opened[proof.Record] {
				openings[s.Index], opened[proof.Record] = o, true
			}
		}
		if len(samples) > 0 {
			joint := link.Join(openings).Posted(e.accord)
			e.openings = append(e.openings, joint)
			vectors = append(vectors, object{"exchange": i, "samples": samples, "opening": hex.EncodeToString(canon.Encode(joint.CodePosted))})
		}
	}
	e.vectors["openings"] = vectors
}

// observe adds a replica's watch and a checker's probe report.
func (e *epoch) observe() {
	start := time.Unix(1_799_996_400, 0)
	link := evidence.LinkGaps{Tap: "tap-0", Silent: evidence.Stretches{{From: 5 * time.Second, To: 9 * time.Second}}}
	link.Away = link.Silent.Within(0, 8*time.Second)
	watch := &evidence.Watch{
		Epoch: 1, Final: true, From: time.Second, To: 20 * time.Second, Date: start.Add(21 * time.Second),
		Gaps: evidence.Gaps{Length: 21 * time.Second, Down: evidence.Stretches{{To: time.Second}},
			Links: []evidence.LinkGaps{link}},
	}
	timing := &evidence.Timing{Watches: []evidence.Watch{*watch, *watch}}
	for i := range timing.Watches {
		e.sign(&timing.Watches[i], fmt.Sprint("replica-", i))
	}
	timing.Timesheet = evidence.NewTimesheet(e.accord, nil, watch.Date, timing.Watches)
	e.vectors["timesheet"] = hex.EncodeToString(wire.Marshal(e.certify(timing)))
	report := &evidence.ProbeReport{
		Epoch: 1, Run: 7, Version: 120, Delivered: 55, Links: []evidence.LinkProbes{{Sent: 60, Receipted: 50}},
		Failures: []evidence.LinkFailure{{Tap: "tap-0", Length: 10 * time.Minute}},
		Length:   time.Hour, Doubts: []evidence.LinkDoubt{{Tap: "tap-0", Odd: 1, Broken: 2, Quiet: 30 * time.Minute}},
	}
	waiting := *report
	waiting.Waiting = time.Minute
	e.sign(&waiting, "checker-0")
	e.vectors["probe_report_waiting"] = hex.EncodeToString(wire.Marshal(&waiting))
	e.sign(watch, "replica-0")
	e.sign(report, "checker-0")
	e.vectors["watch"], e.vectors["probe_report"] = hex.EncodeToString(wire.Marshal(watch)), hex.EncodeToString(wire.Marshal(report))
}

// certify returns the certificate of the first slot of time.
func (e *epoch) certify(timing *evidence.Timing) *evidence.Certificate {
	f := &evidence.Certificate{Slot: evidence.Slot{Matter: evidence.Time, Epoch: 1}, Value: timing.Marshal(),
		Cosigned: true}
	var signatures []wire.Signed
	for _, name := range e.accord.Replicas()[:e.accord.Majority()] {
		cosignature := f.Endorsement()
		e.sign(cosignature, name)
		signatures = append(signatures, cosignature.Signed)
	}
	f.SetSignatures(signatures)
	return f
}

// find adds findings, by cause: one that three replicas measured, one of dissent, and those of a seal that is over its budgets.
func (e *epoch) find() {
	var incident *evidence.Incident
	for i, seconds := range []int64{7, 3600, 6} {
		topic := evidence.Topic{Cause: evidence.TapReturned, Subject: "tap-0", Number: 1}
		m := &evidence.Measurement{Topic: topic, Epoch: 1, Time: time.Unix(1_799_996_400-seconds, 0), Length: time.Duration(seconds) * time.Second, Count: 2}
		e.sign(m, fmt.Sprint("replica-", i))
		incident = incident.With(evidence.IncidentOf(m))
	}
	facts := []wire.Fact{e.certify(&evidence.Timing{Dated: []evidence.Incident{*incident}})}
	votes := []evidence.Vote{{Epoch: 1, Reason: evidence.Replayed}, {Epoch: 1, Reason: evidence.TextDiffers}, {Epoch: 1, Reason: evidence.Replayed}}
	for i := range votes {
		e.sign(&votes[i], fmt.Sprint("checker-", i))
	}
	outvoted := evidence.Bundle{Published: e.bundle.Published, Challenges: []evidence.Challenge{{Votes: votes}}}

	over := wire.Published{Seal: e.bundle.Published.Seal}
	over.Seal.Cut = slices.Clone(over.Seal.Cut)
	head := &over.Seal.Cut[0].Head
	head.Counters.Unserved, head.Counters.AbortedBytes = time.Hour, 1<<40
	e.sign(head, "tap-0")
	e.sign(&over.Seal, "replica-0")
	for _, name := range []string{"replica-0", "replica-1"} {
		co := over.Seal.Cosignature()
		e.sign(co, name)
		over.Cosignatures = append(over.Cosignatures, *co)
	}

	vectors := object{}
	for _, f := range evidence.Findings(evidence.Incidents{}.With(facts...), []*evidence.Summary{{Findings: outvoted.Findings(e.accord)}, {Findings: evidence.BudgetFindings(&over, e.accord, nil)}}) {
		vectors[f.Cause.String()] = hex.EncodeToString(must(f, f.Verify(e.accord)).Marshal())
	}
	e.vectors["findings"] = vectors
}

// forgeries are bundles that a replica has signed, but that must not verify.
var forgeries = []struct {
	name, fails string
	forge       func(*epoch, *evidence.Bundle)
}{
	{"one cosignature twice", "cosigned by 1", func(_ *epoch, b *evidence.Bundle) { b.Published.Cosignatures[1] = b.Published.Cosignatures[0] }},
	{"a changed VRF proof", "no valid proof", func(e *epoch, b *evidence.Bundle) { b.Draw.Office[40] ^= 1; e.sign(&b.Draw, "replica-0") }},
	{"the office's proof in place of the checkers'", "no valid proof by the checkers", func(e *epoch, b *evidence.Bundle) { b.Draw.Checkers = b.Draw.Office; e.sign(&b.Draw, "replica-0") }},
	{"a dropped challenge", "has 5 challenges", func(_ *epoch, b *evidence.Bundle) { b.Challenges = b.Challenges[:exampleSamples-1] }},
	{"another record", "not the one that was drawn", func(_ *epoch, b *evidence.Bundle) { b.Challenges[0].Proof = b.Challenges[1].Proof }},
	{"one vote", "no two votes agree", func(_ *epoch, b *evidence.Bundle) { b.Challenges[2].Votes = b.Challenges[2].Votes[:1] }},
	{"a vote by the office", "as [checker]", func(e *epoch, b *evidence.Bundle) { e.sign(&b.Challenges[0].Votes[1], "office-0") }},
	{"more cosignatures than replicas", "more cosignatures", func(_ *epoch, b *evidence.Bundle) {
		b.Published.Cosignatures = slices.Repeat(b.Published.Cosignatures, 2)
	}},
	{"one amendment twice", "does not follow amendment 1", func(e *epoch, b *evidence.Bundle) {
		m := wire.Amendment{Number: 1, From: 1000, Terms: *e.accord.Latest()}
		m.Agree(e.accord, secrets("operator").SigningKey())
		e.sign(&m, "office-0")
		b.Amendments = []wire.Amendment{m, m}
	}},
}

func verify(a *wire.Accord, data []byte) error {
	var b evidence.Bundle
	if err := wire.Unmarshal(data, &b); err != nil {
		return err
	}
	return b.Verify(a)
}

// Signed formats must not change by accident, because evidence has to verify for years. This test rebuilds the
// vectors, the forged bundles included, and compares them with docs/spec/vectors.json byte for byte.
func TestVectorsAreCurrent(t *testing.T) {
	e := workedExample()
	if err := verify(e.accord, wire.Marshal(&e.bundle)); err != nil {
		t.Fatal(err)
	}
	var invalid []object
	for _, f := range forgeries {
		b := &workedExample().bundle
		f.forge(e, b)
		e.sign(b, "replica-1")
		if err := verify(e.accord, wire.Marshal(b)); err == nil || !strings.Contains(err.Error(), f.fails) {
			t.Errorf("%s: got %v, want an error with %q", f.name, err, f.fails)
		}
		invalid = append(invalid, object{"why": f.name, "fails": f.fails, "bundle": hex.EncodeToString(wire.Marshal(b))})
	}
	e.vectors["invalid"] = append(invalid, e.oldBundle(t))
	e.vectors["invalid_large_seal"] = e.largeSeal(t)
	e.vectors["invalid_receipts"], e.vectors["invalid_openings"] = e.invalidReceipts(t), e.invalidOpenings(t)
	e.vectors["invalid_texts"], e.vectors["padding"] = invalidTexts(t), padding()

	e.vectors["current"] = currentVectors(t)
	e.vectors["compute"] = computeExample(t)
	e.vectors["accord"], e.vectors["inclusion"] = accordVectors(t), inclusionVectors(t)

	got := append(must(json.MarshalIndent(e.vectors, "", "  ")), '\n')
	if *update {
		must(0, os.WriteFile(vectorsFile, got, 0o644))
	}
	if !bytes.Equal(got, must(os.ReadFile(vectorsFile))) {
		t.Error("a format changed. If that is meant, change docs/spec/formats.md and run this test with -update")
	}
}

func TestNoByteOfABundleCanChange(t *testing.T) {
	e := workedExample()
	data := wire.Marshal(&e.bundle)
	for i := 0; i < len(data); i += longtest.Pick(7, 1) {
		data[i] ^= 1 << (i % 8)
		if verify(e.accord, data) == nil {
			t.Errorf("byte %d changed and the bundle still verifies", i)
		}
		data[i] ^= 1 << (i % 8)
	}
}

func TestNoCharacterOfAReceiptCanChange(t *testing.T) {
	e := workedExample()
	valid := func(line []byte, exchange int) bool {
		return e.checkReceipt(exchange, string(line)) == nil
	}
	line := e.receipts[2].Append(nil)
	if !valid(line, 2) || valid(line, 3) {
		t.Fatal("a receipt must cover its own exchange, and no other in the frame")
	}
	for i := range line {
		line[i] ^= 1
		if valid(line, 2) {
			t.Errorf("character %d changed and the receipt still verifies", i)
		}
		line[i] ^= 1
	}
}
