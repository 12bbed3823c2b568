//go:build !linux

package cli

import (
	"fmt"
	"os"
)

func lease(*os.File, bool) (func() error, error) {
	return nil, fmt.Errorf("%w, except on Linux", errNoLeases)
}

func copyACL(_, _ *os.File) error { return nil }
