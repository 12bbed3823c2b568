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
	// The lab starts nodes with a large timer slack, to slow the polling of the runtime's monitor thread.
	// On any other thread, that slack also stretches the scheduler's pauses of a few microseconds. So each
	// thread restores the usual slack here, and in time every thread except the monitor does.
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
