package daemon

import (
	"errors"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnAddressThatCanBeBoundNeedNotBeLocal(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and its network with it.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("it needs a network namespace of its own: ", err)
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(socket)
	loopback, _ := unix.NewIfreq("lo")
	loopback.SetUint16(unix.IFF_UP)
	err = errors.Join(unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, loopback),
		os.WriteFile("/proc/sys/net/ipv4/ip_nonlocal_bind", []byte("1"), 0))
	if err != nil {
		t.Skip("it cannot set up its namespace: ", err)
	}
	for host, want := range map[string]bool{"127.0.0.2": true, "192.0.2.1": false} {
		if got, _ := isLocal(host); got != want {
			t.Errorf("%s is local: %v", host, got)
		}
	}
}
