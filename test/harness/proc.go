package harness

import (
	"bytes"
	"fmt"
	"os"
)

// Running reports whether the process pid has a thread left that could hold a
// file or a port. One that has ended but is not yet reaped has none.
func Running(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	reapable := bytes.Contains(status, []byte("State:\tZ")) && bytes.Contains(status, []byte("Threads:\t1\n"))
	return err == nil && !reapable
}

// Alive reports whether a node's latest process is running. Unlike [Running], it is right long after the node has ended, when
// its pid may be a stranger's.
func (c *Cluster) Alive(name string) bool {
	c.t.Helper()
	pid := c.Node(name).PID
	return c.owns(pid) && Running(pid)
}

// owns reports whether pid is a child of this test or of its supervisor.
func (c *Cluster) owns(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	childOf := func(parent int) bool { return bytes.Contains(status, fmt.Appendf(nil, "PPid:\t%d\n", parent)) }
	return childOf(os.Getpid()) || childOf(c.up.PID())
}
