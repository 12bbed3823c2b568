package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
)

// A disk may be mounted or unmounted under a running node. What the node then confirmed on the mount point would be hidden
// once the disk was back, and files that are only out of sight would pass for lost. Neither error says anything about a file.
var (
	ErrAway    = errors.New("the folder that the node started on is not there: mount the disk again, or restart the node if the disk is gone for good")
	ErrSwapped = errors.New("the folder has been replaced by another, as when a disk is mounted or unmounted: put it back, or start the node again on the right disk")
)

// A Pinned is the Disk at a path, for as long as the path leads to the folder that it first led to. Meanwhile it holds that folder
// open. While the path leads elsewhere every call fails, and so do the syncs of open files. Only if the folder has been
// deleted does Mkdir make another.
type Pinned struct {
	path   Folder
	parent *Pinned // or nil

	held     atomic.Pointer[os.File]  // nil until the folder has been seen
	seen     atomic.Pointer[sighting] // spares most calls one of their two looks
	adopting sync.Mutex
}

// A sighting is the inode of a folder that is held open. No other can have that inode meanwhile.
type sighting struct {
	folder *os.File
	inode  inode
}

// Pin pins the folder at a path, or the first that appears there. If parent is not nil, it must be in place for that.
func Pin(path Folder, parent *Pinned) *Pinned {
	p := &Pinned{path: path, parent: parent}
	_ = p.Check() // The next call tries again.
	return p
}

// Check returns an error unless the folder is in place, or is known not to exist.
func (p *Pinned) Check() error {
	_, err := p.locate()
	return err
}

// locate is Check, and also returns the folder. That is nil if it has been deleted, or was never there.
func (p *Pinned) locate() (*os.File, error) {
	held := p.held.Load()
	if held == nil {
		return p.adopt(nil, false)
	}
	if seen := p.seen.Load(); seen != nil && seen.folder == held {
		if there, err := inodeAt(string(p.path)); err == nil && there == seen.inode {
			return held, nil
		}
	}
	own, err := held.Stat()
	if err != nil {
		return nil, err
	}
	there, err := os.Stat(string(p.path))
	switch absent := errors.Is(err, fs.ErrNotExist); {
	case absent && isUnlinked(own):
		return nil, p.checkParent()
	case err != nil && !absent:
		return nil, err
	case err == nil && os.SameFile(own, there):
		p.seen.Store(&sighting{held, inodeOf(own)})
		return held, nil
	}
	p.adopting.Lock() // Mkdir may just have made that folder.
	again := p.held.Load() != held
	p.adopting.Unlock()
	if again {
		return p.locate()
	}
	if names, _ := p.path.List(); len(names) > 0 {
		return nil, fmt.Errorf("%s: %w", p.path, ErrSwapped)
	}
	return nil, fmt.Errorf("%s: %w", p.path, ErrAway)
}

func (p *Pinned) checkParent() error {
	if p.parent == nil {
		return nil
	}
	err := p.parent.Check()
	if errors.Is(err, ErrSwapped) { // Nothing has taken this folder's own place.
		return fmt.Errorf("%s: %w", p.path, ErrAway)
	}
	return err
}

// adopt pins the folder that is at the path, if there is one or create is set, in place of was. That is nil, or has been deleted.
func (p *Pinned) adopt(was *os.File, create bool) (*os.File, error) {
	p.adopting.Lock()
	defer p.adopting.Unlock()
	if now := p.held.Load(); now != was { // Another call came first.
		return now, nil
	}
	err := p.checkParent()
	if err == nil && create {
		err = p.path.Mkdir()
	}
	if err != nil {
		return nil, err
	}
	folder, err := os.Open(string(p.path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	p.held.Store(folder) // Other calls may still use was, so it is left for the garbage collector to close.
	return folder, nil
}

func (p *Pinned) Mkdir() error {
	was := p.held.Load()
	if folder, err := p.locate(); folder != nil || err != nil {
		return err
	}
	_, err := p.adopt(was, true)
	return err
}

// inPlace runs op, and believes its outcome only if the folder was in place before and afterwards.
func inPlace[T any](p *Pinned, op func() (T, error)) (result T, _ error) {
	if err := p.Check(); err != nil {
		return result, err
	}
	got, err := op()
	if moved := p.Check(); moved != nil {
		if opened, ok := any(got).(io.Closer); ok && err == nil {
			opened.Close()
		}
		return result, moved
	}
	return got, err
}

func (p *Pinned) do(op func() error) error {
	_, err := inPlace(p, func() (struct{}, error) { return struct{}{}, op() })
	return err
}

// Read changes nothing, so it needs no check beforehand.
func (p *Pinned) Read(name string, offset int64, buf []byte) error {
	err := p.path.Read(name, offset, buf)
	return cmp.Or(p.Check(), err)
}

func (p *Pinned) Write(name string, offset int64, data []byte) error {
	return p.do(func() error { return p.path.Write(name, offset, data) })
}

func (p *Pinned) Size(name string) (int64, error) {
	return inPlace(p, func() (int64, error) { return p.path.Size(name) })
}

func (p *Pinned) Space() (free, total uint64, err error) {
	err = p.do(func() (err error) { free, total, err = p.path.Space(); return err })
	return free, total, err
}

func (p *Pinned) Reserve(size int64) (io.Closer, error) {
	return inPlace(p, func() (io.Closer, error) { return p.path.Reserve(size) })
}

func (p *Pinned) Rename(from, to string) error {
	return p.do(func() error { return p.path.Rename(from, to) })
}

func (p *Pinned) List() ([]string, error)  { return inPlace(p, p.path.List) }
func (p *Pinned) Remove(name string) error { return p.do(func() error { return p.path.Remove(name) }) }
func (p *Pinned) Sync(name string) error   { return p.do(func() error { return p.path.Sync(name) }) }
func (p *Pinned) SyncNames() error         { return p.do(p.path.SyncNames) }
func (p *Pinned) SyncParent() error        { return p.do(p.path.SyncParent) }

func (p *Pinned) Open(name string, mode Mode) (File, error) {
	return inPlace(p, func() (File, error) {
		folder, _ := p.locate() // If that fails, so does every sync.
		file, err := p.path.Open(name, mode)
		if err != nil {
			return nil, err
		}
		return pinnedFile{file, p, folder}, nil
	})
}

// Own returns the files of the folder that is pinned, even if the path no longer leads there.
func (p *Pinned) Own() fs.FS { return heldFS{p.held.Load()} }

type heldFS struct{ folder *os.File }

// A pinnedFile is an open file, with the folder in which it was opened.
type pinnedFile struct {
	File
	pin    *Pinned
	folder *os.File
}

func (f pinnedFile) Sync() error     { return f.confirm(f.File.Sync()) }
func (f pinnedFile) SyncData() error { return f.confirm(f.File.SyncData()) }

// confirm takes the outcome of a sync, which counts only if a restart would find the file.
func (f pinnedFile) confirm(synced error) error {
	if synced != nil {
		return cmp.Or(f.pin.Check(), synced)
	}
	if _, checked := f.File.(namedFile); checked {
		return nil
	}
	folder, err := f.pin.locate()
	if err == nil && (folder == nil || folder != f.folder) {
		return fmt.Errorf("%s has been deleted", f.pin.path)
	}
	return err
}
