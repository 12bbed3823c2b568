package replica

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/node/nodetest"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A world runs the rules with no replica: a ledger in memory, lanes as slices, and time by hand.
type world struct {
	*nodetest.Cluster
	t       testing.TB
	view    *kv.View
	keys    map[string]ed25519.PrivateKey
	lanes   map[audit.LaneID]*script
	hearing hearing
	proofs  map[uint64][]audit.Proof
}

// A script is the content of one lane.
type script struct {
	records []audit.Record
	tally   audit.Counters
	heard   time.Duration // when its tap last wrote; never, if it is alive
	dead    bool
}

// add appends n exchanges of one frame each, and returns their records.
func (s *script) add(n int) []audit.Record {
	for i := range 2 * n {
		r := audit.Record{Kind: audit.FrameRecord + audit.RecordKind(i%2), Number: 1, Size: 100, Digest: audit.Hash(accord.NewSecret())}
		s.tally.Totals = s.tally.After(&r)
		r.Totals = s.tally.Totals
		s.records = append(s.records, r)
	}
	return s.records[len(s.records)-2*n:]
}

func (s *script) tree(size uint64) audit.Tree {
	leaves := make([]audit.Hash, size)
	for i := range leaves {
		leaves[i] = audit.LeafHash(s.records[i].Append(nil))
	}
	return audit.NewTree(leaves)
}

// newWorld has epochs of a minute, with 4 samples and a deadline of 100 seconds.
func newWorld(t testing.TB, taps int, edits ...func(*audit.Terms)) *world {
	policy := func(terms *audit.Terms) { terms.Policy = accord.DefaultPolicy(time.Minute, 4, 100*time.Second) }
	return worldOf(t, nodetest.New(t, nodetest.Counts{audit.Tap: taps}, slices.Insert(edits, 0, policy)...))
}

func worldOf(t testing.TB, nodes *nodetest.Cluster) *world {
	w := &world{
		Cluster: nodes, t: t,
		keys: map[string]ed25519.PrivateKey{}, lanes: map[audit.LaneID]*script{}, proofs: map[uint64][]audit.Proof{},
	}
	for name, secrets := range w.Secrets {
		w.keys[name] = secrets.SigningKey()
	}
	w.commit(create(kv.Entry{Key: formatKey, Value: []byte(format)}))
	return w
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (w *world) sign(s audit.Statement, name string) { audit.Sign(w.Accord, s, name, w.keys[name]) }

func (w *world) as(replica string) book {
	return book{View: w.view, accord: w.Accord, sign: func(s audit.Statement) { w.sign(s, replica) }, wall: time.Unix(1.8e9, 0)}
}

func (w *world) book() book { return w.as("replica-0") }

func (w *world) commit(txns ...kv.Txn) (results []kv.Result) {
	w.view, results = w.view.After(txns...)
	return results
}

// skip moves ledger time on with nobody watching.
func (w *world) skip(d time.Duration) {
	w.commit(kv.Txn{Put: []kv.Entry{noteEntry(timeKey, &tick{stamp{w.book().now() + d}, "replica-0"})}})
}

// pass moves ledger time on, with the steward watching the lanes.
func (w *world) pass(d time.Duration) {
	for ; d > 0; d -= tickEvery {
		w.skip(tickEvery)
		b := w.book()
		ids := b.watched()
		silences := make([]time.Duration, len(ids))
		for i, id := range ids {
			if s := w.lanes[id]; s.dead {
				silences[i] = b.now() - s.heard
			}
		}
		w.watch(ids, silences)
	}
}

func (w *world) watch(ids []audit.LaneID, silences []time.Duration) {
	b := w.book()
	w.hearing = b.hear(w.hearing, ids, silences)
	w.commit(append(b.bypasses(), b.explain(w.hearing)...)...)
	for _, edge := range b.ending(w.hearing) {
		w.commit(b.openGap(w.head(edge.Previous.Lane), w.hearing[edge.Previous.Lane]))
	}
}

// offer signs a fact and submits it, as the named node.
func (w *world) offer(f audit.Fact, name string, blob []byte) error {
	w.sign(f, name)
	_, t, err := w.book().admit(offer{name, audit.Marshal(f), newBlobSet(blob)}, w.hearing)
	if t != nil {
		if result := w.commit(*t)[0]; !result.OK {
			return collision(f, result.Conflict)
		}
	}
	return err
}

func (w *world) open(tap string) audit.LaneID {
	id := audit.LaneID{Tap: tap, Number: w.book().latestLane(tap) + 1}
	must(w.t, w.offer(&audit.LaneClaim{Lane: id}, tap, nil))
	w.lanes[id] = new(script)
	return id
}

func (w *world) kill(id audit.LaneID) { w.lanes[id].dead, w.lanes[id].heard = true, w.book().now() }

func (w *world) head(id audit.LaneID) audit.Head {
	return w.headAt(id, uint64(len(w.lanes[id].records)))
}

func (w *world) headAt(id audit.LaneID, size uint64) audit.Head {
	s, head := w.lanes[id], audit.Head{Lane: id, Size: size}
	if size > 0 {
		head.Root, head.Counters = s.tree(size).Root(), s.tally
		head.Counters.Totals = s.records[size-1].Totals
		w.sign(&head, id.Tap)
	}
	return head
}

func (w *world) proposeSeal(age, before time.Duration) kv.Txn {
	edges := w.book().edges()
	heads := make([]audit.Head, len(edges))
	for i, edge := range edges {
		heads[i] = w.head(edge.Previous.Lane)
	}
	t, err := w.book().nextSeal(edges, heads, age, before)
	must(w.t, err)
	return t
}

func (w *world) cosign(replicas ...string) {
	for _, name := range replicas {
		txns, err := w.as(name).cosignatures(name)
		must(w.t, err)
		w.commit(txns...)
	}
}

// publish seals an epoch of the usual length, and has a majority cosign it.
func (w *world) publish() uint64 {
	w.commit(w.proposeSeal(w.Accord.Policy.Epoch.Duration, 0))
	w.cosign("replica-0", "replica-1")
	return w.book().sealed()
}

func (w *world) officeDraw(epoch uint64) *audit.Draw {
	d, err := audit.NewDraw(w.Accord, w.book().seal(epoch), w.Secrets["office-0"].Draw)
	must(w.t, err)
	return d
}

func (w *world) draw(epoch uint64) error {
	d := w.officeDraw(epoch)
	picked, err := w.book().admitDraw(d)
	if err != nil {
		return err
	}
	for _, sample := range picked {
		s := w.lanes[sample.Lane]
		at := slices.IndexFunc(s.records, func(r audit.Record) bool { return sample.Holds(&r) })
		tree := s.tree(w.book().seal(epoch).Entry(sample.Lane).Head.Size)
		w.proofs[epoch] = append(w.proofs[epoch], audit.Proof{Index: uint64(at), Record: s.records[at], Path: tree.AppendPath(nil, at)})
	}
	w.commit(w.book().stampDraw(*d, picked, nil))
	return nil
}

// drawn returns a fresh epoch with output, drawn.
func (w *world) drawn() uint64 {
	if len(w.lanes) == 0 {
		w.open("tap-0")
	}
	w.lanes[audit.LaneID{Tap: "tap-0", Number: w.book().latestLane("tap-0")}].add(1)
	epoch := w.publish()
	must(w.t, w.draw(epoch))
	return epoch
}

func (w *world) reveal(epoch uint64, index uint32, blob string) error {
	return w.offer(&audit.Reveal{Epoch: epoch, Index: index, Blob: sha256.Sum256([]byte(blob))}, "vault-0", []byte(blob))
}

func (w *world) revealAll(epoch uint64) {
	for index := range w.book().samples(epoch).count {
		must(w.t, w.reveal(epoch, index, "opening"))
	}
}

func (w *world) vote(checker int, epoch uint64, index uint32, reason audit.Reason) error {
	v := &audit.Vote{Epoch: epoch, Index: index, Reason: reason}
	if r := w.book().reveal(epoch, index); r != nil {
		v.Blob = r.Blob
	}
	return w.offer(v, fmt.Sprint("checker-", checker), nil)
}

func (w *world) voteAll(epoch uint64, reason audit.Reason, checkers ...int) {
	for _, checker := range checkers {
		for index := range w.book().samples(epoch).count {
			must(w.t, w.vote(checker, epoch, index, reason))
		}
	}
}

// archive freezes and archives an epoch, whose bundle must verify.
func (w *world) archive(epoch uint64) {
	w.commit(freeze(epoch))
	bundle := w.book().bundle(epoch, w.proofs[epoch])
	must(w.t, bundle.Verify(w.Accord))
	w.commit(w.book().archive(epoch, sha256.Sum256(audit.Marshal(bundle)), chunks{{1}, {2}})...)
	delete(w.proofs, epoch)
}

func (w *world) probe(checker int, id audit.LaneID, outcome audit.ProbeOutcome) {
	must(w.t, w.offer(&audit.Probe{Lane: id, Outcome: outcome, Nonce: audit.Hash(accord.NewSecret())}, fmt.Sprint("checker-", checker), nil))
}

// wantFindings checks that the ledger has findings of just these causes, in this order, and that each verifies.
func (w *world) wantFindings(causes ...audit.Cause) (findings []*audit.Finding) {
	w.t.Helper()
	var have []audit.Cause
	for e := range w.book().findings(0) {
		f := parse[audit.Finding](e)
		must(w.t, f.Verify(w.Accord))
		if f.Detail() == "" {
			w.t.Fatal("a finding says nothing")
		}
		findings, have = append(findings, f), append(have, f.Cause)
	}
	if !slices.Equal(have, causes) {
		w.t.Fatalf("the findings are %v, want %v", have, causes)
	}
	return findings
}
