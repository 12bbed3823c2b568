package accord

import (
	"os"
	"syscall"

	"github.com/tapseal/tapseal/core/config"
)

// CreateFile durably writes v to a new TOML file. It fails if the file exists.
func CreateFile(path string, v any, mode os.FileMode) error {
	if _, err := os.Lstat(path); err == nil {
		return &os.PathError{Op: "open", Path: path, Err: syscall.EEXIST}
	}
	return config.Replace(path, v, mode) // A failure leaves nothing in the way of another try.
}
