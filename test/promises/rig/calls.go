//go:build linux

package rig

import (
	"sync/atomic"
	"syscall"
	"time"
)

// Few kernels can make a disk fail on demand. So the binary is built with a syscall package that fails
// or delays calls on the node's disk, as its switches say. The product's code is not touched.
const (
	makesCall  = "\tr1, r2, err = RawSyscall6(trap, a1, a2, a3, "
	mayFail    = "\tr1, r2, err = faultySyscall(trap, a1, a2, a3, "
	failsCalls = `package syscall

import "unsafe"

// The fields are those of the rig's type of this name.
type switches struct{ clock, device, calls, percent, errno, delay int64 }

var (
	switched *switches
	dice     uint64
)

func init() {
	path, _ := Getenv("TAPSEAL_SWITCHES")
	fd, _ := Open(path, O_RDONLY|O_CLOEXEC, 0)
	if shared, err := Mmap(fd, 0, int(unsafe.Sizeof(*switched)), PROT_READ, MAP_SHARED); err == nil {
		switched, dice = (*switches)(unsafe.Pointer(&shared[0])), uint64(Getpid())
	}
	Close(fd)
}

func ClockOffset() int64 {
	if switched == nil {
		return 0
	}
	return switched.clock
}

//go:nosplit
func roll(sides int64) int64 {
	dice = dice*6364136223846793005 + 1442695040888963407
	return int64(dice>>1) / 1024 % sides
}

//go:nosplit
func onDisk(fd uintptr) bool {
	var stat Stat_t
	_, _, err := RawSyscall6(SYS_FSTAT, fd, uintptr(unsafe.Pointer(&stat)), 0, 0, 0, 0)
	return err == 0 && int64(stat.Dev) == switched.device
}

//go:nosplit
func faultySyscall(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err Errno) {
	const reads, writes, syncs, opens, names = 1, 2, 4, 8, 16
	var call int64
	switch trap {
	case SYS_READ, SYS_PREAD64, SYS_GETDENTS64:
		call = reads
	case SYS_WRITE, SYS_PWRITE64, SYS_FTRUNCATE:
		call = writes
	case SYS_FSYNC, SYS_FDATASYNC:
		call = syncs
	case SYS_OPENAT:
		call = opens
	case SYS_RENAMEAT, SYS_UNLINKAT, SYS_MKDIRAT:
		call = names
	}
	s := switched
	if s == nil || s.calls&call == 0 || roll(100) >= s.percent || call < opens && !onDisk(a1) {
		return RawSyscall6(trap, a1, a2, a3, a4, a5, a6)
	}
	errno := Errno(s.errno)
	if errno == 0 {
		ns := roll(s.delay + 1)
		delay := Timespec{ns / 1e9, ns % 1e9}
		RawSyscall6(SYS_NANOSLEEP, uintptr(unsafe.Pointer(&delay)), 0, 0, 0, 0, 0)
		return RawSyscall6(trap, a1, a2, a3, a4, a5, a6)
	}
	if call == opens { // only the descriptor tells which disk it is
		if r1, r2, err = RawSyscall6(trap, a1, a2, a3&^(O_CREAT|O_TRUNC|O_EXCL), a4, a5, a6); err == 0 {
			elsewhere := !onDisk(r1)
			if RawSyscall6(SYS_CLOSE, r1, 0, 0, 0, 0, 0); elsewhere {
				return RawSyscall6(trap, a1, a2, a3, a4, a5, a6)
			}
		}
	} else if call != reads && roll(2) == 0 { // it takes effect, or part of it does, despite the error
		if trap != SYS_FTRUNCATE && call == writes && roll(2) == 0 {
			a3 = uintptr(roll(int64(a3) + 1))
		}
		RawSyscall6(trap, a1, a2, a3, a4, a5, a6)
	}
	return ^uintptr(0), 0, errno
}
`
)

// switches are memory that the rig shares with each process of a node.
type switches struct{ clock, device, calls, percent, errno, delay atomic.Int64 }

// Calls is a set of kinds of system call.
type Calls int64

const (
	Reads Calls = 1 << iota
	Writes
	Syncs
	Opens
	Names    // renaming, removing, and making a folder
	AllCalls = Reads | Writes | Syncs | Opens | Names
)

func (c Calls) String() (text string) {
	for i, name := range []string{"reads", "writes", "syncs", "opens", "names"} {
		if c&(1<<i) != 0 {
			text += "+" + name
		}
	}
	return text[min(1, len(text)):]
}

// FailCalls makes a share of some calls on the node's disk fail, through restarts, until undo is called.
// Half of those that change something do so all the same. It replaces an earlier failure or slowness.
func (n *Node) FailCalls(calls Calls, percent int, with syscall.Errno) (undo func()) {
	n.switches.errno.Store(int64(with))
	n.switches.percent.Store(int64(percent))
	n.switches.calls.Store(int64(calls))
	return func() { n.switches.calls.Store(0) }
}

// SlowCalls is like [Node.FailCalls], but the calls only wait, for a random time up to a limit.
func (n *Node) SlowCalls(calls Calls, percent int, by time.Duration) (undo func()) {
	n.switches.delay.Store(int64(by))
	return n.FailCalls(calls, percent, 0)
}
