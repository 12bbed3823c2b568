package node

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
)

// A Machine is what a node runs on: a network and a wall clock (for its files, see package nodedisk). A deployed node
// has the operating system's. Tests run a whole cluster in one process, and give each node a simulated machine.
type Machine interface {
	rpc.Network
	// Now returns the date and time, which may be wrong and may jump. To measure a duration, use [time.Now].
	Now() time.Time
	// OpenFile opens a file for reading and writing, and creates it and its folder if need be. It is for the tap, which links no file layer.
	OpenFile(path string) (File, error)
	// ReplaceFile durably gives a file new content, also for the tap. A failure or a crash leaves the old content or the new.
	ReplaceFile(path string, data []byte) error
}

// A File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
}

// System is the operating system's Machine.
type System struct{ rpc.TCP }

// Now implements [Machine].
func (System) Now() time.Time { return time.Now() }

// OpenFile implements [Machine].
func (System) OpenFile(path string) (File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
}

// ReplaceFile implements [Machine].
func (System) ReplaceFile(path string, data []byte) error {
	draft, err := os.OpenFile(path+".draft", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = draft.Write(data)
	if err = errors.Join(err, draft.Sync(), draft.Close()); err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft.Name())) // A full disk needs the space back.
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
