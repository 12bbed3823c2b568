//go:build !linux

package distance

import (
	"errors"
	"sync/atomic"
	"time"
)

var errNeedsLinux = errors.New("only Linux can imitate distance")

type alarm struct{}

func newAlarm() (*alarm, error)     { return nil, errNeedsLinux }
func (*alarm) wait(until time.Time) { time.Sleep(time.Until(until)) }
func (*alarm) close()               {}

func ownCores() ([]int, error)              { return nil, errNeedsLinux }
func place(int, []int, time.Duration) error { return errNeedsLinux }
func placeLast(int, int) error              { return errNeedsLinux }

type slowDisk struct{ slow atomic.Bool }

func mountSlowDisk(string) (*slowDisk, error) { return nil, errNeedsLinux }
func (*slowDisk) unmount() error              { return errNeedsLinux }
