//go:build !linux

package cli

import (
	"errors"
	"os"
)

func lease(*os.File, bool) (func() error, error) {
	return nil, errors.New("only Linux can tell whether another program writes to it")
}

func copyACL(_, _ *os.File) error { return nil }
