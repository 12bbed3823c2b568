package replica

import (
	"context"
	"crypto/sha256"
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node/nodetest"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// txnBytes is a little more than the ledger counts for a transaction.
func txnBytes(t kv.Txn) (n int) {
	for _, e := range t.Create {
		n += len(e.Key) + len(e.Value) + 12
	}
	for _, prefix := range t.DeletePrefix {
		n += len(prefix) + 4
	}
	return n + 100
}

func TestNoNumberOfRestartsMakesASealTooLargeToWrite(t *testing.T) {
	w := newWorld(t, 4, func(terms *audit.Terms) {
		for i, n := range terms.Nodes {
			if n.Role == audit.Tap {
				terms.Nodes[i].Name += strings.Repeat("x", 63-len(n.Name))
			}
		}
	})
	taps := w.Accord.Names(audit.Tap)
	for _, tap := range taps {
		for number := uint64(1); number <= 600; number++ {
			id := audit.LaneID{Tap: tap, Number: number}
			if w.offer(&audit.LaneClaim{Lane: id}, tap, nil) != nil {
				break
			}
			w.lanes[id] = new(script)
			w.lanes[id].add(1)
		}
		if opened := w.book().latestLane(tap); opened < 100 {
			t.Fatalf("a tap got only %d lanes", opened)
		}
	}
	w.pass(tickEvery)
	if size := txnBytes(w.proposeSeal(time.Minute, 0)); size > kv.MaxTxnBytes {
		t.Fatalf("the seal takes %d bytes, so no epoch can ever be sealed again", size)
	}
	w.publish()
	w.open(taps[0])
}

func TestABlobLargerThanAnyOpeningIsRefused(t *testing.T) {
	w := newWorld(t, 1)
	epoch := w.drawn()
	largest := strings.Repeat("x", w.Accord.Policy.MaxOpening())
	if w.reveal(epoch, 0, largest+"x") == nil {
		t.Error("a vault may fill the replicas' disks")
	}
	must(t, w.reveal(epoch, 1, largest))
}

func TestAnOfferIsRefusedBeforeItCostsMuch(t *testing.T) {
	w := newWorld(t, 1)
	refuse := func(f audit.Fact) (allocated uint64, err error) {
		o := offer{caller: "vault-0", data: audit.Marshal(f)}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err = w.book().admit(o, nil)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc, err
	}
	// Every cosignature of a summary would be verified, and one that is public can be repeated.
	if _, err := refuse(&audit.Summary{Cosignatures: make([]audit.Cosignature, 1)}); !strings.Contains(err.Error(), "only replicas") {
		t.Errorf("a replica's kind of fact was looked into: %v", err)
	}
	// An empty name is one byte, and sixteen once it is decoded.
	names := &audit.Amendment{Terms: audit.Terms{Nodes: []audit.Node{{Gateways: make([]string, 4<<20)}}}}
	if allocated, err := refuse(names); err == nil || allocated > 32<<20 {
		t.Errorf("4 MiB of names took %d bytes: %v", allocated, err)
	}
}

// A blob that no reveal names gets no verdict, so it would be a free way out of the operator's site.
func TestACheckerGetsOnlyTheBlobThatARevealNames(t *testing.T) {
	t.Parallel()
	c := newCluster(t, nil, nil)
	epoch := c.sealed(c.tap("tap-0").serve(5))
	c.drawThrough(epoch)
	weights, checker := []byte("weights"), c.client("checker-0")
	_, err := c.client("vault-0").Reveal(c.ctx, epoch, ledger.Opening{Index: 0, Blob: nil}, ledger.Opening{Index: 0, Blob: weights})
	must(t, err)
	for index := range uint32(2) {
		_, err = checker.Opening(c.ctx, &audit.Reveal{Epoch: epoch, Index: index, Blob: sha256.Sum256(weights)})
		want(t, err, ledger.ErrRejected)
	}
	// An empty blob must be had like any other, or it would never be voted on.
	_, err = checker.Opening(c.ctx, &audit.Reveal{Epoch: epoch, Blob: sha256.Sum256(nil)})
	must(t, err)
}

// FuzzSignedOffers is FuzzAdmit for a caller that has its key: whatever it gets in, the replicas' work goes on.
func FuzzSignedOffers(f *testing.F) {
	base := newWorld(f, 2)
	lane, epoch := audit.LaneID{Tap: "tap-0", Number: 1}, base.drawn()
	must(f, base.reveal(epoch, 0, "opening"))
	must(f, base.vote(1, epoch, 0, audit.Replayed))
	must(f, base.vote(2, epoch, 0, audit.Replayed))
	blob := audit.Hash(sha256.Sum256([]byte("opening")))
	for caller, fact := range map[string]audit.Fact{
		"tap-0":     &audit.LaneClaim{Lane: successor(lane)},
		"vault-0":   &audit.Reveal{Epoch: epoch, Index: 1, Blob: blob},
		"checker-0": &audit.Vote{Epoch: epoch, Blob: blob, Reason: audit.TextDiffers},
		"checker-1": &audit.Probe{Lane: lane, Outcome: audit.ProbeBypass},
		"office-0":  &audit.Amendment{Number: 1, From: 3, Terms: base.Accord.Terms},
	} {
		base.sign(fact, caller)
		f.Add(audit.Marshal(fact))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fact, err := audit.ParseFact(data)
		if err != nil {
			return
		}
		w, caller := *base, reflect.ValueOf(fact).Elem().FieldByName("Signer").String()
		w.t, w.lanes = t, map[audit.LaneID]*script{lane: base.lanes[lane]}
		if n, ok := w.Accord.Node(caller); !ok || n.Role == audit.Replica || w.offer(fact, caller, []byte("opening")) != nil {
			return
		}
		if o, ok := fact.(*audit.LaneClaim); ok && o.Lane != lane {
			w.lanes[o.Lane] = new(script)
		}
		w.pass(tickEvery)
		w.publish()
		b := w.book()
		b.deadlines()
		b.unvoted("checker-0", 0, ledger.MaxBatch)
		must(t, b.bundle(epoch, w.proofs[epoch]).VerifySoFar(w.Accord))
		if v := b.summary(epoch, b.count(epoch)).Verdicts(); v.Match != 1 || v.Mismatch+v.Missed > 0 || b.Count("amendment/") > 0 {
			t.Fatalf("%s alone changed the terms or a verdict: %+v", caller, v)
		}
		w.wantFindings()
	})
}

func TestAVaultCannotLeaveBlobsThatNoRevealNames(t *testing.T) {
	t.Parallel()
	c := newCluster(t, nil, nil)
	epoch := c.sealed(c.tap("tap-0").serve(5))
	c.drawThrough(epoch)
	r := c.replicas["replica-0"]
	stale, err := r.read(c.ctx)
	must(t, err)
	hungUp, cancel := context.WithCancel(c.ctx)
	cancel()

	var hashes []audit.Hash
	var calls sync.WaitGroup
	for call := range 8 {
		var offers []offer
		for i := range 4 {
			blob := fmt.Append(nil, call, i)
			reveal := &audit.Reveal{Epoch: epoch, Blob: sha256.Sum256(blob)}
			c.Sign(reveal, "vault-0")
			offers, hashes = append(offers, offer{"vault-0", audit.Marshal(reveal), newBlobSet(blob)}), append(hashes, reveal.Blob)
		}
		calls.Go(func() { r.submit(hungUp, stale, offers) })
		if call == 3 {
			calls.Wait()
		}
	}
	calls.Wait()
	named := r.local().reveal(epoch, 0)
	for _, hash := range hashes {
		if _, err := r.lanes.Blob(c.ctx, epoch, hash); err == nil && (named == nil || hash != named.Blob) {
			t.Errorf("the blob %s was kept, and will never be judged", hash)
		}
	}
}

func TestAPartyThatUsesUpItsTurnsHoldsUpOnlyItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t, nodetest.Counts{audit.Gateway: 2}, nil)
	links := func(name string, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(c.ctx, patience)
		defer cancel()
		_, err := c.client(name).Pinned("replica-0").Links(ctx)
		return err
	}
	c.eventually("the replica answers", func() bool { return links("gateway-0", time.Minute) == nil })
	gateways := c.replicas["replica-0"].turns.of(audit.Node{Role: audit.Gateway})
	must(t, gateways.Acquire(c.ctx, turnsAtOnce))
	if links("gateway-1", time.Second) == nil {
		t.Error("a second key gave the operator more turns")
	}
	for _, name := range []string{"vault-0", "checker-0", "office-0", "tap-0"} {
		c.eventually(name+" is answered", func() bool { return links(name, time.Minute) == nil })
	}
	gateways.Release(1)
	c.eventually("the gateway has its turn", func() bool { return links("gateway-1", time.Minute) == nil })
}
