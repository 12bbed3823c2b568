package replica

import (
	"time"

	"golang.org/x/sys/unix"
)

// sinceBoot returns the age of this machine, including any time for which it was suspended.
func sinceBoot() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) // A failure leaves 0, which means that the age is not known.
	return time.Duration(t.Nano())
}
