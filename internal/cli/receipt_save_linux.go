package cli

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// hasWriter reports whether any process has the file open for writing. Linux grants a read lease only if none has.
func hasWriter(file *os.File) (bool, error) {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == unix.EAGAIN {
		return true, nil
	}
	if err != nil {
		return false, fmt.Errorf("cannot tell whether another program writes to it: %w", err)
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return false, err
}
