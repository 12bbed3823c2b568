package noise

import (
	"time"

	"golang.org/x/sys/unix"
)

func allowedCores() (cores []int, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

// seize binds the calling thread to a core, on which it then runs ahead of every ordinary thread.
func seize(core int) error {
	var only unix.CPUSet
	only.Set(core)
	if err := unix.SchedSetaffinity(0, &only); err != nil {
		return err
	}
	return unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
}

// sleepThread sleeps in the kernel. After time.Sleep, the thread would have to be woken by an ordinary one.
func sleepThread(d time.Duration) {
	left := unix.NsecToTimespec(int64(max(d, 0)))
	for unix.Nanosleep(&left, &left) == unix.EINTR {
	}
}
