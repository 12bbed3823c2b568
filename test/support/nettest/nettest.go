// Package nettest gives tests addresses of their own on the real network.
package nettest

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

// RefusingAddress returns a loopback host:port that refuses every connection. Until the test ends, the port is held by a
// socket that is bound and does not listen, so no other program can be there.
func RefusingAddress(t testing.TB) string {
	t.Helper()
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	unix.CloseOnExec(socket)
	t.Cleanup(func() { unix.Close(socket) })
	if err := unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err != nil {
		t.Fatal(err)
	}
	bound, err := unix.Getsockname(socket)
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint("127.0.0.1:", bound.(*unix.SockaddrInet4).Port)
}
