package standing_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

func hourlyAccord(t *testing.T) *wire.Accord {
	return nodetest.New(t, nil, func(terms *wire.Terms) { terms.Policy = accord.DefaultPolicy(time.Hour, 200, 10*time.Minute) }).Accord
}

// cleanEvidence has ten hourly epochs of 10,000 requests, in which every challenge matched. The last ended a minute ago.
func cleanEvidence() standing.Evidence {
	e := standing.Evidence{Age: time.Minute}
	e.Coverage.State = standing.Holds
	half := evidence.Verdicts{Challenges: 100, Match: 100}
	for i := range 10 {
		e.Epochs = append(e.Epochs, &evidence.Summary{
			Epoch: uint64(i + 1), Time: time.Unix(1e9, 0).Add(-time.Duration(9-i)*time.Hour - time.Minute), Length: time.Hour,
			Totals: wire.Totals{Exchanges: 1e4, Bytes: 1e7}, Service: evidence.Service{Delivered: 1e7}, Drawn: true, ByRequest: half, ByByte: half,
		})
	}
	return e
}

func unjudge(e *evidence.Summary) { e.ByRequest.Match, e.ByByte.Match = 0, 0 }

func TestTheStandingIsThatOfTheWorstClaim(t *testing.T) {
	a := hourlyAccord(t)
	mismatch := func(e *standing.Evidence) {
		e.Epochs[2].ByByte = evidence.Verdicts{Challenges: 100, Match: 99, Mismatch: 1}
	}
	probes := func(n uint64) func(*standing.Evidence) {
		return func(e *standing.Evidence) {
			e.Probes = func(first, last uint64) uint64 { return n * (last - first + 1) }
		}
	}
	for name, c := range map[string]struct {
		want string // the overall standing, and the state of the answers
		edit func(*standing.Evidence)
	}{
		"all is well":            {"answers-only holds", func(*standing.Evidence) {}},
		"an epoch being checked": {"answers-only holds", func(e *standing.Evidence) { unjudge(e.Epochs[9]) }},
		"an epoch with twenty times the samples, and the deadline": {"answers-only holds", func(e *standing.Evidence) {
			e.Epochs[6].ByRequest, e.Epochs[6].ByByte = evidence.Verdicts{Challenges: 2000}, evidence.Verdicts{Challenges: 2000}
			e.Age += 30 * time.Minute
		}},
		"some probes": {"answers-only holds", probes(1000)},
		"an earlier mismatch": {"answers-only " +
			"holds", func(e *standing.Evidence) { mismatch(e); e.Period.First = e.Epochs[2].Epoch + 1 }},

		"a mismatch":             {"not-compliant violated", mismatch},
		"a missed reveal":        {"not-compliant violated", func(e *standing.Evidence) { e.Epochs[0].ByRequest = evidence.Verdicts{Challenges: 1, Missed: 1} }},
		"the first verdict in":   {"not-compliant violated", func(e *standing.Evidence) { e.Epochs[9].ByByte = evidence.Verdicts{Challenges: 100, Mismatch: 1} }},
		"a mismatch, then blind": {"not-compliant violated", func(e *standing.Evidence) { mismatch(e); e.Doubt = "Blind." }},
		"a concealment":          {"not-compliant holds", func(e *standing.Evidence) { e.Coverage.State = standing.Violated }},

		"a silent link":     {"unconfirmed holds", func(e *standing.Evidence) { e.Coverage.State = standing.Unconfirmed }},
		"no coverage claim": {"unconfirmed holds", func(e *standing.Evidence) { e.Coverage.State = "" }},
		"blind":             {"unconfirmed unconfirmed", func(e *standing.Evidence) { e.Doubt = "Blind." }},
		"no epochs":         {"unconfirmed unconfirmed", func(e *standing.Evidence) { e.Epochs = nil }},
		"only probes":       {"unconfirmed unconfirmed", probes(1e4)},
		"overdue verdicts":  {"unconfirmed unconfirmed", func(e *standing.Evidence) { unjudge(e.Epochs[3]) }},
		"an overdue draw":   {"unconfirmed unconfirmed", func(e *standing.Evidence) { *e.Epochs[3] = evidence.Summary{Epoch: 4, Time: e.Epochs[3].Time} }},
		"an overdue seal": {"unconfirmed unconfirmed",
			func(e *standing.Evidence) { e.Epochs, e.Age = e.Epochs[:5], 5*time.Hour }},
		"overdue verdicts, with a seal dated next year": {"unconfirmed unconfirmed", func(e *standing.Evidence) {
			unjudge(e.Epochs[3])
			e.Epochs[3].Time = e.Epochs[3].Time.AddDate(1, 0, 0)
		}},
	} {
		e := cleanEvidence()
		c.edit(&e)
		s := standing.Assess(a, e)
		if got := fmt.Sprint(s.Overall, " ", s.Claims.Answers.State); got != c.want {
			t.Errorf("%s: got %s, want %s: %s", name, got, c.want, s.Because)
		}
		if !slices.Equal(s.NotChecked, []string{"compute", "channels"}) || !strings.Contains(s.Because, "training would not be seen") || !strings.Contains(s.Because, "could be signalled") {
			t.Errorf("%s: the standing does not name what it leaves out: %s", name, s.Because)
		}
		if s.Claims.Compute.Unexplained != 1 || s.Claims.Channels.Through != 0 {
			t.Errorf("%s: a claim that was not checked has a reassuring figure: %+v", name, s.Claims)
		}
	}
}

func TestPendingChallengesCountAsBadOnceTheyAreDue(t *testing.T) {
	a, e := hourlyAccord(t), cleanEvidence()
	unjudge(e.Epochs[8]) // though the epoch after it is closed
	got := standing.Assess(a, e).Claims.Answers
	if got.Through != 8 || got.Requests != 8e4 || got.AwaitingRequests != 2e4 || got.AwaitingBytes != 2e7 || got.BadRequests != 368 {
		t.Errorf("before the epoch is due: %+v", got)
	}
	e.Age += 3 * time.Hour
	got = standing.Assess(a, e).Claims.Answers
	if got.Through != 10 || got.AwaitingRequests != 0 || got.BadRequests < 1e4 || got.BadBytes < 1e7 {
		t.Errorf("once it is overdue: %+v", got)
	}
}

func TestTheShareIsTheWorseOfTheTwo(t *testing.T) {
	a := hourlyAccord(t)
	for _, by := range []wire.Basis{wire.ByRequest, wire.ByByte} {
		e := cleanEvidence()
		half := map[wire.Basis]*evidence.Verdicts{wire.ByRequest: &e.Epochs[0].ByRequest, wire.ByByte: &e.Epochs[0].ByByte}[by]
		half.Match, half.Mismatch = 50, 50
		if got := standing.Assess(a, e).Claims.Answers; got.BadShare < 0.05 {
			t.Errorf("with 5%% of the samples by %s bad, the share is %v", by, got.BadShare)
		}
	}
}

func TestABundleIsCountedFromItsVotes(t *testing.T) {
	p := evidencetest.New(t)
	b := p.CloseEpoch()
	b.Challenges[0].Votes = b.Challenges[0].Votes[:1]
	b.Challenges[3].Votes = append(b.Challenges[3].Votes, evidence.Vote{Reason: evidence.Replayed, Signed: wire.Signed{Signer: "checker-2"}})
	s := b.Count(p.Accord)
	if s.ByRequest != (evidence.Verdicts{Challenges: 2, Match: 1}) || s.ByByte != (evidence.Verdicts{Challenges: 2, Match: 1, Mismatch: 1}) || s.Reveals != 4 {
		t.Errorf("got %+v", s)
	}
	if want := "[{checker-0 4 0} {checker-1 3 0} {checker-2 1 1}]"; fmt.Sprint(s.Participation) != want {
		t.Errorf("the participation is %v", s.Participation)
	}
}

// The epochs differ 10,000-fold in size and fourfold in samples. Whatever share of each the operator cheats on,
// the truth may exceed the bound in at most 5% of the trials. The test prints how often it does.
func TestTheBoundCoversTheTruthOverUnequalEpochs(t *testing.T) {
	const trials, epochs, samples, busiest = 3000, 12, 50, 0
	random := rand.New(rand.NewPCG(3, 4))
	sizes := make([]standing.Sampled, epochs)
	sizes[busiest] = standing.Sampled{Population: 1e6, Samples: samples}
	for i := 1; i < epochs; i++ {
		sizes[i] = standing.Sampled{Population: 100 << random.IntN(14), Samples: samples * (1 + random.Uint64N(4))}
	}
	only := func(chosen bool, share float64) float64 { return map[bool]float64{true: share}[chosen] }
	worst := 0.0
	for name, share := range map[string]func(epoch int, caught bool) float64{
		"a little everywhere":     func(int, bool) float64 { return 0.002 },
		"a lot everywhere":        func(int, bool) float64 { return 0.3 },
		"just over the bound":     func(i int, _ bool) float64 { return only(i == busiest, 0.0601) },
		"half the busiest epoch":  func(i int, _ bool) float64 { return only(i == busiest, 0.5) },
		"the large epochs":        func(i int, _ bool) float64 { return only(sizes[i].Population > 1e5, 0.02) },
		"all of a small epoch":    func(i int, _ bool) float64 { return only(sizes[i].Population < 1e4, 1) },
		"a random share":          func(int, bool) float64 { return random.Float64() / 100 },
		"until it is caught once": func(i int, caught bool) float64 { return only(!caught && sizes[i].Population > 1e5, 0.06) },
	} {
		random = rand.New(rand.NewPCG(5, 6)) // so that the order of the map changes nothing
		var beaten uint64
		for range trials {
			drawn, bad, caught := slices.Clone(sizes), 0.0, false
			for i := range drawn {
				p := share(i, caught)
				bad += p * float64(drawn[i].Population)
				for range drawn[i].Samples {
					if p > 0 && random.Float64() < p {
						drawn[i].Failures++
						caught = true
					}
				}
			}
			if float64(standing.Assure(standing.StandingConfidence, drawn...).Amount) < bad {
				beaten++
			}
		}
		t.Logf("%-24s beat the bound in %.1f%% of trials", name, 100*float64(beaten)/trials)
		if low := 1 - standing.UpperBound(trials-beaten, trials, 0.995); low > 1-standing.StandingConfidence {
			t.Errorf("cheating on %s beat the bound %d times in %d", name, beaten, trials)
		}
		worst = max(worst, float64(beaten)/trials)
	}
	if worst < 0.03 {
		t.Errorf("no cheat beat the bound in more than %v of trials, so none comes close enough to test it", worst)
	}
}
