package commands

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tapseal/tapseal/lab/bench"
)

// overloadFlags have "tapseal bench" send a cluster more than it can carry, and not compare it with the bare server.
type overloadFlags struct {
	Overload []string  `placeholder:"tap|gateway|engine|vaults|replicas|machine" help:"Make each of these the bottleneck in turn, find the capacity unless --rate gives it, and send more. The defaults become --engines 4 --pace 50. --pin chooses the starved nodes' cores, which are by default the last one."`
	Times    []float64 `default:"2,5,10" help:"How many times the capacity to send."`
	Share    float64   `help:"The share of the time in which the starved nodes run: 1 for whole cores. Each bottleneck has a default that four cores can overload."`
	Lose     string    `placeholder:"NODE" help:"Kill this node in the middle of each surge."`
}

// resolveOverload checks the flags that bear on --overload, and fills in its defaults.
func (c *benchCmd) resolveOverload() error {
	switch {
	case c.Overload == nil && (c.Share != 0 || c.Lose != ""):
		return errors.New("--share and --lose need --overload")
	case c.Overload == nil:
		return nil
	case c.Distance || c.Proxy != "" || c.Peers != nil || c.Idle || c.Noise != 0 || c.Taps != nil || c.OwnGenerator || c.Sealed || c.Agents+c.Huge > 0:
		return errors.New("--overload has its own cluster and load, so leave out --distance, --proxy, --peers, --idle, --noise, --taps, --own-generator, --sealed, --agents and --huge")
	case !(c.Share >= 0 && c.Share <= 1) || slices.ContainsFunc(c.Times, func(n float64) bool { return !(n > 0) }) || c.Duration < 2*time.Second:
		return errors.New("--share must be from 0 to 1, --times more than 0, and --duration at least 2s")
	}
	for _, name := range c.Overload {
		if !slices.ContainsFunc(bench.Bottlenecks, func(b bench.Bottleneck) bool { return b.Name == name }) {
			return fmt.Errorf("--overload must be tap, gateway, engine, vaults, replicas or machine, not %q", name)
		}
	}
	if c.Pace == nil {
		c.Pace = slices.Repeat([]float64{realPace}, max(len(c.Rate), 1))
	}
	if c.Engines == nil {
		c.Engines = new(4)
	}
	if slices.Contains(c.Overload, "engine") && (*c.Engines == 0 || slices.Contains(c.Pace, 0)) {
		return errors.New("--overload engine needs engines with a pace")
	}
	c.Peers, c.Taps, c.Up = []string{}, new(2), append([]string{"--gateways=1"}, c.Up...)
	return nil
}

// measureOverload adds a run of one build to the summary, for each bottleneck and each surge.
func (c *benchCmd) measureOverload(ctx context.Context, run benchRun, summary *bench.Summary) (err error) {
	for _, b := range bench.Bottlenecks {
		if !slices.Contains(c.Overload, b.Name) {
			continue
		}
		o := &bench.Overload{
			Setup: run.setup, Bottleneck: b, Share: c.Share, Pace: run.pace, Duration: c.Duration, Lose: c.Lose,
			LoadFlags: c.Load, Seed: run.seed, Log: os.Stdout,
		}
		if err := placeStarved(o); err != nil {
			return err
		}
		capacity := run.rate
		if capacity == 0 {
			if capacity, err = o.Capacity(ctx); err != nil {
				return err
			}
		}
		for _, times := range c.Times {
			figures, err := o.Surge(ctx, capacity, times)
			if err != nil {
				return err
			}
			label := fmt.Sprint(enginesLabel(run.setup.Engines), " pace=", run.pace, " overload=", b.Name, " times=", times)
			summary.Add("build="+shortPath(run.setup.Binary)+label, figures)
		}
	}
	return nil
}

// placeStarved gives the starved nodes the cores of --pin, or else the last one, and all other processes the rest.
func placeStarved(o *bench.Overload) error {
	allowed, err := bench.AllowedCores()
	if err != nil || !o.Starves() {
		return err
	}
	s := &o.Setup
	o.Cores = s.ServerCores
	if o.Cores == nil {
		o.Cores = allowed[len(allowed)-1:]
	}
	rest := allowed.Without(o.Cores)
	if len(rest) == 0 {
		return errors.New("--overload needs two cores or more")
	}
	s.ServerCores, s.LoadCores, s.Engines.Cores = rest, rest, rest
	return nil
}
