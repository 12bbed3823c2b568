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
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof" // served only under --profile
	"os"
	"runtime"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
)

// Files are the paths that a node needs. The accord and the key together determine its name, role and address.
type Files struct {
	Accord string `required:"" type:"path" placeholder:"FILE" help:"The accord."`
	Key    string `required:"" type:"path" placeholder:"FILE" help:"The node's secret key, by which the accord gives its name and role."`
	Data   string `required:"" type:"path" placeholder:"DIR" help:"The folder for all of the node's state."`
}

// Flags are the command-line flags that every node takes.
type Flags struct {
	Files
	Listen   string        `placeholder:"HOST:PORT" help:"Where to listen for other nodes, if the address in the accord is forwarded to it."`
	Monitor  string        `placeholder:"HOST:PORT" help:"Where to serve /metrics, /healthz and /readyz."`
	Profile  bool          `env:"TAPSEAL_PROFILE" help:"Serve /debug/pprof there too."`
	Threads  int           `help:"The most threads to run at once (default: one for each core). Lower it on a shared machine."`
	LogLevel slog.Level    `env:"TAPSEAL_LOG_LEVEL" default:"info" help:"debug, info, warn or error."`
	Drain    time.Duration `default:"5s" help:"Tap or gateway: how long answers under way may run on after SIGTERM. A tap takes new requests meanwhile."`
	Linger   time.Duration `help:"Tap: how much of --drain to serve even if idle, so that a load balancer has time to see /readyz fail."`
}

// A Role does one node's work until ctx ends.
type Role func(ctx context.Context, self *node.Self) error

// Run runs a role as the node that the flags name. It returns nil once ctx has ended, and an error
// if the role fails or an amendment gives the node another key or address. If an amendment retires the node, Run
// returns [node.ErrRetired] once the role has finished its work.
func (f Flags) Run(ctx context.Context, role Role) error {
	return f.RunAlone(ctx, func(ctx context.Context, self *node.Self) error {
		if kind := self.Node().Role; kind == wire.Tap || kind == wire.Vault || kind == wire.Replica {
			go adjustThreads(ctx) // These pass a request's messages. A gateway does too, but its model needs a fixed number of threads.
		}
		return Following(role)(ctx, self)
	})
}

// Following returns a role that also follows amendments, and ends if one changes or retires the node.
func Following(role Role) Role {
	return func(ctx context.Context, self *node.Self) error {
		running, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		reportStopping(running, self)
		go func() { stop(quorum.Follow(running, self)) }()
		err := role(running, self)
		return cmp.Or(context.Cause(running), err)
	}
}

// RunAlone is like Run, but does not contact the replicas to follow amendments. Run is built on it, and
// the bare server, which serves the model with no audit, calls it directly.
func (f Flags) RunAlone(ctx context.Context, role Role) error {
	if f.Threads > 0 {
		runtime.GOMAXPROCS(f.Threads)
	}
	a, err := config.Load(f.Accord)
	if err != nil {
		return err
	}
	log := slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: f.LogLevel}))
	self, err := node.Identify(quorum.WithSavedAmendments(a, f.Data), f.Key, f.Data, log)
	if err != nil {
		return err
	}
	defer self.Close()
	self.RPC.Bind = f.Listen
	self.Drain, self.Linger = f.Drain, f.Linger
	go adjustHeadroom(ctx, self.Node().Role == wire.Tap)

	// Replicas and vaults tell other nodes that data is safely on disk. A second process on the same
	// folder could overwrite that data.
	if kind := self.Node().Role; kind == wire.Replica || kind == wire.Vault {
		lock, err := Lock(f.Data)
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	if err := CheckFormat(f.Data); err != nil {
		return err
	}
	if err := markFormat(f.Data, dataFormat); err != nil {
		return err
	}
	if f.Monitor != "" {
		monitor, err := f.serveMonitor(self)
		if err != nil {
			return err
		}
		defer monitor.Close()
	}

	self.Log.Info("starting", "version", Release, "pid", os.Getpid(), "accord", a.ID())
	reportStopping(ctx, self)
	err = role(ctx, self)
	if ctx.Err() == nil {
		return err
	}
	self.Log.Info("stopped")
	return nil
}

// reportStopping makes /readyz fail as soon as ctx ends, while the role may still be draining.
func reportStopping(ctx context.Context, self *node.Self) {
	context.AfterFunc(ctx, func() {
		self.SetReady(func() error { return errors.New("stopping") })
	})
}

func (f Flags) serveMonitor(self *node.Self) (*http.Server, error) {
	listener, err := net.Listen("tcp", f.Monitor)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("/", self.Monitor())
	if f.Profile {
		mux.Handle("/debug/pprof/", http.DefaultServeMux)
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go server.Serve(listener)
	return server, nil
}
