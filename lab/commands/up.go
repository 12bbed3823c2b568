package commands

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
)

// upCmd runs a cluster for a trial, with each node in its own process. Package lab/cluster does the work.
type upCmd struct {
	Dir string `required:"" type:"path" placeholder:"D" help:"The cluster's folder. If it holds a cluster already, that one is resumed."`
	cluster.Flags
	Restart bool `default:"true" negatable:"" help:"Restart nodes that die (the default)."`
	Bare    bool `help:"Serve the model with no audit, as a baseline for what the audit costs."`

	Sites uint8 `group:"For a new cluster" placeholder:"N" help:"Make N clusters, in D/site-0 and on, with a register."`

	engineFlags `group:"For a real engine"`
}

// engineFlags name the outside inference servers of a cluster on this machine.
type engineFlags struct {
	Engine              []engine.Address `sep:"none" placeholder:"NAME=URL" help:"Declare the model NAME, and serve it from this OpenAI-compatible server. Repeat it to spread over several."`
	ReplayEngine        []engine.Address `sep:"none" placeholder:"NAME=URL" help:"Replay NAME on this server, from which a new cluster also takes the profile. Repeat it to deal several to the replayers."`
	EngineKeyFile       string           `type:"existingfile" placeholder:"FILE" help:"A file with the API key of the servers of --engine, for the gateways' own checks."`
	ReplayEngineKeyFile string           `type:"existingfile" placeholder:"FILE" help:"A file with the API key of the servers of --replay-engine."`
}

func (c upCmd) Run(ctx context.Context, line *kong.Context) error {
	if err := checkShape(c.Dir, line); err != nil {
		return err
	}
	return c.up(ctx, slog.New(slog.NewTextHandler(os.Stderr, nil)), func(m cluster.Manifest) {
		what := fmt.Sprint(len(m.Nodes), " nodes")
		if site.Dir(c.Dir).HasSites() {
			what = "The sites"
		}
		fmt.Printf("%s are serving. Ctrl-C stops them.\n  links    %s\n", what, strings.Join(m.Links, " "))
		if m.Console != "" {
			fmt.Printf("  console  %s\n", m.Console)
		}
		for _, n := range m.Nodes {
			if n.Console != "" && n.Console != m.Console {
				fmt.Printf("           %s\n", n.Console)
			}
		}
	})
}

// up runs the cluster until ctx ends, and calls serving once every node is ready.
func (c upCmd) up(ctx context.Context, log *slog.Logger, serving func(cluster.Manifest)) error {
	plan, opts, err := c.Resolve()
	if err != nil {
		return err
	}
	opts.Restart, opts.Bare, opts.Log, opts.Serving = c.Restart, c.Bare, log, serving
	opts.Engines.Serve, opts.Engines.ServeKeyFile = c.Engine, c.EngineKeyFile
	opts.Engines.Replay, opts.Engines.ReplayKeyFile = c.ReplayEngine, c.ReplayEngineKeyFile
	if c.Sites > 0 || site.Dir(c.Dir).HasSites() {
		return cluster.UpSites(ctx, c.Dir, int(c.Sites), plan, opts)
	}
	return cluster.Up(ctx, c.Dir, plan, opts)
}
