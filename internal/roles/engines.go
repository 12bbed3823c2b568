package roles

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/engine"
)

// EngineFlags say which outside servers run the declared models.
type EngineFlags struct {
	Engine              []engine.Address `sep:"none" placeholder:"NAME=URL" help:"Gateway: serve the declared model NAME from this inference server. Repeat it for more models, or for more servers of one. NAME=@FILE follows a file of URLs, and NAME=dns+URL the addresses of a host."`
	EngineKeyFile       string           `type:"path" placeholder:"FILE" help:"Gateway: a file with its servers' API key, for checking them. Clients' requests carry their own."`
	SkipEngineCheck     bool             `help:"Gateway: use servers without checking the known answers. One that differs from its profile then earns mismatches."`
	ReplayEngine        []engine.Address `sep:"none" placeholder:"NAME=URL" help:"Replayer: replay the declared model NAME on this inference server. Repeat it for more models, or for the next weights of one."`
	ReplayEngineKeyFile string           `type:"path" placeholder:"FILE" help:"Replayer: a file with its servers' API key."`
	EngineTimeout       time.Duration    `default:"1m" help:"Gateway or replayer: how long a server may take over a token. A long prompt gets more."`
	EngineRestartTime   time.Duration    `default:"5m" help:"Gateway: how long a server may be down, perhaps by a client's doing, before refusals count against the operator."`
}

func (f EngineFlags) options(self *node.Self) engine.Options {
	return engine.Options{Timeout: f.EngineTimeout, Network: self.Machine}
}

// Route returns an engine that sends the models of --engine to their servers, and the others to builtIn, which may be nil.
// It watches the servers until ctx ends.
func (f EngineFlags) Route(ctx context.Context, self *node.Self, builtIn inference.Engine) (*engine.Router, error) {
	servers, err := engine.OpenDirectory(ctx, f.Engine, f.EngineKeyFile, f.options(self))
	if err != nil {
		return nil, err
	}
	servers.Watch(ctx, self.Log)
	r := engine.NewRouter(ctx, engine.RouterConfig{
		Servers: servers, BuiltIn: builtIn, Unchecked: f.SkipEngineCheck, RestartTime: f.EngineRestartTime, Log: self.Log,
		Terms: func() (*wire.Accord, uint64) { return self.Accord(), self.Epoch() },
	})
	self.Gauge("gateway_engines_in_service", "Outside inference servers that are taking exchanges.",
		func() float64 { in, _ := r.Count(); return float64(in) })
	self.Gauge("gateway_engines_out_of_service", "Outside inference servers that are down, or differ from their profile.",
		func() float64 { _, out := r.Count(); return float64(out) })
	self.Gauge("gateway_engines_differing", "Those of them that answer, but with other weights or settings than any profile's.",
		func() float64 { return float64(r.Differing()) })
	self.Gauge("gateway_engines_sharing", "Servers that are sending their streams on one connection, as the plugin for vLLM can.", r.Sharing)
	self.Counter("gateway_resumed_total", "Answers that a second server finished, when the first had died.", r.Resumed)
	self.Metrics.Include(r.WriteMetrics)
	return r, nil
}

// replayers returns the function by which a replayer finds the engines that may replay a declared model.
func (f EngineFlags) replayers(self *node.Self, builtIn func(*wire.Model) inference.Replayer) (func(*wire.Model) []inference.Replayer, error) {
	servers, err := engine.Connect(f.ReplayEngine, f.ReplayEngineKeyFile, f.options(self))
	if err != nil {
		return nil, err
	}
	return func(m *wire.Model) (engines []inference.Replayer) {
		for _, s := range servers.For(self.Accord(), m) {
			engines = append(engines, s.Replayer(m))
		}
		if builtIn != nil && builtIn(m) != nil {
			engines = append(engines, builtIn(m))
		}
		return engines
	}, nil
}
