package cluster

import (
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a child's sleeps. The Go runtime's monitor thread polls every
// 20 µs while its process makes system calls, and for two dozen nodes that polling takes three cores of a
// busy machine. A large slack slows it down. The threads that serve requests restore the usual slack: see
// package sleep.
const timerSlack = 4 * time.Millisecond

// startWithSlack starts cmd with timerSlack. It must run on a locked thread, whose slack the child
// inherits.
func startWithSlack(cmd *exec.Cmd) error {
	if slices.Contains(cmd.Args, "--bare") { // a bare server is half a millisecond faster without the slack
		return cmd.Start()
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // if this fails, the child only uses more CPU
	defer unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)
	return cmd.Start()
}

// ChildAttributes has the kernel kill a child when the thread that started it
// ends, even if the child is paused. The child gets its own process group, so
// that Ctrl-C reaches only the parent, which stops its children in order.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
