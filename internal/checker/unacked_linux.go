package checker

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func queuedBytes(socket syscall.RawConn) (n int) {
	_ = socket.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }) // 0 lets the probe wait on.
	return n
}
