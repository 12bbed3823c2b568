package disk

import "golang.org/x/sys/unix"

// syncData flushes the drive's cache too, which fsync does not do on macOS.
func syncData(fd int) error {
	_, err := unix.FcntlInt(uintptr(fd), unix.F_FULLFSYNC, 0)
	return err
}

func syncFolder(fd int) error { return syncData(fd) }

func disableReadAhead(int) {}
