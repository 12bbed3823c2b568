//go:build linux

package promises

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// This file has the runs in which one replica lies (P9). It is honest for the first round, so that there are roots, votes
// and findings to lose, and starts to lie in the middle of the second storm. All the usual checks go on. If the lie halts
// the audit, as it may, the run ends with another storm and with the checks of what a halt must leave intact.

const (
	lyingReplica = "replica-0"
	firstLie     = 2 // the round in which it starts to lie
	lastChance   = 8 // the last round that is played only because it has not been seen to lie
)

// A lie is one of the product's cheats for a replica.
type lie struct {
	cheat string
	cause string // of the finding that must name the liar, if the lie leaves signed evidence
	logs  string // otherwise, what the liar logs each time that it lies
	halts bool   // the audit may stop, once there is that finding
}

var lies = []lie{
	{cheat: "hiding-replica", cause: "false-seal", halts: true},
	{cheat: "framing-replica", cause: "false-seal", halts: true},
	{cheat: "miscounting-replica", cause: "miscounted"},
	{cheat: "erasing-replica", logs: "tampering with the ledger"},
	{cheat: "slandering-replica", logs: "signing false measurements"},
}

// Liars lists the ways in which a replica can be made to lie.
func Liars() (cheats []string) {
	for _, l := range lies {
		cheats = append(cheats, l.cheat)
	}
	return cheats
}

// A liar is the state of a run's lying replica. Its lie is the zero value if the run has none.
type liar struct {
	lie
	lying  atomic.Bool
	halted atomic.Bool    // a wait has ended because the audit has stopped
	before map[string]int // the totals when it started to lie
}

// lieOf returns the lie that c asks for, or an error if P9 promises nothing about such a run.
func lieOf(c Config) (lie, error) {
	switch {
	case c.Liar == "":
		return lie{}, nil
	case c.Replicas%2 == 1:
		return lie{}, errors.New("a liar is only tolerated among four or six replicas: give --replicas 4")
	case c.Amend || len(c.Scenarios) > 0:
		return lie{}, errors.New("amendments and scenarios wait for progress, which a liar may halt: leave out --amend and --scenarios")
	case c.Liar == "miscounting-replica" && !c.Cheat:
		return lie{}, errors.New("this liar needs mismatches to lie about: give --cheat")
	}
	for _, l := range lies {
		if l.cheat == c.Liar {
			return l, nil
		}
	}
	return lie{}, fmt.Errorf("%q is not a liar: give one of %v", c.Liar, Liars())
}

// whileLying names the totals that say how much a run checked after the replica had started to lie.
var whileLying = []string{
	"faults", "exchanges whole", "receipts", "epochs", "challenges", "reports of a root", "complaints that were rightly dismissed", newReaders,
}

// startLying restarts the liar with its cheat, at a random moment of the storm that is under way.
func (r *run) startLying(ctx context.Context) {
	f := &fault{run: r, ctx: ctx, name: "start-lying", rng: rand.New(rand.NewPCG(r.Seed, 3<<32))}
	sleep(ctx, f.between(0, r.Storm/2+1))
	for f.locked == nil && sleep(ctx, 10*time.Millisecond) {
		f.take(r.rig.Role("replica")[:1], 1)
	}
	defer r.locks.unlock(f.locked...)
	f.kill(f.locked, syscall.SIGKILL, func(n *rig.Node) {
		n.Argv = append(n.Argv, "--cheat="+r.liar.cheat+"=1")
		for _, what := range whileLying {
			r.liar.before[what] = r.total(what)
		}
		r.liar.lying.Store(true)
		r.history.suspect(n.Name)
	})
}

// stormOf returns the faults of one round.
func (r *run) stormOf(ctx context.Context, round int) func() {
	return func() {
		var turning sync.WaitGroup
		defer turning.Wait()
		if r.Liar != "" && round == firstLie {
			turning.Go(func() { r.startLying(ctx) })
		}
		r.storm(ctx, round, rand.New(rand.NewPCG(r.Seed, uint64(round))))
	}
}

// liesSeen returns how many lies the findings show, or the liar's own log.
func (r *run) liesSeen() int {
	if r.liar.cause != "" {
		return r.total("findings: " + r.liar.cause)
	}
	log, err := os.ReadFile(r.rig.Role("replica")[0].Log)
	must(err)
	return strings.Count(string(log), r.liar.logs)
}

// awaitsLie reports whether a round should be played although the run's time is up.
func (r *run) awaitsLie(round int) bool {
	return r.Liar != "" && round <= lastChance && r.liesSeen() == 0
}

// haltsNow reports whether a wait should end because the liar has stopped the audit. That is so only once:
// what is waited for afterwards must happen in a halted cluster too.
func (r *run) haltsNow() bool {
	return r.liar.halts && r.liesSeen() > 0 && r.liar.halted.CompareAndSwap(false, true)
}

// checkHalt checks a cluster whose audit the liar has stopped. It is given another storm first, because a replica
// that restarts must not cosign what it refused before, nor forget what it holds.
func (r *run) checkHalt(ctx context.Context) {
	r.count("halts by the liar", 1)
	r.note("the liar has halted the audit, after epoch %d", r.history.published(time.Now()))
	stopLoad := r.startLoad(ctx)
	r.stormOf(ctx, lastChance+1)()
	stopLoad()
	for _, n := range r.rig.Role("replica") {
		r.await(ctx, "every replica answers", func() error { return unless(r.askEpochs(ctx, n.Name, 1), "%s does not", n) })
	}
	r.await(ctx, "the standing shows the halt", func() error {
		s, ok := r.askStanding(ctx)
		return unless(ok && s.Standing != "compliant", "it is %+v", s)
	})
	r.await(ctx, "the office answers", func() error {
		_, ok := r.page(ctx, "/checkpoint")
		return unless(ok, "it has no checkpoint")
	})
	r.checkLaneEnds(ctx)
	r.checkOldEvidence(ctx)
	r.checkFindings(ctx)
	for n, last := uint64(1), r.history.audited(); n <= last && r.auditAgain(ctx, n); n++ {
	}
	r.checkAllIsKept(ctx)
}

const newReaders = "readings by a new reader"

// askAsNewReader has a reader with no cache list the findings, the epochs and the votes of some epochs, and give the
// standing. The history checks that nothing which was ever reported has changed or gone. It reports whether all answered.
func (r *run) askAsNewReader(ctx context.Context, votesOf ...uint64) bool {
	dir := r.rig.Scratch(fmt.Sprint("reader-", rand.Uint64()))
	defer os.RemoveAll(dir)
	must(os.Mkdir(dir, 0o755))
	for _, name := range []string{"accord.toml", "keys"} {
		must(os.Symlink(filepath.Join(r.Dir, name), filepath.Join(dir, name)))
	}
	asked, t := time.Now(), truth{caught: r.caught()}
	findings, ok := askFrom[findingRow](ctx, r, dir, nil, "findings")
	if !ok {
		return false
	}
	r.history.sawFindings(asked, findings)
	epochs, ok := askFrom[epochRow](ctx, r, dir, nil, "epochs")
	if !ok {
		return false
	}
	r.history.sawEpochs("a new reader", asked, 1, epochs)
	for _, n := range votesOf {
		challenges, ok := askFrom[challengeRow](ctx, r, dir, nil, "challenges", "--epoch", fmt.Sprint(n))
		if !ok {
			return false
		}
		r.history.sawChallenges(asked, n, challenges)
	}
	standings, ok := askFrom[standing](ctx, r, dir, nil, "standing")
	if !ok || len(standings) != 1 {
		return false
	}
	r.judgeStanding("a new reader's standing", t, standings[0])
	r.count(newReaders, 1)
	return true
}

// watchAsNewReader asks about the votes of one recent epoch and of one of any age.
func (r *run) watchAsNewReader(ctx context.Context) {
	if last := r.history.published(time.Now()); last > 0 {
		r.askAsNewReader(ctx, last-rand.N(min(last, 5)), 1+rand.N(last))
	}
}

// checkAllIsKept checks, at the end of a run with a liar, that a new reader and an office with an empty disk are still
// told all that was ever reported. It also checks that the liar did lie.
func (r *run) checkAllIsKept(ctx context.Context) {
	var all []uint64
	for n := range r.history.published(time.Now()) {
		all = append(all, n+1)
	}
	r.await(ctx, "a new reader is answered", func() error { return unless(r.askAsNewReader(ctx, all...), "a command fails") })

	known, caught := r.history.knownFindings(), r.caught()
	for _, office := range r.rig.Role("office") {
		office.End(syscall.SIGKILL)
		office.Wipe()
		office.Start()
	}
	r.await(ctx, "a new office knows every finding", func() error {
		var told struct {
			Total    int
			Standing string
		}
		for _, path := range []string{"/api/v1/findings", "/api/v1/overview?period=all"} {
			page, _ := r.page(ctx, path)
			json.Unmarshal(page, &told) // a page that is not JSON tells nothing, and so fails below
		}
		return unless(told.Total >= known && (!caught || told.Standing == "not-compliant"), "it says %+v, and there were %d", told, known)
	})
	r.count("findings that a new office had to know", known)

	if ctx.Err() == nil && r.liesSeen() == 0 {
		r.violate("cheats", "the liar was never seen to lie: either the run shows nothing, or a finding against it is missing")
	}
}

// countWhileLying adds the totals that are named in whileLying. Call it once, when the run is over.
func (r *run) countWhileLying() {
	if r.liar.lying.Load() {
		r.count("lies", r.liesSeen())
		for _, what := range whileLying {
			r.count("after the first lie: "+what, r.total(what)-r.liar.before[what])
		}
	}
}

// namesLiar reports whether a file of "tapseal findings --evidence" is the finding against the run's liar.
// The verifier cannot check that evidence. But the soak knows who lied, and checks that no other replica is named.
func (r *run) namesLiar(file string) bool {
	return r.liar.lying.Load() && r.liar.cause != "" && strings.Contains(file, r.liar.cause) && strings.Contains(file, lyingReplica)
}

// suspect says that findings may name this replica a liar from now on.
func (h *history) suspect(replica string) {
	defer h.lock()()
	h.lyingReplica = replica
}

func (h *history) knownFindings() int {
	defer h.lock()()
	return len(h.findings)
}
