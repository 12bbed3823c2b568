package sites

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestLeavingPassesNoTimeInWhichTrainingWasNotLookedFor(t *testing.T) {
	longUnderRace(t)
	for name, dark := range map[string]func(*bubble.Cluster){
		"with no tap":     func(c *bubble.Cluster) { c.Stop("tap"); time.Sleep(100 * time.Second) },
		"with no verdict": func(c *bubble.Cluster) { c.Kill("checker-0", "checker-1"); time.Sleep(100 * time.Second) },
		"with no replica": func(c *bubble.Cluster) { c.Kill(c.Names()...); time.Sleep(5 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p := newProvider(t, []string{"--accelerators=1", "--samples=60", "--policy=compute.budget=0.3", "--epoch=3s"})
				c := p.sites[0]
				c.Chat(60)
				last, _ := closeLink(c)
				p.newRegister().Read(t.Context())
				span := recount.Span{From: time.Now().Add(4 * time.Second)}
				dark(c)
				p.leave(0, last)
				r := p.newRegister()
				r.Read(t.Context())
				if j := r.Judge(span); j.Sites["site-0"] != standing.ComplianceUnconfirmed {
					t.Errorf("%v: %s", j.Sites, j.Because)
				}
			})
		})
	}
}

func TestASiteCountsBeforeItJoinedOnlyForAViolation(t *testing.T) {
	longUnderRace(t)
	for name, cheats := range map[string][]string{"honest": nil, "cheating": cheating} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p := newProvider(t, nil)
				late := bubble.Start(t, append([]string{"--vaults=3", "--gateways=1", "--models=nano", "--samples=6"}, cheats...)...)
				defer p.sites[0].Kill(p.sites[0].Names()...)
				late.Chat(3)
				late.Settle()
				before := recount.Span{To: time.Now()}
				late.WaitClosed(late.Progress().Sealed + 3)
				p.sites = append(p.sites, late)
				p.publish(func(e *evidence.Edition) {
					e.Sites = append(e.Sites, evidence.SiteOf("late", late.Accord(), time.Now()))
				})
				if got, counts := p.agreed(before).Sites["late"]; counts != (cheats != nil) {
					t.Errorf("before it joined, it is %q", got)
				}
			})
		})
	}
}
