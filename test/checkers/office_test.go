package checkers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// officeStart is about twice what the office takes, on the fake clock, to start and post a draw.
const officeStart = 30 * time.Millisecond

// Each epoch has exactly one draw (P3), so the office cannot get a second by crashing. The test kills the office
// at random moments of its start, with its disk kept, wiped or restored from an old copy, and then recomputes
// every draw from the office's key.
func TestTheOfficeKilledOrWipedMakesTheSameSingleDraw(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--epoch=500ms", "--samples=10")
		office := c.As("office-0")
		stopLoad := c.load("nano", 20)
		c.await("a draw", func(s quorum.Status) bool { return s.Drawn > 0 })
		c.Kill("office-0")
		restore := c.Backup("office-0")
		seen, rng := map[uint64]wire.Draw{}, rand.New(rand.NewPCG(1, 2))
		for round := range 60 {
			// An epoch is waiting, so the kill can land on any step from reading the disk to posting the draw.
			drawn := c.await("an epoch to draw", func(s quorum.Status) bool { return s.Published > s.Drawn }).Drawn
			seen[drawn] = c.bundle(drawn).Draw
			c.Restart("office-0")
			time.Sleep(time.Duration(rng.Int64N(int64(officeStart))))
			c.Kill("office-0")
			if round%3 > 0 {
				c.Wipe("office-0")
			}
			if round%3 == 2 {
				restore()
			}
		}
		c.Restart("office-0")
		stopLoad()
		last := c.WantClean().Epoch
		for epoch := uint64(1); epoch <= last; epoch++ {
			b := c.bundle(epoch)
			only := must(evidence.NewDraw(office.Accord(), &b.Published.Seal, office.Secrets.Draw))
			if before, ok := seen[epoch]; b.Draw.Office != only.Office || ok && before != b.Draw {
				t.Errorf("epoch %d has had another draw", epoch)
			}
		}
		c.WaitReady("office-0")
	})
}

// Any one checker is enough for a draw, and none can change it. Without any, the draws wait, and nobody is accused.
func TestADrawNeedsOneCheckerAndNoMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t)
		c.Chat(8)
		c.Kill("checker")
		last := c.status().Published
		waiting := c.await("three more epochs", func(s quorum.Status) bool { return s.Published >= last+3 })
		if waiting.Drawn > last {
			t.Fatalf("epoch %d was drawn with no checker", waiting.Drawn)
		}

		// A lying checker offers its half of another root, first as it is and then under the true root.
		liar, seal := c.As("checker-1"), must(c.ledger.Seal(t.Context(), waiting.Drawn+1)).Seal
		root := seal.Root()
		seal.Length++
		half := must(evidence.NewDraw(liar.Accord(), &seal, accord.CheckersDrawKey(liar.Secrets)))
		lie := func() {
			ledger.New(liar).OfferDraw(t.Context(), half)
			ledger.New(liar).OfferDraw(t.Context(), &wire.Draw{Epoch: half.Epoch, Root: root, Checkers: half.Checkers})
		}
		lie()
		time.Sleep(time.Second)
		if drawn := c.status().Drawn; drawn != waiting.Drawn {
			t.Fatalf("epoch %d was drawn with a false half", drawn)
		}

		// A false half does not displace the true one either, and replicas that restart are given that again.
		c.Kill("office-0")
		c.Restart("checker-0")
		time.Sleep(time.Second)
		for _, name := range c.Names("replica") { // in turn, since a cold start would need the office or a second checker
			c.Restart(name)
			c.WaitReady(name)
		}
		c.Restart("office-0")
		c.await("the draws", func(s quorum.Status) bool { lie(); return s.Drawn >= waiting.Published })
		c.Restart("checker-1", "checker-2")
		c.WantClean()
	})
}

// afterGenesis makes a replica begin a new history on its empty disk, as "tapseal genesis" does.
func afterGenesis(usual daemon.Role) daemon.Role {
	return func(ctx context.Context, self *node.Self) error {
		if err := replica.Create(self); err != nil {
			return err
		}
		return usual(ctx, self)
	}
}

// A published root never changes (P2), even if all the replicas are wiped and begin again under the same accord.
// The office must notice the second history, raise an alarm, stop the replicas and draw none of its epochs.
func TestTheOfficeDrawsNothingForASecondHistory(t *testing.T) {
	for name, away := range map[string]bool{"the office is there": false, "the office is away": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--replicas=3")
				c.await("two draws", func(s quorum.Status) bool { return s.Drawn >= 2 })
				replicas := c.Names("replica")
				c.Kill("tap-0")
				if away {
					c.Kill("office-0")
					c.Wipe("checker") // or they would stop the replicas before the office can
				}
				published := c.status().Published
				c.Wipe(replicas...)
				for _, name := range replicas {
					c.Wrap(name, afterGenesis)
				}
				c.Restart(replicas...)
				if away {
					c.Restart("checker")
				}
				wantAlarm := func() {
					bubble.Eventually(t, "the console's alarm", func() bool {
						page := c.Page("/")
						return strings.Contains(page, "compliance cannot be confirmed") && strings.Contains(page, "history contradicts")
					})
				}
				if away { // the new history grows past the old one, so that only its roots give it away
					c.await("a longer second history", func(s quorum.Status) bool { return s.Published > published })
				} else {
					wantAlarm()
				}
				c.Restart("office-0")
				bubble.Eventually(t, "the office to see another root", func() bool {
					return !away || strings.Contains(c.Log("office-0"), "had the root")
				})
				wantAlarm()
				for _, name := range replicas {
					bubble.Eventually(t, name+" to stop", func() bool {
						return strings.Contains(fmt.Sprint(c.Ready(name)), "went back in time")
					})
					if drawn := c.Metric(name, "replica_drawn_epoch"); drawn != 0 {
						t.Errorf("the office drew %v epochs of the second history", drawn)
					}
				}
			})
		})
	}
}

// The replicas accept only the office's one draw of a sealed epoch (P3), and only one vote from each checker on
// each challenge (P4). The test signs everything else with the nodes' real keys, and submits it.
func TestForbiddenDrawsAndVotesAreRejected(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, ctx := start(t), t.Context()
		c.Kill("checker-2") // so that the epochs stay open to votes
		c.Chat(8)
		last := c.status().Sealed + 2
		c.waitVotes(last, 0, 1)
		var b *evidence.Bundle
		for b = c.bundle(last); len(b.Challenges) == 0 || len(b.Challenges[0].Votes) != 2; {
			b = c.bundle(b.Draw.Epoch - 1)
		}
		office, seal, epoch := c.As("office-0"), &b.Published.Seal, b.Draw.Epoch
		want := func(what string, err, want error) {
			t.Helper()
			if !errors.Is(err, want) {
				t.Errorf("%s: got %v, want %v", what, err, want)
			}
		}
		draw := func(as string, seal *wire.Seal, secret wire.Key) error {
			half := must(evidence.NewDraw(office.Accord(), seal, secret))
			half.Office = cmp.Or(half.Office, half.Checkers)
			d, err := ledger.New(c.As(as)).Draw(ctx, half)
			if err == nil && *d != b.Draw {
				t.Errorf("epoch %d got a second draw", epoch)
			}
			return err
		}
		otherKey := accord.CheckersDrawKey(c.Secrets("checker-0"))
		otherRoot := *seal
		otherRoot.Length++
		want("a draw for an unsealed epoch", draw("office-0", &wire.Seal{Epoch: last + 1000}, office.Secrets.Draw), quorum.ErrNotYet)
		want("a second draw, with another key", draw("office-0", seal, otherKey), quorum.ErrRejected)
		want("a second draw, on another root", draw("office-0", &otherRoot, office.Secrets.Draw), quorum.ErrRejected)
		want("a draw by a vault", draw("vault-0", seal, office.Secrets.Draw), quorum.ErrRejected)
		want("the same draw again", draw("office-0", seal, office.Secrets.Draw), nil)

		blob := b.Challenges[0].Reveal.Blob
		vote := func(signer, sender string, v evidence.Vote) error {
			v.Reason = evidence.TextDiffers
			c.As(signer).Sign(&v)
			results, err := ledger.New(c.As(sender)).Submit(ctx, &v)
			return errors.Join(append(results, err)...)
		}
		want("a vote in an undrawn epoch", vote("checker-2", "checker-2", evidence.Vote{Epoch: last + 1000, Blob: blob}), quorum.ErrRejected)
		want("a vote on an undrawn index", vote("checker-2", "checker-2", evidence.Vote{Epoch: epoch, Index: uint32(len(b.Challenges)), Blob: blob}), quorum.ErrRejected)
		want("a vote on another blob", vote("checker-2", "checker-2", evidence.Vote{Epoch: epoch, Blob: wire.Hash{1}}), quorum.ErrRejected)
		want("a second vote", vote("checker-0", "checker-0", evidence.Vote{Epoch: epoch, Blob: blob}), quorum.ErrConflict)
		for _, name := range []string{"office-0", "vault-0", "gateway-0", "tap-0", "replica-0"} {
			want("a vote by "+name, vote(name, name, evidence.Vote{Epoch: epoch, Blob: blob}), quorum.ErrRejected)
			want("a vote by "+name+", passed on by a checker", vote(name, "checker-2", evidence.Vote{Epoch: epoch, Blob: blob}), quorum.ErrRejected)
		}
		if after := c.bundle(epoch); after.Draw != b.Draw || len(after.Challenges[0].Votes) != 2 || after.Challenges[0].Verdict() != evidence.Replayed {
			t.Errorf("the ledger changed: %+v", after.Challenges[0].Votes)
		}
		want("the third checker's first vote", vote("checker-2", "checker-2", evidence.Vote{Epoch: epoch, Blob: blob}), nil)
		if verdict := c.bundle(epoch).Challenges[0].Verdict(); verdict != evidence.Replayed {
			t.Errorf("a third vote changed the verdict to %q", verdict)
		}
	})
}

func TestCheckersStopASecondHistoryWhileTheOfficeIsAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--replicas=3")
		c.await("two draws", func(s quorum.Status) bool { return s.Drawn >= 2 })
		replicas := c.Names("replica")
		c.Kill("tap-0", "office-0")
		c.Wipe(replicas...)
		for _, name := range replicas {
			c.Wrap(name, afterGenesis)
		}
		c.Restart(replicas...)
		for _, name := range replicas {
			bubble.Eventually(t, name+" to stop", func() bool { return strings.Contains(fmt.Sprint(c.Ready(name)), "went back in time") })
		}
		c.Restart("office-0")
		bubble.Eventually(t, "the console's alarm", func() bool {
			page := c.Page("/")
			return strings.Contains(page, "compliance cannot be confirmed") && strings.Contains(page, "history contradicts")
		})
		for _, name := range replicas {
			if drawn := c.Metric(name, "replica_drawn_epoch"); drawn != 0 {
				t.Errorf("the office drew %v epochs of the second history", drawn)
			}
		}
	})
}
