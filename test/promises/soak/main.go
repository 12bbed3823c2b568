//go:build linux

// Soak holds a cluster to its promises under load and seeded faults, for as long as it is told.
// It exits with 1 if it finds a violation. It leaves a folder with the timeline and the logs.
//
// Without root no disk can lose power. Run it inside the repository, or give it a binary that it built there:
//
//	go run ./test/promises/soak --seed 1 --duration 1h --replicas 5 --cheat
//	go run ./test/promises/soak --seed 1 --duration 15m --replicas 4 --liar hiding-replica
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tapseal/tapseal/test/promises"
	"github.com/tapseal/tapseal/test/promises/rig"
)

var flags struct {
	Seed        uint64        `default:"1" help:"Chooses the faults and the requests."`
	Duration    time.Duration `default:"1h" help:"No round starts after this long."`
	Replicas    int           `default:"4" enum:"3,4,5,6" help:"From 3 to 6."`
	Offices     int           `default:"1" help:"Offices."`
	Sites       bool          `help:"Add a second site, which gets no faults, and a register of both."`
	Cleartext   bool          `help:"The links and the console serve HTTP, and not HTTPS."`
	Rate        float64       `default:"100" help:"Mean requests a second."`
	Cheat       bool          `help:"One link serves another model, and one checker lies unless a replica does."`
	Liar        string        `placeholder:"CHEAT" help:"From the second storm on, replica-0 lies: ${liars}."`
	Up          []string      `sep:"none" placeholder:"FLAG" help:"Give tapseal up another flag, as in --up=--release-tick=100ms. Repeat it for more."`
	Withhold    bool          `help:"The vaults withhold 3% of openings. Give a short --deadline too."`
	Amend       bool          `help:"Amend the accord in every fourth round: the number of samples, and one node's key."`
	Faults      []string      `enum:"${kinds}" help:"Inject only these, one at a time: ${kinds}."`
	Scenarios   []string      `enum:"all,${scenarios}" help:"Play these in turn, one after each storm, and each at least once: all, or some of ${scenarios}."`
	Relays      bool          `help:"Add faults that strike taps and replicas just as openings are due. Best with --spare-vaults."`
	Heavy       bool          `help:"Add clients that send 8 MB prompts, or ask for up to 32,768 tokens."`
	Storm       time.Duration `default:"20s" help:"For how long each round starts faults."`
	Timeout     time.Duration `default:"5m" help:"How long to wait for progress once faults have stopped."`
	Poll        time.Duration `default:"600ms" help:"How often to ask each replica for its epochs. Questions about challenges and receipts keep in step."`
	Deadline    time.Duration `default:"2m" help:"The reveal deadline. Unless the vaults are spared it must outlast a storm, or an honest operator may miss it."`
	Samples     int           `default:"20" help:"Samples in each epoch of two seconds."`
	Volume      int           `help:"Declare so many requests an epoch, of 4 KiB each. Samples then grow with the traffic, and taps refuse what is beyond three times that."`
	SpareVaults bool          `help:"Faults only slow the vaults, and never stop them or cut them off. Give a short --deadline too."`
	Until       []string      `placeholder:"PROMISE" help:"Stop at the first violation of one of these."`
	Dir         string        `type:"path" help:"A new folder for the run (default: one under /tmp)."`
	Binary      string        `type:"existingfile" help:"The tapseal that an earlier run built (default: build the working tree)."`
	Stock       bool          `help:"The --binary is an ordinary build. Leave out the faults that need failpoints, a false clock or failing system calls."`
	Bug         string        `type:"existingfile" help:"A patch to build with."`
}

func main() {
	kong.Parse(&flags, kong.Vars{"kinds": strings.Join(promises.Kinds(), ", "), "scenarios": strings.Join(promises.Scenarios(), ", "), "liars": strings.Join(promises.Liars(), ", ")})
	if slices.Contains(flags.Scenarios, "all") {
		flags.Scenarios = promises.Scenarios()
	}
	violations, err := soak()
	if err != nil {
		fmt.Fprintln(os.Stderr, "soak:", err)
		os.Exit(2)
	}
	os.Exit(min(violations, 1))
}

func soak() (violations int, err error) {
	if flags.Stock && (flags.Binary == "" || flags.Faults != nil || flags.Relays) {
		return 0, errors.New("--stock needs --binary, and cannot be used with --faults or --relays")
	}
	if flags.Binary == "" {
		// Build before entering the rig, from which no module can be downloaded.
		return 0, build()
	}
	if err := rig.Enter(os.Args[1:]); err != nil {
		return 0, err
	}
	dir, err := folder()
	if err != nil {
		return 0, err
	}
	fmt.Println("the timeline and the logs are in", dir)
	violations, err = promises.Run(promises.Config{
		Dir: dir, Binary: flags.Binary, Seed: flags.Seed, Duration: flags.Duration, Storm: flags.Storm, Timeout: flags.Timeout, Poll: flags.Poll, Deadline: flags.Deadline,
		Offices: flags.Offices, Sites: flags.Sites,
		Replicas: flags.Replicas, Rate: flags.Rate, Cheat: flags.Cheat, Withhold: flags.Withhold, Amend: flags.Amend, Faults: flags.Faults, Until: flags.Until, Out: os.Stdout,
		Samples: flags.Samples, SpareVaults: flags.SpareVaults, Scenarios: flags.Scenarios, Heavy: flags.Heavy, Relays: flags.Relays, Volume: flags.Volume,
		Liar: flags.Liar, Up: flags.Up, Stock: flags.Stock, Cleartext: flags.Cleartext,
	})
	return violations, err
}

func folder() (string, error) {
	if flags.Dir == "" {
		return os.MkdirTemp("", "tapseal-soak")
	}
	return flags.Dir, os.MkdirAll(flags.Dir, 0o755)
}

// build builds the product into the run's folder, and starts over with that binary.
func build() error {
	dir, err := folder()
	if err != nil {
		return err
	}
	binary := filepath.Join(dir, "tapseal")
	if err := rig.Build(binary, flags.Bug); err != nil {
		return err
	}
	return rig.Enter(slices.Concat(os.Args[1:], []string{"--dir", dir, "--binary", binary}))
}
