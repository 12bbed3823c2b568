package replica

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// In these tests one replica of four erases evidence from the ledger (P9). The test makes its writes for it.
const eraser = "replica-0"

var honestReplicas = []string{"replica-1", "replica-2", "replica-3"}

// newErasedCluster starts four replicas that wait for every vote before they freeze an epoch.
func newErasedCluster(t *testing.T) *cluster {
	return newCluster(t, nodetest.Counts{audit.Replica: 4}, func(p *audit.Policy) { p.Samples, p.Grace.Duration = 4, time.Hour })
}

func (c *cluster) tamper(txns ...kv.Txn) {
	c.eventually("the liar has written", func() bool { return c.replicas[eraser].commit(c.ctx, txns...) == nil })
}

// save submits votes as a checker does.
func (c *cluster) save(checker string, facts ...audit.Fact) {
	client := c.client(checker)
	c.eventually("the facts are submitted", func() bool { _, err := client.Submit(c.ctx, facts...); return err == nil })
	c.eventually("the facts are saved", func() bool { return client.SaveVotes(c.ctx, facts...) == nil })
}

// mismatchedEpoch takes an epoch to n mismatches. checker-2 has yet to vote on the last, and dissents on the others.
func (c *cluster) mismatchedEpoch() (epoch uint64, n uint32) {
	epoch = c.sealed(c.tap("tap-0").serve(5))
	c.drawThrough(epoch)
	n = uint32(c.reveal(epoch, 0))
	for _, checker := range c.Accord.Names(audit.Checker) {
		reason, voted := audit.TextDiffers, n
		if checker == "checker-2" {
			reason, voted = audit.Replayed, n-1
		}
		var votes []audit.Fact
		for i := range voted {
			votes = append(votes, &audit.Vote{Epoch: epoch, Index: i, Blob: sha256.Sum256(opening(epoch, i)), Reason: reason})
			c.Sign(votes[i], checker)
		}
		c.save(checker, votes...)
	}
	return epoch, n
}

// wantMismatches checks what each honest replica says of the epoch that mismatchedEpoch made.
func (c *cluster) wantMismatches(epoch uint64, n uint32) {
	c.t.Helper()
	votes := []audit.Participation{{Checker: "checker-0", Votes: n}, {Checker: "checker-1", Votes: n}, {Checker: "checker-2", Votes: n - 1, Dissents: n - 1}}
	for _, name := range honestReplicas {
		var summaries []audit.Summary
		var bundle *audit.Bundle
		c.eventually(name+" answers", func() bool {
			summaries, _ = c.office.Pinned(name).Epochs(c.ctx, epoch, 1)
			bundle, _ = c.office.Pinned(name).Bundle(c.ctx, epoch)
			return len(summaries) == 1 && bundle != nil
		})
		for _, s := range []*audit.Summary{&summaries[0], bundle.Count(c.Accord)} {
			if s.Verdicts().Mismatch != n || !slices.Equal(s.Participation, votes) {
				c.t.Fatalf("%s shows %+v from the votes %+v", name, s.Verdicts(), s.Participation)
			}
		}
	}
}

// wantFindings checks that each honest replica lists a finding of each cause, as soon as it answers at all.
func (c *cluster) wantFindings(causes ...audit.Cause) {
	c.t.Helper()
	for _, name := range honestReplicas {
		var findings []*audit.Finding
		c.eventually(name+" answers", func() bool {
			var err error
			findings, err = c.office.Pinned(name).Findings(c.ctx)
			return err == nil
		})
		for _, cause := range causes {
			if !slices.ContainsFunc(findings, func(f *audit.Finding) bool { return f.Cause == cause }) {
				c.t.Errorf("%s lists no finding of %s", name, cause)
			}
		}
	}
}

// bypassProbes returns two checkers' signed probes that got around tap-0.
func (c *cluster) bypassProbes(lane uint64) []audit.Probe {
	probes := slices.Repeat([]audit.Probe{{Lane: audit.LaneID{Tap: "tap-0", Number: lane}, Outcome: audit.ProbeBypass}}, 2)
	c.Sign(&probes[0], "checker-0")
	c.Sign(&probes[1], "checker-1")
	return probes
}

func (c *cluster) reportBypass() {
	for _, p := range c.bypassProbes(1) {
		c.eventually("the probe is saved", func() bool { return c.client(p.Signer).Save(c.ctx, &p) == nil })
	}
}

func TestErasedVotesAndFindingsOutliveRestartsAndALostDisk(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		epoch, n := c.mismatchedEpoch()
		c.reportBypass()
		c.finding(audit.Bypassed, "tap-0")
		c.wantFindings(audit.Bypassed)
		c.finding(audit.Dissented, "checker-2")

		c.tamper(kv.Txn{DeletePrefix: []string{audit.EpochPrefix(epoch) + "vote/", audit.EpochPrefix(epoch) + "reveal/"}})
		c.wantMismatches(epoch, n)
		c.wantFindings(audit.Bypassed)
		c.finding(audit.Dissented, "checker-2")

		for _, stop := range c.stops {
			stop()
		}
		c.Wipe("replica-3")
		for _, name := range c.Accord.Names(audit.Replica) {
			c.start(name)
		}
		c.wantMismatches(epoch, n)
		c.wantFindings(audit.Bypassed)
		c.finding(audit.Dissented, "checker-2")
	})
}

func TestErasedVotesAreRestoredAndThenPrunedWithTheirEpoch(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		epoch, n := c.mismatchedEpoch()
		c.tamper(kv.Txn{DeletePrefix: []string{audit.EpochPrefix(epoch) + "vote/"}})
		last := &audit.Vote{Epoch: epoch, Index: n - 1, Blob: sha256.Sum256(opening(epoch, n-1)), Reason: audit.TextDiffers}
		c.Sign(last, "checker-2")
		c.save("checker-2", last)
		for name, r := range c.replicas {
			c.eventually(name+" has only the bundle", func() bool { return r.local().LastArchived() >= epoch && r.local().SavedCount(epoch) == 0 })
		}
	})
}

// The liar was one of the two replicas that took the complaint, and dropped it.
func TestAComplaintThatOneReplicaHoldsBecomesAFinding(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		tap := c.tap("tap-0")
		tap.serve(2)
		holder := honestReplicas[0]
		if c.replicas[holder].local().Coordinator() == holder {
			holder = honestReplicas[1]
		}
		c.eventually("the complaint is taken", func() bool {
			s, _ := c.office.Pinned(holder).Complain(c.ctx, tap.release(4, audit.Hash{1}))
			return s.State == ledger.Missing
		})
		c.finding(audit.ReceiptMissing, "tap-0")
	})
}

// archiveWithout has the liar archive an epoch, or archive it again, with none of some checkers' votes.
func (c *cluster) archiveWithout(whole audit.Bundle, checkers ...string) {
	epoch, liar := whole.Published.Seal.Epoch, c.replicas[eraser]
	whole.Challenges = slices.Clone(whole.Challenges)
	for i, ch := range whole.Challenges {
		whole.Challenges[i].Votes = slices.DeleteFunc(slices.Clone(ch.Votes), func(v audit.Vote) bool { return slices.Contains(checkers, v.Signer) })
	}
	c.Sign(&whole, eraser)
	data, summary := audit.Marshal(&whole), whole.Count(c.Accord)
	summary.Bundle = sha256.Sum256(data)
	c.Sign(summary, eraser)
	c.eventually("the bundle is stored", func() bool { _, err := liar.putChunks(c.ctx, lanes.Permanent, data); return err == nil })
	// The entry that names the blobs holds a list of one hash.
	pointer := append([]byte{3: 1}, summary.Bundle[:]...)
	c.tamper(kv.Txn{
		DeletePrefix: []string{audit.EpochPrefix(epoch)},
		Put:          []kv.Entry{{Key: summary.Key(), Value: audit.Marshal(summary)}, {Key: "bundle" + summary.Key()[len("archive"):], Value: pointer}},
	})
}

// reviewedBundle returns an epoch's evidence so far, once the epochs before it are archived.
func (c *cluster) reviewedBundle(epoch uint64) (bundle *audit.Bundle) {
	c.eventually("the epoch is the next to be archived", func() bool {
		bundle, _ = c.office.Bundle(c.ctx, epoch)
		return bundle != nil && c.replicas[eraser].local().LastArchived() == epoch-1
	})
	return bundle
}

func TestAnEpochThatIsArchivedWithoutItsVotesKeepsItsCounts(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		epoch, n := c.mismatchedEpoch()
		c.archiveWithout(*c.reviewedBundle(epoch), c.Accord.Names(audit.Checker)...)
		c.wantMismatches(epoch, n)
	})
}

func TestThirdVotesThatABundleLeavesOutAreKept(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		epoch, n := c.mismatchedEpoch()
		bundle := c.reviewedBundle(epoch)
		c.archiveWithout(*bundle, "checker-2")
		c.wantMismatches(epoch, n)

		// Once the replicas have given up the votes that are in that bundle, the liar swaps it for another.
		for _, name := range honestReplicas {
			c.eventually(name+" keeps only the third votes and their reveals", func() bool { return c.replicas[name].local().SavedCount(epoch) == 2*int(n-1) })
		}
		c.archiveWithout(*bundle, "checker-0")
		c.wantMismatches(epoch, n)
		c.finding(audit.Dissented, "checker-2")
	})
}

// eraseEpoch erases an epoch's draw, reveals and votes, once the coordinator has noted the reveals. If that note came after
// the erasure, the epoch would look drawn but have no draw. That halts the replicas, which halt_test.go covers.
func (c *cluster) eraseEpoch(epoch uint64) {
	c.eventually("the coordinator has noted the reveals", func() bool {
		_, noted := c.replicas[eraser].local().View.Get(audit.EpochPrefix(epoch) + "pace")
		return noted
	})
	c.tamper(kv.Txn{DeletePrefix: []string{audit.EpochPrefix(epoch)}})
}

func TestVotesAreStillShownOnceTheirDrawIsErased(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		epoch, n := c.mismatchedEpoch()
		c.eraseEpoch(epoch)
		c.wantMismatches(epoch, n)
	})
}

func TestTheEvidenceCanBeReadAfterTheLedgerHasStoppedForGood(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		epoch, n := c.mismatchedEpoch()
		c.ledgerDown.Store(true)
		c.stops[eraser]()
		c.wantMismatches(epoch, n)
		standing, reading, err := evidence.NewReader(c.Self("office-0"), "").Judge(c.ctx, time.Now().Add(-time.Hour), time.Time{})
		if err != nil || reading.Trouble != nil || standing.Claims.Answers.State != audit.Violated || standing.Claims.Coverage.State != audit.Unconfirmed {
			t.Errorf("the standing is %+v, with %v and %v", standing, err, reading.Trouble)
		}

		// A minority cannot know what it has missed.
		c.stops["replica-3"]()
		if _, err := c.office.Pinned("replica-1").Epochs(c.ctx, 1, 0); err == nil {
			t.Error("two replicas of four list the epochs")
		}
	})
}

func TestABackdatedConcealmentGetsItsTrueEpoch(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		c.await(func(s ledger.Status) bool { return s.Published >= 2 })
		exhibit := &audit.Exhibit{Topic: audit.Topic{Cause: audit.Bypassed, Subject: "tap-0", Number: 1}, Probes: c.bypassProbes(1)}
		backdated := &audit.Measurement{Topic: exhibit.Topic, Epoch: 1, Time: time.Unix(1, 0)}
		c.Sign(exhibit, eraser)
		c.Sign(backdated, eraser)
		must(t, c.replicas[eraser].addVerified(exhibit, backdated))
		if f := c.finding(audit.Bypassed, "tap-0"); f.Epoch == 1 || !f.Time.After(backdated.Time) {
			t.Errorf("the finding is of epoch %d, at %v", f.Epoch, f.Time)
		}
	})
}

func TestAMismatchOutlivesTheErasureOfItsEpoch(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		epoch, n := c.mismatchedEpoch()
		c.reportBypass()
		c.finding(audit.Bypassed, "tap-0")
		exported := func(client *ledger.Client) bool {
			bundle, err := client.Failure(c.ctx, epoch)
			return err == nil && bundle.Count(c.Accord).Verdicts().Mismatch == n
		}
		for _, name := range honestReplicas {
			c.eventually(name+" has saved the bundle", func() bool { return exported(c.office.Pinned(name)) })
		}
		c.eraseEpoch(epoch)

		reader := evidence.NewReader(c.Self("office-0"), "")
		c.eventually("a new reader sees the mismatches and the bypass", func() bool {
			reading := reader.Salvage(c.ctx, new(evidence.Reading))
			claims := reading.Standing(c.Accord, time.Time{}, reading.Doubt(time.Now())).Claims
			return claims.Answers.State == audit.Violated && claims.Coverage.State == audit.Violated
		})

		// The evidence needs no quorum.
		for _, stop := range c.stops {
			stop()
		}
		c.start("replica-1")
		c.eventually("the evidence is exported", func() bool { return exported(c.office) })
	})
}
