package daemon

import (
	"fmt"
	"os"
	"syscall"
)

// Lock makes a folder if need be, and keeps other processes from locking it
// until the file is closed.
func Lock(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		folder.Close()
		return nil, fmt.Errorf("%s is already in use by another process: %w", dir, err)
	}
	return folder, nil
}
