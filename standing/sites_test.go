package standing_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func siteOf(a *wire.Accord, number int, e standing.Evidence) standing.Site {
	e.Coverage.State = standing.Holds
	name := fmt.Sprint("site-", number)
	return standing.Site{Name: name, Standing: standing.Assess(a, e), Accord: a, Epochs: e.Epochs, Age: e.Age}
}

func TestTheWorstSiteSetsTheStanding(t *testing.T) {
	a, failed, stale := hourlyAccord(t), cleanEvidence(), cleanEvidence()
	failed.Epochs[0].ByByte = evidence.Verdicts{Challenges: 100, Match: 99, Mismatch: 1}
	stale.Doubt = "It cannot be read."
	clean, silent, violator := siteOf(a, 0, cleanEvidence()), siteOf(a, 1, stale), siteOf(a, 2, failed)
	silent.Silent = true
	unread := standing.UnreadSite("x", "No key.")
	early, late := clean, siteOf(a, 3, cleanEvidence())
	early.Claims.Coverage.Through, late.Claims.Coverage.Through = time.Now(), time.Now().Add(time.Hour)
	for name, c := range map[string]struct {
		sites   []standing.Site
		want    standing.Compliance
		because string
	}{
		"none":            {nil, standing.ComplianceUnconfirmed, "No site"},
		"all clean":       {[]standing.Site{clean, clean}, standing.ComplianceAnswersOnly, "in order"},
		"one silent":      {[]standing.Site{clean, silent}, standing.ComplianceUnconfirmed, "site-1"},
		"one never read":  {[]standing.Site{clean, unread}, standing.ComplianceUnconfirmed, " x "},
		"one violation":   {[]standing.Site{clean, silent, violator}, standing.NotCompliant, "site-2: 1 random sample"},
		"clocks disagree": {[]standing.Site{early, late}, standing.ComplianceUnconfirmed, "clocks at site-3"},
	} {
		if all := standing.AssessSites(c.sites); all.Overall != c.want || !strings.Contains(all.Because, c.because) {
			t.Errorf("%s: %s, because %s", name, all.Overall, all.Because)
		}
	}
	alone := standing.AssessSites([]standing.Site{clean}).Claims.Answers
	alone.Because = clean.Claims.Answers.Because
	if alone != clean.Claims.Answers {
		t.Errorf("one site has other figures in a roster: %+v", alone)
	}
}

// The operator sees each draw, and delays the sites at which a sample fell on a bad answer.
func TestDelayingTheSitesThatWereCaughtDoesNotMakeTheBoundFalse(t *testing.T) {
	const trials, share, samples, requests = 300, 0.1, 8, 10_000
	a, random := hourlyAccord(t), rand.New(rand.NewPCG(1, 2))
	var falseWithOneCut, falseSiteBySite int
	for range trials {
		var sites []standing.Site
		var due []*evidence.Summary
		for i := range 16 {
			verdicts := evidence.Verdicts{Challenges: samples}
			if random.Float64() > standing.Odds(share, samples) {
				verdicts.Match = samples
			}
			e := standing.Evidence{Age: time.Minute, Epochs: []*evidence.Summary{{
				Epoch: 1, Time: time.Unix(1e9+int64(i), 0), Length: time.Hour, Drawn: true,
				Totals: wire.Totals{Exchanges: requests}, ByRequest: verdicts,
			}}}
			sites, due = append(sites, siteOf(a, i, e)), append(due, standing.Due(a, e.Epochs, e.Age)...)
		}
		if c := standing.AssessSites(sites).Claims.Answers; float64(c.BadRequests) < share*float64(c.Requests) {
			falseWithOneCut++
		}
		if len(due) > 0 && standing.Bound(standing.StandingConfidence, due...).Requests.Share < share {
			falseSiteBySite++
		}
	}
	t.Logf("false in %d of %d trials with one cut, and in %d with a cut at each site",
		falseWithOneCut, trials, falseSiteBySite)
	if falseWithOneCut > trials/20 || falseSiteBySite < trials/2 {
		t.Fail()
	}
}

// Each trial is the real draw of five minutes, at 40,000 requests a second over sixteen uneven sites.
func TestACheatGainsNothingByChoosingOrPaddingASite(t *testing.T) {
	const trials, total, bad, perSample = 2000, 12_000_000, 48_000, 96_000
	a := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(5*time.Minute, 200, time.Minute)
		terms.Policy.VolumeSamples, terms.Policy.VolumeRequests, terms.Policy.VolumeBytes = 2, perSample, 1e12
	}).Accord
	odds := standing.Odds(float64(bad)/total, total/perSample)
	for name, requests := range map[string]uint64{"largest": 3_549_000, "smallest": 222_000, "padded": 14_000_000} {
		seal := wire.Seal{Epoch: 1, Length: 5 * time.Minute, Cut: []wire.Entry{entry("tap-0", totals(requests, 1))}}
		caught := 0.0
		for trial := range trials {
			for _, s := range seal.Pick(fmt.Append(nil, name, trial), seal.Bases(a, nil)) {
				if s.By == wire.ByRequest && s.Position < bad {
					caught++
					break
				}
			}
		}
		t.Logf("at the %s site, caught in %.1f%% of epochs, and by one draw in %.1f%%", name, 100*caught/trials, 100*odds)
		if caught/trials < odds-3*math.Sqrt(odds*(1-odds)/trials) {
			t.Fail()
		}
	}
}

func TestUnexplainedHoursAreAddedUpOverTheSites(t *testing.T) {
	a := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(time.Hour, 200, 10*time.Minute)
		terms.Policy.Compute = accord.RealCompute(100, 1e12, 0.06)
	}).Accord
	var sites []standing.Site
	for i := range 16 {
		e := cleanEvidence()
		for _, epoch := range e.Epochs { // Each site leaves 4 of its 100 accelerators unexplained.
			epoch.Totals.Credit = uint64(96 * time.Hour / time.Microsecond)
			epoch.Service.IdleCredit, epoch.ByCredit = epoch.Totals.Credit, evidence.Verdicts{Challenges: 200, Match: 200}
		}
		sites = append(sites, siteOf(a, i, e))
	}
	c := standing.AssessSites(sites).Claims.Compute
	const missing = 16 * 9 * 4 // The account begins at the first seal.
	if c.State != standing.Holds || c.UnexplainedHours < missing || c.UnexplainedHours > 1.05*missing ||
		!strings.Contains(c.Because, "the whole time of 64.") {
		t.Errorf("%+v", c)
	}
	if c := standing.AssessSites(append(sites, siteOf(hourlyAccord(t), 16, cleanEvidence()))).Claims.Compute; c.State !=
		standing.NotChecked || c.Unexplained != 1 {
		t.Errorf("with a site that declares no capacity: %+v", c)
	}
}
