//go:build unix

package disk

import (
	"io"
	"io/fs"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// withDescriptor opens a file, runs op on it and closes it. It starts again if a signal interrupts it. It avoids os.File,
// which tries to register even a regular file with Go's poller. That would triple the system calls of a write and its sync.
func (f Folder) withDescriptor(name, verb string, flags int, op func(fd int) error) error {
	path := f.path(name)
	for {
		fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o600)
		if err == nil {
			err = op(fd)
			if closeErr := unix.Close(fd); err == nil {
				err = closeErr
			}
		}
		if err == nil {
			return nil
		}
		if err != unix.EINTR {
			return &os.PathError{Op: verb, Path: path, Err: err}
		}
	}
}

// transferAll returns an operation that repeats pread or pwrite until all of data has been transferred.
func transferAll(transfer func(int, []byte, int64) (int, error), offset int64, data []byte) func(fd int) error {
	return func(fd int) error {
		for done := 0; done < len(data); {
			n, err := transfer(fd, data[done:], offset+int64(done))
			if err != nil {
				return err
			}
			if n == 0 {
				return io.ErrUnexpectedEOF
			}
			done += n
		}
		return nil
	}
}

func (f Folder) Read(name string, offset int64, buf []byte) error {
	return f.withDescriptor(name, "read", unix.O_RDONLY, transferAll(unix.Pread, offset, buf))
}

// A large write reaches the disk a slice at a time. Otherwise its sync would queue all of it there at once, and the syncs for
// which answers wait would be behind it. See journal/large-bodies.md.
const largeWrite, writeSlice = 1 << 20, 256 << 10

func (f Folder) Write(name string, offset int64, data []byte) error {
	write := unix.Pwrite
	if len(data) > largeWrite {
		write = pwriteSlice
	}
	return f.withDescriptor(name, "write", unix.O_WRONLY|unix.O_CREAT, transferAll(write, offset, data))
}

// pwriteSlice writes the first slice of data, and waits until the disk has taken it. That does not make it durable.
func pwriteSlice(fd int, data []byte, offset int64) (int, error) {
	n, err := unix.Pwrite(fd, data[:min(len(data), writeSlice)], offset)
	if err != nil {
		return n, err
	}
	return n, writeOut(fd, offset, int64(n))
}

func (f Folder) Sync(name string) error {
	return f.withDescriptor(name, "sync", unix.O_WRONLY, syncData)
}

func (f Folder) SyncNames() error { return f.withDescriptor(".", "sync", unix.O_RDONLY, syncFolder) }

func (f Folder) Space() (free, total uint64, err error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(string(f), &stat); err != nil {
		return 0, 0, &os.PathError{Op: "statfs", Path: string(f), Err: err}
	}
	return stat.Bavail * uint64(stat.Bsize), stat.Blocks * uint64(stat.Bsize), nil
}

func inodeOf(info fs.FileInfo) inode {
	stat := info.Sys().(*syscall.Stat_t)
	return inode{uint64(stat.Dev), stat.Ino}
}

func (h heldFS) Open(name string) (fs.File, error) {
	fd, err := unix.Openat(int(h.folder.Fd()), name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	runtime.KeepAlive(h.folder)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: err}
	}
	return os.NewFile(uintptr(fd), name), nil
}

func isUnlinked(info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink == 0 }

// OwnerOf returns who owns a file.
func OwnerOf(info fs.FileInfo) (user, group int) {
	stat := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid), int(stat.Gid)
}

// TryLock takes an exclusive lock on an open file or folder, or fails at once. Closing it releases the lock.
func TryLock(f *os.File) error { return syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }

// MostOpen returns how many files and connections the process may have open.
func MostOpen() (uint64, error) {
	var files syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	return files.Cur, err
}
