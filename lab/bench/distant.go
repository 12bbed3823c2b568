package bench

import (
	"context"
	"slices"
	"time"

	"github.com/tapseal/tapseal/lab/bench/distance"
)

// This file runs a cluster as one link of a large fleet: see package distance.

// startDistant is [Cluster.launch] for a cluster whose vaults and replicas are far away, and whose first link gets all the load.
func (c *Cluster) startDistant(ctx context.Context, options distance.Options, argv []string) error {
	c.link = &distance.Link{Options: options}
	// A bare start creates the cluster, and so fixes the addresses at which its lines must listen.
	if err := c.launch(ctx, append(slices.Clip(argv), "--bare")); err != nil {
		return err
	}
	c.target = append(c.target, "--links", c.Links[0])
	if slices.Contains(argv, "--bare") {
		return nil
	}
	c.up.Stop()
	flags, err := c.link.Connect(c.Dir)
	if err != nil {
		return err
	}
	return c.launch(ctx, slices.Concat(argv, flags))
}

// disturb gives a distant cluster its stalls and its fault, for a trial whose load begins at the given time. The fault
// begins after a third of the measured period, so that it finds measured streams open, and ends with that period.
func (c *Cluster) disturb(p Plan, start time.Time) (stop func() error, err error) {
	if c.link == nil {
		return func() error { return nil }, nil
	}
	measured := start.Add(p.Warmup)
	return c.link.Disturb(c.Manifest, distance.Trial{
		Start: start, FaultFrom: measured.Add(p.Duration / 3), FaultTill: measured.Add(p.Duration), Seed: p.Seed,
	})
}
