// Package distance makes a cluster on this machine behave as one link of a large fleet does, so that ten cores can show
// the delay that the audit adds across a network. It works from outside, on any build's unchanged programs.
//
// One link carries its whole real load. Each vault and replica is behind a line that delays every message. Every host
// stalls now and then. A tap shares its host with a gateway. The cluster's files should be in memory, since the lines add
// the time of a sync. The constants are fitted to the runs on 121 machines: see journal/measuring-speed.md.
//
// It does not show what the other links do to the vaults and replicas, TCP's windows and losses, or a fleet's worst hosts.
//
// line.go has the network, hosts.go the stalls and the faults, cores.go the sharing out of cores, and disk_linux.go the slow disk.
package distance

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
)

// The loaded link's tap, and the gateway that it prefers.
const (
	tap     = "tap-0"
	gateway = "gateway-0"
)

// UpFlags give a cluster its shape. Four links stay idle: with fewer, a gateway's rounds are not those of a large fleet.
var UpFlags = []string{
	"--taps=5", "--racks=3",
	fmt.Sprint("--node-flag=", tap, "=--threads=", linkCores), fmt.Sprint("--node-flag=gateway=--threads=", linkCores),
}

// Options are what may differ between two measurements.
type Options struct {
	Cores []int // either [CoresNeeded] of them, or none: the hosts then wait for each other's cores, and every stage takes longer
	Fault Fault
}

// A Link is the surroundings of one cluster. A bare server's needs no call of [Link.Connect], and suffers no fault.
type Link struct {
	Options
	lines []*line
	disk  *slowDisk // under the fault [SlowDisk]
}

// Connect takes over the addresses of the vaults and replicas of a cluster that has been created, but is not running. It
// returns the flags of "tapseal up" that have those nodes listen behind their lines. Close the link even if it fails.
func (l *Link) Connect(dir site.Dir) (flags []string, err error) {
	var accord struct{ Node []struct{ Name, Addr string } } // The rest of the file differs between versions.
	text, err := os.ReadFile(dir.Accord())
	if err == nil {
		err = toml.Unmarshal(text, &accord)
	}
	if err != nil {
		return nil, err
	}
	for _, n := range accord.Node {
		role, number := site.SplitName(n.Name)
		if role != "vault" && role != "replica" {
			continue
		}
		host, port, err := net.SplitHostPort(n.Addr)
		if err != nil || host != "127.0.0.1" {
			return nil, fmt.Errorf("%s is at %q, and not on this machine's loopback", n.Name, n.Addr)
		}
		behind, way := net.JoinHostPort("127.0.0.2", port), wayTo(number)
		line, err := newLine(n.Addr, behind, way, func() time.Duration { return way() + syncTime })
		if err != nil {
			return nil, err
		}
		l.lines, flags = append(l.lines, line), append(flags, "--node-flag="+n.Name+"=--listen="+behind)
	}
	if l.Fault == SlowDisk {
		if l.disk, err = mountSlowDisk(dir.Data(tap)); err != nil {
			return nil, fmt.Errorf("mounting the tap's slow disk, which needs /dev/fuse, and root or fusermount: %w", err)
		}
	}
	return flags, nil
}

// Close undoes Connect. The cluster must have stopped.
func (l *Link) Close() error {
	for _, line := range l.lines {
		line.close()
	}
	if l.disk != nil {
		return l.disk.unmount()
	}
	return nil
}

// A Trial says when things happen to a cluster.
type Trial struct {
	Start                time.Time // of the load
	FaultFrom, FaultTill time.Time
	Seed                 uint64 // With the start, it fixes each host's stalls, so that a bare server gets the same as a tap.
}

// Disturb shares out the cores, and makes the hosts stall until the returned function is called. That leaves every node running.
func (l *Link) Disturb(m cluster.Manifest, t Trial) (stop func() error, err error) {
	release, err := shareCores(l.Cores, m.Nodes)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var (
		running sync.WaitGroup
		f       freezer
	)
	all := hosts(m.Nodes)
	failures := make([]error, len(all))
	for i, host := range all {
		running.Go(func() { failures[i] = f.stall(ctx, host, t.Start, rand.New(rand.NewPCG(t.Seed, uint64(i)))) })
	}
	if !m.Bare() {
		running.Go(func() { l.strike(ctx, &f, m.Nodes, t) })
	}
	return func() error {
		cancel()
		running.Wait()
		return errors.Join(errors.Join(failures...), release())
	}, nil
}
