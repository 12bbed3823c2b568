package enginetest

import (
	"os/exec"
	"syscall"
)

// dieWithParent has the kernel kill the server if the test panics or times out, and so runs no cleanup.
func dieWithParent(cmd *exec.Cmd) { cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
