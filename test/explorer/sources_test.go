//go:build linux

package explorer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The first and third rules of shared text cost a reveal only after several vaults have lost the same source, which a
// storm does not bring about.
func TestNoLossOfSourcesBreaksAPromise(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(2) {
		for name, trouble := range map[string]func(*run, *rand.Rand, uint64){
			"lost": (*run).loseSources, "old": (*run).wipeOldSources, "missed": (*run).missRecipe,
		} {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) { exploreSources(t, seed, trouble) })
			})
		}
	}
}

func exploreSources(t *testing.T, seed uint64, trouble func(_ *run, _ *rand.Rand, born uint64)) {
	rng := rand.New(rand.NewPCG(seed, 5))
	r := startRun(t, rng, "--epoch=2s", "--replicas=4", fmt.Sprint("--vaults=", 3+6*seed))
	defer r.checker.Close()
	defer r.report(seed)
	r.touched["office"], r.touched["vault"] = true, true
	stopWatching := r.startWatching(fork(rng))
	defer stopWatching()
	r.checker.NewConversation(r.agent)
	born := r.awaitPruned(r.awaitPruned(0)+1) + 1
	r.repeatCall(rng, 10)
	trouble(r, rng, born)
	for _, check := range []func(){r.awaitAudit, r.checkRecovery, stopWatching, r.checkEnding} {
		if r.healthy.Err() == nil {
			check()
		}
	}
}

func (r *run) repeatCall(rng *rand.Rand, tokens int) {
	if !r.checker.RepeatCall(r.healthy, r.HTTP, r.Node(oneOf(rng, r.Names("tap")...)).Public, tokens) {
		r.violate("a call failed")
	}
}

// awaitPruned waits until a vault has pruned some epoch, and returns the last that it has.
func (r *run) awaitPruned(epoch uint64) (pruned uint64) {
	bubble.Eventually(r.t, "pruning", func() bool {
		pruned = uint64(r.Metric("vault-0", "vault_pruned_epoch"))
		return pruned >= epoch || r.healthy.Err() != nil
	})
	return pruned
}

// loseSources takes from every vault some text that no draw needs, and then repeats it. The gateways still know it.
func (r *run) loseSources(rng *rand.Rand, _ uint64) {
	r.awaitPruned(r.Progress().Sealed + 2)
	r.Kill("office", "vault")
	for _, name := range r.Names("vault") {
		for file := range r.Files(name) {
			if strings.HasPrefix(file, "shards/5") && r.Disk(name).Remove(file) != nil {
				r.t.Error("cannot remove", file)
			}
		}
	}
	r.Restart("vault")
	r.WaitReady("vault", "gateway")
	time.Sleep(time.Second) // for the taps to hear of that
	r.repeatCall(rng, 10)
	r.Restart("office")
}

// wipeOldSources wipes each vault in turn, while only a long call's recipe keeps its source.
func (r *run) wipeOldSources(rng *rand.Rand, born uint64) {
	var long sync.WaitGroup
	defer long.Wait()
	r.awaitPruned(born + shard.MaxLife - 1 - rng.Uint64N(2))
	own := fork(rng)
	long.Go(func() { r.repeatCall(own, 400) })
	r.awaitPruned(born + shard.MaxLife)
	r.Kill("office")
	defer r.Restart("office")
	for _, name := range someOf(rng, r.Names("vault"), len(r.Names("vault"))) {
		r.Wipe(name)
		r.Restart(name)
		r.WaitReady("vault")
	}
}

// missRecipe has one vault miss a recipe, and so prune its source. It never restarts, so only the fall of its floor, when
// repair brings the recipe, can send it back for that source. Once it is ready, a third of the vaults lose their disks.
func (r *run) missRecipe(rng *rand.Rand, born uint64) {
	vaults := someOf(rng, r.Names("vault"), len(r.Names("vault")))
	missing, others := vaults[0], vaults[1:]
	reached := func(node, metric string, epoch uint64) {
		bubble.Eventually(r.t, node+"'s "+metric, func() bool { return uint64(r.Metric(node, metric)) >= epoch || r.healthy.Err() != nil })
	}
	r.awaitPruned(born + 1)
	settled := born + shard.MaxLife + 1
	r.Pause("office") // While the draws lag, the gateways go on using the old text.
	reached("replica-0", "replica_published_epoch", settled)
	heal := r.Partition(append(r.Names("gateway"), others...), []string{missing})
	r.repeatCall(rng, 10)
	r.Resume("office")
	reached("replica-0", "replica_drawn_epoch", settled)
	r.Kill("office") // The call's own epoch is drawn only after the loss.
	defer r.Restart("office")
	reached(missing, "vault_pruned_epoch", settled)
	bubble.Eventually(r.t, "the source to be pruned", func() bool {
		isLarge := func(file string) bool {
			return strings.HasPrefix(file, "shards/5") && strings.HasSuffix(file, ".shards")
		}
		return r.Ready(missing) != nil && !slices.ContainsFunc(slices.Collect(maps.Keys(r.Files(missing))), isLarge)
	})
	heal()
	r.WaitReady("vault")
	wiped := others[:len(vaults)/3]
	r.Wipe(wiped...)
	r.Restart(wiped...)
}
