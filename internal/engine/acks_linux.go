package engine

import "golang.org/x/sys/unix"

func delayAcks(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) }
