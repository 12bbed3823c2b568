package cli

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// yieldToAll gives this process the policy SCHED_IDLE, under which any other thread of its control group takes the core
// from it at once. A policy belongs to a thread, and new threads inherit it, so this repeats until it finds no new one.
func yieldToAll() error {
	// Many kernels first divide the time between sessions. One that this process leads holds nothing else, so it can give way too.
	if session, _ := unix.Getsid(0); session == os.Getpid() {
		_ = os.WriteFile("/proc/self/autogroup", []byte("19"), 0) // the other kernels have no such file
	}
	for done, more := map[string]bool{}, true; more; {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		more = false
		for _, thread := range threads {
			if done[thread.Name()] {
				continue
			}
			done[thread.Name()], more = true, true
			id, _ := strconv.Atoi(thread.Name()) // all names there are numbers
			err = unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("setting SCHED_IDLE: %w", err)
			}
		}
	}
	return nil
}
