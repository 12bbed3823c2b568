package replica

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestReplicasHaltOnAWreckedLedgerAndStillServeTheirEvidence(t *testing.T) {
	t.Parallel()
	for name, garbage := range map[string][]kv.Entry{
		"with a false draw":      {{Key: audit.EpochPrefix(99999) + "pace", Value: make([]byte, 12)}, {Key: "frozen/0000099998"}},
		"with a false epoch":     {{Key: "epoch/x"}},
		"with a false amendment": {{Key: "amendment/x"}},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := newErasedCluster(t)
				epoch, n := c.mismatchedEpoch()
				c.reportBypass()
				c.finding(audit.Bypassed, "tap-0")
				exported := func(name string) bool {
					bundle, err := c.office.Pinned(name).Failure(c.ctx, epoch)
					return err == nil && bundle.Count(c.Accord).Verdicts().Mismatch == n
				}
				for _, name := range honestReplicas {
					c.eventually(name+" has saved the bundle", func() bool { return exported(name) })
				}
				wreck := kv.Txn{DeletePrefix: []string{"seal/", "archive/", "bundle/"}, Put: garbage}
				c.eventually("the liar has written", func() bool { _, err := c.replicas[eraser].ledger.Commit(c.ctx, wreck); return err == nil })
				check := func(name string) {
					c.eventually(name+" has halted", func() bool { return c.replicas[name].halted() != nil })
					_, err := c.replicas[name].read(c.ctx)
					if err == nil || !strings.Contains(err.Error(), "A lying replica") {
						t.Errorf("%s answers a read with %v", name, err)
					}
					c.wantMismatches(epoch, n)
					c.eventually(name+" serves the bundle", func() bool { return exported(name) })
					c.eventually(name+" lists the finding", func() bool {
						findings, _ := c.office.Pinned(name).Findings(c.ctx)
						return slices.ContainsFunc(findings, func(f *audit.Finding) bool { return f.Cause == audit.Bypassed })
					})
				}
				for _, name := range honestReplicas {
					check(name)
				}
				c.stops["replica-1"]()
				c.start("replica-1")
				check("replica-1")
			})
		})
	}
}

func TestASecondFailingVoteIsNotCalledSavedWithoutItsBundle(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		epoch := c.sealed(c.tap("tap-0").serve(5))
		c.drawThrough(epoch)
		c.reveal(epoch, 0)
		vote := func(checker string) audit.Fact {
			v := &audit.Vote{Epoch: epoch, Blob: sha256.Sum256(opening(epoch, 0)), Reason: audit.TextDiffers}
			c.Sign(v, checker)
			return v
		}
		for _, checker := range []string{"checker-0", "checker-1"} {
			c.eventually("replica-1 has taken the vote", func() bool {
				results, err := c.client(checker).Pinned("replica-1").Submit(c.ctx, vote(checker))
				return err == nil && results[0] == nil
			})
		}
		data, err := disk.ReadFile(nodedisk.Of(c.replicas["replica-1"].self), fmt.Sprintf(failureFile, epoch))
		must(t, err)
		bundle := new(audit.Bundle)
		must(t, audit.Unmarshal(data, bundle))
		must(t, bundle.VerifySoFar(c.Accord))
		if v := bundle.Count(c.Accord).Verdicts(); v.Mismatch != 1 {
			t.Errorf("the file has %+v", v)
		}
	})
}
