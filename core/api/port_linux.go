package api

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// closePort closes a listener and resets no connection, as Close would all those that the kernel has yet to hand over.
// A balancer tries its next server after a refusal, but not after a reset. So the kernel first ignores new clients,
// who ask again a second later and are refused. Somebody must go on accepting until closePort returns.
func closePort(l net.Listener) {
	defer l.Close()
	socket, ok := l.(syscall.Conn)
	if !ok {
		return
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	const flags, syn = 13, 2 // in a TCP header
	dropSYN := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flags},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: syn, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1},
	}
	_ = raw.Control(func(fd uintptr) {
		filter := unix.SockFprog{Len: uint16(len(dropSYN)), Filter: &dropSYN[0]}
		if unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter) != nil {
			return
		}
		for began := time.Now(); time.Since(began) < shortNotice; {
			time.Sleep(cutTimeout) // for handshakes that have begun
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			if err != nil || info.Unacked == 0 { // For a listener, that is the length of its queue.
				return
			}
		}
	})
}

// sinceLastData returns how long ago the kernel last got bytes from the client, or 0 if it does not say.
func (s *socket) sinceLastData() (age time.Duration) {
	s.Control(func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return age
}
