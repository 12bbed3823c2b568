package sleep

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// An alarm is a kernel timer that the runtime waits for as it does for a socket.
type alarm struct {
	fd    int
	file  *os.File // closes fd once the pool has let go of it
	count [8]byte
}

var alarms sync.Pool

// usualSlack is the kernel's default.
const usualSlack = 50 * time.Microsecond

// withKernelTimer sleeps for d, or reports that it cannot.
func withKernelTimer(d time.Duration) bool {
	// A node starts with much timer slack, which is meant for the runtime's monitor thread alone: on any
	// other it also stretches the scheduler's pauses of microseconds. Only a thread itself may change
	// its slack, and sooner or later every thread but the monitor passes here.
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
