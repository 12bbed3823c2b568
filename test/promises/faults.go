//go:build linux

package promises

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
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
	{"restart", 4, func(f *fault) { f.kill(f.pick(), syscall.SIGTERM, nil) }},
	{"pause", 8, func(f *fault) { f.pause(f.pick()) }},
	{"power-loss", 6, func(f *fault) { f.kill(f.pick("replica", "vault", "office"), syscall.SIGKILL, (*rig.Node).LosePower) }},
	{"kill-role", 2, func(f *fault) { f.kill(f.take(f.rig.Role(f.role()), 99), syscall.SIGKILL, nil) }},
	{"kill-all", 1, func(f *fault) { f.kill(f.take(f.rig.Nodes, 99), syscall.SIGKILL, nil) }},
	{"blackout", 2, func(f *fault) { f.kill(f.take(f.rig.Nodes, 99), syscall.SIGKILL, (*rig.Node).LosePower) }},
	{"isolate", 5, func(f *fault) { f.cut(nodes{f.any()}, f.rig.Nodes, true) }},
	{"mute", 3, func(f *fault) { f.cut(nodes{f.any()}, f.rig.Nodes, false) }},
	{"deafen", 3, func(f *fault) { f.cut(f.rig.Nodes, nodes{f.any()}, false) }},
	{"split", 3, func(f *fault) { f.split(f.rig.Nodes) }},
	{"split-replicas", 4, func(f *fault) { f.split(f.rig.Role("replica", "tap")) }},
	{"delay", 6, (*fault).delay},
	{"clock", 6, (*fault).clock},
	{"old-disk", 5, func(f *fault) { f.damage(f.pick("replica", "vault", "office"), (*rig.Node).Restore) }},
	{"empty-disk", 5, func(f *fault) { f.damage(f.pick(), (*rig.Node).Wipe) }},
	{"corrupt-disk", 5, (*fault).corrupt},
	{"full-disk", 4, (*fault).fill},
	{"majority-away", 2, func(f *fault) { f.pause(f.take(f.rig.Role("replica"), f.Replicas/2+1)) }},
	{"restart-while-short", 2, (*fault).restartWhileShort},
	{"zombie-tap", 3, (*fault).zombie},
	{"aim", 16, func(f *fault) { f.aim(moments[f.rng.IntN(len(moments))]) }},
}

// moments are the product's pause points, but for "fence", which only a zombie tap brings about.
var moments = []string{"release", "seal", "cosign", "accept", "draw", "reveal", "admit", "vote", "drop", "freeze", "archive", "prune"}

// Kinds lists the kinds of fault.
func Kinds() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

// storm injects faults for a while, and returns once all are undone. In one round of five they come one at a time.
func (r *run) storm(ctx context.Context, round int, rng *rand.Rand) {
	gap := []time.Duration{1200, 600, 2000, 900, 0}[(round-1)%5] * time.Millisecond
	var deck []kind
	for _, k := range kinds {
		if r.Faults == nil || slices.Contains(r.Faults, k.name) {
			deck = append(deck, slices.Repeat([]kind{k}, k.weight)...)
		}
	}
	r.note("round %d", round)
	r.absences.forget()
	r.backUp(rng)
	var faults sync.WaitGroup
	for began := time.Now(); time.Since(began) < r.Storm && ctx.Err() == nil; r.restartCrashed() {
		k := deck[rng.IntN(len(deck))]
		f := &fault{run: r, ctx: ctx, name: k.name, rng: rand.New(rand.NewPCG(rng.Uint64(), 0))}
		// Half are over in a second, and the rest outlast a silence, an election or an epoch.
		f.hold = f.between(0, time.Second)
		if f.rng.IntN(2) == 0 {
			f.hold = f.between(time.Second, 7*time.Second)
		}
		faults.Go(func() {
			k.inject(f)
			r.claims.release(f.claimed...)
		})
		if gap == 0 || r.Faults != nil {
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

// claims keeps two faults off one process, and keeps lost disks within what is promised:
// a minority of replicas until they are ready again, and one vault until it is repaired.
type claims struct {
	mu            sync.Mutex
	held, damaged map[*rig.Node]int
	damages       int
}

func (c *claims) claim(n *rig.Node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		c.held, c.damaged = map[*rig.Node]int{}, map[*rig.Node]int{}
	}
	free := c.held[n] == 0
	c.held[n] = 1
	return free
}

func (c *claims) release(these ...*rig.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range these {
		delete(c.held, n)
	}
}

// damage reports whether n may lose its disk, given how many of its role may.
// Calling mended says that it is whole again, unless it has been damaged since.
func (c *claims) damage(n *rig.Node, limit int) (mended func(), ok bool) {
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
func (c *claims) repairing() nodes {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer clear(c.damaged)
	return slices.DeleteFunc(slices.Collect(maps.Keys(c.damaged)), func(n *rig.Node) bool { return n.Role != "vault" })
}

type fault struct {
	*run
	ctx     context.Context
	name    string
	rng     *rand.Rand
	hold    time.Duration
	claimed nodes
}

func (f *fault) between(least, most time.Duration) time.Duration {
	return least + time.Duration(f.rng.Int64N(int64(most-least)))
}

// role draws one of the given roles, or of all. Replicas get the most.
func (f *fault) role(among ...string) string {
	deck := []string{"replica", "replica", "replica", "replica", "vault", "vault", "tap", "tap", "gateway", "office", "checker", "replayer"}
	deck = slices.DeleteFunc(deck, func(role string) bool { return among != nil && !slices.Contains(among, role) })
	return deck[f.rng.IntN(len(deck))]
}

func (f *fault) shuffled(these nodes) nodes {
	these = slices.Clone(these)
	f.rng.Shuffle(len(these), func(i, j int) { these[i], these[j] = these[j], these[i] })
	return these
}

func (f *fault) any() *rig.Node { return f.shuffled(f.rig.Role(f.role()))[0] }

// pick claims one node, if it can.
func (f *fault) pick(roles ...string) nodes { return f.take(f.rig.Role(f.role(roles...)), 1) }

// take claims up to so many of the given nodes.
func (f *fault) take(from nodes, most int) (taken nodes) {
	for _, n := range f.shuffled(from) {
		if len(taken) < most && f.claims.claim(n) {
			taken = append(taken, n)
		}
	}
	f.claimed = append(f.claimed, taken...)
	return taken
}

// strike counts the fault, once it has found a target, and returns what notes its end.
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

// absent records that the replicas among these say nothing until end is called.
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
	each(these, func(n *rig.Node) { n.End(with) })
	back := f.absent(these, "", true)
	if meanwhile != nil {
		each(these, meanwhile)
	}
	sleep(f.ctx, f.hold)
	back()
	each(these, (*rig.Node).Start)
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

func (f *fault) cut(from, to nodes, bothWays bool) {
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

// drop cuts one direction. A packet that is already past the router can only acknowledge what came before.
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
	these = f.shuffled(these)
	at := 1 + f.rng.IntN(len(these)/2)
	if f.rng.IntN(4) == 0 {
		f.hold += 12 * time.Second // long enough for a seal to be overdue
	}
	f.cut(these[:at], these[at:], f.rng.IntN(3) > 0)
}

func (f *fault) delay() {
	n, by := f.any(), f.between(5*time.Millisecond, 700*time.Millisecond)
	defer f.strike(fmt.Sprint(n, " by ", by.Round(time.Millisecond)), n)()
	defer f.rig.Delay(n, by)()
	sleep(f.ctx, f.hold)
}

// clock makes a wall clock jump. Half the time it stays wrong.
func (f *fault) clock() {
	n, by := f.any(), f.between(time.Second, []time.Duration{time.Minute, 3 * time.Hour, 30 * 365 * 24 * time.Hour}[f.rng.IntN(3)])
	by *= time.Duration(2*f.rng.IntN(2) - 1)
	defer f.strike(fmt.Sprint(n, " by ", by.Round(time.Second)), n)()
	n.SetClock(by)
	if sleep(f.ctx, f.hold); f.rng.IntN(2) == 0 {
		n.SetClock(0)
	}
}

// mayDamage reports whether the promises cover this node losing its disk now.
// Call started once it has been started on that disk.
func (f *fault) mayDamage(n *rig.Node) (started func(), ok bool) {
	limit := map[string]int{"replica": f.Replicas / 2, "vault": 1}[n.Role]
	if limit == 0 {
		return func() {}, true
	}
	mended, ok := f.claims.damage(n, limit)
	return func() {
		go func() {
			for n.Role == "replica" && sleep(f.ctx, 100*time.Millisecond) {
				if _, err := n.Get("/readyz"); err == nil {
					mended()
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
		defer n.Fill()()
		if f.rng.IntN(3) == 0 {
			n.End(syscall.SIGKILL)
			f.absent(nodes{n}, "", true)()
			n.Start()
		}
		sleep(f.ctx, f.hold)
	}
}

// restartWhileShort restarts a replica while too few others are there for it to catch up.
func (f *fault) restartWhileShort() {
	these := f.take(f.rig.Role("replica"), f.Replicas/2+1)
	if len(these) < 2 {
		return
	}
	defer f.suspend(these[1:])()
	f.note("%v paused", these[1:])
	f.hold = 0
	started, ok := func() {}, false
	var how func(*rig.Node)
	if f.rng.IntN(3) > 0 {
		if started, ok = f.mayDamage(these[0]); ok {
			how = []func(*rig.Node){(*rig.Node).Wipe, (*rig.Node).Restore}[f.rng.IntN(2)]
		}
	}
	if f.kill(these[:1], syscall.SIGKILL, how); how != nil {
		started()
	}
	sleep(f.ctx, f.between(3*time.Second, 6*time.Second))
}

// catch returns the node that next comes to a moment, paused there and claimed.
func (f *fault) catch(moment string, within time.Duration) nodes {
	if _, busy := aimed.LoadOrStore(moment, true); busy {
		return nil
	}
	defer aimed.Delete(moment)
	ctx, cancel := context.WithTimeout(f.ctx, within)
	defer cancel()
	n := f.rig.Aim(ctx, moment)
	if n == nil {
		return nil
	}
	caught := f.take(nodes{n}, 1)
	if caught == nil { // another fault has it, and may have paused it too
		for !f.claims.claim(n) {
			time.Sleep(10 * time.Millisecond)
		}
		n.Signal(syscall.SIGCONT)
		f.claims.release(n)
	}
	return caught
}

var aimed sync.Map // the moments that some fault is waiting for

func (f *fault) aim(moment string) {
	if caught := f.catch(moment, 4*time.Second); caught != nil {
		f.name = "at " + moment
		f.hit(caught)
	}
}

// hit does one of the faults that matter to a node that is paused in the middle of a step.
func (f *fault) hit(caught nodes) {
	defer caught[0].Signal(syscall.SIGCONT)
	switch how := f.rng.IntN(5); how {
	case 0:
		f.kill(caught, syscall.SIGKILL, (*rig.Node).LosePower)
	case 1:
		f.damage(caught, (*rig.Node).Wipe)
	case 2:
		defer f.drop(caught, f.rig.Nodes)()
		defer f.strike(fmt.Sprint(caught, " goes on, mute"), caught...)()
		caught[0].Signal(syscall.SIGCONT)
		sleep(f.ctx, f.hold)
	default:
		f.pause(caught)
	}
}

// zombie cuts a tap off until its lane is being closed, and lets it back in at just that moment.
func (f *fault) zombie() {
	tap := f.take(f.rig.Role("tap"), 1)
	if tap == nil {
		return
	}
	resume := f.suspend(tap)
	defer resume()
	f.hold = silence + 6*time.Second
	defer f.strike(tap, tap...)()
	if sealer := f.catch("fence", f.hold); sealer != nil {
		resume()
		f.name, f.hold = "at fence", f.between(300*time.Millisecond, 1500*time.Millisecond)
		f.hit(sealer)
	}
}
