package disk

import (
	"errors"
	"io/fs"
	"os"
)

// The command is built for Windows only to verify evidence. Whatever needs a node's data folder is refused there.

var errWindows = errors.New("a node's data folder cannot be used on Windows")

// Read and Write work, since the commands keep a cache.

func (f Folder) Read(name string, offset int64, buf []byte) error {
	file, err := os.Open(f.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(buf, offset)
	return err
}

func (f Folder) Write(name string, offset int64, data []byte) error {
	file, err := os.OpenFile(f.path(name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Close())
}

func (Folder) Sync(string) error                    { return errWindows }
func (Folder) SyncNames() error                     { return errWindows }
func (Folder) Space() (free, total uint64, _ error) { return 0, 0, errWindows }
func (heldFS) Open(string) (fs.File, error)         { return nil, errWindows }

func OwnerOf(fs.FileInfo) (user, group int) { return -1, -1 }
func TryLock(*os.File) error                { return errWindows }
func MostOpen() (uint64, error)             { return 0, errors.ErrUnsupported }

func syncData(int) error            { return errWindows }
func allocate(int, int64) error     { return errWindows }
func inodeAt(string) (inode, error) { return inode{}, errWindows }
func inodeOf(fs.FileInfo) inode     { return inode{} }
func isUnlinked(fs.FileInfo) bool   { return false }
func disableReadAhead(int)          {}
