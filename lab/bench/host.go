package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/lab/floor"
	"github.com/tapseal/tapseal/lab/noise"
)

// Conditions says how good the host was during a trial. Two trials can be compared only if theirs were alike.
type Conditions struct {
	Stolen float64     // cores that the hypervisor withheld
	Idle   float64     // cores that had nothing to do
	Noise  float64     // the share of each core's time that we took away on purpose
	Floor  floor.Waits `json:"-"` // empty if it was not measured
}

// MaxStolen is how many cores the hypervisor may withhold before a trial's delays say more of the host than of the audit.
const MaxStolen = 0.5

// Starved reports whether more was withheld. Such a trial is marked, and reported with the rest.
func (c Conditions) Starved() bool { return c.Stolen > MaxStolen }

func (c Conditions) String() string {
	text := fmt.Sprintf("stolen %.2f, idle %.1f", c.Stolen, c.Idle)
	if len(c.Floor) > 0 {
		text = fmt.Sprintf("floor %.2f/%.1f ms, %s", ms(c.Floor.At(50)), ms(c.Floor.At(99)), text)
	}
	if c.Starved() {
		text += ", STARVED"
	}
	if c.Noise > 0 {
		text += fmt.Sprintf(", noise %.1f%%", 100*c.Noise)
	}
	return text
}

// floorInterval is long enough that the floor's syncs are a few percent of those of a cluster on the same disk.
const floorInterval = 40 * time.Millisecond

// A Host measures this machine's conditions. The zero value has no noise, and does not measure the floor.
type Host struct {
	Cores        Cores // whose stolen and idle time counts
	Noise        *noise.Source
	FloorServers []string // the addresses at which [floor.Serve] runs, one for each replica
}

// Watch returns the conditions over the coming period, once that has passed.
func (h Host) Watch(ctx context.Context, period time.Duration) (c Conditions, err error) {
	began, taken := time.Now(), h.Noise.Taken()
	before, errBefore := h.times()
	measured := make(chan error, 1)
	go func() {
		var err error
		if len(h.FloorServers) > 0 {
			c.Floor, err = floor.Measure(ctx, h.FloorServers, floorInterval, period)
		}
		measured <- err
	}()
	sleep.For(ctx, period)
	after, errAfter := h.times()
	seconds := time.Since(began).Seconds()
	c.Stolen = (after.Steal - before.Steal) / seconds
	c.Idle = (after.Idle + after.Iowait - before.Idle - before.Iowait) / seconds
	c.Noise = (h.Noise.Taken() - taken).Seconds() / seconds
	err = errors.Join(errBefore, errAfter, <-measured)
	return c, err
}

// times adds up the stolen and idle time of the cores.
func (h Host) times() (sum procfs.CPUStat, err error) {
	if len(h.Cores) == 0 {
		if h.Cores, err = AllowedCores(); err != nil {
			return sum, err
		}
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return sum, err
	}
	stat, err := proc.Stat()
	for _, core := range h.Cores {
		times := stat.CPU[int64(core)]
		sum.Steal += times.Steal
		sum.Idle += times.Idle
		sum.Iowait += times.Iowait
	}
	return sum, err
}

// serveFloor starts a number of the floor's servers on this machine, with their files in dir, and returns their
// addresses. They stop when ctx ends.
func (b *Bench) serveFloor(ctx context.Context, dir string, servers int) (addresses []string, err error) {
	for range servers {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, l.Addr().String())
		b.floorServers.Go(func() {
			if err := floor.Serve(ctx, l, dir); err != nil {
				fmt.Fprintln(b.Log, "a server of the floor has failed:", err)
			}
		})
	}
	return addresses, nil
}

func ms(d time.Duration) float64 { return 1e3 * d.Seconds() }
