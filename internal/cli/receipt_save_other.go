//go:build !linux

package cli

import (
	"errors"
	"os"
)

func hasWriter(*os.File) (bool, error) {
	return false, errors.New("only Linux can tell whether another program writes to it")
}
