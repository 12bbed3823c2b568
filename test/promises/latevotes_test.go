//go:build linux

package promises

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// lateVotes is a cluster in which checker-2's votes on one epoch miss that epoch's bundle.
type lateVotes struct {
	*bubble.Cluster
	t       *testing.T
	checker *Checker

	epoch               atomic.Uint64 // the first that checker-2 votes on
	sent                atomic.Int64  // the votes in its first batch. It sends no more until a majority has answered
	proposed            atomic.Bool   // a replica has proposed that epoch's bundle
	mayVote, mayArchive chan struct{}
}

func startLateVotes(t *testing.T) *lateVotes {
	c := &lateVotes{
		Cluster: bubble.New(t, "--vaults=3", "--samples=4", "--policy=grace=2s"), t: t,
		mayVote: make(chan struct{}), mayArchive: make(chan struct{}),
	}
	c.SetHooks("checker-2", holding(c.mayVote, func(_ string, request any) bool {
		var vote evidence.Vote
		s, ok := request.(*replicapb.Submission)
		if !ok || len(s.Facts) == 0 || wire.Unmarshal(s.Facts[0], &vote) != nil {
			return false
		}
		c.sent.CompareAndSwap(0, int64(len(s.Facts)))
		c.epoch.CompareAndSwap(0, vote.Epoch)
		return true
	}))
	for _, name := range c.Names("replica") {
		c.SetHooks(name, holding(c.mayArchive, func(method string, request any) bool {
			var f evidence.Certificate
			if !strings.HasSuffix(method, "/Endorse") || wire.Unmarshal(request.(*replicapb.Data).Data, &f) != nil ||
				f.Slot.Matter != evidence.Archive || f.Slot.Epoch != c.epoch.Load() {
				return false
			}
			c.proposed.Store(true)
			return true
		}))
	}
	c.Restart(c.Names()...)
	c.WaitReady(c.Names()...)
	var err error
	if c.checker, err = NewChecker([]byte(c.Page("/accord.toml")), 4, t.TempDir(), t.Output()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.checker.Close() })
	c.Chat(10)
	bubble.Eventually(t, "checker-2 to vote", func() bool { return c.epoch.Load() > 0 })
	c.Kill("office") // so that no later epoch is archived, until awaitChapter
	return c
}

// holding makes some of a node's calls wait until a channel is closed.
func holding(until <-chan struct{}, held func(method string, request any) bool) rpc.Hooks {
	return rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string,
		request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if held(method, request) {
			select {
			case <-until:
			case <-ctx.Done():
			}
		}
		return invoke(ctx, method, request, reply, conn, options...)
	})}}
}

// read returns an epoch's bundle, as "tapseal challenges" or "tapseal export" gets it.
func (c *lateVotes) read(get func(context.Context, uint64) (*evidence.Bundle, error), n uint64) (b *evidence.Bundle) {
	bubble.Eventually(c.t, "a bundle", func() bool {
		b, _ = get(c.t.Context(), n)
		return b != nil
	})
	return b
}

// hasThirdVotes reports whether the epoch's challenges are listed with those votes. The soak's history sees that list.
func (c *lateVotes) hasThirdVotes() bool {
	asked, third := time.Now(), int64(0)
	b := c.read(c.Ledger().Bundle, c.epoch.Load())
	var rows []challengeRow
	for i, basis := range b.Draw.Bases(c.Accord(), &b.Published.Seal) {
		row := challengeRow{basis.String(), b.Challenges[i].Verdict().Outcome().String(), map[string]string{}}
		for _, v := range b.Challenges[i].Votes {
			row.Votes[v.Signer] = v.Reason.Outcome().String()
		}
		if row.Votes["checker-2"] != "" {
			third++
		}
		rows = append(rows, row)
	}
	c.checker.SawEpoch("a reader", object{"epoch": c.epoch.Load(), "root": b.Published.Seal.Root()})
	c.checker.r.history.sawChallenges(asked, c.epoch.Load(), rows)
	return third >= c.sent.Load()
}

func (c *lateVotes) awaitArchive(epoch uint64) {
	bubble.Eventually(c.t, "the archive", func() bool {
		all := c.Epochs()
		return uint64(len(all)) >= epoch && all[epoch-1].Archived()
	})
}

// awaitChapter waits until some replicas have filed the epoch. A bubble's chapters have two epochs.
func (c *lateVotes) awaitChapter(replicas ...string) {
	c.Restart("office")
	c.awaitArchive(c.epoch.Load() + 3)
	for _, name := range c.Names(replicas...) {
		bubble.Eventually(c.t, "a chapter", func() bool {
			filed := uint64(0)
			for file := range c.Files(name) {
				if strings.HasPrefix(file, "history/") && strings.HasSuffix(file, ".facts") {
					filed += 2
				}
			}
			return filed >= c.epoch.Load()
		})
	}
}

// voteOnAnIsland lets the votes reach only replica-3, which is cut off while the others archive the epoch.
func (c *lateVotes) voteOnAnIsland() (heal func()) {
	time.Sleep(300 * time.Millisecond) // for replica-3 to copy the reveals
	heal = c.Isolate("checker-2", "replica-3")
	close(c.mayVote)
	close(c.mayArchive)
	return heal
}

func (c *lateVotes) wantKept(when string) {
	for n := uint64(1); n <= c.epoch.Load(); n++ {
		asked := time.Now()
		b := c.read(c.Ledger().FinalBundle, n)
		if slices.ContainsFunc(b.Challenges, func(ch evidence.Challenge) bool { return len(ch.Votes) != 2 }) {
			c.t.Fatalf("%s, the exported bundle is not the one without the third votes", when)
		}
		c.checker.SawBundle(asked, n, wire.Marshal(b))
	}
	if !c.hasThirdVotes() {
		c.t.Fatalf("%s, third votes are gone", when)
	}
}

// loseEveryDisk cuts the power, gives one replica an old disk, and then wipes each in turn.
func (c *lateVotes) loseEveryDisk(restore func(), when string) {
	c.Crash("replica", "checker-2") // The checker stays down, so that it cannot send its votes again.
	restore()
	c.Restart("replica")
	c.WaitReady("replica")
	c.wantKept(when + ", after a loss of power")
	for _, name := range c.Names("replica") {
		c.Wipe(name)
		c.Restart(name)
		c.WaitReady(name)
		c.wantKept(fmt.Sprintf("%s, after %s was wiped", when, name))
	}
}

func TestVotesThatMissTheirBundleAreKeptForGood(t *testing.T) {
	longtest.Only(t)
	for name, vote := range map[string]func(*lateVotes){
		"before the certificate": func(c *lateVotes) {
			bubble.Eventually(c.t, "a bundle without the third votes", c.proposed.Load)
			close(c.mayVote)
			bubble.Eventually(c.t, "the third votes", c.hasThirdVotes)
			close(c.mayArchive)
		},
		"after the archive": func(c *lateVotes) {
			defer c.voteOnAnIsland()()
			c.awaitArchive(c.epoch.Load())
		},
		"after the chapter": func(c *lateVotes) {
			defer c.voteOnAnIsland()()
			c.awaitChapter("replica-0", "replica-1", "replica-2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startLateVotes(t)
				restore := c.Backup("replica-1")
				vote(c)
				bubble.Eventually(t, "the third votes", c.hasThirdVotes)
				c.awaitArchive(c.epoch.Load())
				c.wantKept("after the archive")
				c.loseEveryDisk(restore, "before the chapter")
				c.awaitChapter("replica")
				c.loseEveryDisk(restore, "in a chapter")
				if doubted := c.checker.r.history.doubted(); len(doubted) > 0 {
					t.Errorf("the soak still doubts the votes of epochs %v", doubted)
				}
				if n := c.checker.Count("violations"); n > 0 {
					t.Errorf("no vote was lost, and the soak finds %d violations", n)
				}
			})
		})
	}
}
