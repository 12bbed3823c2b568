package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/lab/cluster"
)

// upCmd runs a cluster for a trial, with each node in its own process. Package lab/cluster does the work.
type upCmd struct {
	Dir      string   `required:"" type:"path" placeholder:"D" help:"The cluster's folder. If it holds a cluster already, that one is resumed."`
	Cheat    []string `placeholder:"KIND[=SHARE]" help:"Make the operator, a checker or a replica misbehave."`
	Restart  bool     `default:"true" negatable:"" help:"Restart nodes that die (the default)."`
	Bare     bool     `help:"Serve the model with no audit, as a baseline for what the audit costs."`
	NodeFlag []string `sep:"none" placeholder:"WHO=FLAG" help:"Give a flag of \"tapseal node\" to a role or to one node."`

	engineFlags `group:"For a real engine"`
	New         shapeFlags `embed:"" group:"For a new cluster"`
}

// engineFlags name the outside inference servers of a cluster on this machine.
type engineFlags struct {
	Engine              []engine.Address `sep:"none" placeholder:"NAME=URL" help:"Declare the model NAME, and serve it from this OpenAI-compatible server. Repeat it to spread over several."`
	ReplayEngine        []engine.Address `sep:"none" placeholder:"NAME=URL" help:"Replay NAME on this server, from which a new cluster also takes the profile. Repeat it to deal several to the replayers."`
	EngineKeyFile       string           `type:"existingfile" placeholder:"FILE" help:"A file with the API key of the servers of --engine, for the gateways' own checks."`
	ReplayEngineKeyFile string           `type:"existingfile" placeholder:"FILE" help:"A file with the API key of the servers of --replay-engine."`
}

// shapeFlags describe a new cluster on this machine.
type shapeFlags struct {
	Taps      int    `default:"4" help:"Links, each with its tap."`
	Replicas  int    `default:"4" help:"Replicas: from 3 to 6. With 4 or 6, one that lies can lose no record."`
	Vaults    int    `default:"9" help:"Vaults."`
	Gateways  int    `help:"Gateways (default: one for each tap, and at least two)."`
	Replayers int    `default:"1" help:"Replayers for each checker."`
	Hosts     string `type:"existingfile" placeholder:"FILE" help:"Instead of those counts, give each node an address and a command prefix, as in \"10.0.0.1 tap-0..3 -- ip netns exec a\"."`
	planFlags
}

func (f shapeFlags) plan() (site.Plan, error) {
	if f.Hosts != "" {
		return deploymentFlags{Hosts: f.Hosts, planFlags: f.planFlags}.plan()
	}
	if f.Replayers < 1 {
		return site.Plan{}, errors.New("--replayers must be at least 1: a checker with none is never ready")
	}
	return f.planFlags.plan(cluster.OneHost(map[string]int{
		"tap": f.Taps, "gateway": cmp.Or(f.Gateways, max(2, f.Taps)), "vault": f.Vaults, "replica": f.Replicas,
		"office": 1, "checker": audit.Checkers, "replayer": audit.Checkers * f.Replayers,
	}))
}

func (c upCmd) Run(ctx context.Context) error {
	return c.up(ctx, slog.New(slog.NewTextHandler(os.Stderr, nil)), func(m cluster.Manifest) {
		fmt.Printf("%d nodes are serving. Ctrl-C stops them.\n  links    %s\n", len(m.Nodes), strings.Join(m.Links, " "))
		if m.Console != "" {
			fmt.Printf("  console  %s\n", m.Console)
		}
	})
}

// Under the cheat filler, a new cluster declares this volume unless it is given one, so that the trial shows the defence.
const (
	trialRate   = 20   // requests a second
	trialAnswer = 1024 // padded bytes in each answer
)

// up runs the cluster until ctx ends, and calls serving once every node is ready.
func (c upCmd) up(ctx context.Context, log *slog.Logger, serving func(cluster.Manifest)) error {
	cheats, err := cheat.Parse(c.Cheat)
	if err != nil {
		return err
	}
	if _, fills := cheats[cheat.Filler]; fills && c.New.VolumeRequests == 0 {
		c.New.VolumeRequests = uint64(max(1, trialRate*c.New.Epoch.Seconds()))
		c.New.VolumeBytes = c.New.VolumeRequests * trialAnswer
	}
	plan, err := c.New.plan()
	if err != nil {
		return err
	}
	opts := cluster.Options{Flags: map[string][]string{}, Restart: c.Restart, Bare: c.Bare, Log: log, Serving: serving}
	opts.Engines = cluster.Engines{Serve: c.Engine, ServeKeyFile: c.EngineKeyFile, Replay: c.ReplayEngine, ReplayKeyFile: c.ReplayEngineKeyFile}
	give := func(flag string, to ...string) {
		for _, who := range to {
			opts.Flags[who] = append(opts.Flags[who], flag)
		}
	}
	if c.New.Pace != 0 {
		give(fmt.Sprint("--pace=", c.New.Pace), "gateway", "tap") // taps too, because with --bare the model runs in their processes
	}
	for _, kind := range slices.Sorted(maps.Keys(cheats)) {
		// Only the party that misbehaves is told.
		switch flag := fmt.Sprintf("--cheat=%s=%v", kind, cheats[kind]); kind {
		case cheat.Bypass:
			opts.Bypass = cheats[kind] > 0
		case cheat.Split:
			give(flag, "tap") // the operator's router runs beside each tap
		case cheat.LyingChecker, cheat.LazyChecker:
			give(flag, "checker-2")
		case cheat.HidingReplica, cheat.FramingReplica, cheat.MiscountingReplica, cheat.ErasingReplica, cheat.SlanderingReplica:
			give(flag, "replica-0")
		default:
			give(flag, "gateway", "vault")
		}
	}
	for _, nodeFlag := range c.NodeFlag {
		who, flag, ok := strings.Cut(nodeFlag, "=")
		if !ok {
			return fmt.Errorf("--node-flag %q should be like gateway-0=--pace=20", nodeFlag)
		}
		give(flag, who)
	}
	return cluster.Up(ctx, c.Dir, plan, opts)
}
