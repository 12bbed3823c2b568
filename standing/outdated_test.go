package standing_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// accordAt is computeAccord at a level, with real accelerators and two links.
func accordAt(t *testing.T, level build.Level, edit func(*wire.Terms)) *wire.Accord {
	return nodetest.New(t, nodetest.Counts{wire.Tap: 2}, func(terms *wire.Terms) {
		terms.Level, terms.Policy = level, computeAccord(t).Latest().Policy
		terms.Policy.Compute.Imitated = false
		edit(terms)
	}).Accord
}

// deploy gives terms a real model, and a link that customers can reach.
func deploy(terms *wire.Terms, engine string) {
	terms.Models[0].Engine = engine
	for i := range terms.Nodes {
		if n := &terms.Nodes[i]; n.Name == "tap-0" {
			n.Public = "https://link.example:443"
		}
	}
}

func TestTermsThatCannotSupportAClaimLeaveItUnconfirmedFromLevel2(t *testing.T) {
	for name, c := range map[string]struct {
		engine           string
		volume           bool
		tokenWork        uint64
		answers, compute string // what each claim asks for, or "" if it holds
	}{
		"today's terms":             {"vllm/5", true, 1, "", ""},
		"no volume":                 {"vllm/5", false, 1, "volume_requests", ""},
		"no volume, in the lab":     {"stand-in", false, 1, "", ""},
		"an old profile":            {"llama.cpp/2", true, 0, "declare the model again", ""},
		"an old profile that earns": {"vllm/2", true, 1, "declare the model again", "declare the model again"},
	} {
		for _, level := range []build.Level{1, 2} {
			a := accordAt(t, level, func(terms *wire.Terms) {
				terms.Models = terms.Models[:1]
				deploy(terms, c.engine)
				m := &terms.Models[0]
				m.TokenWork, m.KnownAnswers[0].Salted, m.KnownAnswers[0].Temperature = c.tokenWork, c.tokenWork > 0, 1
				if c.volume {
					terms.Policy.VolumeRequests, terms.Policy.VolumeBytes, terms.Policy.MaxSamples = 1e6, 1e9, 6000
				}
			})
			claims := standing.Assess(a, busyEvidence()).Claims
			for got, asks := range map[*standing.Claim]string{&claims.Answers.Claim: c.answers, &claims.Compute.Claim: c.compute} {
				holds := level == 1 || asks == ""
				if holds && got.State != standing.Holds || !holds && (got.State != standing.Unconfirmed || !strings.Contains(got.Because, asks)) {
					t.Errorf("%s, at level %d: %+v", name, level, *got)
				}
			}
			e := busyEvidence()
			e.Epochs[2].ByRequest = evidence.Verdicts{Challenges: 1, Mismatch: 1}
			if got := standing.Assess(a, e).Grade; got != standing.GradeViolation {
				t.Errorf("%s, at level %d, a mismatch is %s", name, level, got)
			}
		}
	}
}

func TestWithNoShareForEnginesClientsLeaveASiteOnlyUnconfirmedFromLevel2(t *testing.T) {
	for _, serving := range []int64{0, 10} {
		a := accordAt(t, 2, func(terms *wire.Terms) {
			terms.Policy.Compute.EnginePercent, terms.Policy.Compute.ServingPercent = 0, serving
		})
		e := busyEvidence()
		behindOpenRequests(e.Epochs[4], 70)
		s, found := standing.Assess(a, e), standing.ComputeFindings(a, e.Epochs)
		if s.Grade != standing.GradeUnconfirmed || len(found) > 0 || !strings.Contains(s.Because, "compute.engine_percent") {
			t.Errorf("with serving_percent %d: %s, with %d findings: %s", serving, s.Grade, len(found), s.Because)
		}
		e.Epochs[4].Service.Unearned = 0
		if s := standing.Assess(a, e); s.Grade != standing.GradeOverBudget || len(standing.ComputeFindings(a, e.Epochs)) != 1 {
			t.Errorf("with serving_percent %d and no request, training is %s", serving, s.Grade)
		}
	}
}

func TestRequestsOfUnknownWidthRaiseTheAllowanceUpToTheEnginesShare(t *testing.T) {
	for name, c := range map[string]struct {
		level    build.Level
		requests uint64
		want     float64
	}{
		"one":               {2, 1, 0.1 + 1.0/accelerators},
		"a flood":           {2, 100 * accelerators, 0.45},
		"a flood, earlier":  {1, 100 * accelerators, 0.1 + 0.35/accelerators},
		"none, at any time": {2, 0, 0.1},
	} {
		a := accordAt(t, c.level, func(terms *wire.Terms) {
			p := &terms.Policy.Compute
			p.Budget, p.QuietPercent, p.EnginePercent, p.RequestWidth = 0.5, 10, 35, 0
		})
		e := busyEvidence()
		e.Epochs[9].Service.Unearned = c.requests * fullCredit
		accounts := standing.ComputeAccounts(a, e.Epochs)
		if got := accounts[len(accounts)-1].Budget; math.Abs(got-c.want) > 1e-9 {
			t.Errorf("%s: the allowance is %v, want %v", name, got, c.want)
		}
	}
}

func TestOnlyTimeInWhichNoLinkCanHaveServedIsExcused(t *testing.T) {
	const half = 30 * time.Minute
	for name, c := range map[string]struct {
		level            build.Level
		first, other     time.Duration // unserved
		otherOff, worked time.Duration
		finding          bool
	}{
		"all the time":            {2, time.Hour, time.Hour, 0, 0, false},
		"at level 1":              {1, time.Hour, time.Hour, 0, 0, true},
		"beside a tap that's off": {2, half, 0, time.Hour, half, false},
		"one link serves":         {2, time.Hour, 0, 0, half, true},
		"the links take turns":    {2, half, half, 0, half, true},
		"beside much more":        {2, half, time.Hour, 0, 0, true},
	} {
		a, e := accordAt(t, c.level, func(*wire.Terms) {}), busyEvidence()
		epoch := e.Epochs[4]
		earn(epoch, accelerators*c.worked)
		epoch.Service.Unserved = c.first + c.other
		epoch.Interruptions = evidence.Interruptions{{Tap: "tap-0", Unserved: c.first}, {Tap: "tap-1", Unserved: c.other}}
		off := evidence.LinkGaps{Tap: "tap-1", Silent: evidence.Stretches{}.With(0, c.otherOff)}
		epoch.Timesheet = &evidence.Timesheet{Gaps: evidence.Gaps{Length: time.Hour, Links: []evidence.LinkGaps{off}}, Certified: true}
		claim, found := standing.Assess(a, e).Claims.Compute, standing.ComputeFindings(a, e.Epochs)
		if claim.State != standing.Unconfirmed || len(found) > 0 != c.finding {
			t.Errorf("%s: %s, with %d findings: %s", name, claim.State, len(found), claim.Because)
		}
	}
}

func TestTimeInWhichNoLinkServedIsNotPutDownToTheInspectionOrTheStart(t *testing.T) {
	for _, i := range []int{0, 4} {
		a, e := accordAt(t, 2, func(*wire.Terms) {}), busyEvidence()
		epoch := e.Epochs[i]
		earn(epoch, 0)
		epoch.Service.Unserved = time.Hour
		epoch.Interruptions = evidence.Interruptions{{Tap: "tap-0", Unserved: time.Hour / 2}, {Tap: "tap-1", Unserved: time.Hour}}
		epoch.Timesheet = &evidence.Timesheet{Gaps: evidence.Gaps{Length: time.Hour}, Certified: true}
		got := standing.ComputeAccounts(a, e.Epochs[i:i+1])
		if len(got) != 1 || !strings.Contains(got[0].Detail(), "no link had a gateway for 50%") ||
			strings.Contains(got[0].Detail(), "50% of that time is allowed") {
			t.Fatalf("epoch %d has the accounts %+v", epoch.Epoch, got)
		}
	}
	a, e := accordAt(t, 2, func(*wire.Terms) {}), busyEvidence()
	epoch := e.Epochs[4]
	earn(epoch, 0)
	epoch.Service.Unserved = 2 * time.Hour
	epoch.Interruptions = evidence.Interruptions{{Tap: "tap-0", Unserved: time.Hour}, {Tap: "tap-1", Unserved: time.Hour}}
	if why := standing.Assess(a, e).Claims.Compute.Because; !strings.Contains(why, "while no link can serve") {
		t.Error(why)
	}
}
