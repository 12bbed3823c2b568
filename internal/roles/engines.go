package roles

import (
	"context"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/engine"
)

// EngineFlags say which outside servers run the declared models.
type EngineFlags struct {
	Engine              []engine.Address `sep:"none" placeholder:"NAME=URL" help:"Gateway: serve the declared model NAME from this inference server. Repeat it for more models, or for more servers of one."`
	EngineKeyFile       string           `type:"path" placeholder:"FILE" help:"Gateway: a file with its servers' API key, for checking them. Clients' requests carry their own."`
	SkipEngineCheck     bool             `help:"Gateway: use servers without checking the known answers. One that differs from its profile then earns mismatches."`
	ReplayEngine        []engine.Address `sep:"none" placeholder:"NAME=URL" help:"Replayer: replay the declared model NAME on this inference server. Repeat it for more models."`
	ReplayEngineKeyFile string           `type:"path" placeholder:"FILE" help:"Replayer: a file with its servers' API key."`
	EngineTimeout       time.Duration    `default:"1m" help:"Gateway or replayer: how long a server may take over a token, the first included."`
	EngineRestartTime   time.Duration    `default:"5m" help:"Gateway: how long a server may be down, perhaps by a client's doing, before refusals count against the operator."`
}

// Route returns an engine that sends the models of --engine to their servers, and all others to builtIn.
// If that is nil, it refuses them. It watches the servers until ctx ends.
func (f EngineFlags) Route(ctx context.Context, self *node.Self, builtIn inference.Engine) (inference.Engine, error) {
	servers, err := engine.Connect(f.Engine, f.EngineKeyFile, f.EngineTimeout)
	if err != nil {
		return nil, err
	}
	r := router{pools: map[string]*engine.Pool{}, builtIn: builtIn}
	for name := range servers {
		r.pools[name] = engine.NewPool(ctx, engine.PoolConfig{
			Servers: servers[name], Unchecked: f.SkipEngineCheck, RestartTime: f.EngineRestartTime, Log: self.Log.With("model", name),
			Model: func() (*audit.Model, audit.Hash) { return modelToServe(self.Accord(), name, self.Epoch()) },
		})
	}
	self.Gauge("gateway_engines_in_service", "Outside inference servers that are taking exchanges.", func() float64 { return float64(r.inService()) })
	self.Gauge("gateway_engines_out_of_service", "Outside inference servers that are down, or differ from their profile.",
		func() float64 { return float64(len(f.Engine) - r.inService()) })
	return r, nil
}

// modelToServe returns the latest declaration of a model and its profile's digest, or nil if there is none.
//
// It also returns nil while an amendment that replaces the profile has not reached its first epoch. Taps refuse the
// model meanwhile, but one may hear of the amendment later than the gateway. An answer that named the new profile
// would then be a mismatch.
func modelToServe(a *audit.Accord, name string, epoch uint64) (*audit.Model, audit.Hash) {
	latest, digest := a.Model(name)
	if current, inForce := a.At(epoch).Model(name); current != nil && inForce != digest {
		return nil, audit.Hash{}
	}
	return latest, digest
}

type router struct {
	pools   map[string]*engine.Pool // by model name
	builtIn inference.Engine        // may be nil
}

func (r router) inService() (n int) {
	for _, pool := range r.pools {
		n += pool.InService()
	}
	return n
}

func (r router) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	if pool := r.pools[x.Model]; pool != nil {
		return pool.Start(x, emit)
	}
	if r.builtIn != nil {
		return r.builtIn.Start(x, emit)
	}
	emit(&link.Piece{Exchange: x.Number, Finish: audit.Unavailable})
	return func() {}
}

// replayers returns the function by which a replayer finds the engine of a declared model.
//
// A replayer has one server for each model. If it spread its jobs over several, the known answers that it checks
// after a difference could come from another server than the one that differed.
func (f EngineFlags) replayers(builtIn func(*audit.Model) inference.Replayer) (func(*audit.Model) inference.Replayer, error) {
	servers, err := engine.Connect(f.ReplayEngine, f.ReplayEngineKeyFile, f.EngineTimeout)
	if err != nil {
		return nil, err
	}
	for name := range servers {
		if len(servers[name]) > 1 {
			return nil, fmt.Errorf("--replay-engine names %s twice; run one replayer for each of its servers", name)
		}
	}
	return func(m *audit.Model) inference.Replayer {
		if s := servers[m.Name]; s != nil && engine.Serves(&m.Profile) {
			return s[0].Replayer(m)
		}
		if builtIn == nil {
			return nil
		}
		return builtIn(m)
	}, nil
}
