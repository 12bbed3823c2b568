package rules_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func hourly(terms *wire.Terms) { terms.Policy.Epoch.Duration = time.Hour }

// tryLane claims a tap's next lane, and gives it an exchange.
func tryLane(w *rulestest.World, tap string) error {
	id := wire.LaneID{Tap: tap, Number: w.State().LatestLane(tap) + 1}
	err := w.Offer(&wire.LaneClaim{Lane: id}, tap, nil)
	if err == nil {
		w.Lanes[id] = new(rulestest.Lane)
		w.Lanes[id].Add(1)
	}
	return err
}

// sealIfDue does what a replica's sealing task does.
func sealIfDue(w *rulestest.World) {
	state := w.State()
	if age := state.Now() - state.SealedAt(); age >= state.DueAfter() {
		must(w.T, w.Decide(w.ProposeSeal(age, 0)))
	}
}

func TestLinksThatFlapNeverWaitForALane(t *testing.T) {
	w := rulestest.New(t, 64, hourly)
	for flap := range 30 {
		for _, tap := range w.Accord.Own().Names(wire.Tap) {
			if err := tryLane(w, tap); err != nil {
				t.Fatalf("after %d flaps: %v", flap, err)
			}
		}
		w.Skip(time.Second)
		w.Listen()
		sealIfDue(w)
	}
	if n := w.State().LastSealed(); n != 7 {
		t.Errorf("ending %d lanes took %d seals", 29*64, n)
	}
}

func TestAFewLinksThatFlapAmongManyNeverWaitForALane(t *testing.T) {
	for _, n := range []int{150, wire.MaxTaps} {
		w := rulestest.New(t, n, hourly)
		taps := w.Accord.Own().Names(wire.Tap)
		for _, tap := range taps {
			must(t, tryLane(w, tap))
		}
		for w.State().LastSealed() == 0 {
			w.Skip(time.Second)
			for _, tap := range taps[:16] {
				if err := tryLane(w, tap); err != nil && w.State().LastSealed() == 0 && len(w.State().OpenLanes()) < n+wire.CrowdedLanes {
					t.Fatalf("of %d taps: %v", n, err)
				}
			}
			w.Listen()
			sealIfDue(w)
		}
	}
}

func TestAnAccordWithMoreTapsThanASealHoldsIsRefused(t *testing.T) {
	terms := *nodetest.New(t, nodetest.Counts{wire.Tap: wire.MaxTaps}).Accord.Latest()
	more, _ := nodetest.New(t, nil).Accord.Own().Node("tap-0")
	more.Name, more.Addr, more.Public = "one-more", "h:1", "http://h:2"
	terms.Nodes = append(terms.Nodes, more)
	if _, err := wire.NewAccord(terms); err == nil || !strings.Contains(err.Error(), "at most 256 taps") {
		t.Errorf("got %v", err)
	}
}

// The names are the longest, and the tap that takes the common lanes goes first, so this is the largest seal.
func TestAHostileTapTakesLanesSlowlyAndLeavesTheOthersTheirShares(t *testing.T) {
	w := rulestest.Of(t, nodetest.New(t, nodetest.Counts{wire.Tap: 64, wire.Replica: 6}, hourly, func(terms *wire.Terms) {
		for i, n := range terms.Nodes {
			if n.Role == wire.Tap {
				terms.Nodes[i].Name += strings.Repeat("x", 63-len(n.Name))
			}
		}
	}))
	taps := w.Accord.Own().Names(wire.Tap)
	for second := range uint64(1000) {
		for tryLane(w, taps[0]) == nil {
		}
		if opened := w.State().LatestLane(taps[0]); opened > 6+second {
			t.Fatalf("a tap opened %d lanes in %d s", opened, second)
		}
		w.Skip(time.Second)
	}
	for _, tap := range taps[1:] {
		for tryLane(w, tap) == nil {
		}
		if opened := w.State().LatestLane(tap); opened != 6 {
			t.Fatalf("another tap got %d lanes", opened)
		}
	}
	w.Listen()
	proposal, seal := w.ProposeSeal(time.Hour, 0), new(wire.Seal)
	must(t, wire.Unmarshal(proposal.Value, seal))
	size := len(proposal.Value) + (6-len(seal.Reports))*len(wire.Marshal(&seal.Reports[0])) // as if every replica had reported
	t.Logf("a seal of %d lanes takes %d bytes", len(w.State().OpenLanes()), size)
	if size > evidence.MaxPageBytes {
		t.Fatal("no epoch can ever be sealed again")
	}
}

// crowded returns a world in which so many lanes have ended.
func crowded(t *testing.T, ended int, edits ...func(*wire.Terms)) *rulestest.World {
	w := rulestest.New(t, 1, append(edits, hourly)...)
	for range ended + 1 {
		must(t, tryLane(w, "tap-0"))
		w.Skip(time.Second)
	}
	w.Listen()
	return w
}

func TestALiarCannotSealEarlyUnlessEndedLanesCrowdTheEpoch(t *testing.T) {
	for name, c := range map[string]struct {
		ended   int
		length  time.Duration
		refused bool
	}{
		"one lane too few": {wire.CrowdedLanes - 1, 59 * time.Minute, true},
		"too short":        {wire.CrowdedLanes, 3 * time.Second, true},
		"crowded":          {wire.CrowdedLanes, 4 * time.Second, false},
	} {
		w := crowded(t, c.ended)
		proposal := w.ProposeSeal(time.Hour, 0)
		seal := new(wire.Seal)
		must(t, wire.Unmarshal(proposal.Value, seal))
		for i := range seal.Reports {
			seal.Reports[i].Length = c.length
			w.SignAs(&seal.Reports[i], seal.Reports[i].Signer)
		}
		evidence.DeriveSeal(seal, nil)
		w.SignAs(seal, "replica-0")
		proposal.Value = wire.Marshal(seal)
		if err := w.Decide(proposal); errors.Is(err, rules.ErrNotYet) != c.refused || (err != nil) != c.refused {
			t.Errorf("%s: proposing it gives %v", name, err)
		}
	}
}

func TestAnEarlySealSamplesNoLessOfTheTraffic(t *testing.T) {
	const exchanges = wire.CrowdedLanes + 1
	for name, c := range map[string]struct {
		volume uint64
		want   int
	}{
		"no declared volume":            {0, 3000},
		"little traffic for its volume": {1e9, 3000/60 + 2},
		"half of the volume":            {2 * exchanges, 1500},
	} {
		w := crowded(t, wire.CrowdedLanes, func(terms *wire.Terms) {
			p := &terms.Policy
			p.Samples, p.VolumeRequests = 3000, c.volume
			if c.volume > 0 {
				p.VolumeBytes, p.MaxSamples = 1e12, 30000
			}
		})
		must(t, w.Decide(w.ProposeSeal(time.Minute, 0)))
		if got := w.State().Seal(1).SampleCount(w.Accord); got != c.want {
			t.Errorf("%s: an epoch of a minute has %d samples, want %d", name, got, c.want)
		}
	}
}

func TestALinkThatFlapsGetsALaneWhileARetiredVaultStays(t *testing.T) {
	nodes := nodetest.New(t, nodetest.Counts{wire.Vault: 10}, hourly)
	amended := nodes.Amend(func(terms *wire.Terms) {
		terms.Nodes = slices.DeleteFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == "vault-9" })
	})
	if least := evidence.LeastLength(amended, amended.Retirements()[0].From, wire.CrowdedLanes); least > wire.ShortestEpoch {
		t.Errorf("a crowded epoch must last %v", least)
	}
}

func TestATapThatIsListedAgainGetsALaneAtOnce(t *testing.T) {
	nodes := nodetest.New(t, nodetest.Counts{wire.Tap: 2})
	w, all := rulestest.Of(t, nodes), nodes.Accord.Own().Nodes
	must(t, w.Decide(w.ProposeSeal(time.Hour, 0)))
	claim, state := &wire.LaneClaim{Lane: wire.LaneID{Tap: "tap-1", Number: 1}}, w.State()
	nodes.Sign(claim, "tap-1")
	state.Accord = nodes.Amend(func(terms *wire.Terms) {
		terms.Nodes = slices.DeleteFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == "tap-1" })
	})
	if _, err := state.Admit("tap-1", wire.Marshal(claim)); err == nil {
		t.Fatal("a retired tap got a lane")
	}
	state.Accord = nodes.Amend(func(terms *wire.Terms) { terms.Nodes = all })
	_, err := state.Admit("tap-1", wire.Marshal(claim))
	must(t, err)
}
