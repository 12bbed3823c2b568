//go:build linux

package promises

import (
	"context"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

type nodes = []*rig.Node

// A kind of fault is drawn with a weight. Its function injects it, holds it, and undoes it.
type kind struct {
	name   string
	weight int
	inject func(*fault)
}

var kinds = []kind{
	{"kill", 8, func(f *fault) { f.kill(f.pick(), syscall.SIGKILL, nil) }},
	{"restart", 4, (*fault).restart},
	{"pause", 8, func(f *fault) { f.pause(f.pick()) }},
	{"power-loss", 6, func(f *fault) { f.kill(f.pick("replica", "vault", "office"), syscall.SIGKILL, (*rig.Node).LosePower) }},
	{"kill-role", 2, func(f *fault) { f.kill(f.take(f.rig.Role(f.role()), 99), syscall.SIGKILL, nil) }},
	{"kill-all", 1, func(f *fault) { f.kill(f.take(f.rig.Nodes, 99), syscall.SIGKILL, nil) }},
	{"blackout", 2, func(f *fault) { f.kill(f.take(f.rig.Nodes, 99), syscall.SIGKILL, (*rig.Node).LosePower) }},
	{"rack", 3, (*fault).rack},
	{"isolate", 5, func(f *fault) { f.partition(nodes{f.any()}, f.rig.Nodes, true) }},
	{"mute", 3, func(f *fault) { f.partition(nodes{f.any()}, f.rig.Nodes, false) }},
	{"deafen", 3, func(f *fault) { f.partition(f.rig.Nodes, nodes{f.any()}, false) }},
	{"split", 3, func(f *fault) { f.split(f.rig.Nodes) }},
	{"split-replicas", 4, func(f *fault) { f.split(f.rig.Role("replica", "tap")) }},
	{"delay", 6, (*fault).delay},
	{"clock", 6, (*fault).clock},
	{"old-disk", 5, func(f *fault) { f.damage(f.pick("replica", "vault", "office"), (*rig.Node).Restore) }},
	{"empty-disk", 5, func(f *fault) { f.damage(f.pick(), f.wipe) }},
	{"corrupt-disk", 5, (*fault).corrupt},
	{"full-disk", 4, (*fault).fill},
	{"long-absence", 1, (*fault).longAbsence},
	{"majority-away", 2, func(f *fault) { f.pause(f.take(f.rig.Role("replica"), f.Replicas/2+1)) }},
	{"restart-while-short", 1, func(f *fault) { f.restartWhileShort(false) }},
	{"damage-while-short", 2, func(f *fault) { f.restartWhileShort(true) }},
	{"cold-start", 1, (*fault).coldStart},
	{"cold-start-short", 1, (*fault).coldStartShort},
	{"cold-start-old", 1, (*fault).coldStartOld},
	{"kept-lane", 2, (*fault).keptLane},
	{"last-copy", 2, (*fault).lastCopy},
	{"zombie-tap", 3, (*fault).zombie},
	{"last-word", 2, (*fault).lastWord},
	{"rival-seals", 4, (*fault).rivalSeals},
	{"refusal", 1, (*fault).refusal},
	{"lone-checker", 2, (*fault).loneChecker},
	{"late-draw", 2, (*fault).lateDraw},
	{"clock-leap", 2, (*fault).clockLeap},
	{"io-errors", 8, (*fault).ioErrors},
	{"lost-sync", 2, (*fault).lostSync},
	{"no-descriptors", 3, (*fault).noDescriptors},
	{"slow-disk", 3, (*fault).slowDisk},
	{"starve", 4, (*fault).starve},
	{"aim", 16, func(f *fault) { f.aim(failpoints[f.rng.IntN(len(failpoints))]) }},
}

// failpoints lists the product's failpoints, except "fence". A replica reaches that one only
// after a tap has gone silent, so faults of their own aim at it.
var failpoints = []string{"release", "seal", "tally", "cosign", "accept", "draw", "reveal", "admit", "vote", "drop", "freeze", "archive", "prune", "early"}

// needsBuild lists the kinds that need the failpoints, the clock or the failing system calls of [rig.Build].
var needsBuild = []string{
	"clock", "clock-leap", "io-errors", "slow-disk", "aim", "zombie-tap", "last-word", "rival-seals",
}

// tapKinds are injected only if they are named, like [vaultKinds].
var tapKinds = []kind{{"forgetful-blackout", 1, (*fault).forgetfulBlackout}}

// forgetfulBlackout is a blackout in which the taps also lose their records. After any other they send again whatever
// the replicas lack, which hides whether the replicas had synced what they acknowledged.
func (f *fault) forgetfulBlackout() {
	f.kill(f.take(f.rig.Nodes, 99), syscall.SIGKILL, func(n *rig.Node) {
		n.LosePower()
		if n.Role == "tap" {
			must(os.Remove(filepath.Join(n.Data, "unsealed")))
		}
	})
}

// Kinds lists the kinds of fault.
func Kinds() (names []string) {
	for _, k := range slices.Concat(kinds, relayKinds, vaultKinds, tapKinds) {
		names = append(names, k.name)
	}
	return names
}

// storm injects faults for a while, and returns once all are undone. In one round of five they come one at a time.
func (r *run) storm(ctx context.Context, round int, rng *rand.Rand) {
	gap := []time.Duration{1200, 600, 2000, 900, 0}[(round-1)%5] * time.Millisecond
	var deck []kind
	for i, k := range slices.Concat(kinds, relayKinds, vaultKinds, tapKinds) {
		if r.Faults == nil && (i < len(kinds) || r.Relays && i < len(kinds)+len(relayKinds)) || slices.Contains(r.Faults, k.name) {
			deck = append(deck, slices.Repeat([]kind{k}, k.weight)...)
		}
	}
	r.note("round %d", round)
	r.absences.forget()
	r.backUp(rng)
	redraw := rand.New(rand.NewPCG(r.Seed, 3<<32+uint64(round))) // so that the other faults are the same on either binary
	var faults sync.WaitGroup
	for began := time.Now(); time.Since(began) < r.Storm && ctx.Err() == nil; r.restartCrashed() {
		k := deck[rng.IntN(len(deck))]
		for r.Stock && slices.Contains(needsBuild, k.name) {
			k = deck[redraw.IntN(len(deck))]
		}
		f := &fault{run: r, ctx: ctx, name: k.name, rng: rand.New(rand.NewPCG(rng.Uint64(), 0)), alone: gap == 0 || r.Faults != nil}
		// Half are over in a second, and the rest outlast a silence, an election or an epoch.
		f.hold = f.between(0, time.Second)
		if f.rng.IntN(2) == 0 {
			f.hold = f.between(time.Second, 7*time.Second)
		}
		faults.Go(func() {
			k.inject(f)
			r.locks.unlock(f.locked...)
		})
		if f.alone {
			faults.Wait()
			sleep(ctx, 700*time.Millisecond)
		}
		sleep(ctx, time.Duration(rng.ExpFloat64()*float64(gap)))
	}
	faults.Wait()
}

// backUp renews some nodes' backups, so that an old disk is from seconds to many minutes old.
func (r *run) backUp(rng *rand.Rand) {
	for _, n := range r.rig.Nodes {
		if n.HasDisk() && rng.IntN(3) == 0 {
			n.Pause()
			n.BackUp()
			n.Signal(syscall.SIGCONT)
		}
	}
}

// locks keeps two faults from acting on one process at once. It also limits lost disks to what the promises cover:
// a minority of replicas until they are ready again, and one vault until it is repaired.
type locks struct {
	mu            sync.Mutex
	held, damaged map[*rig.Node]int
	damages       int
}

func (c *locks) tryLock(n *rig.Node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		c.held, c.damaged = map[*rig.Node]int{}, map[*rig.Node]int{}
	}
	free := c.held[n] == 0
	c.held[n] = 1
	return free
}

func (c *locks) unlock(these ...*rig.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range these {
		delete(c.held, n)
	}
}

// damage reports whether n may lose its disk, given that at most limit nodes of its role may be damaged at once.
// Call repaired once n has recovered. That does nothing if n has been damaged again in the meantime.
func (c *locks) damage(n *rig.Node, limit int) (repaired func(), ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for other := range c.damaged {
		if other != n && other.Role == n.Role {
			limit--
		}
	}
	if limit <= 0 {
		return nil, false
	}
	c.damages++
	this := c.damages
	c.damaged[n] = this
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.damaged[n] == this {
			delete(c.damaged, n)
		}
	}, true
}

// repairing returns the vaults that lost a disk, and forgets all damage. Only a calm may call it.
func (c *locks) repairing() nodes {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer clear(c.damaged)
	return slices.DeleteFunc(slices.Collect(maps.Keys(c.damaged)), func(n *rig.Node) bool { return n.Role != "vault" })
}
