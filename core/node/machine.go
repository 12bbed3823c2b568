package node

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/rpc"
)

// A Machine is what a node runs on: a network, a wall clock and its state files (for stores, see package nodedisk).
// A deployed node has the operating system's. Tests run a whole cluster in one process, on simulated machines.
type Machine interface {
	rpc.Network
	// Now returns the date and time, which may be wrong and may jump. To measure a duration, use [time.Now].
	Now() time.Time
	// OpenFile opens a file for reading and writing, and durably creates it and its folder if need be.
	OpenFile(path string) (File, error)
	// ReadFile reads a whole file.
	ReadFile(path string) ([]byte, error)
	// ReplaceFile durably gives a file new content, and makes its folder if need be.
	// A failure or a crash leaves the old content or the new.
	ReplaceFile(path string, data []byte) error
	// RemoveFile durably removes a file, if there is one.
	RemoveFile(path string) error
}

// A File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the content and the length durable.
	Sync() error
}

// System is the operating system's Machine.
type System struct{ rpc.TCP }

// Now implements [Machine].
func (System) Now() time.Time { return time.Now() }

// OpenFile implements [Machine].
func (System) OpenFile(path string) (File, error) {
	if err := MakeFolder(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := config.SyncName(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return systemFile{file}, nil
}

type systemFile struct{ *os.File }

func (f systemFile) Sync() error { return syncData(f.File) }

// ReadFile implements [Machine].
func (System) ReadFile(path string) ([]byte, error) { return os.ReadFile(path) }

// ReplaceFile implements [Machine].
func (System) ReplaceFile(path string, data []byte) error {
	if err := MakeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	return config.ReplaceFile(path, data, 0o600)
}

// RemoveFile implements [Machine].
func (System) RemoveFile(path string) error {
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return config.SyncName(path)
}

// MakeFolder durably makes a folder and its parents, if they are missing.
func MakeFolder(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
		return err
	}
	if err := MakeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return config.SyncName(path)
}
