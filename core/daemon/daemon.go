// Package daemon is the part of a node's process that is the same for every role, such as tap or replica.
// It loads the accord and the node's key, serves the monitoring endpoints, follows amendments to the
// accord, and stops on a signal.
//
// It imports no role, so that the tap's binary can use it and still contain nothing but the tap.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/threads"
	"github.com/tapseal/tapseal/core/wire"
)

// Files are the paths that a node needs. The accord and the key together determine its name, role and address.
type Files struct {
	Accord string `required:"" type:"path" placeholder:"FILE" help:"The accord."`
	Key    string `required:"" type:"path" placeholder:"FILE" help:"The node's secret key, by which the accord gives its name and role."`
	Data   string `required:"" type:"path" placeholder:"DIR" help:"The folder for all of the node's state."`
}

// Flags are the command-line flags that every node takes. The tags are for package process: the tap has its own, simpler, parser.
type Flags struct {
	Files
	Listen   string        `placeholder:"HOST:PORT" help:"Where to listen for other nodes, or the office for its console, if the address in the accord is forwarded to it."`
	Monitor  string        `placeholder:"HOST:PORT" help:"Where to serve /metrics, /healthz and /readyz."`
	Threads  int           `help:"The most threads to run at once (default: one for each core). Lower it on a shared machine."`
	LogLevel slog.Level    `env:"TAPSEAL_LOG_LEVEL" default:"info" help:"debug, info, warn or error."`
	Drain    time.Duration `default:"15m" help:"How long answers may run on after SIGTERM. After SIGINT, at most 5s."`
	Linger   time.Duration `help:"Tap: how much of --drain to take new clients (10s if /health is being polled)."`
	Balanced *bool         `help:"Tap: close the port after --linger, for a balancer with no health checks. With =false, never close it."`
}

// A Role does one node's work until ctx ends.
type Role func(ctx context.Context, self *node.Self) error

// Following returns a role that also follows amendments, and ends with an error if one gives the node another
// key or address. If an amendment retires the node, it returns [node.ErrRetired] once the role has finished its work.
// follow is [quorum.Follow], or its like for other roles than the tap.
func Following(follow, role Role) Role {
	return func(ctx context.Context, self *node.Self) error {
		running, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		reportStopping(running, self)
		go func() {
			err := follow(running, self)
			if self.Node().Role == wire.Replica { // It signs no more, but may alone have the amendment that replaced it.
				sleep.For(running, time.Second)
			}
			stop(err)
		}()
		err := role(running, self)
		if errors.Is(err, syscall.EADDRINUSE) && self.RPC.LearnAmendments(running) && self.Current().Err() != nil {
			<-running.Done() // An amendment has taken that address from this node, and Follow saves it for the next start.
		}
		return cmp.Or(context.Cause(running), err)
	}
}

// Open loads the accord and the key, and returns the node that identify finds for them. The caller closes it.
func (f Flags) Open(identify func(config.Secrets, *wire.Accord) (wire.Node, error)) (*node.Self, error) {
	given, err := config.LoadAccord(f.Accord)
	if err != nil {
		return nil, err
	}
	a := quorum.WithSavedAmendments(given, f.Data)
	secrets, err := config.LoadSecrets(f.Key)
	if err != nil {
		return nil, err
	}
	n, err := identify(secrets, a)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Key, err)
	}
	if err := a.Own().CheckReadBy(build.This, n.Role); err != nil {
		return nil, err
	}
	if n.Role != wire.Replayer { // which has its checker's entry
		if err := checkHost(given, a, n.Name, f.Listen != "", isLocal); err != nil {
			return nil, err
		}
	}
	log := slog.New(slog.NewJSONHandler(&logWriter{out: os.Stderr}, &slog.HandlerOptions{Level: f.LogLevel}))
	return node.New(a, n.Name, secrets, f.Data, log.With("node", n.Name))
}

// Serve runs a role, and serves the node's monitoring pages meanwhile. It returns nil once ctx has ended, and otherwise the
// role's error.
func (f Flags) Serve(ctx context.Context, self *node.Self, pages http.Handler, role Role) error {
	if f.Threads > 0 {
		runtime.GOMAXPROCS(f.Threads)
	}
	self.RPC.Bind, self.Drain, self.Linger, self.Balanced = f.Listen, f.Drain, f.Linger, f.Balanced
	sleep.SetPhase(phaseOf(self))
	self.Memory = int64(min(memoryLimit(os.DirFS("/")), 1<<62))
	go adjustHeadroom(ctx, self.Node().Role, self.Memory)
	go func() {
		if awaitCorrectedClock(ctx, time.Now) {
			self.Log.Warn("the clock was centuries ahead and has been put right, so this node starts again")
			startAgain()
		}
	}()
	if f.Monitor != "" {
		listener, err := net.Listen("tcp", f.Monitor)
		if err != nil {
			return err
		}
		server := &http.Server{Handler: pages, ReadHeaderTimeout: 10 * time.Second}
		go server.Serve(listener)
		defer server.Close()
	}

	self.Log.Info("starting", "version", build.Release, "commit", build.This.Commit, "pid", os.Getpid(), "accord", self.Accord().ID())
	reportStopping(ctx, self)
	err := role(ctx, self)
	if ctx.Err() == nil {
		return err
	}
	self.Log.Info("stopped")
	return nil
}

// phaseOf keeps nodes' beats apart, except that taps beat in groups. A group's heartbeats then share each replica's
// sync, and are too few to hold up a frame. A wrong clock costs only that sharing.
func phaseOf(self *node.Self) time.Duration {
	const group, apart = 16, 95 * time.Millisecond
	if i := slices.Index(self.Accord().Directory().StayingNames(wire.Tap), self.Name); i >= 0 {
		return time.Duration(i/group) * apart
	}
	return rand.N(time.Minute)
}

// reportStopping makes /readyz fail as soon as ctx ends, while the role may still be draining.
func reportStopping(ctx context.Context, self *node.Self) {
	context.AfterFunc(ctx, func() {
		self.SetReady(func() error { return errors.New("stopping") })
	})
}

// ExitRetired is the exit status of a node that an amendment has retired, or moved to another host. It tells a supervisor not to start the node again.
const ExitRetired = 3

// Exit ends the named program if err is not nil, with status 2 or ExitRetired.
func Exit(name string, err error) {
	if err == nil {
		return
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", name, err)
	if errors.Is(err, node.ErrRetired) || errors.Is(err, ErrMoved) {
		os.Exit(ExitRetired)
	}
	os.Exit(2)
}

// UntilSignal returns a context that ends at the first SIGINT or SIGTERM.
// A second signal ends the process at once.
func UntilSignal() context.Context {
	ctx, stop := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		defer signal.Stop(signals)
		if <-signals == os.Interrupt {
			stop(node.ErrInterrupted)
		}
		stop(nil)
	}()
	return ctx
}

// Tuned returns a role that also adjusts the number of threads, if the node is one that passes a request's messages. A
// gateway does that too, but its model needs a fixed number of threads.
func Tuned(role Role) Role {
	return func(ctx context.Context, self *node.Self) error {
		switch self.Node().Role {
		case wire.Tap:
			go threads.Follow(ctx, 1, monitor.CPUTime)
		case wire.Vault, wire.Replica: // One thread reads and syncs.
			go threads.Follow(ctx, 2, monitor.CPUTime)
		}
		return role(ctx, self)
	}
}
