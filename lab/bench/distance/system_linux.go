package distance

import (
	"errors"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// An alarm sleeps to within tens of microseconds, without holding a thread. Go's own timers can be a millisecond late.
type alarm struct {
	fd   int
	file *os.File
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return &alarm{fd, os.NewFile(uintptr(fd), "alarm")}, nil
}

func (a *alarm) wait(until time.Time) {
	left := time.Until(until)
	if left <= 0 {
		return
	}
	// Neither call fails on an open timer.
	_ = unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}, nil)
	var expirations [8]byte
	_, _ = a.file.Read(expirations[:])
}

func (a *alarm) close() { a.file.Close() }

// ownCores returns the cores on which this process may run.
func ownCores() (cores []int, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(os.Getpid(), &allowed)
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

// place confines every thread of a process to some cores, and sets the length of its turns: 0 for the usual. From Linux
// 6.12, a thread with short turns preempts others when it wakes. Older kernels ignore the length.
func place(pid int, cores []int, slice time.Duration) error {
	for range 2 { // A thread that starts during the first pass may inherit the old settings.
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return err
		}
		for _, thread := range threads {
			err := placeThread(thread.PID, cores, unix.SchedAttr{Policy: unix.SCHED_NORMAL, Runtime: uint64(slice)})
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// placeLast confines a process of one thread to a core, where it runs only if nothing else would.
func placeLast(pid, core int) error {
	return placeThread(pid, []int{core}, unix.SchedAttr{Policy: unix.SCHED_IDLE})
}

func placeThread(id int, cores []int, how unix.SchedAttr) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	now, err := unix.SchedGetAttr(id, 0)
	if err != nil {
		return err
	}
	how.Nice = now.Nice // Only root may lower it.
	return errors.Join(unix.SchedSetaffinity(id, &set), unix.SchedSetAttr(id, &how, 0))
}
