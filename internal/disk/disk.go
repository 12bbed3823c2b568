// Package disk is the little that lanes and blobs ask of a file system: one flat folder,
// in which nothing is durable until it is synced. Tests put a forgetful one in its place.
package disk

import (
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A Disk is a folder of files. It is safe for concurrent use.
type Disk interface {
	// Read fills buf from the given offset, or fails.
	Read(name string, offset int64, buf []byte) error
	// Write creates the file if need be.
	Write(name string, offset int64, data []byte) error
	// Sync makes a file's content durable. Its name is durable only after SyncNames.
	Sync(name string) error
	SyncNames() error
	Size(name string) (int64, error)
	Rename(from, to string) error
	// Remove succeeds if the file is already gone.
	Remove(name string) error
	// List returns the names of all files, sorted.
	List() ([]string, error)
	// Space returns the free and total bytes of the file system.
	Space() (free, total uint64, err error)
}

// Inconclusive reports whether a failed read says nothing about the file: the process was out of
// descriptors or memory, or had no permission. Such a file must not be discarded as damaged,
// since whatever caused that may be doing the same to every replica.
func Inconclusive(err error) bool {
	errno, _ := errors.AsType[unix.Errno](err)
	return errno == unix.EMFILE || errno == unix.ENFILE || errno == unix.ENOMEM || errors.Is(err, os.ErrPermission)
}

// MayPass reports whether a failed read may succeed later. That includes an I/O error, which may be a bad
// sector or a moment's trouble with storage that all replicas share. Such a file must not be written over.
func MayPass(err error) bool { return Inconclusive(err) || errors.Is(err, unix.EIO) }

// ReadFile returns the whole of a file.
func ReadFile(d Disk, name string) ([]byte, error) {
	size, err := d.Size(name)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	return data, d.Read(name, 0, data)
}

// SyncAll makes every file durable as it now reads. One that was copied here, as from a backup,
// may so far be only in the kernel's memory.
func SyncAll(d Disk) error {
	files, err := d.List()
	for _, file := range files {
		if err == nil {
			err = d.Sync(file)
		}
	}
	if err != nil {
		return err
	}
	return d.SyncNames()
}

// Draft ends the name of a file that Replace has not finished.
const Draft = ".draft"

// Replace durably gives a file new content. A crash leaves the old content or the new.
func Replace(d Disk, name string, data []byte) error {
	draft := name + Draft
	if err := d.Remove(draft); err != nil {
		return err
	}
	err := d.Write(draft, 0, data)
	if err == nil {
		err = d.Sync(draft)
	}
	if err == nil {
		err = d.Rename(draft, name)
	}
	if err != nil {
		return errors.Join(err, d.Remove(draft)) // a full disk needs the space back
	}
	return d.SyncNames()
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum continues a CRC-32C over data.
func Checksum(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

// A Folder is the Disk at a path. It keeps no file open, so it needs no closing, and
// thousands of lanes need no descriptors.
type Folder string

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

// Make creates the folder if it is missing.
func (f Folder) Make() error {
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return err
	}
	return Folder(filepath.Dir(string(f))).SyncNames()
}

// with runs op on an open file. It goes round os.File, whose attempt to poll a regular
// file would triple the system calls in a commit.
func (f Folder) with(name, verb string, flags int, op func(fd int) error) error {
	path := f.path(name)
	for {
		fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o600)
		if err == nil {
			err = op(fd)
			if closing := unix.Close(fd); err == nil {
				err = closing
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

func whole(transfer func(int, []byte, int64) (int, error), offset int64, data []byte) func(int) error {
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
	return f.with(name, "read", unix.O_RDONLY, whole(unix.Pread, offset, buf))
}

func (f Folder) Write(name string, offset int64, data []byte) error {
	return f.with(name, "write", unix.O_WRONLY|unix.O_CREAT, whole(unix.Pwrite, offset, data))
}

func (f Folder) Sync(name string) error       { return f.with(name, "sync", unix.O_WRONLY, syncData) }
func (f Folder) SyncNames() error             { return f.with(".", "sync", unix.O_RDONLY, unix.Fsync) }
func (f Folder) Rename(from, to string) error { return os.Rename(f.path(from), f.path(to)) }
func (f Folder) Remove(name string) error     { return os.RemoveAll(f.path(name)) }

func (f Folder) Size(name string) (int64, error) {
	info, err := os.Stat(f.path(name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f Folder) List() ([]string, error) {
	entries, err := os.ReadDir(string(f))
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

func (f Folder) Space() (free, total uint64, err error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(string(f), &fs); err != nil {
		return 0, 0, &os.PathError{Op: "statfs", Path: string(f), Err: err}
	}
	return fs.Bavail * uint64(fs.Bsize), fs.Blocks * uint64(fs.Bsize), nil
}
