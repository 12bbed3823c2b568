package cluster

import (
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a child's sleeps. Go's monitor thread polls every 20 µs
// while its process makes system calls, and two dozen of them take three cores of a busy machine.
// The threads that serve requests give the slack up again: see package nap.
const timerSlack = 4 * time.Millisecond

// startWithSlack must run on a locked thread, whose slack the child inherits.
func startWithSlack(cmd *exec.Cmd) error {
	if slices.Contains(cmd.Args, "--bare") { // the baseline is half a millisecond quicker without
		return cmd.Start()
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // without it the child is only dearer
	defer unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)
	return cmd.Start()
}

// ChildAttributes has the kernel kill a child when the thread that started it
// ends, even if the child is paused. The child gets its own process group, so
// that Ctrl-C reaches only the parent, which stops its children in order.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
