//go:build linux

package rig

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A Node is an entry of cluster.json, and the machine under it.
// One goroutine at a time may start, stop or pause it, or touch its disk.
type Node struct {
	Name, Role, Data, Log, Monitor string
	Argv                           []string

	rig      *Rig
	host     int
	machine  string // the name of the first node that ran on it
	switches *switches
	process  atomic.Pointer[process]
}

type process struct {
	*os.Process
	ended chan struct{}
	state *os.ProcessState // once it has ended
}

func (n *Node) String() string { return n.Name }

// Start runs the node, which must not be running.
func (n *Node) Start() {
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	must(err)
	defer log.Close()
	cmd := exec.Command(n.Argv[0], n.Argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(n.rig.env(), "TAPSEAL_SWITCHES="+n.switchesFile()), log, log
	// The kernel sends SIGHUP to a group with a paused member when it is orphaned, as ours is if its shell exits.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	must(cmd.Start())
	p := &process{Process: cmd.Process, ended: make(chan struct{})}
	n.process.Store(p)
	go func() {
		cmd.Wait()
		p.state = cmd.ProcessState
		close(p.ended)
	}()
}

// SetFlag changes the value of one of the node's flags for its later starts, and returns the old value.
func (n *Node) SetFlag(flag, value string) (was string) {
	i := slices.Index(n.Argv, flag) + 1
	was, n.Argv[i] = n.Argv[i], value
	return was
}

// Replace gives a dead node's machine, with an empty disk and no backup, to the node of another name.
func (n *Node) Replace(name string) {
	n.Name = name
	n.SetFlag("--key", filepath.Join(n.rig.Dir, "keys", name+".key"))
	n.Wipe()
	n.BackUp()
}

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool {
	select {
	case <-n.process.Load().ended:
		return false
	default:
		return true
	}
}

// Exit says how the process of a node that is not running ended.
func (n *Node) Exit() *os.ProcessState { return n.process.Load().state }

// Signal signals the node's process, if it has one.
func (n *Node) Signal(s syscall.Signal) { n.process.Load().Signal(s) }

// End signals the node and waits until it is gone. If that takes 15 s, it is killed.
func (n *Node) End(s syscall.Signal) {
	p := n.process.Load()
	p.Signal(s)
	p.Signal(syscall.SIGCONT)
	defer time.AfterFunc(15*time.Second, func() { p.Kill() }).Stop()
	<-p.ended
}

// Pause returns once none of the node's threads is running.
func (n *Node) Pause() {
	p := n.process.Load()
	for p.Signal(syscall.SIGSTOP); !p.paused(); p.Signal(syscall.SIGSTOP) {
		time.Sleep(time.Millisecond)
	}
}

// Starve lets the node run for only a moment at a time, on average so far apart, until feed is called.
func (n *Node) Starve(apart time.Duration) (feed func()) {
	fed, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		defer n.Signal(syscall.SIGCONT)
		for {
			n.Signal(syscall.SIGSTOP)
			select {
			case <-fed:
				return
			case <-time.After(apart/2 + rand.N(apart)):
			}
			n.Signal(syscall.SIGCONT)
			time.Sleep(time.Millisecond)
		}
	}()
	return func() {
		close(fed)
		<-done
	}
}

// LimitFiles lets the node's process open only so many more files and sockets than it has, until lift is called.
// If that is negative, what it closes is at first no use to it.
// A node that is starting is struck as soon as its monitor answers: until then the process may still be nsenter.
func (n *Node) LimitFiles(more int) (lift func()) {
	for began := time.Now(); n.Running() && time.Since(began) < 3*time.Second; time.Sleep(time.Millisecond) {
		if _, err := n.Get("/healthz"); err == nil {
			break
		}
	}
	pid := n.process.Load().Pid
	open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	var was unix.Rlimit
	if unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &was) != nil {
		return func() {} // it has ended
	}
	unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: uint64(max(0, len(open)+more)), Max: was.Max}, nil)
	return func() { unix.Prlimit(pid, unix.RLIMIT_NOFILE, &was, nil) }
}

// awaitPause gives up in the end, since another fault may have resumed the process.
func (p *process) awaitPause() {
	for try := 0; try < 1000 && !p.paused(); try++ {
		time.Sleep(time.Millisecond)
	}
}

func (p *process) paused() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.Pid))
	for _, thread := range threads {
		if stat, err := os.ReadFile(thread); err == nil && !bytes.Contains(stat, []byte(") T ")) && !bytes.Contains(stat, []byte(") Z ")) {
			return false
		}
	}
	return true
}

var monitors = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Get returns a page of the node's monitor, and an error unless its status is 200.
func (n *Node) Get(path string) (string, error) {
	response, err := monitors.Get(n.Monitor + path)
	if err != nil {
		return "", fmt.Errorf("%s: %w", n, err)
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", n, bytes.TrimSpace(page))
	}
	return string(page), err
}

// Metric returns one of the node's metrics, or -1.
func (n *Node) Metric(name string) float64 {
	page, _ := n.Get("/metrics")
	for line := range strings.Lines(page) {
		if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			words := strings.Fields(line)
			value, _ := strconv.ParseFloat(words[len(words)-1], 64)
			return value
		}
	}
	return -1
}
