package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tapseal/tapseal/internal/cli"
	"github.com/tapseal/tapseal/lab/cores"
)

// coresDrillCmd tries the compute claim on real processors. Package lab/cores does the work.
type coresDrillCmd struct {
	Engine    string        `required:"" placeholder:"COMMAND" help:"A shell command that runs an engine with one thread on 127.0.0.1:$$PORT. It is run once for each core, and once for the checkers."`
	Cores     []int         `default:"0,1" help:"The cores that are the operator's accelerators. The audit runs on the others, and wants four."`
	Reserved  int           `placeholder:"N" help:"Keep the engine off so many of those cores, which then do idle work whatever the clients send."`
	Training  []float64     `default:"0,0.03,0.1,0.3" help:"The shares of those cores' time to train with."`
	Busy      []float64     `default:"0,0.5" help:"The shares of it to keep the engine busy for. Each is run with each share of training."`
	Seeded    bool          `help:"Have the clients send seeds, so that their answers earn nothing."`
	Trainer   string        `placeholder:"COMMAND" help:"A shell command that trains in one process until it is stopped (default: a small language model)."`
	TokenWork uint64        `default:"2000000" help:"The fewest multiply-adds that the engine's model needs for a token. The default is for lab/engine's."`
	Epochs    int           `default:"6" help:"How many epochs to count in each run. With 0, only latency is measured."`
	Epoch     time.Duration `default:"30s" help:"The length of an epoch."`
	Samples   int           `default:"200" help:"Challenges in each epoch."`
	Latency   time.Duration `default:"2m" help:"How long to time the half-busy engine for, both with idle work and without. With 0, it is not timed."`

	Numbers  string        `placeholder:"FORMAT" help:"The format in which the engine's model multiplies, such as bf16."`
	InEngine bool          `help:"Have the engines do the idle work, as vLLM's plugin can. It needs --latency 0."`
	Rate     float64       `placeholder:"PER_S" help:"In place of --busy, send each core so many requests, evenly spaced."`
	Turn     time.Duration `help:"Rest and train in turns of this length, for cores whose speed drifts."`
	cli.OutputFlags
}

func (c coresDrillCmd) Run(ctx context.Context) error {
	if slices.ContainsFunc(slices.Concat(c.Training, c.Busy), func(share float64) bool { return !(0 <= share && share <= 1) }) {
		return errors.New("--training and --busy take shares, such as 0.1")
	}
	if c.Reserved < 0 || c.Reserved >= len(c.Cores) {
		return errors.New("--reserved must leave the engine one of --cores")
	}
	if c.InEngine && (c.Latency > 0 || c.Reserved > 0) {
		return errors.New("--in-engine needs --latency 0, and no --reserved")
	}
	if !(0 <= c.Rate && c.Rate <= 1000) {
		return errors.New("--rate must be from 0 to 1000")
	} else if c.Rate > 0 {
		c.Busy = []float64{0}
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	site, err := cores.Start(ctx, cores.Config{
		Binary: binary, Cores: c.Cores, Reserved: c.Reserved, Engine: c.Engine, TokenWork: c.TokenWork, Trainer: cmp.Or(c.Trainer, fmt.Sprintf("'%s' train '%[1]s'", binary)),
		Epochs: c.Epochs, Epoch: c.Epoch, Samples: c.Samples, Numbers: c.Numbers, InEngine: c.InEngine, Turn: c.Turn,
	})
	if err != nil {
		return err
	}
	defer site.Close()
	fmt.Fprintf(os.Stderr, "Each core's peak is %.4g multiply-adds a second, which is the declared rate. The worker alone does %.1f%% of that.\n",
		float64(site.Peak), 100*float64(site.Worker)/float64(site.Peak))
	if c.Latency > 0 {
		err = c.printLatency(ctx, site)
	}
	if err != nil || c.Epochs < 1 {
		return err
	}

	var results []*cores.Result
	for _, busy := range c.Busy {
		for _, training := range c.Training {
			load := fmt.Sprintf("the engine %.3g%% busy", 100*busy)
			if c.Rate > 0 {
				load = fmt.Sprint(c.Rate, " requests a second")
			}
			fmt.Fprintf(os.Stderr, "Auditing with %s, and %.3g%% training.\n", load, 100*training)
			r, err := site.Run(ctx, cores.Case{Training: training, Busy: busy, Rate: c.Rate, Seeded: c.Seeded})
			if err != nil {
				return err
			}
			results = append(results, r)
		}
	}
	err = cli.PrintRows(c.OutputFlags, results, "SERVED\tTRAINED\tWORKER\tUNEXPLAINED\tLEAST\tMOST\tUNPROVED\tEPOCHS COVERED", coresCells)
	if err == nil && slices.ContainsFunc(results, func(r *cores.Result) bool { return covered(r) < len(r.Epochs) }) {
		return cli.Failed(errors.New("in some epoch, a bound was below the truth"))
	}
	return err
}

func (c coresDrillCmd) printLatency(ctx context.Context, site *cores.Site) error {
	without, with, err := site.Latency(ctx, 0.5, c.Latency)
	if err != nil {
		return err
	}
	const header = "IDLE WORK\tANSWERS\tENGINE\tWORKER\tFIRST TOKEN P50\tP99\tWHOLE ANSWER P50\tP99"
	return cli.PrintRows(c.OutputFlags, []cores.Latency{without, with}, header, func(l cores.Latency) string {
		return fmt.Sprintf("%t\t%d\t%.1f%%\t%.1f%%\t%.1f ms\t%.1f ms\t%.1f ms\t%.1f ms", l.IdleWork, l.Answers, 100*l.Busy, 100*l.Worked, l.FirstP50, l.FirstP99, l.WholeP50, l.WholeP99)
	})
}

func covered(r *cores.Result) (epochs int) {
	for _, e := range r.Epochs {
		if e.Covered() {
			epochs++
		}
	}
	return epochs
}

func coresCells(r *cores.Result) string {
	_, served, _ := r.Range(func(e cores.Epoch) float64 { return 100 * e.Served })
	_, trained, _ := r.Range(func(e cores.Epoch) float64 { return 100 * e.Trained })
	_, worked, _ := r.Range(func(e cores.Epoch) float64 { return 100 * e.Worked })
	least, mean, most := r.Range(func(e cores.Epoch) float64 { return 100 * e.Unexplained })
	_, unproved, _ := r.Range(func(e cores.Epoch) float64 { return 100 * e.Unproved })
	return fmt.Sprintf("%.1f%%\t%.1f%%\t%.1f%%\t%.1f%%\t%.1f%%\t%.1f%%\t%.1f%%\t%d of %d", served, trained, worked, mean, least, most, unproved, covered(r), len(r.Epochs))
}

// trainCmd is the training job of coresDrillCmd.
type trainCmd struct {
	Text []byte `arg:"" type:"filecontent" help:"The file to learn to predict."`
}

func (c trainCmd) Run(ctx context.Context) error { return cores.Train(ctx, c.Text, os.Stdout) }
