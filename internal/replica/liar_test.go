package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/internal/replica/saved"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// The operator opens every challenge while one replica is down, and may then prune. The liar erases the reveals, and one
// honest replica restarts. If that replica forgot the reveals, a majority would now sign that they never came (P9).
func TestALiarThatErasesRevealsGetsNoMissFromARestart(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const liar, restarted, away = "replica-0", "replica-1", "replica-3"
		c := newCluster(t, nodetest.Counts{audit.Replica: 4}, func(p *audit.Policy) { p.Samples, p.Deadline.Duration = 2, time.Second })
		epoch := c.sealed(c.tap("tap-0").serve(5))
		c.drawThrough(epoch)
		c.stops[away]()
		c.reveal(epoch, 0)
		for _, name := range []string{liar, restarted, "replica-2"} {
			replica := pb.NewReplicaClient(c.Self("tap-0").RPC.Dial(name))
			c.eventually(name+" tells the taps that the vaults may prune", func() bool {
				reply, _ := replica.StandBy(c.ctx, new(pb.Data))
				return reply.GetProgress().GetSettled() >= epoch
			})
		}

		erase := kv.Txn{DeletePrefix: []string{audit.EpochPrefix(epoch) + "reveal/"}}
		c.eventually("the reveals are erased", func() bool { return c.replicas[liar].commit(c.ctx, erase) == nil })
		c.start(away)
		c.stops[liar]()
		// The liar has no saved evidence and copies none, so that it denies the reveals.
		must(t, nodedisk.Of(c.Self(liar)).Remove(saved.FileName))
		c.options.Forget = func(audit.Fact) bool { return true }
		c.start(liar)
		c.options.Forget = nil
		c.stops[restarted]()
		c.start(restarted)
		c.eventually(restarted+" remembers the reveals", func() bool { return c.replicas[restarted].revealed.Load().Settled >= epoch })

		c.standBy()
		c.eventually("the liar has signed its lapses", func() bool {
			state := c.replicas[liar].local()
			_, signed := state.View.Get((&audit.Lapse{Epoch: epoch, Signed: audit.Signed{Signer: liar}}).Key())
			return c.replicas[liar].commit(c.ctx, state.SignLapses(epoch, liar, nil)...) == nil && signed
		})
		c.pass(5 * time.Second)
		if miss := c.replicas[liar].local().Reveal(epoch, 0); miss != nil {
			t.Fatalf("the operator is accused, with the lapses of %d replicas; Verify gives %v", len(miss.Lapses), miss.Verify(c.Accord))
		}
	})
}

// The operator misses its deadline, and a tap signs its opening afterwards. The liar puts that in the place of the miss, and
// the honest replicas restart. Checkers that could now vote on it would give the challenge a second verdict (P9).
func TestALiarThatSwapsAMissForAnOpeningGetsNoSecondVerdict(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nodetest.Counts{audit.Replica: 4}, func(p *audit.Policy) { p.Samples, p.Deadline.Duration = 2, time.Second })
		epoch := c.sealed(c.tap("tap-0").serve(5))
		c.drawThrough(epoch)
		c.standBy()
		for name, r := range c.replicas {
			c.eventually(name+" has seen the misses", func() bool { return r.revealed.Load().Settled >= epoch })
		}

		late := &audit.Reveal{Epoch: epoch, Blob: audit.Hash{1}}
		c.Sign(late, "tap-0")
		swap := kv.Txn{Put: []kv.Entry{{Key: late.Key(), Value: audit.Marshal(late)}}}
		c.eventually("the miss is replaced", func() bool { return c.replicas["replica-0"].commit(c.ctx, swap) == nil })
		for _, name := range c.Accord.Names(audit.Replica)[1:] {
			c.stops[name]()
			c.start(name)
			c.status()
		}

		results, err := c.client("checker-0").Confirm(c.ctx, &audit.Vote{Epoch: epoch}, &audit.Vote{Epoch: epoch, Blob: late.Blob})
		must(t, err)
		must(t, results[0])
		want(t, results[1], ledger.ErrConflict)
	})
}

// No replica has a say in it, and it does not wait for the epoch's draw (P9).
func TestABudgetFindingFollowsFromTheSealsAlone(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := uncreated(t, nodetest.New(t, nodetest.Counts{audit.Replica: 4}, func(terms *audit.Terms) {
			terms.Policy.Epoch.Duration, terms.Policy.Silence.Duration, terms.Policy.RestartBudget = 500*time.Millisecond, time.Minute, 0
		}))
		for _, name := range c.Accord.Names(audit.Replica) {
			must(t, Create(c.Self(name)))
			c.start(name)
		}
		c.tap("tap-0").serve(1)
		c.tap("tap-0").serve(1)
		c.finding(audit.RestartsOverBudget, "tap-0")
	})
}

// The liar freezes an epoch as soon as it has its verdicts, though the third checker should have an hour more (P9).
func TestAnEarlyFreezeMakesNoCheckerAbsent(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		epoch, n := c.mismatchedEpoch()
		c.reviewedBundle(epoch)
		c.tamper(rules.Freeze(epoch))
		c.eventually("the epoch is archived", func() bool { return c.replicas[eraser].local().LastArchived() >= epoch })
		c.wantMismatches(epoch, n)

		// A later finding shows that the replicas have had their chance to make this one.
		c.pass(3 * safeguardEvery)
		c.reportBypass()
		c.finding(audit.Bypassed, "tap-0")
		findings, err := c.office.Findings(c.ctx)
		must(t, err)
		if slices.ContainsFunc(findings, func(f *audit.Finding) bool { return f.Cause == audit.CheckerAbsent }) {
			t.Error("checker-2 is called absent")
		}
	})
}
