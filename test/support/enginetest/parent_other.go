//go:build !linux

package enginetest

import "os/exec"

func dieWithParent(*exec.Cmd) {}
