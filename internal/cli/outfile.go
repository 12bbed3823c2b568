package cli

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// writeOut is like [os.WriteFile] for a file that the user has named, but a failure leaves the earlier file or none.
// What cannot be replaced is written in place: a link such as /dev/stdout, a pipe, a mounted file, or one in a closed folder.
func writeOut(path string, data []byte) error {
	if old, err := os.Lstat(path); err != nil || old.Mode().IsRegular() && old.Mode()&0o200 != 0 {
		err := replaceLike(old, path, data)
		if !errors.Is(err, fs.ErrPermission) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EBUSY) {
			return err
		}
	}
	return os.WriteFile(path, data, 0o644)
}

// replaceLike writes a draft and renames it. It keeps the mode of the old file, if there is one, and otherwise obeys the umask.
func replaceLike(old fs.FileInfo, path string, data []byte) error {
	draft, err := os.OpenFile(path+".draft"+rand.Text()[:8], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	if old != nil {
		err = draft.Chmod(old.Mode().Perm())
	}
	if err == nil {
		_, err = draft.Write(data)
	}
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}
