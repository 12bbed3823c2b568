package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/internal/cli"
	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/bench/distance"
	"github.com/tapseal/tapseal/lab/bench/llama"
	"github.com/tapseal/tapseal/lab/modelserver"
	"github.com/tapseal/tapseal/lab/noise"
)

// benchCmd measures what the audit costs. It sends the same load to an audited cluster and to bare servers,
// which run the same model with no audit.
type benchCmd struct {
	Pace      []float64     `help:"Measure with each stream held to this many tokens a second. 0 is flat out. The default is 0,50."`
	Rate      []float64     `help:"Compare audited and bare servers at this many requests a second, and report CPU. Give one rate for each pace. The default is to find the highest rate."`
	Idle      bool          `help:"Send nothing, and report the cores that the audit keeps busy."`
	Duration  time.Duration `default:"20s" help:"Length of the reported trial. By default it spans two draws. The trials that search for the highest rate are a third as long."`
	Interrupt bool          `help:"End a paced trial without waiting for the streams that are still open, which can take over a minute."`
	Taps      *int          `help:"Number of links. The default is 8."`
	ReadTime  time.Duration `help:"Have the stand-in take this long to read a long prompt, such as an agent's, as a real engine does. It uses no processor meanwhile."`
	Seed      uint64        `help:"Chooses the requests. Each run has its own, which are the same for every build."`
	HTTP2     bool          `name:"http2" help:"Have the clients speak HTTP/2."`
	Sealed    bool          `help:"Also keep every exchange, and look up whether its receipt is sealed. That doubles the generators' work, and takes about 50 KB of disk for each chat."`
	Load      []string      `sep:"none" placeholder:"FLAG" help:"Give a flag to \"tapseal load\", as in --load=--prompt-scale=2."`
	Up        []string      `arg:"" optional:"" help:"Further flags for \"tapseal up\", after --."`

	Binary       []string `group:"What to compare" help:"Measure this build of tapseal. Repeat it to measure several in turn. The default is this one." type:"existingfile"`
	Bare         string   `group:"What to compare" help:"Compare every build with this build's bare server. The default is each build's own." type:"existingfile"`
	Generator    string   `group:"What to compare" xor:"generator" help:"Send all load with this build, which must be able to read every build's accord and receipts. The default is this one." type:"existingfile"`
	OwnGenerator bool     `group:"What to compare" xor:"generator" help:"Have each build send its own load."`
	Runs         int      `group:"What to compare" default:"1" help:"Measure each build this many times, with new clusters each time."`
	Peers        []string `group:"What to compare" placeholder:"PROXY" help:"In each run, also measure these programs in front of the first build's bare server, or \"none\". The default is nginx and haproxy, where they are installed."`
	Proxy        string   `group:"What to compare" placeholder:"nginx|haproxy|smg" help:"Measure this program in front of the bare server, and no audit."`

	Pin       string  `group:"The machine" placeholder:"CORES" help:"Keep the servers on these cores, as in 0-11, and the generators on the others. Needs taskset."`
	Noise     float64 `group:"The machine" placeholder:"SHARE" help:"Take this share of every core's time away in slices of about 3 ms, as a busy hypervisor does. Needs root."`
	NoiseSeed uint64  `group:"The machine" default:"1" help:"Fixes when those slices come."`
	Dir       string  `group:"The machine" help:"Where to make the clusters' folders: use a real disk. The default is the temporary directory." type:"path"`

	Engines *int `group:"Behind the engine adapter" placeholder:"N" help:"Run the stand-in as N servers that speak as vLLM does, as in a deployment, and not inside the gateways. This build plays them for every build, on the generators' cores."`
	Stock   bool `group:"Behind the engine adapter" help:"Have each of their streams use a connection of its own, as without the plugin."`

	distanceFlags `group:"Across a network"`
	overloadFlags `group:"Overload"`
	agentFlags
}

// realPace is the tokens a second of a real model.
const realPace = 50

// defaultPaces are flat out, and a real model's.
var defaultPaces = []float64{0, realPace}

// A benchRun is one run of one build.
type benchRun struct {
	setup      bench.Setup
	pace, rate float64 // With a rate of 0, it searches for the highest.
	seed       uint64
	peers      []string
}

func (c *benchCmd) Run(ctx context.Context) error {
	if err := c.resolve(); err != nil {
		return err
	}
	setup, err := c.setup()
	if err != nil {
		return err
	}
	measure := c.measure
	if c.Overload != nil {
		measure = c.measureOverload
	}
	var summary bench.Summary
	defer func() { fmt.Print(&summary) }() // after an error too, since the earlier runs still count
	for i, pace := range c.Pace {
		for number := range uint64(c.Runs) {
			// Each trial takes the next seed, and no search has as many trials as lie between two runs' seeds.
			run := benchRun{setup: setup, pace: pace, rate: c.Rate[i], seed: c.Seed<<20 + number<<10, peers: c.Peers}
			for _, run.setup.Binary = range c.Binary {
				if err := measure(ctx, run, &summary); err != nil {
					return benchError(err)
				}
				run.peers = nil
			}
		}
	}
	return nil
}

// resolve checks the flags, and fills in the defaults that depend on other flags.
func (c *benchCmd) resolve() error {
	switch {
	case c.Runs < 1 || c.Duration <= 0:
		return errors.New("--runs and --duration must be more than 0")
	case slices.ContainsFunc(slices.Concat(c.Rate, c.Pace), func(n float64) bool { return !(n >= 0) }):
		return errors.New("a rate or a pace cannot be negative")
	case c.Idle && c.Rate != nil:
		return errors.New("--idle sends nothing, so leave out --rate")
	}
	if err := cmp.Or(c.resolveOverload(), c.resolveDistance()); err != nil {
		return err
	}
	c.Engines = cmp.Or(c.Engines, new(0))
	if *c.Engines < 0 || c.Stock && *c.Engines == 0 {
		return errors.New("--engines cannot be negative, and --stock needs it")
	}
	if c.Pace == nil {
		c.Pace = defaultPaces
		if len(c.Rate) == 1 || c.Idle { // no one rate suits both paces
			c.Pace = defaultPaces[:1]
		}
	}
	if c.Rate == nil {
		c.Rate = make([]float64, len(c.Pace))
	}
	if len(c.Rate) != len(c.Pace) {
		return errors.New("give one rate for each pace, as in --pace 0,50 --rate 20000,2000")
	}
	if c.HTTP2 {
		c.Load = append(c.Load, "--http2")
	}

	self, err := os.Executable()
	if err != nil {
		return err
	}
	if c.Binary == nil {
		c.Binary = []string{self}
	}
	if c.Generator == "" && !c.OwnGenerator {
		c.Generator = self
	}
	if c.Peers == nil && c.Proxy == "" && !c.Idle {
		c.Peers = bench.InstalledPeers()
	}
	c.Peers = slices.DeleteFunc(c.Peers, func(name string) bool { return name == "none" })
	for _, name := range c.Peers {
		err = errors.Join(err, bench.CheckProxy(name))
	}
	return err
}

// setup returns what the clusters of all builds have in common.
func (c *benchCmd) setup() (s bench.Setup, err error) {
	s = bench.Setup{Bare: c.Bare, Generator: c.Generator, Dir: c.Dir, Proxy: c.Proxy}
	// These are spelled out because older builds have other defaults.
	s.Flags = []string{"--https", "--replicas=4", "--epoch=10s"}
	if c.Distance {
		s.Flags = append(s.Flags, distance.UpFlags...)
	} else {
		s.Flags = append(s.Flags, fmt.Sprint("--taps=", *cmp.Or(c.Taps, new(8))))
	}
	if *c.Engines > 0 {
		s.Engines = bench.Engines{Count: *c.Engines, Options: modelserver.Options{ReadTime: c.ReadTime, Stock: c.Stock}}
		if s.Engines.Binary, err = os.Executable(); err != nil {
			return s, err
		}
	} else if c.ReadTime > 0 { // taps too, because a bare server runs in a tap's process
		flag := fmt.Sprint("--stand-in-read-time=", c.ReadTime)
		s.Flags = append(s.Flags, "--node-flag=gateway="+flag, "--node-flag=tap="+flag)
	}
	s.Flags = bench.WithHourlySamples(append(s.Flags, c.Up...))

	allowed, err := bench.AllowedCores()
	if err != nil {
		return s, err
	}
	chosen := allowed
	if c.Pin != "" {
		if chosen, err = allowed.Select(c.Pin); err != nil {
			return s, fmt.Errorf("--pin: %w", err)
		}
	}
	if c.Distance {
		c.placeDistant(&s, chosen)
	} else if c.Pin != "" {
		s.ServerCores, s.LoadCores = chosen, allowed.Without(chosen)
		s.Engines.Cores = s.LoadCores
		if len(s.LoadCores) == 0 {
			return s, errors.New("--pin must leave a core for the generators")
		}
	}
	return s, nil
}

// measure adds a run of one build to the summary, and one of each peer.
func (c *benchCmd) measure(ctx context.Context, run benchRun, summary *bench.Summary) error {
	setup, pace, rate := run.setup, run.pace, run.rate
	fmt.Printf("== %s up --pace=%v %s\n", setup.Binary, pace, strings.Join(setup.Flags, " "))
	b, err := bench.New(ctx, setup, pace, c.Duration, os.Stdout)
	if err != nil {
		return err
	}
	defer b.Close()
	b.Interrupt, b.LoadFlags, b.Mix, b.History = c.Interrupt, c.Load, bench.Mix(c.agentFlags), c.Sealed
	b.Seed = run.seed
	if c.Noise != 0 {
		if b.Host.Noise, err = noise.Start(c.Noise, c.NoiseSeed); err != nil {
			return err
		}
		defer b.Host.Noise.Stop()
	}

	var found *bench.Comparison
	if c.Idle {
		found, err = b.Idle(ctx)
	} else {
		found, err = b.Report(ctx, rate)
	}
	if err != nil {
		return err
	}
	label := fmt.Sprint(distanceLabel(setup), enginesLabel(setup.Engines), " pace=", pace)
	if distinct := slices.Compact(slices.Sorted(slices.Values(c.Pace))); len(distinct) < len(c.Pace) {
		label = fmt.Sprint(label, " asked=", rate)
	}
	for _, name := range run.peers {
		peer, err := b.Peer(ctx, name, found)
		if err != nil {
			return err
		}
		summary.Add("peer="+name+label, peer.Figures())
	}
	subject := "build=" + shortPath(setup.Binary)
	if c.Proxy != "" {
		subject += " proxy=" + c.Proxy
	}
	summary.Add(subject+label, found.Figures())
	return nil
}

// enginesLabel returns what the summary says of outside engines, or nothing if there are none.
func enginesLabel(e bench.Engines) string {
	switch {
	case e.Count == 0:
		return ""
	case e.Stock:
		return fmt.Sprint(" stock_engines=", e.Count)
	}
	return fmt.Sprint(" engines=", e.Count)
}

// shortPath returns a path from the current folder, if that is the shorter.
func shortPath(path string) string {
	here, _ := os.Getwd() // Without it, Rel fails.
	if relative, err := filepath.Rel(here, path); err == nil && len(relative) < len(path) {
		return relative
	}
	return path
}

func benchError(err error) error {
	if errors.Is(err, bench.ErrUnsound) { // for example, an answer was wrong or a node died
		return cli.Failed(err) // exit status 1, as for any check that was made and failed
	}
	return err
}

// engineBenchCmd measures what the audit costs in front of llama-server or vLLM.
type engineBenchCmd struct {
	Serve    string        `required:"" placeholder:"COMMAND" help:"A shell command that runs the server to measure on 127.0.0.1:$$PORT. It is run once for each of the three sides."`
	Replay   string        `required:"" placeholder:"COMMAND" help:"The same for the checkers' server. Keep it off the first one's processors."`
	Stock    string        `placeholder:"COMMAND" help:"The same for the server with its fastest settings. The audited side is then compared with that alone, at the same time, so give each its own processors."`
	Words    int           `help:"Add so many words to each prompt. Three quarters of them are often in the prefix cache."`
	Turns    int           `default:"20" help:"How many turns each side takes, at saturation and at each --load."`
	Tokens   int           `default:"64" help:"Length of each answer."`
	Clients  int           `default:"32" help:"How many clients saturate the server. Use more than it has slots."`
	Requests int           `default:"96" help:"How many requests they send in a turn."`
	Load     []float64     `default:"0.25,0.5" help:"Measure latency at these shares of the throughput that the server has when it is used directly."`
	Duration time.Duration `default:"4s" help:"How long a turn at one of those rates lasts."`
	Seed     *uint64       `help:"Chooses the prompts (default: at random)."`
	Dir      string        `help:"Where to make the clusters' folders: use a real disk. The default is the temporary directory." type:"path"`
	Up       []string      `arg:"" optional:"" help:"Further flags for \"tapseal up\", after --."`
}

func (c *engineBenchCmd) Run(ctx context.Context) error {
	if min(c.Turns, c.Tokens, c.Clients, c.Requests) < 1 || c.Duration <= 0 || slices.ContainsFunc(c.Load, func(share float64) bool { return share <= 0 }) {
		return errors.New("--turns, --tokens, --clients, --requests, --load and --duration must be more than 0")
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	if c.Seed == nil {
		c.Seed = new(uint64(rand.Uint32()))
	}
	fmt.Printf("The seed is %d.\n", *c.Seed)
	// Three checkers replay each sample on one server, which can keep up with only a few. No stand-in is declared, so
	// every probe goes to the measured server. They come as often as in an accord whose epochs last an hour.
	flags := append([]string{"--taps=2", "--samples=5", "--models=", "--policy=probe=1m"}, c.Up...)
	return benchError(llama.Run(ctx, llama.Config{
		Cluster: bench.Setup{Binary: binary, Dir: c.Dir, Flags: flags}, Serve: c.Serve, Replay: c.Replay, Turns: c.Turns, Tokens: c.Tokens,
		Clients: c.Clients, Requests: c.Requests, Loads: c.Load, Duration: c.Duration, Seed: *c.Seed, Log: os.Stdout,
		Stock: c.Stock, Words: c.Words,
	}))
}
