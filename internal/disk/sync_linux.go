package disk

import "golang.org/x/sys/unix"

// syncData skips the file's times, so that overwriting in place commits no file system journal.
func syncData(fd int) error { return unix.Fdatasync(fd) }
