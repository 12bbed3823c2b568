package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// sinceBoot returns the age of this machine, including any time for which it was suspended.
func sinceBoot() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) // A failure leaves 0, which means that the age is not known.
	return time.Duration(t.Nano())
}

// bootID returns a number that changes whenever [sinceBoot] starts from another moment, or 0 if that is not known.
func bootID() uint64 {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A container can have its own. Old kernels have none.
	sum := sha256.Sum256(append(id, offsets...))
	return binary.BigEndian.Uint64(sum[:])
}
