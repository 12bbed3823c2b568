package replica

import (
	"crypto/sha256"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/ledger/member"
)

// txnBytes is a little more than the ledger counts for a transaction.
func txnBytes(t member.Txn) (n int) {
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
			if w.offer(&audit.LaneOpening{Lane: id}, tap, nil) != nil {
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
	if size := txnBytes(w.proposeSeal(time.Minute, 0)); size > member.MaxTxnBytes {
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
