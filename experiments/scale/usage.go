package main

import (
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/prometheus/procfs"
)

// wholeHost is the name under which a record has its host's own counters, beside those of its nodes.
const wholeHost = "host"

// readUsage returns the host's counters. Those of processors are in seconds, added up over the cores. The two of waiting
// are the kernel's pressure stall information: the seconds in which some task was ready but had no core, or waited for a disk.
func readUsage() (map[string]float64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, errStat := proc.Stat()
	devices, errDevices := proc.NetDev()
	cpu := stat.CPUTotal
	usage := map[string]float64{
		"user": cpu.User + cpu.Nice, "kernel": cpu.System, "interrupts": cpu.IRQ + cpu.SoftIRQ,
		"stolen": cpu.Steal, "idle": cpu.Idle + cpu.Iowait,
	}
	for name, device := range devices {
		if name != "lo" { // A tunnel's packets pass two devices, so take the busiest.
			usage["packets"] = max(usage["packets"], float64(device.RxPackets+device.TxPackets))
			usage["bytes"] = max(usage["bytes"], float64(device.RxBytes+device.TxBytes))
		}
	}
	for _, resource := range []string{"cpu", "io"} {
		if pressure, err := proc.PSIStatsForResource(resource); err == nil { // not every kernel has it
			usage["waiting for "+resource] = float64(pressure.Some.Total) / 1e6
		}
	}
	return usage, errors.Join(errStat, errDevices)
}

// timeSignature returns the least time in which this host makes a signature, as a measure of its processor's speed.
func timeSignature() time.Duration {
	key, least := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), time.Hour
	for range 1000 {
		began := time.Now()
		ed25519.Sign(key, nil)
		least = min(least, time.Since(began))
	}
	return least
}
