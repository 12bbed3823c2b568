package roles

import (
	"cmp"
	"errors"
	"net/http"
	"runtime"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/lab/model/hardware"
)

// AcceleratorFlags say what does a node's idle work, if the accord accounts for compute. docs/compute.md explains them.
type AcceleratorFlags struct {
	IdleWorker   []string `sep:"none" placeholder:"URL" help:"Gateway or replayer: have this server compute idle work. On a gateway, repeat it for each server."`
	IdleParallel int      `default:"2" placeholder:"N" help:"Gateway: how many units of idle work to keep in progress on each server. Give two for each of its accelerators."`

	StandInAccelerators float64 `placeholder:"N" help:"Gateway: how many accelerators the stand-in has (default: an equal part of those that the accord declares)."`
	StandInHardware     string  `type:"path" placeholder:"FILE" help:"Gateway: share the stand-in's accelerators with this machine's other gateways that name this file."`
}

// acceleratorsPerGoroutine is how many of the stand-in's accelerators one goroutine can easily do the idle work of.
const acceleratorsPerGoroutine = 4

// standInHardware returns the imitated accelerators that a gateway's stand-in runs on, or nil if only the CPU limits it. Like real
// hardware, they do not change while the gateway runs, even if an amendment declares others.
func (f AcceleratorFlags) standInHardware(a *audit.Accord) (*hardware.Pool, error) {
	terms := a.Policy.Compute
	switch {
	case f.StandInAccelerators < 0:
		return nil, errors.New("--stand-in-accelerators must not be negative")
	case !terms.Imitated:
		return nil, nil
	}
	equalPart := float64(terms.Accelerators) / float64(len(a.Names(audit.Gateway)))
	rate := cmp.Or(f.StandInAccelerators, equalPart) * float64(terms.Rate)
	if f.StandInHardware == "" {
		return hardware.New(rate), nil
	}
	return hardware.Open(f.StandInHardware, rate)
}

// gatewayWorkers returns a worker for each unit of idle work that a gateway should keep in progress.
func (f AcceleratorFlags) gatewayWorkers(self *node.Self, standIn *hardware.Pool) (workers []idle.Worker) {
	for _, url := range f.IdleWorker {
		workers = append(workers, slices.Repeat([]idle.Worker{f.remoteWorker(self, url)}, max(f.IdleParallel, 1))...)
	}
	switch {
	case len(workers) > 0:
	case standIn != nil:
		goroutines := 1 + int(standIn.Rate()/hardware.Rate/acceleratorsPerGoroutine)
		workers = slices.Repeat([]idle.Worker{standIn}, min(goroutines, runtime.GOMAXPROCS(0)))
	case self.Accord().Policy.Compute.Declared():
		self.Log.Warn("the accord accounts for compute, but this gateway has nothing to do idle work; give it --idle-worker")
	}
	return workers
}

// replayerWorker returns what a replayer computes idle work with.
func (f AcceleratorFlags) replayerWorker(self *node.Self) (idle.Worker, error) {
	switch len(f.IdleWorker) {
	case 0:
		return idle.CPU{}, nil
	case 1:
		return f.remoteWorker(self, f.IdleWorker[0]), nil
	}
	return nil, errors.New("a replayer takes one --idle-worker; run one replayer for each server")
}

func (f AcceleratorFlags) remoteWorker(self *node.Self, url string) idle.Worker {
	transport := &http.Transport{DialContext: rpc.DialFunc(self.Machine), MaxIdleConnsPerHost: f.IdleParallel}
	return idle.Checked(idle.Remote{URL: strings.TrimSuffix(url, "/"), Client: &http.Client{Transport: transport}})
}
