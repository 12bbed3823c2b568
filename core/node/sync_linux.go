package node

import (
	"os"

	"golang.org/x/sys/unix"
)

// syncData skips the file's times, so that a sync after overwriting in place does not commit the file system's journal.
func syncData(f *os.File) (err error) {
	raw, _ := f.SyscallConn() // fails only for a nil file
	closed := raw.Control(func(fd uintptr) {
		for err = unix.EINTR; err == unix.EINTR; {
			err = unix.Fdatasync(int(fd))
		}
	})
	if closed != nil {
		return closed
	}
	return os.NewSyscallError("fdatasync", err)
}
