package process

import (
	"fmt"
	"os"
	"syscall"
)

// Lock takes an exclusive lock on a folder, which it creates if need be. It fails at once if another
// process holds the lock. Closing the returned file releases it.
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
