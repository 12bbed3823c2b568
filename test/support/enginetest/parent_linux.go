package enginetest

import (
	"os/exec"
	"syscall"
)

// dieWithParent has the kernel end the server if the test panics or times out, and so runs no cleanup. The signal is one that
// lets vLLM end its children.
func dieWithParent(cmd *exec.Cmd) { cmd.SysProcAttr.Pdeathsig = syscall.SIGTERM }
