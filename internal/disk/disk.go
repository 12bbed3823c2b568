// Package disk is the one file layer under all of Tapseal's stores. A store sees a [Disk]: a flat
// folder in which nothing is durable until it has been synced. In production that is a [Folder], or a [Pinned] one.
// Tests use package disktest, which fails reads and writes on demand.
//
// The package also holds the one policy for read errors, in read.go. Read that file first. In short,
// a read that fails is not evidence that the data is gone. So a store may give data up only when it holds
// a [Loss], which is proof that a file is absent or corrupt. Only a read that the disk answered can produce a Loss.
package disk

import (
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A Disk is a flat folder of files. It is safe for concurrent use.
//
// Most methods take a file's name and keep nothing open, which suits a store with thousands of files.
// A store that uses one file many times in a row can keep it open with Open.
type Disk interface {
	// Read fills buf from the given offset. It fails with io.ErrUnexpectedEOF if the file is too short.
	// Stores should not call it directly, but through [LoadRange], or use [Load]. Those can prove a loss.
	Read(name string, offset int64, buf []byte) error
	// Write stores data at the given offset, and creates the file if it is missing.
	Write(name string, offset int64, data []byte) error
	// Open returns a handle, which the caller must close.
	Open(name string, mode Mode) (File, error)
	// Size returns the length of a file.
	Size(name string) (int64, error)
	// List returns the names of all files, sorted.
	List() ([]string, error)
	// Space returns the free and total bytes of the file system.
	Space() (free, total uint64, err error)
	// Reserve takes space from the file system until the result is closed. See [Folder.Reserve].
	Reserve(size int64) (io.Closer, error)

	// Rename moves a file, and replaces any that has the new name.
	Rename(from, to string) error
	// Remove deletes a file, and succeeds if the file is already gone. It is for data that has expired
	// or is stored elsewhere. To delete a file because it is damaged, use [Discard].
	Remove(name string) error
	// Mkdir creates the folder itself, if it is missing.
	Mkdir() error

	// Sync makes a file's content durable. The file's name is durable only after SyncNames.
	Sync(name string) error
	// SyncNames makes durable which files the folder has. It is an fsync of the directory.
	SyncNames() error
	// SyncParent makes the folder's own name durable. It is an fsync of the parent directory.
	SyncParent() error
}

// A Mode says what a file is opened for.
type Mode int

const (
	// ReadSequential opens a file that will be read from start to end.
	ReadSequential Mode = iota
	// ReadRandom opens a file for reading, and asks the kernel to fetch no more than is read.
	// The kernel's read-ahead can be megabytes, and a sync on the same device would wait behind it.
	ReadRandom
	// WriteExisting opens a file for writing, and fails if it is missing.
	WriteExisting
	// CreateNew creates a file for writing, and fails if it exists.
	CreateNew
	// Overwrite creates a file for writing, or empties the one that exists.
	Overwrite
	// WriteNamed is WriteExisting for a file that stays open for long.
	// A sync fails unless the name still leads to that file.
	WriteNamed
)

// A File is an open file. It stays usable after it has been renamed or removed.
//
// After a failed Sync or SyncData, the kernel may have dropped the unsynced writes, and may still report
// success for the next sync. The caller must therefore rewrite the data, and not just sync again.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	// Sync is fsync.
	Sync() error
	// SyncData is fdatasync. It skips the file's times, which makes overwriting in place much cheaper.
	SyncData() error
}

// Make durably creates the folder if it is missing.
func Make(d Disk) error {
	if err := d.Mkdir(); err != nil {
		return err
	}
	return d.SyncParent()
}

// Draft is the suffix of the temporary file that Replace writes before it renames it.
const Draft = ".draft"

// Replace durably gives a file new content. The commit point is a rename, so a crash leaves
// either the old content or the new, and perhaps a draft that the next Replace removes.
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

// WriteUnsynced gives a file new content without syncing it, so a crash may leave the file torn or
// missing. It is for hints and caches that can be made again.
func WriteUnsynced(d Disk, name string, data []byte) error {
	f, err := d.Open(name, Overwrite)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	return errors.Join(err, f.Close())
}

// SyncAll makes the present content and name of every file durable. A file that was copied into
// the folder, for example from a backup, may so far be only in the page cache.
//
// A backlog leaves a file for each epoch, so many files are synced side by side. A few are synced in order.
func SyncAll(d Disk) error {
	files, err := d.List()
	if err != nil {
		return err
	}
	const leastShare, mostShares = 32, 64
	var syncing errgroup.Group
	for share := range slices.Chunk(files, max(leastShare, len(files)/mostShares+1)) {
		syncing.Go(func() error {
			for _, file := range share {
				if err := d.Sync(file); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := syncing.Wait(); err != nil {
		return err
	}
	return d.SyncNames()
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum continues a CRC-32C over data. Pass 0 as sum to start one.
func Checksum(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }
