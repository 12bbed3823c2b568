// Commitpath measures the commit path alone: writers append records, and wait until they are durable.
// It compares lanes on three replica processes with batches put straight into three etcd
// processes, and with Tessera's POSIX log, which has one copy and runs in the writers' process.
//
//	go run ./commitpath                               # the whole comparison
//	go run ./commitpath run lanes --writers 1024 --rate 400000
//	go run ./commitpath run floor --servers 4 --writers 8 --burst 15   # only the messages and the syncs
//	go run ./commitpath releases --writers 4 --rate 4000
//
// Across hosts, give every command the same --replicas and --writers:
//
//	commitpath serve lanes --index 0 --replicas a:7000,b:7000,c:7000 --writers 1024   # and 1, and 2
//	commitpath write --first 0 --count 256 --replicas a:7000,b:7000,c:7000 --writers 1024 --rate 400000
//
// Keys are derived from the nodes' names, so use it only on a network that you trust.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// Settings are the flags that all commands share.
type Settings struct {
	Writers   int           `default:"64" help:"Writers in all, each with a lane of its own."`
	Rate      float64       `default:"40000" help:"Records a second over all writers, open loop; 0 for as many as will go."`
	Burst     int           `default:"1" help:"Records that arrive together, as those of a frame do."`
	Linger    time.Duration `help:"Hold records back so that a writer appends at most this often: fixed batching."`
	Round     time.Duration `help:"Have all writers append once in each such period, as a fleet's links do, and not at random."`
	Spread    time.Duration `default:"3ms" help:"With --round: the part of the period over which the appends are spread."`
	Duration  time.Duration `default:"10s" help:"How long to measure, after a warm-up of a fifth as long."`
	Servers   int           `default:"3" help:"How many servers to start on this machine."`
	Replicas  []string      `help:"The addresses of the servers."`
	Dir       string        `type:"path" help:"Where to make the data folders. The default is the system's temporary folder."`
	Rehearsal string        `type:"path" help:"For write: a host's folder from tapseal rehearse. Writers are then its taps, and its replicas seal their lanes."`
	JSON      bool          `help:"Print JSON lines."`

	TesseraBatch uint          `default:"4096" help:"The most entries in one of Tessera's batches."`
	TesseraAge   time.Duration `default:"20ms" help:"How long Tessera waits to fill one."`
}

type commands struct {
	Settings
	Compare  compareCmd  `cmd:"" default:"1" help:"Run the whole comparison on this machine."`
	Run      runCmd      `cmd:"" help:"Measure one system on this machine."`
	Releases releasesCmd `cmd:"" help:"Compare a record for each frame with a record for each release."`
	Serve    serveCmd    `cmd:"" help:"Be one server."`
	Write    writeCmd    `cmd:"" help:"Be some of the writers, for lanes that are served elsewhere."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var c commands
	command := kong.Parse(&c, kong.BindTo(ctx, (*context.Context)(nil)))
	if !c.JSON && command.Selected().Name != "serve" && command.Selected().Name != "releases" {
		fmt.Printf("%-34s %11s %8s %8s %9s %7s %7s\n", "", "records/s", "p50 ms", "p99 ms", "worst ms", "servers", "writers")
	}
	command.FatalIfErrorf(command.Run(c.Settings))
}

// A result is one measurement. Latency runs from when a record was due until it was durable.
type result struct {
	Name        string  `json:"name"`
	Rate        float64 `json:"rate"`
	P50         float64 `json:"p50_ms"`
	P99         float64 `json:"p99_ms"`
	Worst       float64 `json:"worst_ms"`
	ServerCores float64 `json:"server_cores"`
	WriterCores float64 `json:"writer_cores"`
}

func (s Settings) print(r result) {
	if s.JSON {
		json.NewEncoder(os.Stdout).Encode(r)
		return
	}
	fmt.Printf("%-34s %11.0f %8.2f %8.2f %9.1f %7.1f %7.1f\n", r.Name, r.Rate, r.P50, r.P99, r.Worst, r.ServerCores, r.WriterCores)
}

type compareCmd struct{}

func (compareCmd) Run(ctx context.Context, s Settings) error {
	var err error
	measure := func(name string, c runCmd, rate float64) (r result) {
		if err == nil {
			at := s
			at.Rate = rate
			if r, err = c.measure(ctx, at); err == nil {
				r.Name = name
				s.print(r)
			}
		}
		return r
	}
	for _, system := range []string{"lanes", "etcd", "tessera"} {
		measure(system, runCmd{System: system}, s.Rate)
	}
	for _, system := range []string{"lanes", "etcd"} {
		measure(system+", one killed", runCmd{System: system, Fault: "kill"}, s.Rate)
		measure(system+", one paused", runCmd{System: system, Fault: "pause"}, s.Rate)
		measure(system+", flat out", runCmd{System: system}, 0)
	}
	most := measure("tessera, flat out", runCmd{System: "tessera"}, 0)
	measure("lanes, at 25 times tessera", runCmd{System: "lanes"}, 25*most.Rate)
	return err
}

type runCmd struct {
	System string `arg:"" enum:"lanes,etcd,tessera,floor" help:"One of ${enum}."`
	Fault  string `enum:",kill,pause" default:"" help:"Kill or pause a server half-way: the leader, if there is one."`
}

func (c runCmd) Run(ctx context.Context, s Settings) error {
	r, err := c.measure(ctx, s)
	if err == nil {
		s.print(r)
	}
	return err
}

func (c runCmd) measure(ctx context.Context, s Settings) (r result, err error) {
	if s.Dir, err = os.MkdirTemp(s.Dir, "commitpath"); err != nil {
		return r, err
	}
	defer os.RemoveAll(s.Dir)
	var running servers
	if c.System != "tessera" {
		running, s.Replicas, err = startServers(c.System, s)
		defer running.stop()
		if err != nil {
			return r, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var writers []writer
	victim := 0
	switch c.System {
	case "lanes":
		writers, err = laneWriters(ctx, s, 0, s.Writers)
	case "floor":
		writers, err = floorWriters(ctx, s)
	case "etcd":
		writers, victim, err = etcdWriters(ctx, s, c.Fault != "")
	case "tessera":
		var shutDown func()
		writers, shutDown, err = tesseraWriters(ctx, s)
		defer shutDown()
	}
	if err != nil {
		return r, err
	}
	halfWay := func() {}
	if sig, ok := map[string]os.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP}[c.Fault]; ok && running != nil {
		halfWay = func() { running[victim].Process.Signal(sig) }
	}
	r, err = drive(ctx, s, writers, running, halfWay)
	r.Name = c.System
	return r, err
}

type serveCmd struct {
	System string `arg:"" enum:"lanes,etcd,floor" help:"One of ${enum}."`
	Index  int    `help:"Which of the servers this is."`
}

func (c serveCmd) Run(ctx context.Context, s Settings) error {
	dir, err := os.MkdirTemp(s.Dir, "server")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	switch c.System {
	case "etcd":
		return serveEtcd(ctx, s, c.Index, dir)
	case "floor":
		return serveFloor(ctx, s.Replicas[c.Index], dir)
	}
	return serveLanes(ctx, s, c.Index, dir)
}

type writeCmd struct {
	First int `help:"The first writer here."`
	Count int `required:"" help:"How many are here. They send their share of the rate."`
}

func (c writeCmd) Run(ctx context.Context, s Settings) error {
	writers, err := laneWriters(ctx, s, c.First, c.Count)
	if err != nil {
		return err
	}
	r, err := drive(ctx, s, writers, nil, func() {})
	if err == nil {
		r.Name = fmt.Sprintf("lanes %d to %d", c.First, c.First+c.Count-1)
		s.print(r)
	}
	return err
}
