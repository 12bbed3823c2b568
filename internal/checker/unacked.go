package checker

import (
	"net"
	"syscall"
)

// isUnacknowledged reports whether the peer's machine has yet to acknowledge something that was written to a connection.
func isUnacknowledged(conn net.Conn) bool {
	switch c := conn.(type) {
	case *libraryConn:
		return isUnacknowledged(c.Conn)
	case interface{ NetConn() net.Conn }: // TLS
		return isUnacknowledged(c.NetConn())
	case interface{ Unacknowledged() bool }: // a simulated network's
		return c.Unacknowledged()
	case syscall.Conn:
		raw, err := c.SyscallConn()
		return err == nil && queuedBytes(raw) > 0
	}
	return false
}
