package replica

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes/blob"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A Past makes the data of a replica that has closed many epochs, with the product's own writers.
// Every statement is signed and verifies. No tap has opened a lane, so there are no samples.
type Past struct {
	*nodetest.Cluster
	Epochs        uint64
	ChapterEpochs uint64
	Ended         time.Time
	Ahead         map[uint64]time.Duration // of some epochs' timesheets
	Format3       bool                     // it has that format's watches, and no timesheets or chapters
	Hooks         rpc.Hooks                // of the replicas that start on it

	keys sync.Map // by name, since deriving one costs more than signing
}

// Sign signs as the named node.
func (p *Past) Sign(s wire.Statement, name string) {
	key, ok := p.keys.Load(name)
	if !ok {
		key, _ = p.keys.LoadOrStore(name, p.Secrets[name].SigningKey())
	}
	wire.Sign(p.Accord, s, name, key.(ed25519.PrivateKey))
}

func (p *Past) certify(slot evidence.Slot, value []byte) *evidence.Certificate {
	f := &evidence.Certificate{Slot: slot, Value: value, Cosigned: true}
	var signatures []wire.Signed
	for _, replica := range p.Accord.Replicas()[:p.Accord.Majority()] {
		e := f.Endorsement()
		p.Sign(e, replica)
		signatures = append(signatures, e.Signed)
	}
	f.SetSignatures(signatures)
	return f
}

// End returns when an epoch was sealed.
func (p *Past) End(epoch uint64) time.Time {
	return p.Ended.Truncate(time.Millisecond).Add(-time.Duration(p.Epochs-epoch) * p.length())
}

func (p *Past) length() time.Duration { return p.Accord.Latest().Policy.Epoch.Duration }

func (p *Past) state(view *kv.View) rules.State {
	state := rules.State{View: view, Accord: p.Accord, Sign: func(s wire.Statement) { p.Sign(s, "replica-0") }}
	if p.Format3 { // Its watches say that ledger time has come so far.
		state.Time = time.Duration(p.Epochs) * p.length()
	}
	return state
}

// Write adds the past to the folders of replicas that have just been created, and returns the last seal. Only the first
// replica gets the chapters' files, which the caller must copy.
func (p *Past) Write(t *testing.T, replicas ...*node.Self) *wire.Published {
	for _, self := range replicas {
		useGenesis(t, self)
	}
	h := newChapterFiles(nodedisk.Of(replicas[0], historyFolder), p.Accord)
	filed := max(p.Epochs/p.ChapterEpochs, 1)*p.ChapterEpochs - p.ChapterEpochs
	if p.Format3 {
		filed = 0
	}
	var writing errgroup.Group
	writing.SetLimit(runtime.GOMAXPROCS(0))
	var noting sync.Mutex
	facts, seals := kv.Empty(), []*wire.Seal{nil}
	for first := uint64(1); first <= filed; first += p.ChapterEpochs {
		seals = p.seals(seals[len(seals)-1], p.ChapterEpochs)
		own := seals
		writing.Go(func() error {
			ch, err := p.writeChapter(t, h, own)
			noting.Lock()
			defer noting.Unlock()
			facts.Apply(p.state(facts).File(ch, p.state(facts)))
			return err
		})
	}
	must(t, writing.Wait())

	var last *wire.Published
	var blobs [][]byte
	seals = p.seals(seals[len(seals)-1], p.Epochs-filed)
	for i, seal := range seals[1:] {
		bundle, closing := p.close(t, seals[i], seal)
		last, blobs = &bundle.Published, append(blobs, bundle.Pack())
		facts.Apply(p.state(facts).Save(last))
		for _, f := range closing {
			facts.Apply(kv.Txn{Put: []kv.Entry{{Key: f.Key(), Value: wire.Marshal(f)}}})
		}
	}
	facts.Apply(rules.Forget(filed))
	facts.Apply(rules.NoteFilled(filed))
	if p.Format3 {
		facts.Apply(rules.Forget(p.state(facts).LastExpired()))
		facts.Apply(p.state(facts).Prune())
	}
	for _, self := range replicas {
		store := newStore(nodedisk.Of(self), p.Accord)
		must(t, store.Open())
		store.Update(func(draft *kv.View) { draft.Apply(kv.Txn{Put: slices.Collect(facts.Since(0))}) })
		if p.Format3 {
			store.Update(func(draft *kv.View) { draft.Apply(p.oldWatches(self.Name)) })
		}
		must(t, store.Sync())
		packs, _, err := blob.Open(nodedisk.Of(self, "lanes"))
		must(t, err)
		for pack := range slices.Chunk(blobs, 1+len(blobs)/1024) { // Each costs a sync.
			must(t, packs.Put(blob.Permanent, pack))
		}
	}
	return last
}

// oldWatches returns a replica's watches as data format 3 has them, with one for each epoch.
func (p *Past) oldWatches(replica string) (change kv.Txn) {
	for epoch := uint64(1); epoch <= p.Epochs; epoch++ {
		from := time.Duration(epoch-1) * p.length()
		value := canon.Encode(func(c *canon.Coder) {
			c.Name(new("watch"))
			c.U64(&epoch)
			for _, d := range []time.Duration{from, from + p.length(), p.length()} {
				wire.CodeDuration(c, &d)
			}
			canon.I64(c, new(p.End(epoch-1).UnixMilli()))
			canon.I64(c, new(p.End(epoch).UnixMilli()))
			for range 2 { // No tap was silent.
				canon.List(c, new([]string), func(tap *string, c *canon.Coder) { c.Name(tap) })
			}
			c.Name(&replica)
			c.Fixed(make([]byte, ed25519.SignatureSize))
		})
		change.Put = append(change.Put, kv.Entry{Key: fmt.Sprintf("watch/%s/%020d", replica, from), Value: value})
	}
	return change
}

// seals returns a seal, which is nil at first, and the n after it.
func (p *Past) seals(last *wire.Seal, n uint64) []*wire.Seal {
	seals := []*wire.Seal{last}
	for range n {
		next := &wire.Seal{Epoch: 1, Previous: p.Accord.ID()}
		if last != nil {
			next = last.Next()
		}
		next.Length, next.UnixMilli = p.length(), uint64(p.End(next.Epoch).UnixMilli())
		nodetest.Justify(p.Accord, next, last, p.Sign)
		p.Sign(next, "replica-0")
		last, seals = next, append(seals, next)
	}
	return seals
}

func (p *Past) writeChapter(t *testing.T, h *chapterFiles, seals []*wire.Seal) (rules.Chapter, error) {
	id := rules.ChapterID{First: seals[1].Epoch, Last: seals[len(seals)-1].Epoch}
	closings, records := make([]rules.Closing, len(seals)-1), [][]byte{}
	for i, seal := range seals[1:] {
		bundle, closing := p.close(t, seals[i], seal)
		for _, f := range closing {
			closings[i].Add(seal.Epoch, f)
		}
		records = append(records, canon.Encode((&chunks{bundle.Pack()}).code))
	}
	ch, err := h.write(id.First, closings)
	return ch, cmp.Or(err, h.bundles(id).Replace(records))
}

func (p *Past) publish(seal *wire.Seal) *wire.Published {
	if seal == nil {
		return nil
	}
	published := &wire.Published{Seal: *seal}
	for _, replica := range p.Accord.Replicas()[:p.Accord.Majority()] {
		cosignature := seal.Cosignature()
		p.Sign(cosignature, replica)
		published.Cosignatures = append(published.Cosignatures, *cosignature)
	}
	return published
}

func (p *Past) timesheet(epoch uint64) *evidence.Certificate {
	sheet := &evidence.Timesheet{Epoch: epoch, Start: p.End(epoch - 1), End: p.End(epoch), Ahead: p.Ahead[epoch]}
	sheet.Length, sheet.Odometers = p.length(), make([]uint64, len(p.Accord.Replicas()))
	timing := &evidence.Timing{Timesheet: sheet}
	for _, replica := range p.Accord.Replicas() {
		w := evidence.Watch{Epoch: epoch, Date: sheet.End, Final: true, Gaps: sheet.Gaps}
		p.Sign(&w, replica)
		timing.Watches = append(timing.Watches, w)
	}
	return p.certify(evidence.Slot{Matter: evidence.Time, Epoch: epoch}, timing.Marshal())
}

// close returns an epoch's bundle and its closing facts.
func (p *Past) close(t *testing.T, previous, seal *wire.Seal) (*evidence.Bundle, []wire.Fact) {
	epoch := seal.Epoch
	draw, err := evidence.NewDraw(p.Accord, seal, p.Secrets["office-0"].Draw,
		accord.CheckersDrawKey(p.Secrets["checker-0"]))
	if err != nil {
		t.Error(err)
	}
	p.Sign(draw, "replica-0")
	bundle := &evidence.Bundle{Previous: p.publish(previous), Published: *p.publish(seal), Draw: *draw}
	var closing []wire.Fact
	if !p.Format3 {
		bundle.Timing = p.timesheet(epoch)
		closing = append(closing, bundle.Timing)
	}
	p.Sign(bundle, "replica-0")

	archive := p.state(nil).ProposeArchive(bundle, []wire.Hash{sha256.Sum256(bundle.Pack())})
	closing = append(closing, p.certify(evidence.Slot{Matter: evidence.Archive, Epoch: epoch}, archive))
	for _, checker := range p.Accord.Checkers() {
		closing = append(closing, p.Report(checker, epoch, 0))
	}
	return bundle, closing
}

// Report returns a checker's report that all its probes of an epoch got receipts.
func (p *Past) Report(checker string, epoch, run uint64) *evidence.ProbeReport {
	probes := uint16(p.length()/p.Accord.Latest().Policy.Probe.Duration) + 1
	links := slices.Repeat([]evidence.LinkProbes{{Sent: probes, Receipted: probes}}, len(p.Accord.Own().Names(wire.Tap)))
	r := &evidence.ProbeReport{Epoch: epoch, Run: run, Links: links}
	p.Sign(r, checker)
	return r
}

// useGenesis makes a genesis look as if its replica had served. Beside a history, an unused one counts as a lost disk.
func useGenesis(t *testing.T, self *node.Self) {
	store, _, err := logstore.Open(nodedisk.Of(self, "lanes"), self.Accord().ID(), nil, 16<<20, rand.Uint64())
	must(t, err)
	store.NoteUsed()
	must(t, store.Sync())
}
