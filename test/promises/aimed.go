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
			how = []func(*rig.Node){f.wipe, (*rig.Node).Restore}[f.rng.IntN(2)]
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

// lastCopy leaves the last records of a dead tap on one slow replica. A minority of replicas had no room for them.
// The rest lose their disks, and restart unable to reach the slow one. The full and the wiped replicas together are a majority,
// so they could close the lane without those records if they did not wait to catch up.
func (f *fault) lastCopy() {
	replicas, tap := f.take(f.rig.Role("replica"), f.Replicas), f.take(f.rig.Role("tap")[:1], 1)
	if len(replicas) < f.Replicas || tap == nil {
		return
	}
	last, full, wiped := replicas[:1], replicas[1:(f.Replicas+1)/2], replicas[(f.Replicas+1)/2:]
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
	each(wiped, f.wipe)
	defer f.drop(last, wiped)()
	defer f.rig.Delay(last[0], 30*time.Millisecond)()
	back()
	each(wiped, (*rig.Node).Start)
	sleep(f.ctx, f.hold)
	tap[0].Start()
}

// catch waits for some node to pause at a failpoint, and returns it locked. It returns nil if none does in time.
func (f *fault) catch(failpoint string, within time.Duration) nodes {
	if _, busy := aimed.LoadOrStore(failpoint, true); busy {
		return nil
	}
	defer aimed.Delete(failpoint)
	ctx, cancel := context.WithTimeout(f.ctx, within)
	defer cancel()
	n := f.rig.Aim(ctx, failpoint)
	if n == nil {
		return nil
	}
	caught := f.take(nodes{n}, 1)
	if caught == nil { // another fault has it, and may have paused it too
		for !f.locks.tryLock(n) {
			time.Sleep(10 * time.Millisecond)
		}
		n.Signal(syscall.SIGCONT)
		f.locks.unlock(n)
	}
	return caught
}

var aimed sync.Map // the failpoints that some fault is waiting for

func (f *fault) aim(failpoint string) {
	if caught := f.catch(failpoint, 4*time.Second); caught != nil {
		f.name = "at " + failpoint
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
		f.damage(caught, f.wipe)
	case 2:
		defer f.drop(caught, f.rig.Nodes)()
		defer f.strike(fmt.Sprint(caught, " goes on, mute"), caught...)()
		caught[0].Signal(syscall.SIGCONT)
		sleep(f.ctx, f.hold)
	default:
		f.pause(caught)
	}
}

// untilFenced pauses one of the taps until a replica is about to fence its lane. It then calls then with
// that replica, which is paused at the failpoint, and with a function that resumes the tap.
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
