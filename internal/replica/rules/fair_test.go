package rules_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// gapOf20s has the liar draft each finding of a gap first, changed by misstate.
func gapOf20s(t *testing.T, misstate func(*audit.Finding)) (p *panel, began time.Time) {
	p, id := newPanel(t)
	began = p.stateOf(p.members[0]).Wall
	lie := func(f audit.Finding) { misstate(&f); p.lie(f) }
	p.Kill(id)
	p.Commit(p.State().OpenGap(p.Head(id), 0))
	lie(audit.Finding{Cause: audit.TapSilent, Subject: "tap-0", Lane: 1, Time: began, Head: new(p.Head(id))})
	p.pass(20 * time.Second)
	next := p.Open("tap-0")
	lie(audit.Finding{Cause: audit.TapReturned, Subject: "tap-0", Lane: 1, Time: began, Length: 20 * time.Second, Head: new(p.Head(id)), Next: p.State().LaneClaim(next)})
	p.pass(6 * time.Second)
	lie(audit.Finding{Cause: audit.GapsOverBudget, Subject: "tap-0", Epoch: p.Publish(), Length: 20 * time.Second})
	p.pass(4 * time.Second)
	p.wantMade(audit.TapSilent, audit.TapReturned, audit.GapsOverBudget)
	return p, began
}

func TestALiarThatDraftsFirstCannotMisstateAGap(t *testing.T) {
	for name, misstate := range map[string]func(*audit.Finding){
		"shorter": func(f *audit.Finding) { f.Length = f.Length * 4 / 5 },
		"earlier": func(f *audit.Finding) {
			if !f.Time.IsZero() {
				f.Time = f.Time.Add(-time.Hour)
			}
		},
		"later": func(f *audit.Finding) {
			if !f.Time.IsZero() {
				f.Time = f.Time.Add(12 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, began := gapOf20s(t, misstate)
			for i, f := range p.made {
				if i < 2 && f.Time.Sub(began).Abs() > time.Second || i > 0 && f.Length < 19*time.Second {
					t.Errorf("%s, from %v, which should be %v", f.Detail(), f.Time, began)
				}
			}
		})
	}
}

func TestALiarThatDraftsFirstCannotMakeLightOfADelay(t *testing.T) {
	p, _ := newPanel(t)
	epoch := p.Publish()
	p.pass(18 * time.Second)
	p.lie(audit.Finding{Cause: audit.DrawOverdue, Subject: "office-0", Epoch: epoch, Length: time.Millisecond})
	p.pass(7 * time.Second)
	p.wantMade(audit.DrawOverdue)
	if f := p.made[0]; f.Length < 20*time.Second {
		t.Error(f.Detail())
	}
}

// One honest replica saw the whole gap and the other only its end, and the liar signs nothing.
func TestAReplicaThatRestartedInAGapStillAgreesWithOneThatDidNot(t *testing.T) {
	p, id := newPanel(t)
	p.Kill(id)
	p.Commit(p.State().OpenGap(p.Head(id), 0))
	p.pass(20 * time.Second)
	p.wantMade(audit.TapSilent)
	p.members[1] = &member{name: "replica-2", saved: p.members[1].saved}
	p.pass(5 * time.Second)
	p.Open("tap-0")
	p.pass(15 * time.Second)
	p.wantMade(audit.TapSilent, audit.TapReturned)
}
