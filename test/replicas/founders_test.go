package replicas

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/bubble"
)

// The liar makes a new genesis too, and says that its disk has a history. It is never reminded.
func TestALiarCannotHideASecondGenesisOnEveryReplica(t *testing.T) {
	longUnderRace(t)
	for name, empty := range map[string][]string{"three geneses": nil, "one, and two empty disks": {"replica-2", "replica-3"}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.New(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=60s", "--policy=probe=1000h")
				c.Restart(c.Names()...)
				c.WaitReady(c.Names()...)
				c.Chat(5)
				time.Sleep(4 * time.Second)
				down := c.Names("replica", "tap")
				c.Kill(down...)
				c.WipeToGenesis("replica")
				c.Wipe(append(empty, "tap-0")...)
				c.SetHooks("replica-0", editAnswers(func(answer *lanepb.Answer) { answer.Genesis, answer.Unused = true, false }))
				c.Partition([]string{"replica-0"}, c.Names("office", "checker"))
				c.Restart(down...)
				time.Sleep(15 * time.Second)
				for _, name := range c.Names("replica")[1:] {
					if err := c.Ready(name); !strings.Contains(fmt.Sprint(err), "was run a second time") {
						t.Errorf("%s has not stopped: %v", name, err)
					}
				}
			})
		})
	}
}

// Once one honest replica has founded the second history, the liar brings in a lane of the first. The other two might then
// take themselves for latecomers to a history that is under way.
func TestALiarCannotHideASecondGenesisBehindAnOldLane(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=60s", "--policy=probe=1000h")
		var old atomic.Pointer[wire.LaneClaim]
		var lying atomic.Bool
		c.Wrap("replica-0", func(daemon.Role) daemon.Role {
			return replica.Options{Invent: func(s rules.State) []wire.Fact {
				old.CompareAndSwap(nil, s.LaneClaim(wire.LaneID{Tap: "tap-0", Number: 1}))
				if lying.Load() {
					return []wire.Fact{old.Load()}
				}
				return nil
			}}.Run
		})
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		c.Chat(5)
		time.Sleep(2 * time.Second)
		c.WipeToGenesis("replica")
		c.Wipe("tap")
		c.Partition([]string{"replica-0"}, c.Names("office", "checker"))
		hidden := c.Partition(c.Names("replica"), c.Names("office", "checker"))
		heal := c.CutPort(c.Node("replica-0").Addr, "replica-1", "replica-3") // They answer, but cannot catch up.
		c.Restart("replica")
		time.Sleep(2 * time.Second)
		lying.Store(true)
		time.Sleep(time.Second)
		heal()
		time.Sleep(8 * time.Second)
		hidden()
		time.Sleep(8 * time.Second)
		for _, name := range c.Names("replica")[1:] {
			if err := c.Ready(name); !strings.Contains(fmt.Sprint(err), "was run a second time") {
				t.Errorf("%s has not stopped: %v", name, err)
			}
		}
	})
}

// The liar signs one origin in both histories, so only two honest replicas' milestones can tell them apart. The vault and the
// tap must each have every replica's, since two majorities may share just the liar and one other.
func TestALiarCannotHideASecondGenesisFromAVault(t *testing.T) {
	longUnderRace(t)
	for name, test := range map[string]struct{ first, second string }{
		"one is late for the first":       {first: "replica-1"},
		"one is late for the second":      {second: "replica-1"},
		"another is late for the second":  {second: "replica-2"},
		"the last is late for the second": {second: "replica-3"},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.New(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=60s", "--policy=probe=1000h")
				c.Wrap("replica-0", func(daemon.Role) daemon.Role {
					return replica.Options{BeforeSigning: func(s wire.Statement) {
						if m, ok := s.(*wire.Milestone); ok && m.Disowns(1) {
							m.Origins = []uint64{1}
						} else if ok { // It is checking whether a milestone is its own, and would stop itself.
							m.Origins = nil
						}
					}}.Run
				})
				// A replica that the tap hears late has helped to found the history all the same.
				start := func(late string, names ...string) {
					if late != "" {
						c.Partition([]string{late}, []string{"tap-0"})
					}
					c.Restart(names...)
					time.Sleep(5 * time.Second)
					c.Heal()
				}
				start(test.first, c.Names()...)
				c.WaitReady(c.Names()...)
				c.Chat(5)
				time.Sleep(4 * time.Second)
				c.Kill(c.Names()...)
				c.WipeToGenesis("replica")
				c.Wipe("office", "checker", "tap-0")
				start(test.second, c.Names()...)
				time.Sleep(15 * time.Second)
				for _, name := range c.Names("replica")[1:] {
					if err := c.Ready(name); !strings.Contains(fmt.Sprint(err), "was run a second time") {
						t.Errorf("%s has not stopped: %v", name, err)
					}
				}
			})
		})
	}
}
