package cluster

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// stopGrace is how long a process has to stop by itself before it is killed.
const stopGrace = 20 * time.Second

// A Process is a child process. On Linux it does not outlive its parent, even if the parent is killed.
type Process struct {
	cmd  *exec.Cmd
	done chan struct{}
}

// StartProcess runs argv, and appends its output to the file log.
func StartProcess(argv []string, log string) (*Process, error) {
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	p := &Process{cmd: exec.Command(argv[0], argv[1:]...), done: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = out, out
	p.cmd.SysProcAttr = ChildAttributes()

	started := make(chan error)
	go func() {
		// Linux kills the child when the thread that started it exits, so hold that thread until the child ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := startWithSlack(p.cmd)
		started <- err
		if err == nil {
			p.cmd.Wait()
			close(p.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// PID returns the process's id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Signal sends the process a signal. It fails if the process has ended.
func (p *Process) Signal(s os.Signal) error { return p.cmd.Process.Signal(s) }

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits for the process to end, and returns its exit state.
func (p *Process) Wait() *os.ProcessState {
	<-p.done
	return p.cmd.ProcessState
}

// Stop asks the process to end, waking it if it is paused, and kills it if it
// takes too long. It returns once the process is gone.
func (p *Process) Stop() { p.end(syscall.SIGTERM) }

// Interrupt is Stop with SIGINT, after which a node does not wait for long answers.
func (p *Process) Interrupt() { p.end(syscall.SIGINT) }

func (p *Process) end(with syscall.Signal) {
	p.cmd.Process.Signal(with)
	p.cmd.Process.Signal(syscall.SIGCONT)
	select {
	case <-p.done:
	case <-time.After(stopGrace):
		p.cmd.Process.Kill()
		<-p.done
	}
}
