package disk

import "golang.org/x/sys/unix"

// syncData skips the file's times, so that overwriting in place does not commit the file system's journal.
func syncData(fd int) error { return unix.Fdatasync(fd) }

func syncFolder(fd int) error { return unix.Fsync(fd) }

// writeOut must report a failure, since a later sync of the file might not. Some sandboxes lack the call.
func writeOut(fd int, offset, size int64) error {
	err := unix.SyncFileRange(fd, offset, size, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if err == unix.ENOSYS || err == unix.EPERM {
		return nil
	}
	return err
}

// disableReadAhead only gives advice, so a failure does not matter.
func disableReadAhead(fd int) { _ = unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM) }

// allocate gives a file that many bytes of the disk, without writing them.
func allocate(fd int, size int64) error { return unix.Fallocate(fd, 0, 0, size) }

// inodeAt does not ask for the file's times. Once those have been read, Linux dirties the inode at the next write.
func inodeAt(path string) (inode, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO, &stat)
	return inode{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}, err
}
