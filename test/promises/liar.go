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
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// This file has the runs in which one replica lies (P9). It is honest for the first round, so that there are roots, votes
// and findings to lose, and starts to lie in the middle of the second storm. All the usual checks go on, and so must the audit.

const (
	lyingReplica = "replica-0"
	firstLie     = 2 // the round in which it starts to lie
	lastChance   = 8 // the last round that is played only because it has not been seen to lie
)

// Liars lists the ways in which a replica can be made to lie.
func Liars() []string {
	return []string{"hiding-replica", "framing-replica", "miscounting-replica", "erasing-replica", "slandering-replica"}
}

// A liar is the state of a run's lying replica.
type liar struct {
	lying  atomic.Bool
	before map[string]int // the totals when it started to lie
}

// checkLiar returns an error if c asks for a liar in a run about which P9 promises nothing.
func checkLiar(c Config) error {
	switch {
	case c.Liar == "":
	case !slices.Contains(Liars(), c.Liar):
		return fmt.Errorf("%q is not a liar: give one of %v", c.Liar, Liars())
	case c.Replicas%2 == 1:
		return errors.New("a liar is only tolerated among four or six replicas: give --replicas 4")
	case c.Amend || len(c.Scenarios) > 0:
		return errors.New("amendments and scenarios take other replicas out of service: leave out --amend and --scenarios")
	case c.Liar == "miscounting-replica" && !c.Cheat:
		return errors.New("this liar needs mismatches to lie about: give --cheat")
	}
	return nil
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
		n.Argv = append(n.Argv, "--cheat="+r.Liar+"=1")
		for _, what := range whileLying {
			r.liar.before[what] = r.total(what)
		}
		r.liar.lying.Store(true)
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
		if r.Sites && r.Storm > 0 {
			f := &fault{run: r, ctx: ctx, name: "register", rng: rand.New(rand.NewPCG(r.Seed, 4<<32+uint64(round)))}
			turning.Go(f.strikeRegister)
		}
		r.storm(ctx, round, rand.New(rand.NewPCG(r.Seed, uint64(round))))
	}
}

// liesSeen returns how many lies the liar has logged.
func (r *run) liesSeen() int {
	log, err := os.ReadFile(r.rig.Role("replica")[0].Log)
	must(err)
	return strings.Count(string(log), "telling a lie")
}

// awaitsLie reports whether a round should be played although the run's time is up.
func (r *run) awaitsLie(round int) bool {
	return r.Liar != "" && round <= lastChance && r.liesSeen() == 0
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
		r.violate("cheats", "the liar was never seen to lie, so the run shows nothing")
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

func (h *history) knownFindings() int {
	defer h.lock()()
	return len(h.findings)
}
