package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/lab/load"
)

// This file compares the audited cluster with the bare server, and searches for the highest rate that each
// sustains. A trial is one run of the load generator, at one rate, against one of the two. The pace is the
// model's speed in tokens a second for each stream, or 0 for no limit.

// A rate counts as sustained only within these limits.
const (
	MinAnswered    = 0.9999                // the share of requests
	MaxAdded       = 25 * time.Millisecond // at p99, over the bare server at the same rate
	maxAddedToHuge = 75 * time.Millisecond // the same, for [load.Huge]

	// maxBare is the p99 above which the bare server counts as overloaded. It is generous on purpose: a
	// higher bare rate makes the audit look worse, not better.
	maxBare = 100 * time.Millisecond
)

// A search ends when it knows the highest rate to within this factor.
const resolution = 1.06

// A Bench is an audited cluster and a bare server of the same size. Only one of them is under load at a
// time.
type Bench struct {
	Audited, Bare *Cluster // with [Setup.Proxy], the first is not audited but proxied
	Mix
	Pace      float64
	Duration  time.Duration // the length of a reported trial; a search's trials are a third as long
	Interrupt bool          // see [Plan.Interrupt]; a search's paced trials are always interrupted
	LoadFlags []string      // see [Plan.Flags]
	History   bool          // see [Plan.History]; a search's short trials keep none
	Host      Host          // New fills in its FloorServers
	Seed      uint64        // of the latest plan; each takes the next
	Log       io.Writer

	setup        Setup
	stopFloor    context.CancelFunc
	floorServers sync.WaitGroup
}

// New starts both clusters. With a pace of 0 the model runs as fast as it can.
func New(ctx context.Context, s Setup, pace float64, duration time.Duration, log io.Writer) (_ *Bench, err error) {
	s.Engines.Pace = pace
	b := &Bench{Pace: pace, Duration: duration, Log: log, setup: s}
	paced := fmt.Sprint("--pace=", pace)
	bare := s
	bare.Binary = cmp.Or(s.Bare, s.Binary)
	if b.Bare, err = bare.Start(ctx, paced, "--bare"); err != nil {
		return nil, err
	}
	if s.Proxy == "" {
		b.Audited, err = s.Start(ctx, paced)
	} else {
		b.Audited, err = s.startProxied(ctx, b.Bare.Dir, paced)
	}
	if err != nil {
		b.Bare.Close()
		return nil, err
	}
	ctx, b.stopFloor = context.WithCancel(ctx)
	if s.Distance != nil { // This machine's floor says nothing of a network's.
		b.Host.Cores = s.ServerCores
		return b, nil
	}
	var replicas int
	for _, n := range b.Audited.Nodes {
		if n.Role == "replica" {
			replicas++
		}
	}
	if b.Host.FloorServers, err = b.serveFloor(ctx, filepath.Dir(string(b.Audited.Dir)), replicas); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

// Close stops both clusters.
func (b *Bench) Close() {
	b.stopFloor()
	b.floorServers.Wait()
	b.Audited.Close()
	b.Bare.Close()
}

// Plan returns a plan for a reported trial, with requests that no earlier plan had.
func (b *Bench) Plan(rate float64) Plan {
	b.Seed++
	p := Plan{Rate: rate, Warmup: 2 * time.Second, Duration: b.Duration, Seed: b.Seed, Pace: b.Pace, Flags: b.LoadFlags, Host: b.Host}
	p.Mix, p.History = b.Mix, b.History
	if rate == 0 {
		return p
	}
	if b.Pace > 0 { // warm up until the number of open streams has nearly stopped growing
		p.Warmup += time.Duration(2 * load.AnswerMean / b.Pace * float64(time.Second))
		p.Interrupt = b.Interrupt
	}
	if b.Agents+b.Huge > 0 {
		p.Warmup = max(p.Warmup, time.Second+load.AgentWarmup(cmp.Or(b.AgentPause, load.DefaultAgentPause), b.Pace))
	}
	return p
}

// Run runs a trial on one of the clusters, and logs it.
func (b *Bench) Run(ctx context.Context, c *Cluster, p Plan) (*Trial, error) {
	t, err := c.Run(ctx, p)
	if err == nil {
		fmt.Fprintf(b.Log, "%-7s %v\n", c.name, t)
	}
	return t, err
}

// A Comparison is the same requests, sent to both clusters.
type Comparison struct {
	Audited, Bare *Trial
	Audit         Audit
	Sealed        int64  // how many receipts were looked up, under [Plan.History]; all were sealed
	Proxy         string // the program that stood in the audit's place, if any

	requests []timedRequest // of the audited trial
}

// Added returns the latency that the audit adds.
func (c *Comparison) Added() P99 { return c.Audited.P99().Over(c.Bare.P99()) }

// of returns the comparison of one group.
func (c *Comparison) of(g load.Group) *Comparison {
	return &Comparison{Audited: c.Audited.Of(g), Bare: c.Bare.Of(g)}
}

// stolen returns the most cores that the hypervisor withheld in either trial.
func (c *Comparison) stolen() float64 { return max(c.Audited.Host.Stolen, c.Bare.Host.Stolen) }

// OwnCores returns the cores that the audit itself kept busy: the cluster's, less the bare server's.
func (c *Comparison) OwnCores() float64 { return c.Audited.Cores() - c.Bare.Cores() }

// String sums up the comparison in one line. The floor is that of the audited trial.
func (c *Comparison) String() string {
	text := fmt.Sprintf("%.0f/s adds %s; %.1f cores; ", c.Audited.Plan.Rate, c.Audited.each(func(g load.Group) string {
		of := c.of(g)
		median, floors := ms(of.Audited.Median()-of.Bare.Median()), ""
		if floor := c.Audited.Host.Floor.At(50); floor > 0 {
			floors = fmt.Sprintf(" (%.1f floors)", median/ms(floor))
		}
		return fmt.Sprintf("p50 %.1f%s; p99 %v", median, floors, of.Added())
	}), c.OwnCores())
	if c.Proxy == "" && c.Audited.Bytes().New > 0 { // an older generator counts no bytes
		text += c.Audited.Storage() + "; "
	}
	text += fmt.Sprintf("stolen %.2f", c.stolen())
	if c.stolen() > MaxStolen {
		text += " STARVED"
	}
	if !c.Sustained() {
		text += "; NOT sustained"
	}
	return text
}

// Sustained reports whether the audited cluster met the targets.
func (c *Comparison) Sustained() bool {
	return (c.Audit.KeptUp || c.Proxy != "") && c.Audited.near(c.Bare)
}

// within reports whether enough of the trial's requests were answered, with a p99 within the limit. If the
// model is paced, the limit is raised by the interval between two tokens.
func (t *Trial) within(limit time.Duration) bool {
	if t.Plan.Pace > 0 {
		limit += time.Duration(float64(time.Second) / t.Plan.Pace)
	}
	return t.answeredEnough() && t.mostAdded(noDelay) <= limit
}

func (t *Trial) answeredEnough() bool {
	return !slices.ContainsFunc(t.judged(), func(g load.Group) bool { return t.Of(g).Answered() < MinAnswered })
}

// leeway returns how much more delay a group is allowed than chats are.
func leeway(g load.Group) time.Duration {
	if g == load.Huge {
		return maxAddedToHuge - MaxAdded
	}
	return 0
}

// noDelay is a bare trial in which nothing took any time.
var noDelay = &Trial{Result: new(load.Result)}

// mostAdded returns the most that the trial adds to any p99 of a bare one, less each group's leeway.
func (t *Trial) mostAdded(bare *Trial) time.Duration {
	most := time.Duration(math.MinInt64)
	for _, g := range t.judged() {
		most = max(most, t.Of(g).P99().Over(bare.Of(g).P99()).Worst()-leeway(g))
	}
	return most
}

// near reports whether an audited trial added at most MaxAdded to the bare one. It is false if the bare
// server was itself overloaded, because any delay would look small beside such a baseline.
func (t *Trial) near(bare *Trial) bool {
	return bare.within(maxBare) && t.answeredEnough() && t.mostAdded(bare) <= MaxAdded
}

// baseline runs the bare trial that an audited one is compared with. Noise in it counts in the audit's favour. So if the audited
// trial would pass only thanks to it, baseline runs a second, and returns the one that leaves more added.
func (t *Trial) baseline(run func() (*Trial, error)) (*Trial, error) {
	bare, err := run()
	if err != nil || t.mostAdded(noDelay) <= MaxAdded || !t.near(bare) {
		return bare, err
	}
	again, err := run()
	if err == nil && t.mostAdded(again) > t.mostAdded(bare) {
		return again, nil
	}
	return bare, err
}

// Compare sends a plan to both clusters, and checks the audit.
func (b *Bench) Compare(ctx context.Context, p Plan) (c *Comparison, err error) {
	if b.Audited.Bare() {
		c = &Comparison{Proxy: b.Audited.name}
		c.Audited, err = b.Run(ctx, b.Audited, p)
	} else {
		c, err = b.runAudited(ctx, p)
	}
	if err != nil {
		return nil, err
	}
	if c.Bare, err = c.Audited.baseline(func() (*Trial, error) { return b.Run(ctx, b.Bare, p) }); err != nil {
		return nil, err
	}
	return c, errors.Join(b.Audited.CheckNoneEnded(), b.Bare.CheckNoneEnded())
}

// runAudited returns a comparison that lacks its bare trial.
func (b *Bench) runAudited(ctx context.Context, p Plan) (c *Comparison, err error) {
	if err := b.Audited.noteEpochs(ctx); err != nil {
		return nil, err
	}
	c = new(Comparison)
	if c.Audited, err = b.Run(ctx, b.Audited, p); err != nil {
		return nil, err
	}
	if c.Audit, err = b.Audited.Audit(ctx); err != nil {
		return nil, err
	}
	c.requests = b.Audited.readRequests(c.Audited)
	c.Sealed, err = b.Audited.CheckSealed(ctx)
	return c, err
}

// compareWarm is Compare for clusters that have just started.
func (b *Bench) compareWarm(ctx context.Context, rate float64) (*Comparison, error) {
	if err := b.warm(ctx, rate, b.Bare, b.Audited); err != nil {
		return nil, err
	}
	return b.Compare(ctx, b.Plan(rate))
}

// warm readies new clusters for a trial. A new process takes a fault for each page that its heap touches, which is slow
// on a virtual machine. Flat out, a plan's warm-up is too short to cover that, so each cluster first gets a short trial
// at half the rate.
func (b *Bench) warm(ctx context.Context, rate float64, clusters ...*Cluster) error {
	if b.Pace > 0 {
		return nil
	}
	warmup := b.Plan(rate / 2)
	warmup.Duration = time.Second
	for _, c := range clusters {
		if _, err := c.Run(ctx, warmup); err != nil {
			return err
		}
	}
	return nil
}

// HighestBare returns the trial at the highest rate that the bare server sustains.
func (b *Bench) HighestBare(ctx context.Context) (best *Trial, err error) {
	_, err = search(b.guess(2000), resolution, func(rate float64) (bool, error) {
		t, err := b.Run(ctx, b.Bare, b.short(rate))
		if err != nil || !t.within(maxBare) {
			return false, err
		}
		best = t
		return true, nil
	})
	return best, err
}

// HighestAudited returns the comparison at the highest rate that the audited cluster sustains. It searches
// with short trials, and then lowers the rate until a full trial confirms it.
func (b *Bench) HighestAudited(ctx context.Context) (*Comparison, error) {
	rate, err := search(b.guess(750), resolution, func(rate float64) (bool, error) {
		plan := b.short(rate)
		t, err := b.Run(ctx, b.Audited, plan)
		if err != nil || !t.within(maxBare+MaxAdded) {
			return false, err
		}
		if t.mostAdded(noDelay) <= MaxAdded { // within the limit even if the bare server took no time at all
			return true, nil
		}
		bare, err := b.Run(ctx, b.Bare, plan)
		return err == nil && t.near(bare), err
	})
	for step := resolution; err == nil; rate, step = rate/step, step*resolution {
		var c *Comparison
		if rate < minRate {
			err = errNoRate
		} else if c, err = b.Compare(ctx, b.Plan(rate)); err == nil && c.Sustained() {
			return c, nil
		}
	}
	return nil, err
}

// short returns a plan for one of a search's trials, which are shorter than the one that is reported.
func (b *Bench) short(rate float64) Plan {
	p := b.Plan(rate)
	p.Duration, p.Interrupt, p.History = p.Duration/3, b.Pace > 0, false
	return p
}

// guess returns a rate to start a search from, given the requests a second that one core is expected to
// serve.
func (b *Bench) guess(perCore float64) float64 {
	if b.Pace > 0 {
		perCore /= 20 // each token is then sent separately, which costs far more
	}
	return perCore * float64(b.setup.serverCores()) / (1 + 15*b.Agents + 200*b.Huge) // each costs about so many chats
}

const minRate = 5

var errNoRate = fmt.Errorf("%w: not even %d requests a second were sustained; is the machine busy?", ErrUnsound, minRate)

// search starts from the given rate, bisects, and returns the highest rate that it found to be sustained, to
// within a factor.
func search(rate, resolution float64, sustained func(float64) (bool, error)) (float64, error) {
	low, high := 0.0, math.Inf(1)
	for high > low*resolution {
		ok, err := sustained(rate)
		if err != nil {
			return 0, err
		}
		if ok {
			low = rate
		} else {
			high = rate
		}
		switch {
		case high <= minRate:
			return 0, errNoRate
		case low == 0:
			rate /= 2
		case math.IsInf(high, 1):
			rate *= 1.5
		default:
			rate = math.Sqrt(low * high)
		}
	}
	return low, nil
}
