package raftkv

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// stopCleanly does what a replica does on SIGTERM, and returns the holders of its tokens.
func (c *cluster) stopCleanly(h *host) (holders []*host) {
	c.t.Helper()
	c.kill(h)
	s := h.store.Load()
	c.must(s.HandOver(c.t.Context()))
	note, err := s.readNote()
	c.must(err)
	for _, i := range slices.Sorted(maps.Keys(note.Tokens)) {
		holders = append(holders, c.hosts[i])
	}
	return holders
}

// readNote returns the note of a clean stop, if it is for the store's present state.
func (s *Store) readNote() (handover.Note, error) {
	return handover.Read(s.folder(), len(s.names), s.state.Load().digest)
}

// copyFolder returns a function that puts a stopped store's whole folder back as it is now.
func (c *cluster) copyFolder(h *host) (restore func()) {
	backup := filepath.Join(c.t.TempDir(), "backup")
	c.must(os.CopyFS(backup, os.DirFS(h.dir)))
	return func() {
		c.wipe(h)
		c.must(os.CopyFS(h.dir, os.DirFS(backup)))
	}
}

func TestABareMajorityRestartsCleanlyInTurnAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, n := range []int{3, 4, 5, 6} {
		t.Run(fmt.Sprint(n, " replicas"), func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := startCluster(t, n)
				dead, survivors := c.hosts[:(n-1)/2], c.hosts[(n-1)/2:]
				c.kill(dead...)
				record := &history{t: t, values: map[string]string{}, winners: map[string]bool{}}
				ctx, stop := context.WithCancel(t.Context())
				var clients sync.WaitGroup
				defer clients.Wait()
				defer stop()
				for i, h := range slices.Concat(survivors, survivors) {
					clients.Go(func() {
						rng := rand.New(rand.NewPCG(uint64(i), 1))
						for sleep.For(ctx, 2*time.Millisecond) {
							record.step(ctx, h.store.Load(), rng)
						}
					})
				}
				confirmed := func() int {
					record.mu.Lock()
					defer record.mu.Unlock()
					return record.confirmed
				}
				for _, h := range slices.Repeat(survivors, longtest.Pick(2, 8)) {
					c.stopCleanly(h)
					c.start(h)
					c.serving(h)
					before := confirmed()
					c.eventually("writes are confirmed again", func() bool { return confirmed() > before+10 })
				}
				stop()
				clients.Wait()
				c.start(dead...)
				for key, value := range record.values {
					c.expect(key, value, c.hosts...)
				}
			})
		})
	}
}

// In each case a store stops cleanly, and later finds only the holders of that stop's tokens running.
func TestOnlyTheVeryLastStateResumes(t *testing.T) {
	t.Parallel()
	// serveAgain starts h and has it confirm a write, which an earlier copy of its disk lacks.
	serveAgain := func(c *cluster, h *host) {
		c.start(h)
		c.commit(h, create("k", "first"))
	}
	for name, test := range map[string]struct {
		refusal error
		// spoil is given a store that has just stopped, and calls leave once the rest should be dead.
		spoil func(c *cluster, h *host, holders []*host, leave func())
	}{
		"a copy from an earlier clean stop": {handover.ErrVoid, func(c *cluster, h *host, _ []*host, leave func()) {
			restore := c.copyFolder(h)
			leave()
			serveAgain(c, h)
			c.stopCleanly(h)
			restore()
		}},
		"a copy that has been resumed from": {handover.ErrVoid, func(c *cluster, h *host, _ []*host, leave func()) {
			restore := c.copyFolder(h)
			leave()
			serveAgain(c, h)
			c.kill(h)
			restore()
		}},
		"a copy after catching up from as few holders as possible": {handover.ErrVoid, func(c *cluster, h *host, holders []*host, leave func()) {
			restore := c.copyFolder(h)
			for _, holder := range holders[:len(c.hosts)/2-1] {
				holder.partitionedFrom.Store(h.name, true)
			}
			c.start(h)
			c.eventually(h.name+" passes the guard", func() bool { return passedGuard(h) })
			c.heal()
			c.commit(h, create("k", "first"))
			leave()
			c.kill(h)
			restore()
		}},
		"an old ledger beside the last note": {handover.ErrChanged, func(c *cluster, h *host, _ []*host, leave func()) {
			old := c.backup(h)
			leave()
			serveAgain(c, h)
			c.stopCleanly(h)
			c.restore(h, old)
		}},
		"a flipped bit": {handover.ErrChanged, func(c *cluster, h *host, _ []*host, leave func()) {
			leave()
			serveAgain(c, h)
			c.stopCleanly(h)
			c.flip(h, 0.99)
		}},
		"a crash": {handover.ErrNoNote, func(c *cluster, h *host, _ []*host, leave func()) {
			leave()
			serveAgain(c, h)
			c.kill(h)
		}},
	} {
		for _, n := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s, of %d", name, n), func(t *testing.T) {
				sim.Test(t, func(t *testing.T) {
					c := startCluster(t, n)
					h := c.hosts[0]
					holders := c.stopCleanly(h)
					rest := slices.DeleteFunc(slices.Clone(c.hosts[1:]), func(o *host) bool { return slices.Contains(holders, o) })[:n/2]
					test.spoil(c, h, holders, func() { c.kill(rest...) })
					c.start(h)
					c.eventually(h.name+" decides", func() bool {
						return passedGuard(h) || bytes.Contains(fmt.Append(nil, h.store.Load().Err()), []byte(test.refusal.Error()))
					})
					if passedGuard(h) {
						t.Fatal("it trusted the disk")
					}
					c.start(rest...)
					c.expect("k", "first", c.hosts...)
				})
			})
		}
	}
}

func TestAStoreThatIsStoppedAgainAtTheGuardStillResumes(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		h := c.hosts[1]
		c.kill(c.hosts[0])
		c.commit(h, create("k", "v"))
		c.stopCleanly(h)
		for range 2 {
			// This start gets as far as its survey, which voids the tokens for every later one.
			s := New(c.nodes.Self(h.name))
			c.must(s.load(t.Context()))
			s.survey(t.Context())
			c.must(s.HandOver(t.Context()))
		}
		c.start(h)
		c.expect("k", "v", h)
	})
}

func TestAStopThatNobodyWitnessesLeavesNoNote(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.kill(c.hosts...)
		s := c.hosts[0].store.Load()
		if err := s.HandOver(t.Context()); err != handover.ErrTooFew {
			t.Errorf("handing over gave %v", err)
		}
		if _, err := s.readNote(); err != handover.ErrNoNote {
			t.Errorf("reading the note gave %v", err)
		}
	})
}

func TestPlantedFaultsInResumingAreCaught(t *testing.T) {
	longtest.Only(t)
	const shared = "../handover/handover.go"
	for _, p := range []struct{ name, file, right, wrong string }{
		{"redeem a token twice", shared, "h.token = 0 //", "//"},
		{"one holder of five", shared, "return (n - 1) / 2", "return 1"},
		{"ignore the digest", shared, "note.Digest != digest()", "false"},
		{"ignore a refusal", "handover.go", "!reply.Redeemed", "reply == nil"},
		{"let a survey leave the token valid", "peers.go", "req.GetRunId() != 0", "false"},
	} {
		t.Run(p.name, func(t *testing.T) {
			path, err := filepath.Abs(p.file)
			if err != nil {
				t.Fatal(err)
			}
			overlay := longtest.Overlay(t, map[string]string{path: longtest.Changed(t, path, p.right, p.wrong)})
			out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-run", "^TestOnlyTheVeryLastStateResumes$", ".").CombinedOutput()
			if !bytes.Contains(out, []byte("it trusted the disk")) {
				t.Fatalf("not caught:\n%s", out)
			}
		})
	}
}

// Three peers have passed the guard, which is a majority. But one of them has a full disk, so they
// cannot commit a barrier, or anything else, until the store that stopped is back.
func TestACleanStopResumesWhenTheRunningPeersCannotCommitWithoutIt(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 5)
		dead, full, h := c.hosts[0], c.hosts[1], c.hosts[2]
		c.kill(dead)
		full.full.Store(true)
		c.commit(h, create("k", "v"))
		c.stopCleanly(h)
		c.start(h)
		c.expect("k", "v", h)
	})
}

func TestAFailedReadOfTheNoteIsRetried(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		h := c.hosts[1]
		c.kill(c.hosts[0])
		c.commit(h, create("k", "v"))
		c.stopCleanly(h)
		note, aside := filepath.Join(h.dir, handover.File), filepath.Join(h.dir, "aside")
		c.must(os.Rename(note, aside))
		c.must(os.Symlink(note, note)) // which makes every read fail
		c.start(h)
		c.waitsAtGuard(h, syscall.ELOOP.Error())
		c.must(os.Rename(aside, note))
		c.expect("k", "v", h)
	})
}
