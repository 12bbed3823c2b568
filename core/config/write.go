package config

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"
)

// Replace is [ReplaceFile] for a TOML file.
func Replace(path string, v any, mode os.FileMode) error {
	text, err := toml.Marshal(v)
	if err != nil {
		return err
	}
	return ReplaceFile(path, append([]byte(VersionLine+"\n"), text...), mode)
}

// ReplaceFile durably gives a file new content. The commit point is a rename, so a failure or a crash leaves the old
// content or the new, and perhaps a draft that the next call removes.
func ReplaceFile(path string, data []byte, mode os.FileMode) error {
	draft := path + ".draft"
	_ = os.Remove(draft) // If it stays, writeNew fails.
	err := writeNew(draft, data, mode)
	if err == nil {
		err = os.Rename(draft, path)
	}
	if err != nil {
		_ = os.Remove(draft) // A full disk needs the space back.
		return err
	}
	return SyncName(path)
}

// writeNew writes and syncs a new file. The mode holds whatever the umask, since a node that runs as another user must
// be able to read its accord.
func writeNew(path string, data []byte, mode os.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err = f.Chmod(mode); err == nil {
		_, err = f.Write(data)
	}
	return errors.Join(err, f.Sync(), f.Close())
}

// SyncName makes durable that a file or folder exists, or does not. It syncs the folder above it.
func SyncName(path string) error {
	folder, err := os.Open(filepath.Dir(filepath.Clean(path)))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
