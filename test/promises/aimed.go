//go:build linux

package promises

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// restartWhileShort restarts a replica, perhaps on an old or empty disk, while too few others are there for it to catch up.
func (f *fault) restartWhileShort(damaged bool) {
	these := f.take(f.rig.Role("replica"), f.Replicas/2+1)
	if len(these) < 2 {
		return
	}
	defer f.suspend(these[1:])()
	f.note("%v paused", these[1:])
	f.hold = 0
	started, ok := func() {}, false
	var how func(*rig.Node)
	if damaged {
		started, ok = f.mayDamage(these[0])
		if ok {
			how = []func(*rig.Node){(*rig.Node).Wipe, (*rig.Node).Restore}[f.rng.IntN(2)]
		}
	}
	f.kill(these[:1], syscall.SIGKILL, how)
	if how != nil {
		started()
	}
	sleep(f.ctx, f.between(3*time.Second, 6*time.Second))
}

// longAbsence keeps a node away until what it missed has been frozen and pruned, or has piled up.
func (f *fault) longAbsence() {
	f.hold = receiptWindow + f.between(0, 15*time.Second)
	if away := f.pick("replica", "office", "checker", "tap"); f.rng.IntN(3) == 0 {
		f.kill(away, syscall.SIGKILL, nil)
	} else {
		f.pause(away)
	}
}

const (
	// nearlyFull is free space in which a replica takes no new records, but goes on with the audit of older ones.
	nearlyFull = 100 << 20
	// ledgerOnly is free space in which a replica keeps the ledger going, but takes no records at all, even for a cut.
	ledgerOnly = 12 << 20
)

// lastCopy leaves a dead tap's last records on one slow replica. A minority never had room for them,
// and the rest lose their disks and come back out of its reach. Together those are a majority.
func (f *fault) lastCopy() {
	replicas, tap := f.take(f.rig.Role("replica"), f.Replicas), f.take(f.rig.Role("tap")[:1], 1)
	if len(replicas) < f.Replicas || tap == nil {
		return
	}
	last, full, wiped := replicas[:1], replicas[1:1+f.Replicas/2], replicas[1+f.Replicas/2:]
	for _, n := range wiped {
		started, ok := f.mayDamage(n)
		if !ok {
			return
		}
		defer started()
	}
	f.hold = silence + 6*time.Second
	defer f.strike(fmt.Sprint("on ", last, ", with ", full, " full and ", wiped, " wiped"), append(tap, replicas...)...)()
	for _, n := range full {
		defer n.Fill(ledgerOnly)()
	}
	sleep(f.ctx, 2*time.Second)
	each(append(tap, wiped...), func(n *rig.Node) { n.End(syscall.SIGKILL) })
	back := f.absent(wiped, "", true)
	each(wiped, (*rig.Node).Wipe)
	defer f.drop(last, wiped)()
	defer f.rig.Delay(last[0], 30*time.Millisecond)()
	back()
	each(wiped, (*rig.Node).Start)
	sleep(f.ctx, f.hold)
	tap[0].Start()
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

// untilFenced pauses one of some taps until a replica comes to fence its lane. It gives then that replica, paused there.
func (f *fault) untilFenced(taps nodes, then func(sealer nodes, resume func())) {
	tap := f.take(taps, 1)
	if tap == nil {
		return
	}
	resume := f.suspend(tap)
	defer resume()
	f.hold = silence + 6*time.Second
	defer f.strike(tap, tap...)()
	if sealer := f.catch("fence", f.hold); sealer != nil {
		then(sealer, resume)
	}
}

// zombie cuts a tap off until its lane is being fenced, and lets it back in at just that moment.
func (f *fault) zombie() {
	f.untilFenced(f.rig.Role("tap"), func(sealer nodes, resume func()) {
		resume()
		f.name, f.hold = "at fence", f.between(300*time.Millisecond, 1500*time.Millisecond)
		f.hit(sealer)
	})
}
