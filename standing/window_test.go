package standing_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestTwelveShortEpochsShareTheBudgetsOfAnHour(t *testing.T) {
	a := nodetest.New(t, nodetest.Counts{wire.Tap: 2}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(5*time.Minute, 250, time.Minute)
		terms.Policy.GapBudget.Duration, terms.Policy.BudgetWindow.Duration = time.Minute, time.Hour
	}).Accord
	interrupted := func(how evidence.Interruption) func(*inspection) {
		return func(in *inspection) {
			in.run(300)
			in.Epochs[len(in.Epochs)-1].Interruptions = evidence.Interruptions{how}
		}
	}
	for name, spendAThird := range map[string]func(*inspection){
		"gaps":       func(in *inspection) { in.run(20, "tap-1"); in.run(300) },
		"restarts":   interrupted(evidence.Interruption{Tap: "tap-1", Restarts: 1}),
		"no gateway": interrupted(evidence.Interruption{Tap: "tap-1", Unserved: 20 * time.Second}),
		"refusals":   interrupted(evidence.Interruption{Tap: "tap-1", Refused: 100_000}),
		"input":      interrupted(evidence.Interruption{Tap: "tap-1", RefusedBytes: 100 << 20}),
		"aborts":     interrupted(evidence.Interruption{Tap: "tap-1", Aborted: 10_000}),
		"output":     interrupted(evidence.Interruption{Tap: "tap-1", AbortedBytes: 100 << 20}),
	} {
		for every, want := range map[int]standing.ClaimState{3: standing.Unconfirmed, 4: standing.Holds} {
			in := newInspectionOf(a)
			for range 10 {
				spendAThird(in)
				for range every - 1 {
					in.run(300)
				}
			}
			if c := in.coverage(); c.State != want {
				t.Errorf("with %s in one epoch of %d, coverage is %v: %s", name, every, c.State, c.Because)
			}
		}
	}
}

func TestAFullTapMayBeLostOnceAnHour(t *testing.T) {
	const fullTap = 4<<30 + (32768+512)*(32<<10+255)
	for _, epoch := range []time.Duration{30 * time.Second, 5 * time.Minute, time.Hour} {
		a := deployed(t, epoch)
		policy := a.InForce(1).Policy
		hour, budget := int(time.Hour/epoch), policy.UnansweredBudget
		usual := budget / uint64(max(1, policy.BudgetWindow.Duration/epoch)) // for each epoch
		for name, c := range map[string]struct {
			always uint64
			lost   map[int]uint64 // more, by epoch
			holds  bool
		}{
			"one crash":                {0, map[int]uint64{1: fullTap}, true},
			"with no budget left":      {usual, map[int]uint64{hour: fullTap}, true},
			"two, an hour apart":       {0, map[int]uint64{1: fullTap, 1 + hour: fullTap}, true},
			"two within an hour":       {0, map[int]uint64{1: fullTap, hour: fullTap}, hour == 1},
			"twice, a byte too much":   {0, map[int]uint64{1: budget + 1, 2: budget + 1}, hour == 1},
			"a small loss, then a tap": {0, map[int]uint64{1: 1, 2: fullTap}, true},
		} {
			for _, output := range []bool{false, true} {
				in := newInspectionOf(a)
				for i := range hour + 3 {
					in.run(int(epoch.Seconds()))
					lost := evidence.Interruption{Tap: "tap-1", RefusedBytes: c.always + c.lost[i]}
					if output {
						lost.RefusedBytes, lost.AbortedBytes = 0, lost.RefusedBytes
					}
					in.Epochs[len(in.Epochs)-1].Interruptions = evidence.Interruptions{lost}
				}
				if got := in.coverage(); (got.State == standing.Holds) != c.holds {
					t.Errorf("%s, in epochs of %v: coverage is %v: %s", name, epoch, got.State, got.Because)
				}
			}
		}
	}
}

// Otherwise each of twelve periods of one epoch would have the budgets of a whole hour.
func TestAPeriodDoesNotRenewTheBudgets(t *testing.T) {
	lose := func(how evidence.Interruption) func(*inspection) {
		return func(in *inspection) {
			in.run(300)
			in.Epochs[len(in.Epochs)-1].Interruptions = evidence.Interruptions{how}
		}
	}
	a := deployed(t, 5*time.Minute)
	for name, spendMost := range map[string]func(*inspection){
		"a crash":  lose(evidence.Interruption{Tap: "tap-1", RefusedBytes: 5 << 30}),
		"input":    lose(evidence.Interruption{Tap: "tap-1", Refused: 3_000_000}),
		"restarts": lose(evidence.Interruption{Tap: "tap-1", Restarts: 2}),
		"a gap":    func(in *inspection) { in.run(40, "tap-1"); in.run(300) },
	} {
		for between, want := range map[int]standing.ClaimState{9: standing.Unconfirmed, 12: standing.Holds} {
			in := newInspectionOf(a)
			for i := range 21 + between {
				if i == 20 {
					spendMost(in)
				} else {
					in.run(300)
				}
			}
			from := in.Now
			spendMost(in)
			if c := in.standing(from, time.Time{}).Claims.Coverage; c.State != want {
				t.Errorf("%s, %d epochs after another: coverage is %v: %s", name, between, c.State, c.Because)
			}
			if unread := uint64(len(in.Epochs) - 8); in.without(unread, unread, from).UnreadThrough == 0 {
				t.Errorf("%s: a reader need not have the hour before the period", name)
			}
			from = in.Now
			in.run(300)
			if c := in.standing(from, time.Time{}).Claims.Coverage; c.State != standing.Holds {
				t.Errorf("%s counts against a later period that spent nothing: %s", name, c.Because)
			}
		}
	}
}

func TestACrashIsExcusedOnlyIfTheHourBeforeItWasChecked(t *testing.T) {
	in := newInspectionOf(deployed(t, 30*time.Second))
	for range 130 {
		in.run(30)
	}
	in.Epochs[129].Interruptions = evidence.Interruptions{{Tap: "tap-1", RefusedBytes: 5 << 30}}
	for length, want := range map[time.Duration]standing.ClaimState{
		time.Minute: standing.Unconfirmed, 61 * time.Minute: standing.Holds,
	} {
		if c := in.latest(length).Claims.Coverage; c.State != want || !strings.Contains(c.Because, "crash") {
			t.Errorf("in the last %v, coverage is %v: %s", length, c.State, c.Because)
		}
	}
}

func deployed(t *testing.T, epoch time.Duration) *wire.Accord {
	plan, err := site.PlanFlags{Epoch: epoch, ReceiptWindow: epoch}.ForDeployment().Plan(nil, nil, wire.Compute{})
	if err != nil {
		t.Fatal(err)
	}
	return nodetest.New(t, nodetest.Counts{wire.Tap: 2}, func(t *wire.Terms) { t.Policy = plan.Policy }).Accord
}
