package cli

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// SmolLM2 takes over ten seconds for its nine known answers, on one core.
func TestAnOutsideEngineGetsTimeForItsKnownAnswersBeforeItsModelApplies(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	m := &wire.Amendment{Number: 1, Terms: *a.Latest()}
	m.Terms.Models = accord.WithModel(a.Latest().Models, wire.Model{Name: "real", Profile: wire.Profile{Engine: engine.VLLM, KnownAnswers: make([]wire.KnownAnswer, 9)}})
	m.From = accord.EpochAfter(a, 0, 12*time.Second)
	if err := review(a, m, new(quorum.Status)); err == nil || !strings.Contains(err.Error(), "at the earliest") {
		t.Errorf("with 12 s of notice: %v", err)
	}
	m.From = accord.EpochAfter(a, 0, 30*time.Second)
	if err := review(a, m, new(quorum.Status)); err != nil {
		t.Errorf("with 30 s of notice: %v", err)
	}
}

// A mistyped epoch would hold up every later amendment.
func TestAnAmendmentCannotBePutOffForAges(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	days := uint64(24 * time.Hour / a.Latest().Policy.Epoch.Duration)
	for from, refused := range map[uint64]bool{30 * days: false, 100 * days: true, 1 << 63: true} {
		if err := review(a, &wire.Amendment{Number: 1, From: from, Terms: *a.Latest()}, new(quorum.Status)); (err != nil) != refused {
			t.Errorf("from epoch %d, got %v", from, err)
		}
	}
}

// withEpochsOf returns an accord with epochs of the first length, and of the second from the given epoch.
func withEpochsOf(t *testing.T, first, second time.Duration, from uint64) *wire.Accord {
	c := nodetest.New(t, nil, func(terms *wire.Terms) { terms.Policy.Epoch.Duration = first })
	m := &wire.Amendment{Number: 1, From: from, Terms: *c.Accord.Latest()}
	m.Terms.Policy.Epoch.Duration = second
	m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
	c.Sign(m, "office-0")
	a, err := c.Accord.Amend(m)
	if err != nil {
		t.Fatal(err)
	}
	return a
}

func TestTheNoticeCountsEachEpochAtItsOwnLengthAndLeavesAChoice(t *testing.T) {
	for name, c := range map[string]struct {
		a                 *wire.Accord
		accepted, refused []uint64
		firstBegins       string
	}{
		"longer epochs to come":   {withEpochsOf(t, 2*time.Second, time.Hour, 43200), []uint64{43201, 45000}, []uint64{43200, 46000}, "about 24h59m58s at most"},
		"shorter epochs to come":  {withEpochsOf(t, time.Hour, 10*time.Second, 2000), []uint64{50000, 2001}, []uint64{2000, 500000}, "about 89 days"},
		"an epoch that was wrong": {withEpochsOf(t, time.Hour, time.Hour, 2_400_000_000), []uint64{2_400_000_001}, []uint64{100, 2_400_000_002}, "about 100000000 days"},
	} {
		for _, from := range slices.Concat(c.accepted, c.refused) {
			if err := review(c.a, &wire.Amendment{Number: 2, From: from, Terms: *c.a.Latest()}, new(quorum.Status)); (err == nil) != slices.Contains(c.accepted, from) {
				t.Errorf("with %s, from epoch %d: got %v", name, from, err)
			}
		}
		if got := timeUntil(c.a, 0, c.accepted[0]); got != c.firstBegins {
			t.Errorf("with %s, epoch %d begins in %s", name, c.accepted[0], got)
		}
	}
}

func TestOnlyARehearsalsAmendmentMayGiveAPartyTwoCheckers(t *testing.T) {
	for _, rehearsal := range []bool{false, true} {
		a := nodetest.New(t, nil, func(terms *wire.Terms) {
			for i, n := range terms.Nodes {
				terms.Nodes[i].Party = n.Name
			}
			if !rehearsal {
				terms.Models = []wire.Model{nodetest.Model("real")}
				terms.Models[0].Engine = engine.VLLM
			}
		}).Accord
		m := &wire.Amendment{Number: 1, From: 1000, Terms: *a.Latest()}
		m.Terms.Nodes = slices.Clone(a.Own().Nodes)
		m.Terms.Nodes[slices.IndexFunc(a.Own().Nodes, func(n wire.Node) bool { return n.Name == "checker-1" })].Party = "Checker 0"
		err := review(a, m, new(quorum.Status))
		if (err == nil) != rehearsal || err != nil && !strings.Contains(err.Error(), "runs two checkers") {
			t.Errorf("rehearsal %v: got %v", rehearsal, err)
		}
	}
}

func TestNeitherAnAmendmentNorAStandInGetsAroundTheChecksOfTerms(t *testing.T) {
	addReal := func(terms *wire.Terms) {
		m := nodetest.Model("real")
		m.Engine = engine.VLLM
		terms.Models = accord.WithModel(terms.Models, m)
	}
	each := func(edit func(*wire.Node)) func(*wire.Terms) {
		return func(terms *wire.Terms) {
			terms.Nodes = slices.Clone(terms.Nodes)
			for i := range terms.Nodes {
				edit(&terms.Nodes[i])
			}
		}
	}
	deployed := each(func(n *wire.Node) {
		n.Party = n.Name
		if n.Public != "" {
			n.Public = "https://" + n.Name + ".example:443"
		}
	})
	volume := func(n uint64) func(*wire.Terms) {
		return func(terms *wire.Terms) {
			p := &terms.Policy
			p.VolumeRequests, p.VolumeBytes, p.MaxSamples = n, n<<20, 32*p.Samples
		}
	}
	oneParty := each(func(n *wire.Node) { n.Party = "Acme" })
	plain := each(func(n *wire.Node) { n.Public = strings.Replace(n.Public, "https", "http", 1) })
	for want, c := range map[string]struct{ first, then func(*wire.Terms) }{
		"runs two checkers":     {addReal, oneParty},
		"no longer a rehearsal": {oneParty, addReal},
		"use https://":          {addReal, plain},
		"keep volume_requests":  {addReal, volume(0)},
	} {
		a := nodetest.New(t, nil, deployed, volume(1000), c.first).Accord
		m := &wire.Amendment{Number: 1, From: 1000, Terms: *a.Latest()}
		c.then(&m.Terms)
		if err := review(a, m, new(quorum.Status)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
