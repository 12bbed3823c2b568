package roles

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/internal/engine"
)

// AcceleratorFlags say what does a node's idle work, if the accord accounts for compute. docs/compute.md explains them.
type AcceleratorFlags struct {
	IdleWorker   []string `sep:"none" placeholder:"URL" help:"Gateway or replayer: have this server compute idle work. On a gateway, repeat it for each server."`
	IdleParallel int      `default:"2" placeholder:"N" help:"Gateway: how many units of idle work to keep in progress on each server. Give two for each of its accelerators."`
}

// gatewayWorkers returns a worker for each unit of idle work that a gateway should keep in progress.
func (f Flags) gatewayWorkers(self *node.Self, builtIn []idle.Worker) (workers []idle.Worker, _ error) {
	for _, url := range f.IdleWorker {
		worker, err := f.remoteWorker(self.Machine, url, f.EngineKeyFile)
		if err != nil {
			return nil, err
		}
		workers = append(workers, slices.Repeat([]idle.Worker{worker}, max(f.IdleParallel, 1))...)
	}
	if len(workers) == 0 {
		workers = builtIn
	}
	if len(workers) == 0 && self.Accord().Latest().Policy.Compute.Declared() {
		self.Log.Warn("the accord accounts for compute, but this gateway has nothing to do idle work; give it --idle-worker")
	}
	return workers, nil
}

// replayerWorker returns what a replayer computes idle work with.
func (f Flags) replayerWorker(self *node.Self) (idle.Worker, error) {
	switch len(f.IdleWorker) {
	case 0:
		return idle.CPU{}, nil
	case 1:
		return f.remoteWorker(self.Machine, f.IdleWorker[0], f.ReplayEngineKeyFile)
	}
	return nil, errors.New("a replayer takes one --idle-worker; run one replayer for each server")
}

// remoteWorker returns a client of a worker. That may be an engine, so it is given the engines' key.
func (f AcceleratorFlags) remoteWorker(network rpc.Network, url, keyFile string) (idle.Worker, error) {
	key, err := engine.ReadKey(keyFile)
	var transport http.RoundTripper = &http.Transport{DialContext: rpc.DialFunc(network), MaxIdleConnsPerHost: f.IdleParallel}
	if key != "" {
		transport = withKey{transport, key}
	}
	return idle.Checked(idle.Remote{URL: strings.TrimSuffix(url, "/"), Client: &http.Client{Transport: transport}}), err
}

// withKey adds an API key to each request, except one that follows a redirect.
type withKey struct {
	http.RoundTripper
	key string
}

func (w withKey) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Response == nil {
		r = r.Clone(r.Context())
		r.Header.Set("Authorization", "Bearer "+w.key)
	}
	return w.RoundTripper.RoundTrip(r)
}
