package cluster

import "syscall"

// ChildAttributes has the kernel kill a child when the thread that started it
// ends, even if the child is paused. The child gets its own process group, so
// that Ctrl-C reaches only the parent, which stops its children in order.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
