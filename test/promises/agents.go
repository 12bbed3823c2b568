//go:build linux

package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
	"github.com/tapseal/tapseal/test/promises/verify"
)

// A conversation is an agent's. Each call repeats nearly all of the last, so the vaults store it as a recipe, whose
// sources come from other links, gateways and epochs. The zero value has not begun.
type conversation struct{ messages []object }

func randomMessage(rng *rand.Rand, size int) object {
	text := []byte(marker)
	for len(text) < size {
		text = fmt.Appendf(text, " %x", rng.Uint32())
	}
	return object{"role": "user", "content": string(text)}
}

// longConversation returns one whose first call is large enough to be a recipe.
func longConversation(rng *rand.Rand) conversation {
	return conversation{[]object{randomMessage(rng, 66_000)}}
}

// next returns the next call.
func (c *conversation) next(rng *rand.Rand) *exchange {
	if len(c.messages) == 0 || rng.IntN(200) == 0 {
		c.messages = []object{randomMessage(rng, []int{20_000, 60_000}[rng.IntN(2)])} // The larger soon goes in slices.
	}
	c.messages = append(c.messages, randomMessage(rng, rng.IntN(3000)))
	if len(c.messages) > 20 {
		i := 1 + rng.IntN(10)
		c.messages = slices.Delete(c.messages, i, i+1)
	}
	return c.call(rng.IntN(taps), []int{10, 30, 30, 100, 100, 800}[rng.IntN(6)]) // Paced, the longest are renewed.
}

// call returns a call with the messages so far.
func (c *conversation) call(link, tokens int) *exchange {
	x := &exchange{path: verify.ChatPath, link: link, stream: true, timeout: 40 * time.Second, maxTokens: tokens}
	x.body, _ = json.Marshal(object{
		"model": "nano", "stream": true, "max_tokens": x.maxTokens, "ignore_eos": true, "messages": c.messages,
	})
	return x
}

// agentLoad sends one agent's calls, about one for every ten other requests, until ctx ends.
func (r *run) agentLoad(ctx context.Context, open *sync.WaitGroup) {
	var c conversation
	pause := max(time.Duration(10/r.Rate*float64(time.Second)), 50*time.Millisecond)
	for rng := rand.New(rand.NewPCG(r.Seed, 1<<41)); sleep(ctx, pause); {
		if x := c.next(rng); !r.quiet.Load() {
			open.Go(func() { r.send(ctx, x) })
		}
	}
}

// fallQuiet stops the load, and waits until the audit has caught up with it.
func (f *fault) fallQuiet() {
	f.quiet.Store(true)
	sleep(f.ctx, 10*time.Second)                               // for the ordinary calls
	for f.exchanging.Load() > 0 && sleep(f.ctx, time.Second) { // Heavy ones last for minutes, and each has a timeout.
	}
	f.awaitAudit(f.ctx)
}

// loneCall sends a conversation's first call. It returns that conversation, and the epoch in which its text was born.
func (f *fault) loneCall() (c conversation, born uint64) {
	born = f.awaitPruned(f.awaitPruned(0)+1) + 1
	c = longConversation(f.rng)
	f.send(f.ctx, c.call(0, 10))
	return c, born
}

// awaitPruned waits until a vault has pruned some epoch, and returns the last that it has.
func (f *fault) awaitPruned(epoch uint64) uint64 {
	return f.awaitPrunedBy(f.rig.Role("vault")[0], epoch)
}

func (f *fault) awaitPrunedBy(vault *rig.Node, epoch uint64) (pruned uint64) {
	f.await(f.ctx, "the vaults prune", func() error {
		pruned = uint64(vault.Metric("tapseal_vault_pruned_epoch"))
		return unless(pruned >= epoch, "they have pruned epoch %d, and not %d", pruned, epoch)
	})
	return pruned
}

// lostSources takes from every vault some text that no draw needs, and then repeats it. The gateways still know it.
func (f *fault) lostSources() {
	f.fallQuiet()
	defer f.quiet.Store(false)
	// An answer that has ended can be drawn while its tap pads it, for up to twice its time. Its renewals are large files.
	const longestPadding = 15 * time.Minute
	keepsSome := func(n *rig.Node) bool { return len(largeFiles(n, ".shards")) > 0 }
	for began := time.Now(); sleep(f.ctx, time.Second) && slices.ContainsFunc(f.rig.Role("vault"), keepsSome); {
		if time.Since(began) > longestPadding {
			f.violate("progress", "%v after the last answer, the vaults still keep large text", longestPadding)
			return
		}
	}
	c, _ := f.loneCall()
	f.awaitPruned(f.coveringEpoch())
	resume, start := f.stop(f.rig.Role("office"), syscall.SIGKILL), f.stop(f.rig.Role("vault"), syscall.SIGTERM)
	for _, n := range f.rig.Role("vault") {
		for _, path := range largeFiles(n, "") {
			must(os.Remove(path))
		}
	}
	start()
	f.awaitReady(f.rig.Role("vault")...)
	f.awaitReady(f.rig.Role("gateway")...)
	f.send(f.ctx, c.call(0, 10))
	resume()
	f.awaitAudit(f.ctx)
}

// largeFiles returns the files in which a vault keeps large requests and renewals.
func largeFiles(vault *rig.Node, suffix string) []string {
	paths, _ := filepath.Glob(filepath.Join(vault.Data, "shards", "5*"+suffix))
	return paths
}

// callOnOldText sends a short call whose recipe is then all that keeps its source. A long call would not do, since it is
// renewed with fresh text. The call comes while the draws lag, so that the gateway may still use the old text. Then all
// epochs before its own are settled, and pruned through the one that is returned. The office is left dead.
func (f *fault) callOnOldText(before func()) (c conversation, pruned uint64, startOffices func()) {
	c, born := f.loneCall()
	f.awaitPruned(born + 1)
	pruned = born + 5
	settled := pruned
	for _, flag := range f.Up {
		var hold uint64
		if _, err := fmt.Sscanf(flag, "--policy=hold=%d", &hold); err == nil {
			settled = pruned + hold
		}
	}
	reached := func(stage string, epoch uint64) func() bool {
		metric := "tapseal_replica_" + stage + "_epoch"
		return func() bool { return f.rig.Role("replica")[0].Metric(metric) >= float64(epoch) }
	}
	draw := f.suspend(f.rig.Role("office"))
	f.until(reached("published", settled))
	before()
	stored := f.storedBytes()
	f.send(f.ctx, c.call(0, 10))
	f.note("a call on text of epoch %d had %.0f bytes stored", born, f.storedBytes()-stored)
	draw()
	f.until(reached("drawn", settled))
	startOffices = f.stop(f.rig.Role("office"), syscall.SIGKILL)
	f.awaitPruned(pruned)
	return c, pruned, startOffices
}

func (f *fault) storedBytes() (sum float64) {
	for _, n := range f.rig.Role("gateway") {
		sum += n.Metric("tapseal_retention_shard_bytes_total")
	}
	return sum
}

// oldSources wipes four vaults in turn, while only a recipe keeps some old text, and a long call is open.
func (f *fault) oldSources() {
	f.fallQuiet()
	defer f.quiet.Store(false)
	c, _, resume := f.callOnOldText(func() {})
	var long sync.WaitGroup
	long.Go(func() { f.send(f.ctx, c.call(0, 800)) })
	for _, n := range f.shuffled(f.rig.Role("vault"))[:4] {
		start := f.stop(nodes{n}, syscall.SIGKILL)
		n.Wipe()
		start()
		f.awaitReady(f.rig.Role("vault")...)
	}
	long.Wait()
	resume()
	f.awaitAudit(f.ctx)
}

// missedRecipe has a vault miss a recipe, and so prune its source. Once it is ready again, three others lose their disks.
func (f *fault) missedRecipe() {
	f.fallQuiet()
	defer f.quiet.Store(false)
	vaults := f.shuffled(f.rig.Role("vault"))
	missing, heal := vaults[0], func() {}
	_, pruned, resume := f.callOnOldText(func() { heal = f.drop(append(f.rig.Role("gateway"), vaults[1:]...), nodes{missing}) })
	f.awaitPrunedBy(missing, pruned)
	f.until(func() bool { return unready(nodes{missing}) != nil && len(largeFiles(missing, ".shards")) == 0 })
	heal()
	f.awaitReady(vaults...)
	start := f.stop(vaults[1:4], syscall.SIGKILL)
	each(vaults[1:4], (*rig.Node).Wipe)
	start()
	resume()
	f.awaitAudit(f.ctx)
}
