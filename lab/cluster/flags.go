package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/lab/model/hardware"
)

// Flags are the flags of "tapseal up" that say what a cluster is, however it is then run.
type Flags struct {
	Cheat    []string `placeholder:"KIND[=SHARE]" help:"Make the operator, a checker or a replica misbehave."`
	NodeFlag []string `sep:"none" placeholder:"WHO=FLAG" help:"Give a flag of \"tapseal node\" to a role or to one node."`

	New ShapeFlags `embed:"" group:"For a new cluster"`

	TokenWork uint64 `placeholder:"N" help:"With --accelerators, the multiply-adds that a token of an --engine earns."`
}

// ShapeFlags describe a new cluster on this machine.
type ShapeFlags struct {
	Taps      int    `default:"4" help:"Links, each with its tap."`
	Replicas  int    `default:"4" help:"Replicas: from 3 to 6. With 4 or 6, one that lies can lose no record."`
	Vaults    int    `default:"9" help:"Vaults."`
	Gateways  int    `help:"Gateways (default: one for every four taps, and at least two)."`
	Racks     uint   `placeholder:"N" help:"Deal the vaults and gateways to this many racks in turn, so that the cluster bears the loss of one. It takes three racks and nine vaults, or more."`
	Offices   int    `default:"1" help:"Offices: from 1 to 4. Each draws the same samples, and has a console."`
	Replayers int    `default:"1" help:"Replayers for each checker."`
	Hosts     string `type:"existingfile" placeholder:"FILE" help:"Instead of those counts, give each node an address and a command prefix, as in \"10.0.0.1 tap-0..3 -- ip netns exec a\"."`
	site.PlanFlags
	StandInFlags
}

// StandInFlags say what a trial's accord declares.
type StandInFlags struct {
	Models       []string `default:"nano,small" help:"The models to declare: each is the name of a stand-in model, or a FILE.toml with a model's name and profile."`
	Accelerators uint32   `placeholder:"N" help:"Account for compute: declare this many imitated accelerators. Answers may explain 30% of their time, which is 100 reference requests a second on each. Spare capacity then runs idle work."`
}

// Declare returns the accord's models and its capacity.
func (f StandInFlags) Declare() (models []wire.Model, compute wire.Compute, err error) {
	for _, name := range f.Models {
		var declared wire.Model
		if strings.HasSuffix(name, ".toml") {
			declared, err = accord.LoadModel(name)
		} else if standIn := model.Named(name); standIn != nil {
			declared = standIn.Declaration()
		} else {
			err = fmt.Errorf("this binary has no model named %q: give nano, small, steady or a profile's FILE.toml", name)
		}
		if err != nil {
			return nil, compute, err
		}
		models = append(models, declared)
	}
	if f.Accelerators > 0 {
		compute = hardware.Declare(f.Accelerators)
	}
	return models, compute, nil
}

func (f ShapeFlags) Plan() (site.Plan, error) {
	plan, err := f.planHosts()
	if err != nil || f.Racks == 0 {
		return plan, err
	}
	var dealt []site.Host
	for _, host := range plan.Hosts {
		if host.Rack != "" {
			return plan, fmt.Errorf("%s names racks already: leave out --racks", f.Hosts)
		}
		for _, name := range host.Nodes {
			_, number := site.SplitName(name)
			host.Nodes, host.Rack = []string{name}, fmt.Sprint(uint(number)%f.Racks)
			dealt = append(dealt, host)
		}
	}
	plan.Hosts = dealt
	return plan, nil
}

// planHosts is Plan without --racks.
func (f ShapeFlags) planHosts() (site.Plan, error) {
	models, compute, err := f.Declare()
	if err != nil {
		return site.Plan{}, err
	}
	if f.Hosts != "" {
		return site.DeploymentFlags{Hosts: f.Hosts, PlanFlags: f.PlanFlags}.Plan(models, compute)
	}
	if f.Replayers < 1 {
		return site.Plan{}, errors.New("--replayers must be at least 1: a checker with none is never ready")
	}
	return f.PlanFlags.Plan(OneHost(map[string]int{
		"tap": f.Taps, "gateway": cmp.Or(f.Gateways, max(2, (f.Taps+3)/4)), "vault": f.Vaults, "replica": f.Replicas,
		"office": cmp.Or(f.Offices, 1), "checker": wire.Checkers, "replayer": wire.Checkers * f.Replayers,
	}), models, compute)
}

// Under the cheat filler, a new cluster declares this volume unless it is given one, so that the trial shows the defence.
const (
	trialRate   = 20   // requests a second
	trialAnswer = 1024 // padded bytes in each answer
)

// Resolve returns the plan of a new cluster, and options that have each node's flags.
func (c Flags) Resolve() (plan site.Plan, opts Options, err error) {
	cheats, err := cheat.Parse(c.Cheat)
	if err != nil {
		return plan, opts, err
	}
	if _, fills := cheats[cheat.Filler]; fills && c.New.VolumeRequests == 0 {
		c.New.VolumeRequests = uint64(max(1, trialRate*c.New.Epoch.Seconds()))
		c.New.VolumeBytes = c.New.VolumeRequests * trialAnswer
	}
	plan, err = c.New.Plan()
	if err != nil {
		return plan, opts, err
	}
	if terms := &plan.Policy.Compute; cheats[cheat.SkippedBands] > 0 && terms.Imitated && terms.Idle.Bands == 0 {
		terms.Idle = cheat.BandedShape
	}
	opts.Flags = map[string][]string{}
	opts.Engines.TokenWork = c.TokenWork
	if cheats[cheat.SilentTokens] > 0 {
		opts.Engines.TokenWork = cheat.OutsideTokenWork(plan.Policy.Compute)
	}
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
			return plan, opts, fmt.Errorf("--node-flag %q should be like gateway-0=--pace=20", nodeFlag)
		}
		give(flag, who)
	}
	return plan, opts, nil
}
