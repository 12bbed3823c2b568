package rules_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/internal/replica/rules/rulestest"
)

// A panel is two honest replicas beside a coordinator, replica-0, that makes no true finding. They do what the tasks in
// package replica do, and pass their drafts straight to each other.
type panel struct {
	*rulestest.World
	members  []*member
	realTime time.Duration
	drafted  int // by the honest replicas; the liar could second any of those drafts
	made     []*audit.Finding

	unrecorded time.Duration // what each member's stopwatch says of every epoch
}

type member struct {
	name     string
	skew     time.Duration // of its wall clock
	saved    *kv.View
	copied   uint64 // the ledger's revision
	counts   rules.VoteCountCache
	observer rules.Observer
	drafts   rules.Drafts
}

func newPanel(t *testing.T) (*panel, audit.LaneID) {
	p := &panel{World: rulestest.New(t, 1, func(terms *audit.Terms) {
		terms.Policy.Deadline.Duration, terms.Policy.Overdue.Duration, terms.Policy.Grace.Duration = 10*time.Second, 20*time.Second, 10*time.Second
		terms.Policy.GapBudget.Duration = 15 * time.Second
	})}
	p.members = []*member{{name: "replica-1", saved: kv.Empty()}, {name: "replica-2", saved: kv.Empty()}}
	id := p.Open("tap-0")
	p.Lanes[id].Add(2)
	p.pass(2 * time.Second)
	return p, id
}

func (p *panel) stateOf(m *member) rules.State {
	state := p.As(m.name)
	state.Saved, state.Wall = m.saved, state.Wall.Add(p.realTime+m.skew)
	state.Unrecorded = func(uint64) time.Duration { return p.unrecorded }
	return state
}

// pass lets real time and ledger time go by together.
func (p *panel) pass(d time.Duration) {
	for ; d > 0; d -= rules.TickEvery {
		p.Skip(rules.TickEvery)
		p.realTime += rules.TickEvery
		for _, m := range p.members {
			p.round(m)
		}
	}
}

func (p *panel) round(m *member) {
	for e := range p.View.Since(m.copied) {
		if rules.IsEvidence(e.Key) && !rules.IsFinding(e.Key) {
			f, err := audit.ParseFact(e.Value)
			must(p.T, err)
			m.saved, _ = m.saved.After(rules.Save(f))
		}
	}
	m.copied = p.View.Revision()
	state := p.stateOf(m)
	live := slices.DeleteFunc(state.OpenLanes(), func(id audit.LaneID) bool { return p.Lanes[id].Dead })
	m.observer.Hear(state, live, make([]time.Duration, len(live)))
	review := m.drafts.Review(state, m.name, &m.observer, m.observer.Follow(state, p.realTime, &m.counts))
	for _, draft := range review.Draft {
		state.Sign(draft)
		m.saved, _ = m.saved.After(state.SaveDrafts(audit.Marshal(draft)))
		p.drafted++
		p.offer(draft)
	}
	for _, draft := range review.Second {
		f := draft.Seconding()
		state.Sign(f)
		must(p.T, f.Verify(p.Accord))
		p.made = append(p.made, f)
		for _, each := range p.members {
			each.saved, _ = each.saved.After(rules.Save(f))
		}
	}
}

func (p *panel) offer(draft *audit.Finding) {
	must(p.T, draft.VerifyDraft(p.Accord))
	for _, m := range p.members {
		if m.name != draft.Signer {
			m.drafts.Add(draft)
		}
	}
}

// lie has the coordinator sign a draft, with the present date unless it has one.
func (p *panel) lie(f audit.Finding) {
	state := p.State()
	state.Wall = state.Wall.Add(p.realTime)
	f.Seen = true
	state.SignFinding(&f)
	p.offer(&f)
}

func (p *panel) wantMade(causes ...audit.Cause) {
	p.T.Helper()
	var have []audit.Cause
	for _, f := range p.made {
		have = append(have, f.Cause)
	}
	if !slices.Equal(have, causes) {
		p.T.Fatalf("the findings are %v, want %v", have, causes)
	}
}

func TestNothingThatALiarWritesToTheLedgerGetsItsDraftSeconded(t *testing.T) {
	p, id := newPanel(t)
	// Each stage of the epoch takes an hour of ledger time, and the live lane has a gap throughout.
	hour := func() { p.pass(rules.TickEvery); p.Skip(time.Hour); p.pass(rules.TickEvery) }
	epoch := p.Publish()
	p.Commit(p.State().OpenGap(p.Head(id), 0))
	hour()
	must(t, p.Draw(epoch))
	hour()
	p.RevealAll(epoch)
	hour()
	p.VoteAll(epoch, audit.Replayed, 0, 1)
	hour()
	p.Commit(rules.Freeze(epoch))
	for cause, subject := range map[audit.Cause]string{
		audit.TapSilent: "tap-0", audit.GapsOverBudget: "tap-0", audit.RestartsOverBudget: "tap-0", audit.InputOverBudget: "tap-0",
		audit.AbortsOverBudget: "tap-0", audit.SignallingOverBudget: "tap-0", audit.RevealsOverdue: "vaults", audit.SealOverdue: "replicas",
		audit.DrawOverdue: "office-0", audit.VerdictOverdue: "checkers", audit.CheckerAbsent: "checker-2",
	} {
		p.lie(audit.Finding{Cause: cause, Subject: subject, Lane: id.Number, Epoch: epoch, Length: time.Hour, Count: 1, Head: new(p.Head(id))})
	}
	p.pass(12 * time.Second)
	p.wantMade()
	if p.drafted > 0 {
		t.Errorf("honest replicas signed %d drafts, which the liar could second", p.drafted)
	}
}

// An honest coordinator believes the ledger, so a liar can have it suggest a finding, and would then second that.
func TestASuggestionThatFollowsFromAForgedGapBecomesNoDraft(t *testing.T) {
	p, id := newPanel(t)
	p.Commit(p.State().OpenGap(p.Head(id), 0))
	honest := p.members[0]
	suggested := p.stateOf(honest).ExplainGaps(nil)[0].Create[0].Value
	honest.saved, _ = honest.saved.After(p.stateOf(honest).SaveDrafts(suggested))
	suggestion := new(audit.Finding)
	must(t, audit.Unmarshal(suggested, suggestion))
	p.offer(suggestion)
	p.pass(12 * time.Second)
	seconded := suggestion.Seconding()
	p.SignAs(seconded, "replica-0")
	if p.drafted > 0 || seconded.Verify(p.Accord) == nil {
		t.Errorf("%d drafts, and the liar's second gives: %v", p.drafted, seconded.Verify(p.Accord))
	}
}

func TestDelaysAreReportedThoughTheCoordinatorReportsNone(t *testing.T) {
	p, _ := newPanel(t)
	epoch := p.Publish()
	p.pass(25 * time.Second)
	must(t, p.Draw(epoch))
	p.pass(12 * time.Second)
	p.RevealAll(epoch)
	p.pass(rules.TickEvery)
	p.Commit(p.State().EnforceDeadlines()[1:]...) // all but its finding
	p.pass(35 * time.Second)
	p.VoteAll(epoch, audit.Replayed, 0, 1)
	p.pass(11 * time.Second)
	p.Commit(rules.Freeze(epoch))
	p.pass(4 * time.Second)
	p.wantMade(audit.DrawOverdue, audit.RevealsOverdue, audit.VerdictOverdue, audit.CheckerAbsent)
}

func TestAFalseDraftOfAGapDoesNotKeepOutTheTrueOne(t *testing.T) {
	p, id := newPanel(t)
	p.Kill(id)
	p.Commit(p.State().OpenGap(p.Head(id), 0))
	p.lie(audit.Finding{Cause: audit.TapSilent, Subject: "tap-0", Lane: 1, Head: &audit.Head{Lane: id}})
	p.pass(20 * time.Second)
	next := p.Open("tap-0")
	p.lie(audit.Finding{Cause: audit.TapReturned, Subject: "tap-0", Lane: 1, Length: time.Hour, Head: new(p.Head(id)), Next: p.State().LaneClaim(next)})
	p.pass(6 * time.Second)
	p.lie(audit.Finding{Cause: audit.GapsOverBudget, Subject: "tap-0", Epoch: p.Publish(), Length: time.Hour})
	p.pass(4 * time.Second)
	p.wantMade(audit.TapSilent, audit.TapReturned, audit.GapsOverBudget)
	about20s := func(d time.Duration) bool { return (d - 20*time.Second).Abs() <= rules.TickEvery }
	if silent, returned, over := p.made[0], p.made[1], p.made[2]; silent.Head.Size != 4 || !about20s(returned.Length) || !about20s(over.Length) {
		t.Error(silent.Detail(), returned.Detail(), over.Detail())
	}
}

func TestConcealmentGetsItsTrueDateOnceWhateverTheClocksSay(t *testing.T) {
	for name, redate := range map[string]func(*audit.Finding){
		"a later epoch":    func(f *audit.Finding) { f.Epoch = 9 },
		"an earlier epoch": func(f *audit.Finding) { f.Epoch = 1 },
		"a later time":     func(f *audit.Finding) { f.Time = time.Unix(1.9e9, 0) },
		"an earlier time":  func(f *audit.Finding) { f.Time = time.Unix(1.7e9, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			p, id := newPanel(t)
			p.members[0].skew, p.members[1].skew = time.Hour, -time.Hour
			p.Publish()
			p.pass(11 * time.Second)
			probes := []audit.Probe{{Lane: id, Outcome: audit.ProbeBypass}, {Lane: audit.LaneID{Tap: "tap-0", Number: 2}, Outcome: audit.ProbeBypass}}
			p.SignAs(&probes[0], "checker-0")
			p.SignAs(&probes[1], "checker-1")
			f := audit.Finding{Cause: audit.Bypassed, Subject: "tap-0", Lane: 1, Probes: probes}
			redate(&f)
			p.lie(f)
			p.pass(4 * time.Second)

			// The same probes would also do for the other lane.
			p.Publish()
			p.pass(rules.TickEvery)
			for lane := range uint64(2) {
				p.lie(audit.Finding{Cause: audit.Bypassed, Subject: "tap-0", Lane: lane + 1, Probes: probes})
			}
			p.pass(4 * time.Second)
			p.wantMade(audit.Bypassed)
			if made := p.made[0]; made.Epoch != 2 || made.Time.Sub(p.State().Wall).Abs() > time.Hour+time.Minute {
				t.Errorf("the finding is of epoch %d, at %v", made.Epoch, made.Time)
			}
		})
	}
}
