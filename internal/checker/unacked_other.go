//go:build !linux

package checker

import "syscall"

func queuedBytes(syscall.RawConn) int { return 0 }
