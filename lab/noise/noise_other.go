//go:build !linux

package noise

import (
	"errors"
	"time"
)

var errNeedsLinux = errors.New("only Linux can be made noisy")

func allowedCores() ([]int, error) { return nil, errNeedsLinux }
func seize(int) error              { return errNeedsLinux }
func sleepThread(d time.Duration)  { time.Sleep(d) }
