package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestAnEpochGoesFromItsSealToItsBundleAsItsProposerDies(t *testing.T) {
	for _, replicas := range longtest.Pick([]int{3, 4}, []int{3, 4, 5, 6}) {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := newCluster(t, nodetest.Counts{wire.Replica: replicas}, func(p *wire.Policy) {
					p.Deadline.Duration, p.ReceiptWindow.Duration = 5*time.Second, time.Second
				})
				release := c.tap("tap-0").serve(50)
				epoch := c.sealed(release)
				published, err := c.office.Seal(c.ctx, epoch)
				must(t, err)
				c.drawThrough(epoch)
				n := c.reveal(epoch, 2)
				c.standBy()

				reveal := &wire.Reveal{Epoch: epoch, Index: 2, Blob: sha256.Sum256(opening(epoch, 2))}
				_, err = c.office.Opening(c.ctx, reveal)
				want(t, err, quorum.ErrRejected)
				if b, err := c.office.Bundle(c.ctx, epoch); err != nil || b.Verify(c.Accord) == nil {
					t.Fatalf("the bundle so far should be there, and not pass as closed: %v", err)
				}

				c.awaitReady()
				proposer := lastSealer(c.replicas["replica-0"].local())
				c.stops[proposer]()
				c.checkAll(n)
				c.drawThrough(epoch + 1)
				c.eventually("the release expires", func() bool { return c.releaseStatus(release).State == ledger.Expired })

				c.Wipe(proposer)
				c.start(proposer)
				c.eventually("the seal leaves the store", func() bool { return c.replicas[proposer].local().LastForgotten() >= epoch })
				for name := range c.replicas {
					pinned := c.office.Pinned(name)
					var summaries []evidence.Summary
					c.eventually(name+" answers", func() bool { summaries, _ = pinned.Epochs(c.ctx, epoch, 1); return summaries != nil })
					s, verdicts := summaries[0], evidence.Verdicts{Challenges: uint32(n), Match: uint32(n - 2), Missed: 2}
					if s.Root != published.Seal.Root() || s.Verdicts() != verdicts || s.ByByte.Missed != 1 {
						t.Fatalf("%s sums the epoch up as %+v", name, s)
					}
				}
				bundle, err := c.office.Bundle(c.ctx, epoch)
				must(t, errors.Join(err, bundle.Verify(c.Accord)))
				if again, err := c.office.Seal(c.ctx, epoch); err != nil || again.Seal.Root() != published.Seal.Root() {
					t.Fatal("the seal cannot be had from the bundle: ", err)
				}
				_, err = c.client("checker-0").Opening(c.ctx, reveal)
				want(t, err, quorum.ErrFrozen)
				c.eventually("the openings are deleted", func() bool {
					_, err := c.replicas[proposer].lanes.Blob(c.ctx, epoch, sha256.Sum256(opening(epoch, 2)))
					return errors.Is(err, lanes.ErrDropped)
				})
			})
		})
	}
}

func TestTwinsNeverGetTheSameLane(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, nil)
		lanes, seen := make(chan wire.LaneID), map[wire.LaneID]bool{}
		for range 8 {
			twin := c.client("tap-0")
			go func() { id, _ := twin.OpenLane(c.ctx); lanes <- id }()
		}
		for range 8 {
			seen[<-lanes] = true
		}
		if len(seen) != 8 || seen[wire.LaneID{}] {
			t.Fatal(seen)
		}
	})
}

// The tap signs a head that covers the batch, but never a release.
func TestAFencedTapsUnreleasedBatchIsNoConcealment(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, func(p *wire.Policy) { p.Silence.Duration = 3 * time.Second })
		paused := c.tap("tap-0")
		release := paused.serve(3)
		c.finding(evidence.TapSilent, "tap-0")
		paused.try(1)
		c.eventually("the tap learns that it is fenced", func() bool { return errors.Is(paused.writer.Err(), lanewriter.ErrFenced) })
		c.tap("tap-0")
		if f := c.finding(evidence.TapReturned, "tap-0"); f.Length < 3*time.Second {
			t.Fatal(f.Detail())
		}
		c.eventually("the lane is closed", func() bool {
			closed, ok := c.replicas["replica-0"].local().Closed(paused.id)
			if ok && closed.Size != 6 {
				t.Fatalf("the lane was closed with %d records", closed.Size)
			}
			return ok
		})
		c.sealed(release)
		s, err := c.office.Complain(c.ctx, release)
		must(t, err)
		if s.State != ledger.Sealed {
			t.Fatal(s)
		}
		findings, err := c.office.Findings(c.ctx)
		must(t, err)
		for _, f := range findings {
			if f.Kind() == "concealment" {
				t.Fatal(f.Detail())
			}
		}
	})
}

func TestAReceiptThatItsLaneLacksIsConcealment(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nodetest.Counts{wire.Tap: 3}, nil)
		complain := func(r wire.Release) *evidence.NonInclusionProof {
			c.eventually("the complaint is taken", func() bool {
				s, _ := c.office.Complain(c.ctx, r)
				return s.State == ledger.Missing
			})
			return c.finding(evidence.ReceiptMissing, r.Lane.Tap).Exhibit.NonInclusion
		}
		replaced, beyond := c.tap("tap-0"), c.tap("tap-1")
		replaced.serve(2)
		beyond.serve(2)

		unsigned := replaced.release(0, wire.Hash{1})
		unsigned.Index++
		_, err := c.office.Complain(c.ctx, unsigned)
		want(t, err, quorum.ErrRejected)

		proof := complain(replaced.release(0, wire.Hash{1}))
		if proof.Head == nil {
			t.Fatal("the evidence lacks the record that is there instead")
		}
		proof.Release = replaced.release(0, proof.Record.Digest)
		if proof.Verify(c.Accord) == nil {
			t.Error("the same evidence convicts a true release")
		}
		proof = complain(beyond.release(4, wire.Hash{1}))
		if proof.Closing == nil {
			t.Fatal("the evidence lacks the seal that closed the lane")
		}
		proof.Release = beyond.release(3, wire.Hash{1})
		if proof.Verify(c.Accord) == nil {
			t.Error("the same evidence convicts a release inside the lane")
		}
		unopened := wire.Release{Lane: wire.LaneID{Tap: "tap-2", Number: 7}}
		c.Sign(&unopened, "tap-2")
		complain(unopened)

		// The same key can sign for any number of such lanes. Findings are kept for ever, so only the first may make one.
		unopened.Lane.Number = 1 << 60
		c.Sign(&unopened, "tap-2")
		complain(unopened)
		findings, err := c.office.Findings(c.ctx)
		if err != nil || slices.ContainsFunc(findings, func(f *evidence.Finding) bool { return f.Lane == 1<<60 }) {
			t.Errorf("each made-up lane gets a finding: %v", err)
		}
	})
}

func TestAClonedKeyThatForksALaneIsConcealmentAndStopsNoSeal(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nodetest.Counts{wire.Tap: 2}, nil)
		original := c.tap("tap-0")
		release := original.serve(2)
		c.writer(original.id).try(2)
		c.finding(evidence.LaneForked, "tap-0")
		c.sealed(release)
		c.sealed(c.tap("tap-1").serve(1))
	})
}

func TestALaneThatWasNeverOpenedTakesNothing(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, nil)
		c.tap("tap-0").serve(1)
		want(t, c.writer(wire.LaneID{Tap: "tap-0", Number: 2}).try(1), lanewriter.ErrNoMajority)
	})
}

func TestAReplicaCutOffFromTheTapsFencesNothing(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, func(p *wire.Policy) { p.Silence.Duration = 4 * time.Second })
		c.deaf = "replica-0"
		c.stops[c.deaf]()
		c.start(c.deaf)
		deaf := c.replicas[c.deaf]
		c.eventually("it is ready", func() bool { return deaf.self.Ready() == nil })
		tap := c.tap("tap-0")
		var release wire.Release
		for from := c.status().Time; deaf.local().Now() < from+6*time.Second; sleep.For(c.ctx, 100*time.Millisecond) {
			release = tap.serve(1)
		}
		var reading *recount.Reading
		c.eventually("the findings are read", func() bool {
			reading, _ = recount.NewReader(c.Self("office-0"), "").Next(c.ctx, new(recount.Reading))
			return reading != nil && reading.Trouble == nil
		})
		if len(reading.Findings) > 0 || deaf.local().HasGap(tap.id) {
			t.Fatal("a live lane was fenced")
		}
		c.sealed(release)
	})
}

func TestBlockingOnlyBallotsStopsService(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, func(p *wire.Policy) { p.Overdue.Duration, p.Silence.Duration = 2*time.Second, 4*time.Second })
		tap := c.tap("tap-0")
		tap.serve(1)
		c.ballotsDown.Store(true)
		blocked := time.Now()
		c.eventually("appends are refused", func() bool { return errors.Is(tap.try(1), lanewriter.ErrNoMajority) })
		for time.Since(blocked) < 6*time.Second {
			want(t, tap.try(1), lanewriter.ErrNoMajority)
			sleep.For(c.ctx, 100*time.Millisecond)
		}
		c.ballotsDown.Store(false)

		epoch := c.sealed(tap.serve(1)) // on the same lane: that time was neither silence nor a gap
		if f := c.finding(evidence.SealOverdue, "replicas"); f.Epoch > epoch {
			t.Fatal(f.Detail())
		}
	})
}

func TestReplicasThatAreAllWipedNeverPublishASecondEpochOne(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, nil)
		c.await(func(s quorum.Status) bool { return s.Published > 0 })
		for name, stop := range c.stops {
			stop()
			if Create(c.Self(name)) == nil {
				t.Fatal("a genesis was written over a history")
			}
			c.Wipe(name)
		}
		for name := range c.replicas {
			c.start(name)
		}
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		defer cancel()
		_, err := c.office.Status(ctx)
		want(t, err, quorum.ErrUnavailable)
		for name, r := range c.replicas {
			if r.self.Ready() == nil || r.local().View.Revision() > 0 {
				t.Fatalf("%s started afresh", name)
			}
		}
	})
}

// The replicas keep ticking. But for more than a whole window no tap is running, and for a second one they get to none
// of the tap's calls for the draw's proofs.
func TestNoRevealIsMissedWhileNoTapCanOfferTheDraw(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, func(p *wire.Policy) { p.Epoch.Duration, p.Deadline.Duration = 4*time.Second, 3*time.Second })
		epoch := c.sealed(c.tap("tap-0").serve(5))
		c.drawThrough(epoch)
		drawn, err := c.office.Challenges(c.ctx, epoch)
		must(t, err)
		c.await(func(s quorum.Status) bool { return s.Time > drawn.Draw.Due+time.Second })
		results, err := c.client("tap-0").Reveal(c.ctx, epoch, quorum.Opening{Index: 0, Blob: opening(epoch, 0)})
		must(t, errors.Join(append(results, err)...))

		for _, r := range c.replicas {
			must(t, r.service.queue.slots("tap-0").Acquire(c.ctx, slotsPerCaller))
		}
		c.standBy()
		c.pass(drawn.Draw.Due - drawn.Draw.At + 2*time.Second)
		if c.status().Settled >= epoch {
			t.Error("reveals were missed that no vault could learn of")
		}
		for _, r := range c.replicas {
			r.service.queue.slots("tap-0").Release(slotsPerCaller)
		}
		c.await(func(s quorum.Status) bool { return s.Settled >= epoch }) // the silence is now the vault's
	})
}

// A tap stands by throughout. But for more than a whole window the replicas get to none of its calls, while it holds an
// opening. For a second window they give it none of the draw's proofs, so that it has nothing to offer.
func TestNoRevealIsMissedWhileTheReplicasKeepATapWaiting(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, func(p *wire.Policy) { p.Epoch.Duration, p.Deadline.Duration = 4*time.Second, 3*time.Second })
		epoch, tap := c.sealed(c.tap("tap-0").serve(5)), c.client("tap-0")
		for _, r := range c.replicas {
			must(t, r.service.queue.slots("tap-0").Acquire(c.ctx, slotsPerCaller))
		}
		stop := c.keepStating(wire.Standby{GivenUp: epoch, Offered: epoch, Waiting: epoch})
		c.drawThrough(epoch)
		var posting sync.WaitGroup
		var results []error
		posting.Go(func() {
			for results == nil && c.ctx.Err() == nil {
				results, _ = tap.Reveal(c.ctx, epoch, quorum.Opening{Index: 0, Blob: opening(epoch, 0)})
			}
		})
		drawn, err := c.office.Challenges(c.ctx, epoch)
		must(t, err)
		c.await(func(s quorum.Status) bool { return s.Time > drawn.Draw.Due+2*time.Second })
		for _, r := range c.replicas {
			r.service.queue.slots("tap-0").Release(slotsPerCaller)
		}
		posting.Wait()
		stop()
		if len(results) != 1 || results[0] != nil {
			t.Fatalf("the opening that waited got %v", results)
		}

		for _, r := range c.replicas {
			r.prover.mu.Lock()
			defer r.prover.mu.Unlock()
		}
		stop = c.standBy()
		c.pass(drawn.Draw.Due - drawn.Draw.At + 2*time.Second)
		if c.status().Settled >= epoch {
			t.Error("reveals were missed that no vault could learn of")
		}
		stop()
		c.keepStating(wire.Standby{GivenUp: epoch, Offered: epoch})
		c.await(func(s quorum.Status) bool { return s.Settled >= epoch }) // the silence is now the vault's
	})
}

// The vaults cannot hand in an opening while every tap is down (P7).
func TestOpeningsThatNoTapCouldTakeAreAFindingAboutTheTaps(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, func(p *wire.Policy) { p.Deadline.Duration, p.Overdue.Duration = 6*time.Second, 3*time.Second })
		c.drawThrough(c.sealed(c.tap("tap-0").serve(5)))
		c.finding(evidence.RevealsOverdue, evidence.Inspection)
	})
}
