//go:build !linux

package cluster

import (
	"os/exec"
	"syscall"
)

func startWithSlack(cmd *exec.Cmd) error { return cmd.Start() }

// ChildAttributes gives a child its own process group, so that Ctrl-C reaches
// only the parent. Only Linux can also end the child when its parent is killed.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
