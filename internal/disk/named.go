package disk

import (
	"cmp"
	"fmt"
)

// An inode tells a file from every other that exists at the same time.
type inode struct{ device, number uint64 }

// A namedFile was opened with WriteNamed.
type namedFile struct {
	osFile
	inode inode
}

func named(f osFile) (File, error) {
	info, err := f.Stat()
	if err != nil {
		f.Close()
		return nil, err
	}
	return namedFile{f, inodeOf(info)}, nil
}

func (f namedFile) Sync() error     { return cmp.Or(f.osFile.Sync(), f.checkName()) }
func (f namedFile) SyncData() error { return cmp.Or(f.osFile.SyncData(), f.checkName()) }

func (f namedFile) checkName() error {
	if there, err := inodeAt(f.Name()); err != nil || there != f.inode {
		return fmt.Errorf("%s has been deleted, replaced or unmounted", f.Name())
	}
	return nil
}
