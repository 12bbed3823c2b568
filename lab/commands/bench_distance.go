package commands

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/bench/distance"
)

// distanceFlags have "tapseal bench" measure one link of a large fleet, and not a whole cluster on one machine.
type distanceFlags struct {
	Distance bool           `help:"Measure one link of a large fleet, on ten cores: its vaults and replicas are across a network, and every host stalls now and then. The defaults become --rate 625 --pace 50 --http2 --dir /dev/shm. --pin chooses the ten cores."`
	Fault    distance.Fault `placeholder:"rack|gateway|tap-disk" help:"After a third of the trial, freeze a rack's vaults, freeze the link's gateway for 90% of the time, or make each of the tap's syncs take 200 ms."`
}

// A usual link of the fleet has a 64th of 40,000 requests a second.
const usualLinkRate = 625

// resolveDistance checks the flags that bear on --distance, and fills in its defaults.
func (c *benchCmd) resolveDistance() error {
	switch {
	case c.Fault != "" && !slices.Contains(distance.Faults, c.Fault):
		return fmt.Errorf("--fault must be rack, gateway or tap-disk, not %q", c.Fault)
	case c.Fault != "" && !c.Distance:
		return errors.New("--fault needs --distance")
	case !c.Distance:
		return nil
	case c.Proxy != "" || c.Peers != nil || c.Idle || c.Noise != 0 || c.Taps != nil:
		return errors.New("--distance has its own cluster and its own noise, so leave out --proxy, --peers, --idle, --noise and --taps")
	}
	if c.Rate == nil {
		c.Rate = slices.Repeat([]float64{usualLinkRate}, max(len(c.Pace), 1))
	}
	if c.Pace == nil {
		c.Pace = slices.Repeat([]float64{realPace}, len(c.Rate))
	}
	c.HTTP2, c.Peers, c.Dir = true, []string{}, cmp.Or(c.Dir, "/dev/shm")
	return nil
}

// placeDistant gives a setup the first ten of some cores, and its engines the rest. With fewer it still works, but its
// delays mean little.
func (f distanceFlags) placeDistant(s *bench.Setup, cores bench.Cores) {
	s.Distance, s.ServerCores = &distance.Options{Fault: f.Fault}, cores
	if len(cores) < distance.CoresNeeded {
		fmt.Printf("--distance needs %d cores, and has %d. Every stage will take too long.\n", distance.CoresNeeded, len(cores))
		s.LoadCores, s.Engines.Cores = cores, cores
		return
	}
	s.ServerCores = cores[:distance.CoresNeeded]
	s.Distance.Cores = s.ServerCores
	s.LoadCores = s.Distance.GeneratorCores()
	s.Engines.Cores = cores[distance.CoresNeeded:]
	if len(s.Engines.Cores) == 0 {
		s.Engines.Cores = s.LoadCores
	}
}

// distanceLabel returns what the summary says of a distant setup, or nothing for another.
func distanceLabel(s bench.Setup) string {
	if s.Distance == nil {
		return ""
	}
	label := fmt.Sprint(" distance=", cmp.Or(s.Distance.Fault, "calm"))
	if s.Distance.Cores == nil {
		label += " too_few_cores=yes"
	}
	return label
}
