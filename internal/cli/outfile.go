package cli

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tapseal/tapseal/internal/disk"
)

// writeOut is like [os.WriteFile] for a file that the user has named, but a failure leaves the earlier file or none.
// What cannot be replaced is written in place: a link such as /dev/stdout, a pipe, a mounted file, one in a closed folder,
// or one whose owner or group this user cannot give to a new file.
func writeOut(path string, data []byte) error {
	if old, err := os.Lstat(path); err != nil || old.Mode().IsRegular() && old.Mode()&0o200 != 0 {
		err := replaceLike(old, path, data)
		if !errors.Is(err, fs.ErrPermission) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EBUSY) {
			return err
		}
	}
	return os.WriteFile(path, data, 0o644)
}

// replaceLike writes a draft and renames it. It keeps the old file's mode and owners, if there is one, and otherwise obeys the umask.
func replaceLike(old fs.FileInfo, path string, data []byte) error {
	draft, err := createDraft(path)
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	if old != nil {
		err = copyAccess(draft, old)
	}
	if err == nil {
		_, err = draft.Write(data)
	}
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}

// createDraft makes a new file in the folder of path. Its name is short, since that of path may be as long as names can be.
func createDraft(path string) (*os.File, error) {
	folder, _ := filepath.Split(path)
	return os.OpenFile(folder+"tapseal.draft"+rand.Text()[:8], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
}

// copyAccess gives a draft the mode, owner and group of the file that it will replace.
func copyAccess(draft *os.File, old fs.FileInfo) error {
	made, err := draft.Stat()
	if err := errors.Join(err, draft.Chmod(old.Mode().Perm())); err != nil {
		return err
	}
	user, group := disk.OwnerOf(old)
	if u, g := disk.OwnerOf(made); (u != user || g != group) && draft.Chown(user, group) != nil {
		return fs.ErrPermission // Containers and file systems refuse with many errors.
	}
	return nil
}
