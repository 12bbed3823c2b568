package bench

import (
	"context"
	"errors"
	"fmt"
)

// This file has the measurements that "tapseal bench" offers. Each writes what it finds to the log.

// Report measures at the given rate, or else finds the highest, and writes what it found. Its last
// line is the headline: CPU for each request at a given rate, or else the highest audited rate.
func (b *Bench) Report(ctx context.Context, rate float64) (c *Comparison, err error) {
	var bare *Trial
	if rate > 0 {
		c, err = b.compareWarm(ctx, rate)
	} else if bare, err = b.HighestBare(ctx); err == nil {
		c, err = b.HighestAudited(ctx)
	}
	if err != nil {
		return nil, err
	}
	name := b.Audited.name
	printCosts(b.Log, map[string]*Trial{name: c.Audited, "bare": c.Bare})
	fmt.Fprintf(b.Log, "cores: %.1f %s, %.1f bare\n", c.Audited.Cores(), name, c.Bare.Cores())
	if c.Proxy == "" {
		fmt.Fprintln(b.Log, c.Audit)
	}
	fmt.Fprintln(b.Log, c)
	if bare != nil {
		fmt.Fprintf(b.Log, "highest bare rate: %.0f; %s over bare: %.2f\n", bare.Rate(), name, c.Audited.Rate()/bare.Rate())
		fmt.Fprintf(b.Log, "%.0f %s requests/s\n", c.Audited.Rate(), name)
	} else {
		fmt.Fprintf(b.Log, "%.1f µs of CPU per %s request\n", c.Audited.Cost(), name)
	}
	return c, nil
}

// Idle compares the two clusters while no client sends anything. The checkers still probe the audited one.
func (b *Bench) Idle(ctx context.Context) (*Comparison, error) {
	c, err := b.Compare(ctx, b.Plan(0))
	if err == nil {
		fmt.Fprintf(b.Log, "idle: %.2f cores (%s), %.2f bare\n", c.Audited.Cores(), c.Audited.Costs(), c.Bare.Cores())
	}
	return c, err
}

// Peer sends the requests of an earlier comparison through a proxy, to new bare servers. It compares that with the same bare trial.
func (b *Bench) Peer(ctx context.Context, proxy string, earlier *Comparison) (*Comparison, error) {
	setup, plan := b.setup, earlier.Audited.Plan
	setup.Proxy = proxy
	defer func(seed uint64) { b.Seed = seed }(b.Seed) // so that later trials are those of a build that had no peers
	proxied, err := setup.startProxied(ctx, b.Bare.Dir, fmt.Sprint("--pace=", b.Pace))
	if err != nil {
		return nil, err
	}
	defer proxied.Close()
	if err := b.warm(ctx, plan.Rate, proxied); err != nil {
		return nil, err
	}
	c := &Comparison{Bare: earlier.Bare, Proxy: proxy}
	c.Audited, err = b.Run(ctx, proxied, plan)
	if err = errors.Join(err, proxied.CheckNoneEnded()); err != nil {
		return nil, err
	}
	printCosts(b.Log, map[string]*Trial{proxy: c.Audited})
	fmt.Fprintf(b.Log, "%s: %v\n", proxy, c)
	return c, nil
}
