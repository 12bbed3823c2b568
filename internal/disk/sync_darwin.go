package disk

import "golang.org/x/sys/unix"

// syncData flushes the drive's cache too, which fsync does not do on macOS.
func syncData(fd int) error {
	_, err := unix.FcntlInt(uintptr(fd), unix.F_FULLFSYNC, 0)
	return err
}

func syncFolder(fd int) error { return syncData(fd) }

func writeOut(int, int64, int64) error { return nil }

func disableReadAhead(int) {}

// allocate gives a file that many bytes of the disk, without writing them.
func allocate(fd int, size int64) error {
	return unix.FcntlFstore(uintptr(fd), unix.F_PREALLOCATE, &unix.Fstore_t{Flags: unix.F_ALLOCATEALL, Posmode: unix.F_PEOFPOSMODE, Length: size})
}

func inodeAt(path string) (inode, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return inode{uint64(stat.Dev), stat.Ino}, err
}
