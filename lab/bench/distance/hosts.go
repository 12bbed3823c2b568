package distance

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/lab/cluster"
)

const (
	stalledShare = 0.017                // of its time, each host stands still
	meanStall    = 6 * time.Millisecond // and for so long at a go
	longestStall = 5 * meanStall
)

// A Fault is what goes wrong during a trial, besides the stalls. The empty one is none.
type Fault string

const (
	FrozenRack  Fault = "rack"     // The vaults of one rack of three stand still.
	SickGateway Fault = "gateway"  // The link's gateway stands still for sickFor, runs for wellFor, and so on.
	SlowDisk    Fault = "tap-disk" // Each of the tap's syncs takes slowSync.
)

// Faults lists them.
var Faults = []Fault{FrozenRack, SickGateway, SlowDisk}

const (
	sickFor, wellFor = 90 * time.Millisecond, 10 * time.Millisecond
	slowSync         = 200 * time.Millisecond
)

// A host is the pids of the nodes that stand for one machine.
type host []int

// hosts returns the machines that the link's requests can pass through. The link's own comes first.
func hosts(nodes []cluster.Node) []host {
	all := []host{nil}
	for _, n := range nodes {
		if n.Name == tap || n.Name == gateway {
			all[0] = append(all[0], n.PID)
		} else if n.Role == "gateway" || n.Role == "vault" || n.Role == "replica" {
			all = append(all, host{n.PID})
		}
	}
	return all
}

// victims returns the nodes that a fault freezes.
func (f Fault) victims(nodes []cluster.Node) (pids host) {
	vault := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Role == "vault" })
	for _, n := range nodes {
		if f == SickGateway && n.Name == gateway || f == FrozenRack && n.Role == "vault" && n.Rack == nodes[vault].Rack {
			pids = append(pids, n.PID)
		}
	}
	return pids
}

// A freezer stops processes and lets them go on. A process runs only while nobody holds it, so that the end of a stall
// does not end a fault. The zero value holds none.
type freezer struct {
	mu    sync.Mutex
	holds map[int]int // by pid
}

// hold stops the processes while it calls wait.
func (f *freezer) hold(pids host, wait func()) {
	f.count(pids, 1)
	defer f.count(pids, -1)
	wait()
}

func (f *freezer) count(pids host, change int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.holds == nil {
		f.holds = map[int]int{}
	}
	for _, pid := range pids {
		f.holds[pid] += change
		signal := syscall.SIGSTOP
		if f.holds[pid] == 0 {
			signal = syscall.SIGCONT
		}
		_ = syscall.Kill(pid, signal) // The benchmark reports a node that has ended.
	}
}

// nextStall returns the time from the start of one stall to the start of the next, and that one's length.
func nextStall(random *rand.Rand) (after, length time.Duration) {
	after = time.Duration(random.ExpFloat64() * float64(meanStall) / stalledShare)
	return after, min(time.Duration(random.ExpFloat64()*float64(meanStall)), longestStall)
}

// stall stops a host at random times after the start, until ctx ends.
func (f *freezer) stall(ctx context.Context, h host, due time.Time, random *rand.Rand) error {
	clock, err := newAlarm()
	if err != nil {
		return err
	}
	defer clock.close()
	for {
		after, length := nextStall(random)
		due = due.Add(after)
		sleep.For(ctx, time.Until(due))
		if ctx.Err() != nil {
			return nil
		}
		f.hold(h, func() { clock.wait(time.Now().Add(length)) })
	}
}

// strike keeps up the link's fault for the trial's period, or until ctx ends.
func (l *Link) strike(ctx context.Context, f *freezer, nodes []cluster.Node, t Trial) {
	sleep.For(ctx, time.Until(t.FaultFrom))
	ctx, cancel := context.WithDeadline(ctx, t.FaultTill)
	defer cancel()
	switch victims := l.Fault.victims(nodes); l.Fault {
	case FrozenRack:
		f.hold(victims, func() { <-ctx.Done() })
	case SickGateway:
		for ctx.Err() == nil {
			f.hold(victims, func() { sleep.For(ctx, sickFor) })
			sleep.For(ctx, wellFor)
		}
	case SlowDisk:
		l.disk.slow.Store(true)
		<-ctx.Done()
		l.disk.slow.Store(false)
	}
}
