package sites

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/bubble"
)

// With a roster of its own, a thief could pass a bypass off as another site, or a true failover off as a bypass.
func TestALiarCannotGiveTheCheckersARosterUnderAReplacedKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, []string{"--epoch=2s"})
		c, genuine := p.sites[0], *p.roster.Load()
		told := &evidence.RosterNotice{Roster: genuine}
		c.As("office-0").Sign(told)
		must(0, c.Ledger().Save(t.Context(), told))

		own := genuine[0]
		own.Name = "the thief's"
		p.roster.Store(new(evidence.Roster))
		p.publish(func(e *evidence.Edition) { *e = own })
		p.publish(func(*evidence.Edition) {})
		forged := &evidence.RosterNotice{Roster: *p.roster.Load()}
		c.As("office-0").Sign(forged)
		c.WaitSealed(c.Amend(c.NewKey("office-0")))

		c.Wrap("replica-0", func(daemon.Role) daemon.Role {
			return replica.Options{Invent: func(rules.State) []wire.Fact { return []wire.Fact{forged} }}.Run
		})
		c.Restart("replica-0")
		c.WaitReady("replica-0")
		time.Sleep(3 * time.Second)
		client := ledger.New(c.As("checker-0"))
		hasForgery := func(name string) bool {
			held := must(quorum.Fetch[evidence.RosterNotice](t.Context(), client.Pinned(name).Client, replicapb.ReplicaClient.Roster, 0))
			return held.Facts[0].Roster.ID() != genuine.ID()
		}
		if !hasForgery("replica-0") {
			t.Fatal("the liar did not lie")
		} else if hasForgery("replica-1") {
			t.Error("an honest replica has copied the forgery")
		}
		c.Pause("replica-3") // The liar is then in every majority.
		if got := must(client.Roster(t.Context())); got == nil || got.ID() != genuine.ID() {
			t.Errorf("the checkers get %d editions, and not the true roster", len(got))
		}
	})
}
