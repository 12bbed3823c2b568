package hardware

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// longestQueue is further ahead than any timetable is booked. A file that is booked beyond it dates from before the machine
// was restarted, when its clock read more.
const longestQueue = time.Minute

// Open returns a pool that does rate operations in a second, shared among all the processes on this machine that open the
// same file. They must all give the same rate. The file is created if need be, and stays mapped until the process ends.
//
// Like real hardware, such a pool outlives the processes that use it, so that restarting one gains it nothing.
func Open(path string, rate float64) (*Pool, error) {
	const size = int(unsafe.Sizeof(timetable{}))
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	err = f.Truncate(int64(size))
	if err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	now, err := machineClock()
	if err != nil {
		return nil, err
	}
	p := &Pool{func() float64 { return rate }, now, (*timetable)(unsafe.Pointer(&memory[0]))}
	if booked := p.table.bookedUntil.Load(); booked > int64(now()+longestQueue) {
		p.table.idleUntil.Store(0)
		p.table.servedUntil.Store(0)
		p.table.bookedUntil.CompareAndSwap(booked, int64(now()))
	}
	return p, nil
}

// machineClock returns a monotonic clock that all the machine's processes agree on. It asks the kernel only at the start,
// since Go's own clock is cheaper to read and runs at the same speed. It takes the best of several tries, because a pause
// between the two readings would leave the clock behind.
func machineClock() (func() time.Duration, error) {
	origin, offset := time.Now(), time.Duration(0)
	for range 16 {
		var t unix.Timespec
		err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
		if err != nil {
			return nil, err
		}
		offset = max(offset, time.Duration(t.Nano())-time.Since(origin))
	}
	return func() time.Duration { return offset + time.Since(origin) }, nil
}
