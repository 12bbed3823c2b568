package amendments

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/bubble"
)

// forgeries returns what a lying replica can make of replaced keys: a missing receipt and a fork of each of tap-0's lanes, a bypass,
// a second replica's word for each, and a claim to the next lane.
func forgeries(s rules.State, closing *wire.Published, old map[string]config.Secrets) (lies []wire.Fact) {
	forge := func(st wire.Statement, name string) { wire.Sign(s.Accord, st, name, old[name].SigningKey()) }
	show := func(cause evidence.Cause, id wire.LaneID, e evidence.Exhibit) {
		e.Topic = evidence.Topic{Cause: cause, Subject: id.Tap, Number: id.Number}
		own := evidence.Measurement{Topic: e.Topic, Epoch: closing.Seal.Epoch, Time: time.Unix(1e9, 0)}
		second := own
		s.Sign(&e)
		s.Sign(&own)
		forge(&second, "replica-1")
		lies = append(lies, &e, &own, &second)
	}
	for _, e := range closing.Seal.Cut {
		if release := (wire.Release{Lane: e.Head.Lane, Index: e.Head.Size, Pieces: 1}); e.Closed {
			forge(&release, "tap-0")
			show(evidence.ReceiptMissing, release.Lane, evidence.Exhibit{NonInclusion: &evidence.NonInclusionProof{Release: release, Closing: closing}})
		}
	}
	live := wire.LaneID{Tap: "tap-0", Number: s.LatestLane("tap-0")}
	fork := &wire.Fork{Short: wire.Head{Lane: live, Size: 1, Root: wire.Hash{1}}, Long: wire.Head{Lane: live, Size: 1, Root: wire.Hash{2}}, Root: wire.Hash{2}}
	forge(&fork.Short, "tap-0")
	forge(&fork.Long, "tap-0")
	show(evidence.LaneForked, live, evidence.Exhibit{Fork: fork})

	probes := []evidence.Probe{{Lane: live, Outcome: evidence.ProbeBypass}, {Lane: live, Outcome: evidence.ProbeBypass}}
	forge(&probes[0], "checker-0")
	forge(&probes[1], "checker-1")
	show(evidence.Bypassed, live, evidence.Exhibit{Probes: probes})

	if live.Number == 2 {
		claim := &wire.LaneClaim{Lane: wire.LaneID{Tap: "tap-0", Number: 3}}
		forge(claim, "tap-0")
		lies = append(lies, claim)
	}
	return append(lies, &probes[0], &probes[1])
}

// One liar must not be able to convict the operator, whatever replaced keys it has (P9). What those keys signed in their time must stay.
func TestALyingReplicaCanAddNothingWithReplacedKeys(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=2s")
		old := map[string]config.Secrets{}
		replaced := []string{"tap-0", "replica-1", "checker-0", "checker-1"}
		for _, name := range replaced {
			old[name] = c.Secrets(name)
		}
		answers := c.Chat(1)
		restore := c.Backup("replica-2")
		c.WaitSealed(c.Amend(c.NewKey(replaced...)))
		c.WaitReady(c.Names()...)
		var closing *wire.Published
		for epoch := uint64(1); closing == nil; epoch++ {
			c.WaitSealed(epoch)
			if p, err := c.Ledger().Seal(t.Context(), epoch); err == nil && p.Seal.Closes() > 0 {
				closing = p
			}
		}
		genuine := len(c.Findings())

		c.Stop("replica-0")
		c.Wrap("replica-0", func(daemon.Role) daemon.Role {
			return func(ctx context.Context, self *node.Self) error {
				return replica.Options{Invent: func(s rules.State) []wire.Fact { return forgeries(s, closing, old) }}.Run(ctx, self)
			}
		})
		c.Restart("replica-0")
		time.Sleep(4 * time.Second)
		c.Restart("replica-3")
		time.Sleep(4 * time.Second)
		check := func() {
			t.Helper()
			if found := c.Findings(); len(found) < genuine || slices.ContainsFunc(found, func(f *evidence.Finding) bool { return f.Kind() == "concealment" }) {
				t.Errorf("there were %d findings, and now there are %v", genuine, found)
			}
			if links, err := c.Ledger().AgreedLinks(t.Context()); err != nil || links[0].Lane != 2 {
				t.Errorf("the tap has lost its lane: %v, %v", links, err)
			}
		}
		check()

		// With the liar gone, an old disk and an empty one get back what the replaced keys really signed.
		c.Wrap("replica-0", nil)
		c.Wipe("replica-0")
		c.Restart("replica-0")
		c.WaitReady("replica-0")
		restore()
		c.Restart("replica-2")
		c.WaitReady("replica-2")
		c.Kill("replica-1")
		check()
		c.WantSealed(answers...)
	})
}
