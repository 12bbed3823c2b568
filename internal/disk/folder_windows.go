package disk

import (
	"errors"
	"io/fs"
	"os"
)

// The command is built for Windows only to verify evidence. Whatever needs a node's data folder is refused there.

var errWindows = errors.New("a node's data folder cannot be used on Windows")

func (Folder) Read(string, int64, []byte) error     { return errWindows }
func (Folder) Write(string, int64, []byte) error    { return errWindows }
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
