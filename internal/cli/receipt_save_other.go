//go:build !linux

package cli

import (
	"errors"
	"fmt"
	"os"
)

func lease(*os.File, bool) (func() error, error) {
	return nil, fmt.Errorf("%w, except on Linux", errNoLeases)
}

func copyACL(_, _ *os.File) error { return nil }

func renameNoReplace(_, _ string) error { return errors.ErrUnsupported }

func exchange(_, _ string) error { return errors.ErrUnsupported }
