package restarts

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/tap"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

func onlyLink(t *testing.T, c *bubble.Cluster) quorum.Link {
	t.Helper()
	links, err := c.Ledger().AgreedLinks(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return links[0]
}

// A second process with the tap's key claims the next lane, and dies. A liar can do the same with a claim that it has kept.
func TestALinkGoesOnRecordingOnceItsNextLaneIsClaimedAndNotUsed(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=silence=3s")
		c.Chat(1)
		if _, err := ledger.New(c.As("tap-0")).OpenLane(t.Context()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(6 * time.Second)
		from := time.Now()
		time.Sleep(6 * time.Second)
		coverage := c.StandingBetween(from, time.Time{}).Claims.Coverage
		if link := onlyLink(t, c); link.Gap || coverage.UnrecordedSeconds > 0 || coverage.State != standing.Holds {
			t.Errorf("the link is %+v, and %g s are unrecorded: %s", link, coverage.UnrecordedSeconds, coverage.Because)
		}

		// Short stalls do not add up to one gap, and a real one still counts.
		for range 4 {
			c.Pause("tap-0")
			time.Sleep(1500 * time.Millisecond)
			c.Resume("tap-0")
			time.Sleep(2 * time.Second)
		}
		if slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Cause == evidence.TapSilent }) {
			t.Error("the tap is called silent")
		}
		c.Kill("tap-0")
		time.Sleep(4 * time.Second)
		waitFinding(t, c, evidence.TapSilent)
		if !onlyLink(t, c).Gap {
			t.Error("the link of a dead tap has no gap")
		}
	})
}

func TestATapThatWasDownWhileItWasMovedClaimsNoLaneOnItsOldHost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s")
		c.Kill("tap-0")
		old, before := c.As("tap-0"), onlyLink(t, c)
		c.Amend(c.Move("tap-0"), c.MovePublic("tap-0"))
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if err := tap.Run(ctx, old, tap.Options{}); old.Current().Err() == nil {
			t.Fatalf("it has not heard of its move: %v", err)
		}
		if after := onlyLink(t, c); after.Lane != before.Lane {
			t.Errorf("it has claimed lane %d", after.Lane)
		}
	})
}
