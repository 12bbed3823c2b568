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
		return nil, fmt.Errorf("%w: %w", errNoLeases, err)
	}
	return func() error {
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
		return err
	}, nil
}

const aclAttribute = "system.posix_acl_access"

// copyACL gives a file the access control list of another, or none if that has none.
func copyACL(to, from *os.File) error {
	acl := make([]byte, 64<<10) // the most that an attribute holds
	n, err := unix.Fgetxattr(int(from.Fd()), aclAttribute, acl)
	if err == nil {
		return unix.Fsetxattr(int(to.Fd()), aclAttribute, acl[:n], 0)
	}
	if err == unix.ENODATA { // The new file may have inherited one from its folder.
		err = unix.Fremovexattr(int(to.Fd()), aclAttribute)
	}
	if err == unix.ENODATA || err == unix.ENOTSUP {
		return nil
	}
	return err
}

func renameNoReplace(from, to string) error {
	return unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE)
}

// exchange swaps the names of two files.
func exchange(x, y string) error {
	return unix.Renameat2(unix.AT_FDCWD, x, unix.AT_FDCWD, y, unix.RENAME_EXCHANGE)
}
