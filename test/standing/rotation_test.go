package standing

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// A liar measures an epoch that is far ahead, and dates a true bypass in that epoch. The parties then replace the liar's
// key. That must spoil neither the listings nor the exported finding (P9).
func TestReplacingALiarsKeyHidesNoConcealment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const liar = "replica-0"
		c := bubble.New(t, "--replicas=4", "--taps=1", "--vaults=3", "--policy=probe=100ms", "--cheat=split=0.5")
		ahead := &evidence.Measurement{Topic: evidence.Topic{Cause: evidence.SealOverdue, Subject: "replicas", Number: 1e6}, Epoch: 1e6, Time: time.Now()}
		c.As(liar).Sign(ahead)
		postdated := &evidence.Measurement{Topic: evidence.Topic{Cause: evidence.Bypassed, Subject: "tap-0", Number: 1}, Epoch: 1e6, Count: 1, Time: time.Now()}
		c.As(liar).Sign(postdated)
		inventing(c, liar, func() []wire.Fact { return []wire.Fact{ahead, postdated} })
		c.Restart(c.Names()...)
		bubble.Eventually(t, "a finding with the liar's date, which counts only if it spreads before the key is retired", func() bool {
			return slices.ContainsFunc(findingsDespiteSlander(t, c), func(f *evidence.Finding) bool { return f.Topic() == postdated.Topic })
		})

		c.Wrap(liar, func(usual daemon.Role) daemon.Role { return usual })
		c.WaitReady("replica")
		c.WaitSealed(c.Amend(c.NewKey(liar)))
		if s := c.Standing(); s.Claims.Coverage.State != standing.Violated {
			t.Errorf("the coverage is %s: %s", s.Claims.Coverage.State, s.Because)
		}
		findings := c.Findings()
		i := slices.IndexFunc(findings, func(f *evidence.Finding) bool { return f.Topic() == postdated.Topic })
		if i < 0 || findings[i].Measurements[0].Epoch != postdated.Epoch {
			t.Fatal("the test shows nothing, since no finding has the liar's measurement")
		}
		if err := findings[i].Verify(c.Accord()); err != nil {
			t.Error(err)
		}
	})
}
