package main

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

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/lab/cluster"
)

// ballast is never touched, so it takes no memory, but the collector counts it as live. A node's
// own heap is a few megabytes that turn over in milliseconds, and would be collected as often.
const ballast = 48 << 20

// nodeFiles are all that a node needs.
type nodeFiles struct {
	Accord string `required:"" type:"path" placeholder:"FILE" help:"The accord."`
	Key    string `required:"" type:"path" placeholder:"FILE" help:"The node's secret key, by which the accord gives its name and role."`
	Data   string `required:"" type:"path" placeholder:"DIR" help:"The folder for all of the node's state."`
}

type nodeCmd struct {
	nodeFiles
	Listen   string        `placeholder:"HOST:PORT" help:"Where to listen for other nodes, if the address in the accord is forwarded to it."`
	Monitor  string        `placeholder:"HOST:PORT" help:"Where to serve /metrics, /healthz and /readyz."`
	Profile  bool          `env:"TAPSEAL_PROFILE" help:"Serve /debug/pprof there too."`
	Threads  int           `help:"How many threads to run at once (default: one for each core). Lower it on a shared machine."`
	LogLevel slog.Level    `env:"TAPSEAL_LOG_LEVEL" default:"info" help:"debug, info, warn or error."`
	Drain    time.Duration `default:"5s" help:"Tap or gateway: how long answers under way may run on after SIGTERM."`
	roleFlags
}

func (c nodeCmd) Run(ctx context.Context) error {
	if c.Threads > 0 {
		runtime.GOMAXPROCS(c.Threads)
	}
	defer runtime.KeepAlive(make([]byte, ballast))
	a, err := accord.Load(c.Accord)
	if err != nil {
		return err
	}
	log := slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: c.LogLevel}))
	self, err := cluster.Identify(ledger.Remembered(a, c.Data), c.Key, c.Data, log)
	if err != nil {
		return err
	}
	defer self.Close()
	self.Bind = c.Listen
	self.Drain = c.Drain
	if role := self.Node().Role; role == audit.Replica || role == audit.Vault { // a second writer would undo what they confirm
		lock, err := cluster.Lock(c.Data)
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	if c.Monitor != "" {
		monitor, err := c.serveMonitor(self)
		if err != nil {
			return err
		}
		defer monitor.Close()
	}
	self.Log.Info("starting", "pid", os.Getpid(), "accord", a.ID())
	running, end := context.WithCancelCause(ctx)
	context.AfterFunc(running, func() { self.SetReady(func() error { return errors.New("stopping") }) })
	defer end(nil)
	if !c.Bare {
		go func() { end(ledger.Follow(running, self)) }()
	}
	err = c.runRole(running, self)
	if ctx.Err() == nil { // no signal came: the role failed, or an amendment ended this node's part
		return cmp.Or(context.Cause(running), err)
	}
	self.Log.Info("stopped")
	return nil
}

func (c nodeCmd) serveMonitor(self *node.Self) (*http.Server, error) {
	listener, err := net.Listen("tcp", c.Monitor)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("/", self.Monitor())
	if c.Profile {
		mux.Handle("/debug/pprof/", http.DefaultServeMux)
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go server.Serve(listener)
	return server, nil
}
