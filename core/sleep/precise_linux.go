package sleep

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// An alarm is a timerfd. Go's runtime waits for it in the network poller, as it does for a socket, so the
// wait is not rounded to milliseconds.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
	step func(uintptr) bool
	wait time.Duration // for which it has yet to be set, or 0
	err  error
}

// set is called before the wait, and after it. It never asks whether the alarm has gone off already, so that even the
// shortest sleep goes through the poller. Setting the alarm again clears it, so it is never read.
func (a *alarm) set(fd uintptr) (done bool) {
	if a.wait == 0 {
		return true
	}
	a.err = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(a.wait))}, nil)
	a.wait = 0
	return a.err != nil
}

// alarms has those that are free. A [sync.Pool] may drop them faster than the collector closes them.
var alarms = make(chan *alarm, 64)

// usualSlack is the kernel's default timer slack: how late it may end a thread's sleep.
const usualSlack = 50 * time.Microsecond

// Punctual gives the calling thread the usual timer slack. It is for threads that take over work on a request's path.
//
// Nodes are started with a large slack, so that the Go runtime's monitor thread (sysmon) polls less often. Every other
// thread inherits that, and it also stretches the scheduler's pause of 3 µs before it takes over a goroutine that was just
// woken. In time every thread gives the large slack up here, except the monitor, which never runs this code.
func Punctual() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(usualSlack), 0, 0, 0) }

// withKernelTimer sleeps for d on a timerfd. It returns false if that failed.
func withKernelTimer(d time.Duration) bool {
	Punctual()
	var a *alarm
	select {
	case a = <-alarms:
	default:
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return false
		}
		a = &alarm{file: os.NewFile(uintptr(fd), "alarm")}
		a.raw, _ = a.file.SyscallConn() // fails only for a nil file
		a.step = a.set
	}
	a.wait = d
	if a.raw.Read(a.step) != nil || a.err != nil {
		a.file.Close()
		return false
	}
	select {
	case alarms <- a:
	default:
		a.file.Close()
	}
	return true
}
