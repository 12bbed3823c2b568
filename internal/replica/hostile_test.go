package replica

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A blob that no reveal names gets no verdict, so no checker has any business with it.
func TestACheckerGetsOnlyTheBlobThatARevealNames(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, nil)
		epoch := c.sealed(c.tap("tap-0").serve(5))
		c.drawThrough(epoch)
		weights, checker := []byte("weights"), c.client("checker-0")
		results, err := c.client("tap-0").Reveal(c.ctx, epoch, quorum.Opening{Index: 0, Blob: []byte{1}}, quorum.Opening{Index: 0, Blob: weights}, quorum.Opening{Index: 1})
		must(t, err)
		want(t, results[2], quorum.ErrRejected) // An empty blob could not be told from a missing one.
		for index, refusal := range map[uint32]error{0: quorum.ErrRejected, 1: quorum.ErrNotYet} {
			_, err = checker.Opening(c.ctx, &wire.Reveal{Epoch: epoch, Index: index, Blob: sha256.Sum256(weights)})
			want(t, err, refusal)
		}
		_, err = checker.Opening(c.ctx, &wire.Reveal{Epoch: epoch, Blob: sha256.Sum256([]byte{1})})
		must(t, err)
	})
}

func TestATapCannotLeaveBlobsThatNoRevealNames(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, nil)
		epoch := c.sealed(c.tap("tap-0").serve(5))
		c.drawThrough(epoch)
		r := c.replicas["replica-0"]
		_, err := r.copier.read(c.ctx)
		must(t, err)
		hungUp, cancel := context.WithCancel(c.ctx)
		cancel()

		var hashes []wire.Hash
		var calls sync.WaitGroup
		for call := range 8 {
			offers := new(pb.Submission)
			for i := range 4 {
				blob := fmt.Append(nil, call, i)
				reveal := &wire.Reveal{Epoch: epoch, Blob: sha256.Sum256(blob)}
				c.Sign(reveal, "tap-0")
				offers.Facts, offers.Blobs, hashes = append(offers.Facts, wire.Marshal(reveal)), append(offers.Blobs, blob), append(hashes, reveal.Blob)
			}
			calls.Go(func() { r.revealer.reveal(hungUp, "tap-0", offers) })
			if call == 3 {
				calls.Wait()
			}
		}
		calls.Wait()
		named := r.local().Reveal(epoch, 0)
		for _, hash := range hashes {
			if _, err := r.lanes.Blob(c.ctx, epoch, hash); err == nil && (named == nil || hash != named.Blob) {
				t.Errorf("the blob %s was kept, and will never be judged", hash)
			}
		}
	})
}

func TestACallerThatUsesUpItsSlotsHoldsUpOnlyItself(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nodetest.Counts{wire.Tap: 2}, nil)
		links := func(name string, timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(c.ctx, timeout)
			defer cancel()
			_, err := c.client(name).Pinned("replica-0").Links(ctx)
			return err
		}
		c.eventually("the replica answers", func() bool { return links("tap-1", time.Minute) == nil })
		slots := c.replicas["replica-0"].service.queue.slots("tap-1")
		must(t, slots.Acquire(c.ctx, slotsPerCaller))
		if links("tap-1", time.Second) == nil {
			t.Error("a caller got more than its slots")
		}
		for _, name := range []string{"checker-0", "office-0", "tap-0"} {
			c.eventually(name+" is answered", func() bool { return links(name, time.Minute) == nil })
		}
		slots.Release(1)
		c.eventually("the tap has its turn", func() bool { return links("tap-1", time.Minute) == nil })
	})
}
