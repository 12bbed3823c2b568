package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/internal/site"
)

// Engines are the outside inference servers that a cluster uses. A cluster cannot work without them, so unlike
// its other options they are saved, in engines.json. Each side, serving and replaying, is kept until a later run
// gives that side anew.
type Engines struct {
	Serve         []engine.Address `json:"serve"` // every gateway uses all of them
	ServeKeyFile  string           `json:"serve_key_file"`
	Replay        []engine.Address `json:"replay"` // each model's are dealt to the replayers in turn, or shared if there are too few
	ReplayKeyFile string           `json:"replay_key_file"`

	// TokenWork is what a token earns in each model that a new cluster declares from a replay engine. Such an engine does not
	// run on the imitated accelerators, so its credit is not matched by their time
	// unless the gateways charge them for its work.
	TokenWork uint64 `json:"-"`
}

// declare returns the given models, and those of the replay engines that are not among them. It takes each new
// model's profile from its first replay engine.
func (e Engines) declare(ctx context.Context, models []wire.Model) ([]wire.Model, error) {
	servers, err := engine.Connect(e.Replay, e.ReplayKeyFile, engine.Options{})
	if err != nil {
		return nil, err
	}
	for _, at := range slices.Concat(e.Replay, e.Serve) {
		i := slices.IndexFunc(models, func(m wire.Model) bool { return m.Name == at.Model })
		first := slices.IndexFunc(e.Replay, func(other engine.Address) bool { return other.Model == at.Model })
		switch {
		case i >= 0 && !engine.Serves(&models[i].Profile):
			return nil, fmt.Errorf("%s is the name of a stand-in model; give the engine's model another", at.Model)
		case i >= 0:
		case first < 0:
			return nil, fmt.Errorf("--engine %s needs --replay-engine %s=URL, a server on which the checkers replay it", at, at.Model)
		default:
			m, err := servers[first].Describe(ctx, at.Model)
			if err == nil && e.TokenWork > 0 {
				err = servers[first].DeclareWork(ctx, m, e.TokenWork, 0)
			}
			if err != nil {
				return nil, err
			}
			e.dropMissingTasks(ctx, m)
			models = append(slices.Clip(models), *m)
		}
	}
	return models, nil
}

// dropMissingTasks fits a new profile to the model's first serving engine, which may be a router.
func (e Engines) dropMissingTasks(ctx context.Context, m *wire.Model) {
	i := slices.IndexFunc(e.Serve, func(at engine.Address) bool { return at.Model == m.Name && !at.IsList() })
	if i < 0 {
		return
	}
	// If this fails, the gateways will say why.
	if serving, err := engine.Connect(e.Serve[i:i+1], e.ServeKeyFile, engine.Options{}); err == nil {
		serving[0].DropMissingTasks(ctx, m)
	}
}

// remember fills in what e leaves out from the folder's last run, and saves the result for the next.
func (e *Engines) remember(d site.Dir) error {
	path := filepath.Join(string(d), "engines.json")
	var last Engines
	if err := readJSON(path, &last); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(e.Serve) == 0 {
		e.Serve, e.ServeKeyFile = last.Serve, cmp.Or(e.ServeKeyFile, last.ServeKeyFile)
	}
	if len(e.Replay) == 0 {
		e.Replay, e.ReplayKeyFile = last.Replay, cmp.Or(e.ReplayKeyFile, last.ReplayKeyFile)
	}
	if len(e.Serve)+len(e.Replay) == 0 {
		return nil
	}
	return writeJSON(path, e)
}

// flags returns the flags of "tapseal node" that tell the named node of its engines.
func (e Engines) flags(name string) (flags []string) {
	switch role, number := site.SplitName(name); role {
	case "gateway", "tap": // a tap's process runs the model when it is a bare server
		for _, at := range e.Serve {
			flags = append(flags, "--engine="+at.String())
		}
		if e.ServeKeyFile != "" {
			flags = append(flags, "--engine-key-file="+e.ServeKeyFile)
		}
	case site.Replayer:
		for _, at := range e.Replay {
			peers := slices.DeleteFunc(slices.Clone(e.Replay), func(other engine.Address) bool { return other.Model != at.Model })
			for i := range peers {
				flag := "--replay-engine=" + peers[(number+i)%len(peers)].String()
				if (len(peers) < wire.Checkers || (number+i)%len(peers)%wire.Checkers == number%wire.Checkers) && !slices.Contains(flags, flag) {
					flags = append(flags, flag)
				}
			}
		}
		if e.ReplayKeyFile != "" {
			flags = append(flags, "--replay-engine-key-file="+e.ReplayKeyFile)
		}
	}
	return flags
}
