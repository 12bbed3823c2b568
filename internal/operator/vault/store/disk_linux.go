package store

import (
	"os"

	"golang.org/x/sys/unix"
)

func syncData(f *os.File) error {
	return os.NewSyscallError("fdatasync", unix.Fdatasync(int(f.Fd())))
}

// openToRead opens a file of which the kernel is to fetch no more than is asked for.
// Its reading ahead can be megabytes, which a sync would have to wait behind.
func openToRead(path string) (*os.File, error) {
	f, err := os.Open(path)
	if err == nil {
		_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) // only advice
	}
	return f, err
}
