package replicas

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/liar"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// storeJunk has replica-0's key store blobs that nothing names on crowded disks, until those take no more.
func (c *testCluster) storeJunk(epoch uint64) {
	c.Kill("replica-0")
	c.leaveFree(reserve+2<<20, "replica")
	liar := c.As("replica-0")
	for size := 4 << 20; size >= 16; {
		put := &lanepb.PutBlobs{Epoch: epoch, Blobs: [][]byte{make([]byte, size)}}
		rand.Read(put.Blobs[0])
		before, _, _ := c.Disk("replica-1").Space()
		for _, name := range c.Names("replica")[1:] {
			question := &lanepb.Question{Kind: &lanepb.Question_PutBlobs{PutBlobs: put}}
			_, _ = lanepb.NewLanesClient(liar.RPC.Dial(name)).Ask(c.t.Context(), question)
		}
		if after, _, _ := c.Disk("replica-1").Space(); after+uint64(size) > before {
			size /= 4
		}
	}
	time.Sleep(10 * time.Second)
}

func TestALiarsBlobsOfALaterEpochAreSweptFromFullDisks(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 4, taps: 1, smallDisks: true}, "--vaults=3", "--policy=probe=1000h")
		c.storeJunk(1_000_000)
		c.Chat(1)
		c.WantClean()
	})
}

func TestALiarsFalseBundlesAreSweptFromFullDisks(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 4, taps: 1, smallDisks: true}, "--vaults=3", "--policy=probe=1000h")
		c.storeJunk(lanes.Permanent)
		c.WaitReady("replica-1", "replica-2", "replica-3")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		c.WantClean()
	})
}

func TestALiarsFalseBundlesStopNoLinkOnNearlyFullDisks(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 4, taps: 1, smallDisks: true}, "--vaults=3", "--policy=probe=1000h")
		c.Kill("office") // so that no epoch is archived meanwhile
		c.storeJunk(lanes.Permanent)
		c.must(c.Ready("replica-1"))
		c.Chat(1)
	})
}

func TestNoFalseMessagesOfOneReplicaFailARequestOrHoldUpTheAudit(t *testing.T) {
	longtest.Only(t)
	for _, tactics := range append(slices.Collect(slices.Chunk(liar.Tactics, 1)), liar.Tactics) {
		t.Run(fmt.Sprint(tactics), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.New(t, "--vaults=3", "--epoch=4s", "--samples=2", "--policy=probe=1000h", "--policy=grace=5s")
				l, all := liar.New(c.Accord(), c.As("replica-0").Sign, 1), func(_, _ string) bool { return true }
				c.SetHooks("replica-0", l.Hooks())
				l.Follow(liar.Plan{Targets: all})
				c.Restart(c.Names()...)
				c.WaitReady(c.Names()...)
				c.Chat(1)
				time.Sleep(5 * time.Second)
				l.Follow(liar.Plan{Tactics: tactics, Share: 1, Targets: all})
				for range 40 {
					c.Chat(1)
					time.Sleep(time.Second)
				}
				if s, err := c.Ledger().Pinned("replica-1").Status(t.Context()); s.Frozen < 8 {
					t.Errorf("after 11 epochs' time the audit is at %+v, with the error %v", s, err)
				}
			})
		})
	}
}
