package cluster

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/internal/site"
)

// A node that dies is restarted after minRestartDelay, doubled up to
// maxRestartDelay for as long as it keeps dying soon after it starts.
const (
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 2 * time.Second
)

// A supervisor keeps the processes of one folder's nodes running.
type supervisor struct {
	dir  site.Dir
	opts Options
	fail context.CancelCauseFunc // ends the whole cluster

	mu       sync.Mutex // guards the fields below
	manifest Manifest
	serving  bool // cluster.json exists and is kept up to date
}

// run starts every node, publishes the manifest once all are ready, and returns
// when ctx has ended and every process is gone.
func (s *supervisor) run(ctx context.Context) error {
	running, fail := context.WithCancelCause(ctx)
	s.fail = fail
	nodes := slices.Clone(s.manifest.Nodes)

	// Taps stop first, because they need the other nodes to finish the requests that they have accepted. So the
	// other nodes run under a context that ends only when the taps are gone.
	behindTaps, stopBehindTaps := context.WithCancel(context.WithoutCancel(ctx))
	var taps, others sync.WaitGroup
	for i, node := range nodes {
		if node.Role == "tap" {
			taps.Go(func() { s.keepRunning(running, i, node) })
		} else {
			others.Go(func() { s.keepRunning(behindTaps, i, node) })
		}
	}
	if s.awaitReady(running, nodes) {
		var serving Manifest
		s.update(func() {
			s.serving = true
			serving = s.manifest
			serving.Nodes = slices.Clone(serving.Nodes)
		})
		s.opts.Serving(serving)
	}
	<-running.Done()
	taps.Wait()
	stopBehindTaps()
	others.Wait()
	os.Remove(manifestFile(s.dir))
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

// keepRunning runs the i-th node, and restarts it as the options say, until ctx ends.
func (s *supervisor) keepRunning(ctx context.Context, i int, node Node) {
	entry := &s.manifest.Nodes[i]
	for delay := minRestartDelay; ; delay = min(2*delay, maxRestartDelay) {
		began := time.Now()
		state := s.runProcess(ctx, node.Argv, node.Log, &entry.PID)
		if state == nil {
			return
		}
		if state.ExitCode() == daemon.ExitRetired {
			s.opts.Log.Info("node retired", "node", node.Name)
			return
		}
		s.opts.Log.Warn("node ended", "node", node.Name, "how", state.String(), "log", node.Log)
		// While the cluster is starting, a node is retried a few times whatever the options say, because
		// the nodes of a killed supervisor may still hold their ports.
		starting := !s.isServing()
		if starting && delay == maxRestartDelay {
			s.fail(fmt.Errorf("%s failed to start: %s (from %s)", node.Name, LogTail(node.Log, 1), node.Log))
			return
		}
		// Under the bypass cheat, an unaudited server takes the dead tap's address until that server ends too.
		if s.opts.Bypass && node.Role == "tap" && !starting {
			bare := append(slices.Clip(node.Argv), "--bare")
			if s.runProcess(ctx, bare, LogFile(s.dir, node.Name+"-bypass"), &entry.BypassPID) == nil {
				return
			}
			s.update(func() { entry.BypassPID = 0 })
		}
		if !s.opts.Restart && !starting {
			return
		}
		if time.Since(began) > maxRestartDelay && !starting {
			delay = minRestartDelay
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

// runProcess runs argv, and records its pid in the manifest. It returns the process's state if the process
// ended by itself, or nil if the cluster is stopping.
func (s *supervisor) runProcess(ctx context.Context, argv []string, log string, pid *int) *os.ProcessState {
	process, err := StartProcess(argv, log)
	if err != nil {
		s.fail(err)
		return nil
	}
	s.update(func() { *pid = process.PID() })
	select {
	case <-ctx.Done():
		process.Interrupt()
		return nil
	case <-process.Done():
		return process.Wait()
	}
}

// update changes the manifest and, once the cluster is serving, its file.
func (s *supervisor) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	if !s.serving {
		return
	}
	if err := writeJSON(manifestFile(s.dir), s.manifest); err != nil {
		s.opts.Log.Error("cluster.json is out of date", "error", err)
	}
}

func (s *supervisor) isServing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.serving
}

// awaitReady waits until each node that is not retired has been ready, and returns false if ctx ends first. It has no timeout,
// because this host may be waiting for other hosts to start.
func (s *supervisor) awaitReady(ctx context.Context, nodes []Node) bool {
	remind := time.Tick(10 * time.Second)
	for _, node := range nodes {
		for err := Ready(ctx, node.Monitor); err != nil && !node.retired; err = Ready(ctx, node.Monitor) {
			select {
			case <-ctx.Done():
				return false
			case <-remind:
				s.opts.Log.Info("still waiting", "node", node.Name, "why", err, "log", node.Log)
			case <-time.After(20 * time.Millisecond):
			}
		}
	}
	return true
}

// LogTail returns the last lines of a log, or why they cannot be read.
func LogTail(path string, lines int) string {
	data, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}
