package distance

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/lab/cluster"
)

// What stands for different machines must not wait for the same cores. So the first of the cores are the link's: its tap's
// and the gateways'. The next are the generator's. All other nodes share the rest with this process, which is the network.
const (
	linkCores      = 4
	generatorCores = 2
	sharedCores    = 4

	CoresNeeded = linkCores + generatorCores + sharedCores
)

// sharedSlice is so short that a thread on the shared cores, which has little to do, runs as soon as it wakes.
const sharedSlice = 100 * time.Microsecond

// networkThreads is enough for the lines. More would only wake each other.
const networkThreads = 3

// GeneratorCores returns those of the cores to which the caller should confine the generator.
func (o Options) GeneratorCores() []int {
	if len(o.Cores) == 0 {
		return nil
	}
	return o.Cores[linkCores:][:generatorCores]
}

// shareCores moves the nodes and this process to their cores, and keeps all the cores awake. The function that it
// returns undoes that, except for the nodes.
func shareCores(cores []int, nodes []cluster.Node) (release func() error, err error) {
	if len(cores) == 0 {
		return func() error { return nil }, nil
	}
	link, shared := cores[:linkCores], cores[linkCores+generatorCores:]
	for _, n := range nodes {
		if n.Name == tap || n.Role == "gateway" {
			err = errors.Join(err, place(n.PID, link, 0))
		} else {
			err = errors.Join(err, place(n.PID, shared, sharedSlice))
		}
	}
	before, errCores := ownCores()
	if err = errors.Join(err, errCores); err != nil {
		return nil, err
	}
	spinners, err := keepAwake(cores)
	threads := runtime.GOMAXPROCS(networkThreads)
	release = func() error {
		for _, spinner := range spinners {
			_ = spinner.Signal(syscall.SIGKILL) // It has ended if this fails.
		}
		runtime.GOMAXPROCS(threads)
		return place(os.Getpid(), before, 0)
	}
	if err = errors.Join(err, place(os.Getpid(), shared, sharedSlice)); err != nil {
		return nil, errors.Join(err, release())
	}
	return release, nil
}

// keepAwake starts a process on each core, which spins while nothing else wants that core. A virtual core that sleeps
// must wait for its host to wake it, and on a busy host that takes longer than the network that is being imitated.
// With an error, it still returns those that it has started.
func keepAwake(cores []int) (spinners []*cluster.Process, _ error) {
	for _, core := range cores {
		spinner, err := cluster.StartProcess([]string{"sh", "-c", "while :; do :; done"}, os.DevNull)
		if err != nil {
			return spinners, err
		}
		spinners = append(spinners, spinner)
		if err := placeLast(spinner.PID(), core); err != nil {
			return spinners, err
		}
	}
	return spinners, nil
}
