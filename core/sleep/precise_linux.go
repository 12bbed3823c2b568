package sleep

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// An alarm is a timerfd. Go's runtime waits for it in the network poller, as it does for a socket, so the
// wait is not rounded to milliseconds.
type alarm struct {
	fd    int
	file  *os.File // its finalizer closes fd once the pool has dropped the alarm
	count [8]byte
}

var alarms sync.Pool

// usualSlack is the kernel's default timer slack: how late it may end a thread's sleep.
const usualSlack = 50 * time.Microsecond

// withKernelTimer sleeps for d on a timerfd. It returns false if that failed.
func withKernelTimer(d time.Duration) bool {
	// Package lab/cluster starts nodes with a large timer slack, so that the Go runtime's monitor thread
	// (sysmon) polls less often. Every other thread inherits that slack, which also stretches the
	// scheduler's pauses of a few microseconds. So the calling thread restores the usual slack here. In
	// time every thread does, except the monitor, which never runs this code.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(usualSlack), 0, 0, 0)

	a, _ := alarms.Get().(*alarm)
	if a == nil {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return false
		}
		a = &alarm{fd: fd, file: os.NewFile(uintptr(fd), "alarm")}
	}
	err := unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	if err == nil {
		_, err = a.file.Read(a.count[:])
	}
	if err == nil {
		alarms.Put(a)
	}
	return err == nil
}
