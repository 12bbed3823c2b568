package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// A Folder is the Disk at a path of the real file system. It holds no descriptor, so it needs no closing.
type Folder string

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

func (f Folder) SyncParent() error { return Folder(filepath.Dir(string(f))).SyncNames() }

func (f Folder) Mkdir() error { return os.MkdirAll(string(f), 0o700) }

// MkdirForNode is Mkdir for a command that root may run on behalf of a node that runs as another user. Only the folder itself is
// private. Any parents that it makes are open to all, whatever the umask.
func (f Folder) MkdirForNode() error {
	if err := makeParents(filepath.Clean(string(f))); err != nil {
		return err
	}
	return f.Mkdir()
}

func makeParents(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(parent); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return nil
	}
	if err := errors.Join(makeParents(parent), os.MkdirAll(parent, 0o755)); err != nil {
		return err
	}
	return os.Chmod(parent, 0o755)
}

func (f Folder) Rename(from, to string) error { return os.Rename(f.path(from), f.path(to)) }

// Link gives a file a second name, which must be free.
func (f Folder) Link(from, to string) error { return os.Link(f.path(from), f.path(to)) }

func (f Folder) Remove(name string) error {
	if err := os.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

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

var openFlags = [...]int{
	ReadSequential: os.O_RDONLY,
	ReadRandom:     os.O_RDONLY,
	WriteExisting:  os.O_WRONLY,
	CreateNew:      os.O_WRONLY | os.O_CREATE | os.O_EXCL,
	Overwrite:      os.O_WRONLY | os.O_CREATE | os.O_TRUNC,
	WriteNamed:     os.O_WRONLY,
}

func (f Folder) Open(name string, mode Mode) (File, error) {
	file, err := os.OpenFile(f.path(name), openFlags[mode], 0o600)
	if err != nil {
		return nil, err
	}
	if mode == ReadRandom {
		disableReadAhead(int(file.Fd()))
	}
	if mode == WriteNamed {
		return named(osFile{file})
	}
	return osFile{file}, nil
}

// osFile is the File of a Folder.
type osFile struct{ *os.File }

func (f osFile) SyncData() error {
	if err := syncData(int(f.Fd())); err != nil {
		return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}
