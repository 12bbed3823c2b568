package amendments

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/test/bubble"
)

func unwell(c *bubble.Cluster, name string) bool {
	return slices.ContainsFunc(c.Status(), func(l health.Line) bool { return l.Name == name && l.State != health.OK })
}

func hangDisk(c *bubble.Cluster, victim string) (undo func()) {
	c.HangDisk(victim)
	return func() { c.MendDisk(victim) }
}

func stopDialling(c *bubble.Cluster, victim string) (undo func()) {
	for _, name := range c.Names("replica") {
		c.CutPort(c.Node(name).Addr, victim)
	}
	return c.Heal
}

// None of these faults gives the node an error that it would notice by itself, or closes its port.
func TestStatusCallsNoNodeWellThatCannotDoItsWork(t *testing.T) {
	for name, f := range map[string]struct {
		victim string
		strike func(*bubble.Cluster, string) func()
	}{
		"a replica's disk hangs":  {"replica-1", hangDisk},
		"a replica cannot dial":   {"replica-1", stopDialling},
		"a vault's disk hangs":    {"vault-1", hangDisk},
		"the office's disk hangs": {"office-0", hangDisk},
		"the office's disk is full": {"office-0", func(c *bubble.Cluster, victim string) func() {
			c.FillDisk(victim)
			return func() { c.MendDisk(victim) }
		}},
		"the office is frozen": {"office-0", func(c *bubble.Cluster, victim string) func() {
			c.Pause(victim)
			return func() { c.Resume(victim) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--taps=1", "--epoch=10s")
				c.StartLoad(bubble.Load{Rate: 2})
				bubble.Eventually(t, "the node to be well", func() bool { return !unwell(c, f.victim) })
				undo := f.strike(c, f.victim)
				time.Sleep(18 * time.Second) // At most two epochs end, which is too few for any stage to count as behind.
				for range 3 {
					if !unwell(c, f.victim) {
						t.Fatal("status calls it well")
					}
				}
				undo()
				bubble.Eventually(t, "the node to be well again", func() bool { return !unwell(c, f.victim) })
			})
		})
	}
}

// The amendment comes at once, before any node's readiness could show the fault.
func TestNoReplicaIsTakenOutUnlessTheOthersWorkWithoutIt(t *testing.T) {
	for name, strike := range map[string]func(*bubble.Cluster, string) func(){
		"a disk hangs":    hangDisk,
		"one cannot dial": stopDialling,
		"two reach each other only through it": func(c *bubble.Cluster, victim string) func() {
			return c.Partition([]string{victim}, []string{"replica-0"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--taps=1")
				strike(c, "replica-1")
				if _, err := c.TryAmend(c.NewKey("replica-2")); err == nil || !strings.Contains(err.Error(), "cannot spare") || !strings.Contains(err.Error(), "replica-1") {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}

func TestStatusSaysThatArchivingHasStalled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=1", "--epoch=10s", "--policy=probe=1000h")
		var spoiled atomic.Bool
		for _, name := range c.Names("replica") {
			c.Stop(name)
			c.Wrap(name, func(daemon.Role) daemon.Role {
				return replica.Options{BeforeSigning: func(s wire.Statement) {
					if b, ok := s.(*evidence.Bundle); ok && spoiled.Load() {
						b.Draw.Epoch++ // so that no other replica endorses it
					}
				}}.Run
			})
			c.Restart(name)
			c.WaitReady(name)
		}
		spoiled.Store(true)
		time.Sleep(time.Minute)
		bubble.Eventually(t, "status to say so", func() bool { time.Sleep(2 * time.Second); return unwell(c, "archiving") })
	})
}
