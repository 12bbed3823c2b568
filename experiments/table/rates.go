package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"gonum.org/v1/plot/plotter"

	"github.com/tapseal/tapseal/lab/bench"
)

func (t *table) peak(ctx context.Context) error {
	b, err := bench.New(ctx, t.setup, 0, t.duration, os.Stderr)
	if err != nil {
		return err
	}
	defer b.Close()
	bare, err := b.HighestBare(ctx)
	if err != nil {
		return err
	}
	var full *bench.Comparison
	if t.rate > 0 {
		full, err = b.Compare(ctx, b.Plan(t.rate))
	} else {
		full, err = b.HighestAudited(ctx)
	}
	if err != nil {
		return err
	}
	t.rate = full.Audited.Plan.Rate
	half, err := b.Compare(ctx, b.Plan(t.rate/2))
	if err != nil {
		return err
	}
	t.trials["highest bare"] = bare
	t.keep("full", full)
	t.keep("half", half)

	rate := full.Audited.Rate()
	t.row("Audited requests/s, unpaced, 99.99% answered", "40,000", full.Sustained() && rate >= 40_000,
		"%.0f, %.3f%% answered; %v; cores: %s", rate, 100*full.Audited.Answered(), full.Audit, full.Audited.Costs())
	t.row("The same, over the highest bare rate", "at least 0.7", full.Sustained() && rate >= 0.7*bare.Rate(),
		"%.2f of %.0f", rate/bare.Rate(), bare.Rate())
	t.row("Added at p99, at the full rate", "25 ms", full.Sustained(), "%v", full.Added())
	t.row("Added at p99, at half", "10 ms", half.Sustained() && half.Added().Worst() <= 10*time.Millisecond, "%v", half.Added())
	return nil
}

func (t *table) keep(name string, c *bench.Comparison) {
	t.trials[name], t.trials[name+", bare"] = c.Audited, c.Bare
}

// curve plots latency against load.
func (t *table) curve(ctx context.Context) error {
	b, err := bench.New(ctx, t.setup, 0, t.duration, os.Stderr)
	if err != nil {
		return err
	}
	defer b.Close()
	lines := []line{{name: "audited p99"}, {name: "audited p50"}, {name: "bare p99"}, {name: "bare p50"}}
	for _, share := range []float64{0.1, 0.25, 0.5, 0.75, 0.9, 1, 1.1, 1.25} {
		p := t.plan(share)
		p.Duration /= 2
		c, err := b.Compare(ctx, p)
		if err != nil {
			return err
		}
		t.keep(fmt.Sprint("curve ", share), c)
		for i, trial := range []*bench.Trial{c.Audited, c.Audited, c.Bare, c.Bare} {
			offered := float64(trial.Ordinary.Sent) / trial.Seconds
			lines[i].points = append(lines[i].points, plotter.XY{X: offered, Y: ms(trial.Ordinary.Total.At([]float64{99, 50}[i%2]))})
		}
	}
	return t.plot("latency-load.svg", "Latency against load", "requests offered a second", "time to the whole answer, ms", lines)
}

func (t *table) overload(ctx context.Context) error {
	trial, err := t.trial(ctx, "overload", t.plan(2), nil)
	if err != nil {
		return err
	}
	completed := float64(trial.Ordinary.Completed) / trial.Seconds
	t.row("Twice the highest rate offered", "completed within 10% of the peak", completed >= 0.9*t.rate,
		"%.0f/s completed, %.2f of the peak, at a p99 of %.0f ms; %d refused, %d failed",
		completed, completed/t.rate, ms(trial.P99().Total), trial.Ordinary.Refused, trial.Ordinary.Failed)
	return nil
}

func (t *table) paced(ctx context.Context) error {
	b, err := bench.New(ctx, t.setup, 20, t.duration, os.Stderr)
	if err != nil {
		return err
	}
	defer b.Close()
	if t.pacedRate == 0 {
		bare, err := b.HighestBare(ctx)
		if err != nil {
			return err
		}
		t.trials["highest paced bare"], t.pacedRate = bare, bare.Rate()
	}
	p := b.Plan(0.7 * t.pacedRate)
	p.Duration *= 3 // so that most streams live wholly under the full load
	c, err := b.Compare(ctx, p)
	if err != nil {
		return err
	}
	t.keep("paced", c)
	t.row("Added at p99, at 20 tokens/s and 0.7 of the highest bare rate", "25 ms", c.Sustained(),
		"%v at %.0f/s, %.3f%% answered", c.Added(), p.Rate, 100*c.Audited.Answered())
	return nil
}
