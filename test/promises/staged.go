//go:build linux

package promises

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// Each fault in this file produces a state that random faults seldom reach, and holds it until the soak has observed it.

// until waits for done to return true, and reports whether it did. It gives up after
// 30 seconds, because another fault may prevent it while waiting for this one.
func (f *fault) until(done func() bool) bool {
	for began := time.Now(); time.Since(began) < 30*time.Second && sleep(f.ctx, 50*time.Millisecond); {
		if done() {
			return true
		}
	}
	f.count("faults that gave up: "+f.name, 1)
	return false
}

// loneChecker pauses two checkers until a challenge is reported with only the third's vote.
// Half the time they then stay away for the grace period, after which an epoch with its verdicts is frozen.
func (f *fault) loneChecker() {
	away := f.take(f.rig.Role("checker"), 2)
	if len(away) < 2 {
		return
	}
	if f.rng.IntN(2) == 0 {
		f.hold += grace
	}
	defer f.strike(fmt.Sprint(away, " until a vote stands alone, and"), away...)()
	defer f.suspend(away)()
	before := f.total(loneVotes)
	if f.until(func() bool {
		for n := f.history.audited() + 1; n <= f.history.published(time.Now()); n++ {
			f.askChallengesOf(f.ctx, n)
		}
		return f.total(loneVotes) > before
	}) {
		sleep(f.ctx, f.hold)
	}
}

// lateDraw pauses the office while five epochs are published. The vaults must keep them all.
func (f *fault) lateDraw() {
	office := f.take(f.rig.Role("office"), 1)
	if office == nil {
		return
	}
	defer f.strike(fmt.Sprint(office, " for five epochs, and"), office...)()
	defer f.suspend(office)()
	from := f.history.published(time.Now())
	if f.until(func() bool { return f.history.published(time.Now()) >= from+5 }) {
		sleep(f.ctx, f.hold)
	}
}

// lostOffices takes each office in turn, with its disk. The audit must go on while it is away.
func (f *fault) lostOffices() {
	for _, office := range f.rig.Role("office") {
		start := f.stop(nodes{office}, syscall.SIGKILL)
		office.Wipe()
		f.awaitAudit(f.ctx)
		start()
	}
}

// clockLeap puts every wall clock ahead at once, as a bad time server would, and further
// each time. Whichever node is trusted with the time, every window and deadline has passed for it.
func (f *fault) clockLeap() {
	by := time.Duration(1+f.total("faults: "+f.name)) * 24 * time.Hour
	defer f.strike(fmt.Sprint("by ", by), f.rig.Nodes...)()
	f.count(clockChanges, 1)
	each(f.rig.Nodes, func(n *rig.Node) { n.SetClock(by) })
	sleep(f.ctx, f.hold)
}

// refusal pauses a majority of replicas until a request is refused, and for a second or more after.
func (f *fault) refusal() {
	away := f.take(f.rig.Role("replica"), f.Replicas/2+1)
	if len(away) <= f.Replicas/2 {
		return
	}
	f.hold += time.Second
	defer f.strike(fmt.Sprint(away, " until a request is refused, and"), away...)()
	defer f.suspend(away)()
	before := f.total("exchanges refused")
	if f.until(func() bool { return f.total("exchanges refused") > before }) {
		sleep(f.ctx, f.hold)
	}
}

// lastWord pauses the busiest tap until its lane is being closed. A replica surveys the lane twice: once to record
// the gap, and once for the seal. It is held after the second survey, until the resumed tap has answered a request.
func (f *fault) lastWord() {
	f.untilFenced(f.rig.Role("tap")[:1], func(first nodes, resume func()) {
		first[0].Signal(syscall.SIGCONT)
		f.locked = slices.DeleteFunc(f.locked, func(n *rig.Node) bool { return n == first[0] })
		f.locks.unlock(first...)
		if sealer := f.catch("fence", f.hold); sealer != nil {
			f.note("%v held at the seal's fence", sealer)
			defer f.suspend(sealer)()
			before := f.served[0].get()
			resume()
			f.until(func() bool { return f.served[0].get().After(before) })
		}
	})
}

// rivalSeals holds a replica that has cut an epoch until another has made its own cut. It lets both go at once, on a
// slow network, so that the ballots must choose. Half the time it then strikes a replica that has just got a tally.
func (f *fault) rivalSeals() {
	first := f.catch("seal", 5*time.Second)
	if first == nil {
		return
	}
	resume := f.suspend(first)
	defer resume()
	second := f.catch("seal", 5*time.Second)
	if second == nil {
		return
	}
	rivals := append(first, second...)
	defer f.strike(rivals, rivals...)()
	for _, n := range f.rig.Role("replica") {
		defer f.rig.Delay(n, f.between(10*time.Millisecond, 40*time.Millisecond))()
	}
	// Each would support the other's proposal if it heard of that in time, so they are kept apart, and brought level.
	defer f.drop(first, second)()
	defer f.drop(second, first)()
	resume()
	f.holdAtTally(first[0])
	second[0].Signal(syscall.SIGCONT)
	f.holdAtTally(second[0])
	each(rivals, func(n *rig.Node) { n.Signal(syscall.SIGCONT) })
	f.locks.unlock(f.locked...)
	f.locked = nil
	if f.rng.IntN(2) == 0 {
		f.aim("tally")
	}
	sleep(f.ctx, 2*time.Second)
}

// holdAtTally pauses a replica once a majority has voted for its proposal, unless that takes long.
func (f *fault) holdAtTally(replica *rig.Node) {
	if _, busy := aimed.LoadOrStore("tally", true); busy {
		return
	}
	defer aimed.Delete("tally")
	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	for n := f.rig.Aim(ctx, "tally"); n != nil && n != replica; n = f.rig.Aim(ctx, "tally") {
		n.Signal(syscall.SIGCONT)
	}
}
