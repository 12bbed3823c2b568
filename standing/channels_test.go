package standing_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/evidencetest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func scheduledAccord(t *testing.T) *wire.Accord {
	return nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(time.Hour, 200, 10*time.Minute)
		terms.Policy.Schedule = accord.DefaultSchedule(100*time.Millisecond, 50, time.Hour)
		terms.Policy.Schedule.Budget, terms.Policy.Schedule.Limit = 1000, 1e6
	}).Accord
}

func TestTheChannelsClaimAddsUpEveryChoice(t *testing.T) {
	a, e := scheduledAccord(t), cleanEvidence()
	for _, epoch := range e.Epochs {
		epoch.Service.Choices = wire.Choices{Begins: 1000, Waits: 100, OnTime: 10000, Stalls: 10, Errors: 1, SteeringBits: 500, OwnBits: 6}
	}
	e.Epochs[9].Drawn, e.Period.First = false, 5 // which leaves epochs 5 to 9
	got := standing.Assess(a, e).Claims.Channels
	// In each epoch: 1,000 × 0.42257 + 200 + 10,000 × 0.028456 + 60 + 12 = 979.14 for the choices.
	if got.State != standing.Holds || got.Through != 9 || got.ChoiceBits != 4896 || got.SteeringBits != 2500 || got.OwnBits != 30 || got.Seconds != 5*3600 {
		t.Errorf("got %+v", got)
	}
}

// An operator has signalled twice as much as taps counted, by loading a tap. So the claim must not read as a bound (P10).
func TestTheChannelsClaimNamesWhatItDoesNotCount(t *testing.T) {
	got := standing.Assess(scheduledAccord(t), cleanEvidence()).Claims.Channels
	if got.State != standing.Holds || !strings.Contains(got.Because, "does not show that nothing was signalled") || !strings.Contains(got.Because, "the load") || !strings.Contains(got.Because, "TLS handshakes") {
		t.Errorf("got %+v", got)
	}
}

func TestTheChannelsClaimIsUnconfirmedOverItsBudgets(t *testing.T) {
	a := scheduledAccord(t)
	for name, c := range map[string]struct {
		want string
		edit func(*standing.Evidence)
	}{
		"at the budget":   {"answers-only holds", func(e *standing.Evidence) { e.Epochs[2].Service.MostOwnBits = 1000 }},
		"over the budget": {"unconfirmed unconfirmed", func(e *standing.Evidence) { e.Epochs[2].Service.MostOwnBits = 1001 }},
		"before the period": {"answers-only holds", func(e *standing.Evidence) {
			e.Epochs[2].Service.MostOwnBits,
				e.Period.First = 1001, 4
		}},
		"over the limit":        {"unconfirmed unconfirmed", func(e *standing.Evidence) { e.Epochs[2].Service.Choices.Errors = 1e5 }},
		"counters at their end": {"unconfirmed unconfirmed", func(e *standing.Evidence) { e.Epochs[2].Service.Choices.Stalls = 1<<64 - 1 }},
		"no epochs":             {"unconfirmed unconfirmed", func(e *standing.Evidence) { e.Epochs = nil }},
		"an overdue seal": {"unconfirmed unconfirmed",
			func(e *standing.Evidence) { e.Epochs, e.Age = e.Epochs[:5], 5*time.Hour }},
	} {
		e := cleanEvidence()
		c.edit(&e)
		s := standing.Assess(a, e)
		if got := fmt.Sprint(s.Overall, " ", s.Claims.Channels.State); got != c.want || (s.Claims.Channels.Through == 0) != (e.Epochs == nil) {
			t.Errorf("%s: got %s, want %s: %+v", name, got, c.want, s.Claims.Channels)
		}
	}
}

// A tap that restarts must not get a new budget, and the end of its lane is itself a choice.
func TestALinksLanesShareItsBudget(t *testing.T) {
	lane := func(tap string, number, own uint64, closed bool) wire.Entry {
		return wire.Entry{Closed: closed, Head: wire.Head{Lane: wire.LaneID{Tap: tap, Number: number}, Counters: wire.Counters{Choices: wire.Choices{OwnBits: own}}}}
	}
	prev := &wire.Seal{Cut: []wire.Entry{lane("tap-0", 1, 100, false)}}
	next := &wire.Seal{Cut: []wire.Entry{lane("tap-0", 1, 130, true), lane("tap-0", 2, 30, false), lane("tap-1", 1, 50, false)}}
	if got := evidence.ServiceOf(next, prev); got.MostOwnBits != 60 || got.Choices != (wire.Choices{Errors: 1, OwnBits: 110}) {
		t.Errorf("got %+v", got)
	}
}

func TestAnAmendmentMayChangeOnlyASchedulesBudgets(t *testing.T) {
	a := scheduledAccord(t)
	for want, edit := range map[string]func(*wire.Schedule){
		"<nil>":             func(s *wire.Schedule) { s.Budget, s.Limit = 5, 0 },
		"otherwise change":  func(s *wire.Schedule) { s.StallBits++ },
		"not set, remove":   func(s *wire.Schedule) { *s = wire.Schedule{} },
		"a lead of up to":   func(s *wire.Schedule) { s.Lead = s.Tick },
		"needs bytes":       func(s *wire.Schedule) { s.Bytes = 0 },
		"has a probability": func(s *wire.Schedule) { s.WaitBits, s.ErrorBits = 1, 1 },
	} {
		terms := *a.Latest()
		edit(&terms.Policy.Schedule)
		if err := evidence.CheckChange(a, terms); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// A masked release must convict a tap that lied, and a replica must not be able to frame an honest one by unmasking wrongly (P9).
func TestAMaskedReleaseIsJudgedByItsOwnLanesClaim(t *testing.T) {
	p := evidencetest.New(t)
	published := p.Publish()
	head := published.Seal.Cut[0].Head
	claim := func(number uint64, mask wire.Hash, signer string) *wire.LaneClaim {
		c := &wire.LaneClaim{Lane: wire.LaneID{Tap: "tap-0", Number: number}, Mask: mask}
		p.Sign(c, signer)
		return c
	}
	release := wire.Release{Lane: head.Lane, Index: 2, Root: wire.Hash{7}}
	release.MaskIndex(wire.Hash{1})
	p.Sign(&release, "tap-0")
	held := func(size uint64) (reports []wire.HeadReport) {
		for _, name := range p.Accord.Replicas() {
			r := wire.HeadReport{Epoch: 1, Lanes: []wire.HeldLane{{Lane: head.Lane, Size: size, Fenced: true}}}
			p.Sign(&r, name)
			reports = append(reports, r)
		}
		return reports
	}
	other := func(c *wire.LaneClaim) evidence.NonInclusionProof {
		return evidence.NonInclusionProof{Claim: c, Head: &head, Record: p.Records[2], Path: p.LaneTree().AppendPath(nil, 2)}
	}
	for name, c := range map[string]struct {
		proof evidence.NonInclusionProof
		want  string
	}{
		"another record":         {other(claim(1, wire.Hash{1}, "tap-0")), "<nil>"},
		"a lane that ends short": {evidence.NonInclusionProof{Claim: claim(1, wire.Hash{1}, "tap-0"), Fences: held(2)}, "<nil>"},
		"an empty lane":          {evidence.NonInclusionProof{Fences: held(0)}, "<nil>"},
		"a lane that has it":     {evidence.NonInclusionProof{Claim: claim(1, wire.Hash{1}, "tap-0"), Fences: held(3)}, "did not fence the lane short"},
		"no claim":               {other(nil), "needs its lane's claim"},
		"no claim, and fences":   {evidence.NonInclusionProof{Fences: held(3)}, "did not fence the lane short"},
		"another lane's claim":   {evidence.NonInclusionProof{Claim: claim(2, wire.Hash{2}, "tap-0"), Fences: held(3)}, "does not unmask"},
		"a replica's claim":      {evidence.NonInclusionProof{Claim: claim(1, wire.Hash{2}, "replica-0"), Fences: held(3)}, "does not unmask"},
	} {
		c.proof.Release = release
		if err := c.proof.Verify(p.Accord); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

// A gateway can excuse any stall by saying that it is behind.
func TestStallsThatAreBlamedOnLoadDoNotHoldWithoutALimit(t *testing.T) {
	a := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy = scheduledAccord(t).Latest().Policy
		terms.Policy.Schedule.Limit = 0
	}).Accord
	for stalls, want := range map[uint64]standing.ClaimState{3000: standing.Holds, 5000: standing.Unconfirmed} {
		e := cleanEvidence()
		e.Epochs[2].Service.Choices = wire.Choices{OnTime: 100_000, Stalls: stalls}
		if got := standing.Assess(a, e).Claims.Channels; got.State != want {
			t.Errorf("with %d stalls: %+v", stalls, got)
		}
	}
}
