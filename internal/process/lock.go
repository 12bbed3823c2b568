package process

import (
	"fmt"
	"os"

	"github.com/tapseal/tapseal/internal/disk"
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
	if err := disk.TryLock(folder); err != nil {
		folder.Close()
		return nil, fmt.Errorf("%s is already in use by another process: %w", dir, err)
	}
	return folder, nil
}
