//go:build linux

package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// A fault is one injected failure. It has its own source of randomness,
// so that its choices do not depend on how it interleaves with other faults.
type fault struct {
	*run
	ctx    context.Context
	name   string
	rng    *rand.Rand
	hold   time.Duration
	locked nodes
	gentle bool // it only slows its targets
	alone  bool // no other fault is in force meanwhile
}

// spares reports whether the fault must leave a role alone.
func (f *fault) spares(role string) bool { return f.SpareVaults && role == "vault" && !f.gentle }

func (f *fault) between(least, most time.Duration) time.Duration {
	return least + time.Duration(f.rng.Int64N(int64(most-least)))
}

// role picks one of the given roles at random, or any role if none is given. Replicas are the most likely.
func (f *fault) role(among ...string) string {
	deck := []string{"replica", "replica", "replica", "replica", "vault", "vault", "tap", "tap", "gateway", "office", "checker", "replayer"}
	deck = slices.DeleteFunc(deck, func(role string) bool { return among != nil && !slices.Contains(among, role) || f.spares(role) })
	return deck[f.rng.IntN(len(deck))]
}

func (f *fault) shuffled(these nodes) nodes {
	these = slices.Clone(these)
	f.rng.Shuffle(len(these), func(i, j int) { these[i], these[j] = these[j], these[i] })
	return these
}

func (f *fault) any() *rig.Node { return f.shuffled(f.rig.Role(f.role()))[0] }

// pick locks one node of one of the roles. It returns nothing if other faults hold them all.
func (f *fault) pick(roles ...string) nodes { return f.take(f.rig.Role(f.role(roles...)), 1) }

// take locks at most the given number of nodes, chosen at random among those that no other fault holds.
func (f *fault) take(from nodes, most int) (taken nodes) {
	for _, n := range f.shuffled(from) {
		if len(taken) < most && !f.spares(n.Role) && f.locks.tryLock(n) {
			taken = append(taken, n)
		}
	}
	f.locked = append(f.locked, taken...)
	return taken
}

// strike counts the fault and writes it to the timeline. Call over when it has been undone.
func (f *fault) strike(what any, targets ...*rig.Node) (over func()) {
	id := f.count("faults", 1)
	f.count("faults: "+f.name, 1)
	roles := map[string]bool{}
	for _, n := range targets {
		roles[n.Role] = true
	}
	for role := range roles {
		f.count("faults that hit the role "+role, 1)
	}
	f.note("fault %d: %s %v for %v", id, f.name, what, f.hold.Round(time.Millisecond))
	return func() { f.note("fault %d is over", id) }
}

// absent records that the replicas among these nodes cannot take part until end is called.
func (f *fault) absent(these nodes, tap string, dead bool) (end func()) {
	var ends []func()
	for _, n := range these {
		if n.Role == "replica" {
			ends = append(ends, f.absences.begin(n.Name, tap, dead))
		}
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// wipe empties the disk of a node that has been ended.
func (f *fault) wipe(n *rig.Node) {
	n.Wipe()
	f.absences.wiped(n.Name)
}

func each(these nodes, do func(*rig.Node)) {
	var all sync.WaitGroup
	for _, n := range these {
		all.Go(func() { do(n) })
	}
	all.Wait()
}

// kill ends nodes, does something to their disks, and starts them again.
func (f *fault) kill(these nodes, with syscall.Signal, meanwhile func(*rig.Node)) {
	if len(these) == 0 {
		return
	}
	defer f.strike(these, these...)()
	back := f.end(these, with)
	if meanwhile != nil {
		each(these, meanwhile)
	}
	sleep(f.ctx, f.hold)
	back()
	each(these, (*rig.Node).Start)
}

// end ends nodes. Call back just before they are started again. A replica must then catch up,
// unless it stopped cleanly before witnesses. Whoever changes such a replica's disk must record that.
func (f *fault) end(these nodes, with syscall.Signal) (back func()) {
	began := time.Now()
	each(these, func(n *rig.Node) { n.End(with) })
	ended := time.Now()
	present := f.absent(these, "", with != syscall.SIGTERM)
	return func() {
		present()
		for _, n := range these {
			if with == syscall.SIGTERM && !(n.Exit().Success() && f.absences.mayResume(n.Name, began, ended)) {
				f.absent(nodes{n}, "", true)()
			}
		}
	}
}

// restart stops a node cleanly and starts it again. Half the time its
// disk is backed up meanwhile, so that some old disks are of a clean stop.
func (f *fault) restart() {
	var meanwhile func(*rig.Node)
	these := f.pick()
	if len(these) > 0 && these[0].HasDisk() && f.rng.IntN(2) == 0 {
		meanwhile = (*rig.Node).BackUp
	}
	f.kill(these, syscall.SIGTERM, meanwhile)
}

// rack cuts the power or the network of a third of the vaults and gateways: of one rack, if the accord has three.
func (f *fault) rack() {
	var these nodes
	rack := f.rng.IntN(3)
	for _, role := range []string{"vault", "gateway"} {
		for i, n := range f.rig.Role(role) {
			if i%3 == rack && !f.spares(role) {
				these = append(these, n)
			}
		}
	}
	if f.rng.IntN(2) == 0 {
		f.kill(f.take(these, len(these)), syscall.SIGKILL, (*rig.Node).LosePower)
		return
	}
	inside := func(n *rig.Node) bool { return slices.Contains(these, n) }
	f.partition(these, slices.DeleteFunc(slices.Clone(f.rig.Nodes), inside), true)
}

func (f *fault) pause(these nodes) {
	if len(these) > 0 {
		defer f.strike(these, these...)()
		defer f.suspend(these)()
		sleep(f.ctx, f.hold)
	}
}

func (f *fault) suspend(these nodes) (resume func()) {
	each(these, (*rig.Node).Pause)
	back := f.absent(these, "", false)
	return sync.OnceFunc(func() {
		back()
		each(these, func(n *rig.Node) { n.Signal(syscall.SIGCONT) })
	})
}

func (f *fault) partition(from, to nodes, bothWays bool) {
	show := func(these nodes) any {
		if len(these) == len(f.rig.Nodes) {
			return "all"
		}
		return these
	}
	fewer := slices.MinFunc([]nodes{from, to}, func(a, b nodes) int { return len(a) - len(b) })
	defer f.strike(fmt.Sprint(show(from), map[bool]string{false: " -/-> ", true: " <-/-> "}[bothWays], show(to)), fewer...)()
	defer f.drop(from, to)()
	if bothWays {
		defer f.drop(to, from)()
	}
	sleep(f.ctx, f.hold)
}

// drop discards all packets in one direction. The replicas count as absent at once,
// because a packet that has already passed the router can only acknowledge earlier records.
func (f *fault) drop(from, to nodes) (heal func()) {
	undo := []func(){f.rig.Cut(from, to)}
	for _, n := range to {
		if n.Role == "tap" {
			undo = append(undo, f.absent(from, n.Name, false))
		}
	}
	return func() {
		for _, do := range slices.Backward(undo) {
			do()
		}
	}
}

func (f *fault) split(these nodes) {
	these = slices.DeleteFunc(f.shuffled(these), func(n *rig.Node) bool { return f.spares(n.Role) })
	at := 1 + f.rng.IntN(len(these)/2)
	if f.rng.IntN(4) == 0 {
		f.hold += 12 * time.Second // long enough for a seal to be overdue
	}
	f.partition(these[:at], these[at:], f.rng.IntN(3) > 0)
}

func (f *fault) delay() {
	n, by := f.any(), f.between(5*time.Millisecond, 700*time.Millisecond)
	defer f.strike(fmt.Sprint(n, " by ", by.Round(time.Millisecond)), n)()
	defer f.rig.Delay(n, by)()
	sleep(f.ctx, f.hold)
}

// clockChanges counts the faults that have changed a wall clock.
const clockChanges = "faults that changed a clock"

// clock makes a wall clock jump. Half the time it stays wrong.
func (f *fault) clock() {
	n, by := f.any(), f.between(time.Second, []time.Duration{time.Minute, 3 * time.Hour, 30 * 365 * 24 * time.Hour}[f.rng.IntN(3)])
	by *= time.Duration(2*f.rng.IntN(2) - 1)
	defer f.strike(fmt.Sprint(n, " by ", by.Round(time.Second)), n)()
	f.count(clockChanges, 1)
	n.SetClock(by)
	sleep(f.ctx, f.hold)
	if f.rng.IntN(2) == 0 {
		n.SetClock(0)
	}
}

// mayDamage reports whether the promises cover this node losing its disk now.
// Call started once it has been started on that disk.
func (f *fault) mayDamage(n *rig.Node) (started func(), ok bool) {
	if f.Liar != "" && n.Role == "replica" && n.Name != lyingReplica {
		return nil, false // with the liar, that would be two faults
	}
	limit := map[string]int{"replica": f.Replicas / 2, "vault": 1}[n.Role]
	if limit == 0 {
		return func() {}, true
	}
	repaired, ok := f.locks.damage(n, limit)
	return func() {
		go func() {
			for n.Role == "replica" && sleep(f.ctx, 100*time.Millisecond) {
				if _, err := n.Get("/readyz"); err == nil {
					repaired()
					return
				}
			}
		}()
	}, ok
}

func (f *fault) damage(these nodes, how func(*rig.Node)) {
	for _, n := range these {
		if started, ok := f.mayDamage(n); ok {
			f.kill(these, syscall.SIGKILL, how)
			started()
		}
	}
}

// corrupt damages files under a running node, which is restarted later if it has not noticed.
func (f *fault) corrupt() {
	for _, n := range f.pick("replica", "vault") {
		if started, ok := f.mayDamage(n); ok {
			for range 1 + f.rng.IntN(3) {
				f.note("%s: %s", n, n.Corrupt(f.rng))
			}
			sleep(f.ctx, f.hold)
			f.hold = 0
			f.kill(nodes{n}, syscall.SIGKILL, nil)
			started()
		}
	}
}

// fill fills a disk, and sometimes makes the node start on it.
func (f *fault) fill() {
	for _, n := range f.pick("replica", "vault", "office") {
		defer f.strike(n, n)()
		defer n.Fill([]int64{0, 0, 1 << 18, nearlyFull}[f.rng.IntN(4)])()
		if f.rng.IntN(3) == 0 {
			n.End(syscall.SIGKILL)
			f.absent(nodes{n}, "", true)()
			n.Start()
		}
		sleep(f.ctx, f.hold)
	}
}
