package cli

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// lease keeps other processes from opening the file for writing, until release is called. If one has it open, release is nil.
func lease(file *os.File, writable bool) (release func() error, _ error) {
	kind := unix.F_RDLCK
	if writable {
		kind = unix.F_WRLCK
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, kind)
	if err == unix.EAGAIN {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("cannot tell whether another program writes to it: %w", err)
	}
	return func() error {
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
		return err
	}, nil
}
