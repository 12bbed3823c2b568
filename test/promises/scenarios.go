//go:build linux

package promises

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// A scenario is a series of faults whose checks hold only if no other fault interferes.
// So it runs alone, between two calms. The load and all the usual checks go on meanwhile.
type scenario struct {
	name string
	play func(*fault)
}

var scenarios = []scenario{
	{"stop-all", (*fault).stopAll},
	{"late-checker", (*fault).lateChecker},
	{"dark-link", (*fault).darkLink},
	{"lost-gateway", (*fault).lostGateway},
	{"drains", (*fault).drains},
	{"replace-vaults", (*fault).replaceVaults},
	{"two-then-two", (*fault).twoVaultsThenTwoMore},
	{"lost-racks", (*fault).lostRacks},
	{"lost-offices", (*fault).lostOffices},
	{"lost-site", (*fault).lostSite},
	{"lost-sources", (*fault).lostSources},
	{"old-sources", (*fault).oldSources},
	{"missed-recipe", (*fault).missedRecipe},
	{"dead-replica", (*fault).deadReplica},
	{"no-majority", (*fault).noMajority},
	{"bare-majority", (*fault).bareMajority},
	{"missed-amendment", (*fault).missedAmendment},
	{"full-replicas", (*fault).fullReplicas},
	{"large-exchanges", (*fault).largeExchanges},
	{"new-checker-keys", (*fault).newCheckerKeys},
	{"lost-openings", (*fault).lostOpenings},
	{"not-replayable", (*fault).openingsLostForGood},
	{"filling-replicas", (*fault).fillingReplicas},
	{"restored-majority", (*fault).restoredMajority},
	{"struck-seal", (*fault).struckSeal},
	{"wrong-leases", (*fault).wrongLeases},
	{"greedy-client", (*fault).greedyClient},
	{"late-office", (*fault).lateOffice},
}

// lostMajority names the scenario that ends the accord, and so comes after the run's last checks.
const lostMajority = "lost-majority"

// Scenarios lists the scenarios.
func Scenarios() (names []string) {
	for _, s := range scenarios {
		names = append(names, s.name)
	}
	return append(names, lostMajority)
}

// chosenScenarios returns those that the run plays in turn, one after each storm.
func (r *run) chosenScenarios() []scenario {
	return slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool {
		return !slices.Contains(r.Scenarios, s.name) || s.name == "dead-replica" && r.Replicas < 5 ||
			s.name == "lost-racks" && !r.upHas("--racks=3") ||
			s.name == "lost-offices" && r.Offices < 2 || s.name == "lost-site" && !r.Sites ||
			s.name == "wrong-leases" && r.Stock || s.name == "greedy-client" && !r.upHas("--node-flag=vault=--capacity=") ||
			s.name == "not-replayable" && !r.upHas("--policy=give_up=")
	})
}

func (r *run) play(ctx context.Context, round int, s scenario) {
	f := &fault{run: r, ctx: ctx, name: s.name, rng: rand.New(rand.NewPCG(r.Seed, 2<<32+uint64(round)))}
	began := time.Now()
	r.note("scenario: %s", s.name)
	s.play(f)
	r.locks.unlock(f.locked...)
	r.count("scenarios: "+s.name, 1)
	r.longest("longest scenario "+s.name+", ms", time.Since(began))
}

// stop ends nodes, and keeps them down until start is called.
func (f *fault) stop(these nodes, with syscall.Signal) (start func()) {
	these = f.take(these, len(these))
	over, back := f.strike(these, these...), f.end(these, with)
	return func() {
		back()
		each(these, (*rig.Node).Start)
		f.locks.unlock(these...)
		over()
	}
}

// lateChecker kills every node, and starts one checker only long after the seal is overdue.
func (f *fault) lateChecker() {
	late := f.rig.Role("checker")[:1]
	others := slices.DeleteFunc(slices.Clone(f.rig.Nodes), func(n *rig.Node) bool { return n == late[0] })
	start := f.stop(late, syscall.SIGKILL)
	f.stop(others, syscall.SIGKILL)()
	f.wantWait(late[0], 30*time.Second)
	f.wantServiceAfter(start)
}

// awaitReady waits as a person would who goes only by /readyz.
func (f *fault) awaitReady(these ...*rig.Node) bool {
	return f.await(f.ctx, "a node that was started becomes ready", func() error { return unready(these) })
}

func unready(these nodes) (err error) {
	for _, n := range these {
		_, why := n.Get("/readyz")
		err = errors.Join(err, why)
	}
	return err
}

// awaitService waits until every link has answered a request that was sent from now on.
func (r *run) awaitService(ctx context.Context) bool {
	began := time.Now()
	return r.await(ctx, "service resumes", func() (err error) {
		for link := range r.served {
			err = errors.Join(err, unless(r.served[link].get().After(began), "tap-%d answers nothing whole", link))
		}
		return err
	})
}

// awaitAudit waits until everything that has been released so far is in an epoch that is closed and checked.
func (r *run) awaitAudit(ctx context.Context) bool {
	next := r.coveringEpoch()
	return r.await(ctx, "every challenge ends", func() error {
		return unless(r.history.audited() >= next, "epoch %d is not closed", r.history.audited()+1)
	})
}

// coveringEpoch returns an epoch by whose seal all that has been released so far is sealed. It asks the replicas, since
// the history can be several epochs behind them.
func (r *run) coveringEpoch() uint64 {
	published := float64(r.history.published(time.Now()))
	for _, n := range r.rig.Role("replica") {
		published = max(published, n.Metric("tapseal_replica_published_epoch"))
	}
	return uint64(published) + 3 // The next epoch may be sealed already, and the one after may have made its cut.
}
