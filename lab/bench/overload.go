package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/lab/bench/distance"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/lab/load"
)

// This file makes one role of a cluster its bottleneck, finds the cluster's capacity, and then sends it several times that.
// Each surge gets a new cluster. It comes from one key, on the first link, between a calm before and a usual load after.
// Throughout, a modest client uses the same link, and another the second. overload_figures.go says what became of each.

// A Bottleneck is what limits a cluster.
type Bottleneck struct {
	Name             string
	nodes            string  // the role or node that is starved, if any
	share            float64 // of their cores' time
	prompts, answers float64 // how many times as long as the reference load's
	guess            float64 // requests a second, from which the search for the capacity starts
}

// Bottlenecks has those on offer. Vaults and replicas do little for a token, so their loads have short answers.
var Bottlenecks = []Bottleneck{
	{Name: "tap", nodes: "tap-0", share: 0.15, prompts: 1, answers: 1, guess: 70},
	{Name: "gateway", nodes: "gateway", share: 0.15, prompts: 1, answers: 1, guess: 70},
	{Name: "engine", prompts: 1, answers: 1},
	{Name: "vaults", nodes: "vault", share: 0.25, prompts: 10, answers: 0.02, guess: 150},
	{Name: "replicas", nodes: "replica", share: 0.1, prompts: 0.05, answers: 0.02, guess: 1000},
	{Name: "machine", prompts: 1, answers: 1, guess: 200},
}

const (
	// engineBatch is the batch of each server when the engine is the bottleneck.
	engineBatch = 32
	// calmBefore is how long the modest clients have the cluster to themselves, and usualAfter how long it is watched after the surge.
	calmBefore, usualAfter = 5 * time.Second, 15 * time.Second
	// A cluster is normal while it answers everything, and no p99 of delay is above normalDelay. At its capacity it may take fullDelay,
	// since a busy role gathers more work into each step, and so carries more.
	normalDelay, fullDelay = 500 * time.Millisecond, time.Second
	// capacityResolution is the factor to within which a capacity is found.
	capacityResolution = 1.1
)

// An Overload is the measurement of one build with one bottleneck.
type Overload struct {
	Setup Setup // It must have two links. Its ServerCores and LoadCores should leave out Cores.
	Bottleneck
	Cores     Cores         // of the starved nodes
	Share     float64       // of those cores' time, in place of the bottleneck's own
	Pace      float64       // must not be 0 if the engine is the bottleneck
	Duration  time.Duration // of a surge
	Lose      string        // a node to kill in the middle of it
	LoadFlags []string      // for the surging client
	Seed      uint64
	Log       io.Writer

	best float64 // the most answers a second in any surge so far
}

// Starves reports whether the bottleneck needs cores of its own.
func (b Bottleneck) Starves() bool { return b.nodes != "" }

// start returns a cluster with the bottleneck, and the function that ends the starving. Call that before closing the cluster.
func (o *Overload) start(ctx context.Context) (_ *Cluster, relieve func() error, _ error) {
	s, flags := o.Setup, []string{fmt.Sprint("--pace=", o.Pace)}
	s.Engines.Pace = o.Pace
	if o.Name == "engine" {
		s.Engines.Batch = engineBatch
	} else if o.Starves() {
		flags = append(flags, fmt.Sprintf("--node-flag=%s=--threads=%d", o.nodes, len(o.Cores)))
	}
	c, err := s.Start(ctx, flags...)
	if err != nil {
		return nil, nil, err
	}
	var pids []int
	for _, n := range c.Nodes {
		if o.isStarved(n.Role, n.Name) {
			pids = append(pids, n.PID)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var starving errgroup.Group
	if pids != nil {
		starving.Go(func() error { return distance.Starve(ctx, pids, o.Cores, o.allowed()) })
	}
	return c, func() error { cancel(); return starving.Wait() }, nil
}

func (b Bottleneck) isStarved(role, name string) bool { return b.nodes == role || b.nodes == name }

// allowed returns the share of the time in which the starved nodes run.
func (o *Overload) allowed() float64 {
	if o.Share > 0 {
		return o.Share
	}
	return o.share
}

// plan returns the load of one client, which has a key and an address of its own, on one link.
func (o *Overload) plan(c *Cluster, link, client int, rate float64, start time.Time, length time.Duration) Plan {
	o.Seed++
	return Plan{Rate: rate, Start: start, Duration: length, Seed: o.Seed, Pace: o.Pace, Flags: []string{
		"--links=" + c.Links[link], fmt.Sprint("--tenant=", client), fmt.Sprint("--from=127.0.", client, ".1"),
		fmt.Sprint("--prompt-scale=", o.prompts), fmt.Sprint("--answer-scale=", o.answers), "--timeout=30s",
	}}
}

// heavy is plan for the client that surges.
func (o *Overload) heavy(c *Cluster, rate float64, start time.Time, length time.Duration) Plan {
	p := o.plan(c, 0, 1, rate, start, length)
	p.Flags = append(p.Flags, o.LoadFlags...)
	return p
}

// meanAnswer returns how long an answer takes, on average, if nothing delays it.
func (o *Overload) meanAnswer() time.Duration {
	if o.Pace == 0 {
		return 0
	}
	return time.Duration(o.answers * load.AnswerMean / o.Pace * float64(time.Second))
}

// Capacity returns the highest rate that the cluster carries. That of an engine is known.
func (o *Overload) Capacity(ctx context.Context) (float64, error) {
	if o.Name == "engine" {
		return float64(o.Setup.Engines.Count*engineBatch) / o.meanAnswer().Seconds(), nil
	}
	guess := o.guess
	if o.Starves() {
		guess *= o.allowed() / o.share * float64(len(o.Cores))
	}
	return search(guess, capacityResolution, func(rate float64) (carried bool, err error) {
		c, relieve, err := o.start(ctx) // An overloaded cluster may not recover.
		if err != nil {
			return false, err
		}
		defer c.Close()
		defer func() { err = errors.Join(err, relieve()) }()
		p := o.heavy(c, rate, time.Time{}, o.Duration/3)
		p.Warmup, p.Interrupt = max(calmBefore, time.Second+2*o.meanAnswer()), true
		t, err := c.Run(ctx, p)
		if err != nil {
			return false, err
		}
		fmt.Fprintf(o.Log, "%s: %v; cores: %s\n", o.Name, t, t.Costs())
		return t.completed() > 0 && t.Answered() >= 0.99 && t.P99().Worst() <= fullDelay, nil
	})
}

// Surge sends a new cluster so many times its capacity.
func (o *Overload) Surge(ctx context.Context, capacity, times float64) (_ Figures, err error) {
	c, relieve, err := o.start(ctx)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	defer func() { err = errors.Join(err, relieve()) }()
	victim := slices.IndexFunc(c.Nodes, func(n cluster.Node) bool { return n.Name == o.Lose })
	if o.Lose != "" && victim < 0 {
		return nil, fmt.Errorf("the cluster has no node %q to lose", o.Lose)
	}

	begin := time.Now().Add(timeToConnect(capacity * times))
	onset, whole, few := begin.Add(calmBefore), calmBefore+o.Duration+usualAfter, max(capacity/20, 1)
	s := &surge{Overload: o, capacity: capacity}
	plans := map[**Trial]Plan{}
	plans[&s.heavy] = o.heavy(c, capacity*times, onset, o.Duration)
	plans[&s.after] = o.heavy(c, capacity/2, onset.Add(o.Duration), usualAfter)
	modest := o.plan(c, 0, 2, few, begin, whole)
	modest.Flags = append(modest.Flags, "--reconnect") // which shows how long handshakes wait
	plans[&s.modest], plans[&s.other] = modest, o.plan(c, 1, 3, few, begin, whole)
	clients, sending := errgroup.WithContext(ctx)
	for trial, p := range plans {
		clients.Go(func() (err error) {
			sleep.For(sending, time.Until(p.Start)-timeToConnect(p.Rate))
			*trial, err = c.Run(sending, p)
			return err
		})
	}
	if victim >= 0 && sleep.For(sending, time.Until(onset.Add(o.Duration/2))) {
		_ = syscall.Kill(c.Nodes[victim].PID, syscall.SIGKILL) // If it has ended already, that is reported.
	}
	if err := errors.Join(clients.Wait(), relieve()); err != nil {
		return nil, err
	}
	fmt.Fprintf(o.Log, "== %s, %g times %.0f a second; cores: %s\n", o.Name, times, capacity, s.heavy.Costs())
	_ = s.heavy.Print(o.Log) // Nothing else checks the log either.
	return append(s.figures(), o.aftermath(ctx, c)...), ctx.Err()
}
