package evidence_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// perLink is the requests of one link of 64 in five minutes, at 40,000 a second in all.
const perLink = 40_000 * 300 / 64

func fiveMinuteAccord(t *testing.T) *nodetest.Cluster {
	return nodetest.New(t, nil, func(t *wire.Terms) {
		t.Policy = accord.DefaultPolicy(5*time.Minute, 250, 2*time.Minute)
		t.Policy.Hold, t.Policy.VolumeRequests, t.Policy.VolumeBytes = 12, 64*perLink, 64*perLink*1000
	})
}

// sealOfLinks returns a seal in which each link has so many requests, of 1,000 bytes each. Its root is random.
func sealOfLinks(epoch uint64, requests ...uint64) *wire.Seal {
	s := &wire.Seal{Epoch: epoch, Previous: wire.Hash(accord.NewSecret()), Length: 5 * time.Minute}
	for i, n := range requests {
		head := wire.Head{Lane: wire.LaneID{Tap: fmt.Sprintf("tap-%02d", i), Number: 1}}
		head.Counters.Totals = wire.Totals{Exchanges: n, Bytes: 1000 * n}
		s.Cut = append(s.Cut, wire.Entry{Head: head})
	}
	return s
}

func TestACheatOnAHundredthOfOneLinkIsCaughtOnceItsHourIsOpened(t *testing.T) {
	c, hours := fiveMinuteAccord(t), longtest.Pick(30, 2000)
	keys := []wire.Key{c.Secrets["office-0"].Draw, accord.CheckersDrawKey(c.Secrets["checker-0"])}
	var routine, byRequest, caught int
	for range hours {
		last, bad := sealOfLinks(13), []wire.Sample{}
		draw := func(s *wire.Seal) *wire.Draw {
			d := must(evidence.NewDraw(c.Accord, s, keys...))
			for _, sample := range must(d.Samples(c.Accord, s)) {
				request := sample.Position / sample.By.Population(wire.Totals{Exchanges: 1, Bytes: 1000})
				if sample.Lane.Tap == "tap-07" && request%100 == 0 {
					bad = append(bad, sample)
				}
			}
			return d
		}
		for epoch := range uint64(12) {
			s := sealOfLinks(epoch+1, slices.Repeat([]uint64{perLink}, 64)...)
			last.Orders = append(last.Orders, *evidence.NewOrder(c.Accord, s, draw(s), "tap-07"))
			c.Sign(&last.Orders[epoch], "office-0")
		}
		routine, bad = routine+min(1, len(bad)), nil
		draw(last)
		caught += min(1, len(bad))
		if slices.ContainsFunc(bad, func(s wire.Sample) bool { return s.By == wire.ByRequest }) {
			byRequest++
		}
	}
	t.Logf("of %d hours, routine samples catch %d, the reserves %d, and their samples by request alone %d",
		hours, routine, caught, byRequest)
	if caught*100 < 99*hours || math.Abs(float64(routine)-0.375*float64(hours)) > 2.7*math.Sqrt(float64(hours)) {
		t.Fail()
	}
}

func TestAReserveIsAHundredTimesTheRoutineDensityRoundedDown(t *testing.T) {
	a := fiveMinuteAccord(t).Accord
	for requests, each := range map[uint64]uint8{0: 0, 959: 0, 960: 1, 1919: 1, 9600: 10, perLink: 64} {
		// However quiet the rest of the site is, no request's chance is above 1 in 960.
		for _, others := range []uint64{0, 63 * perLink} {
			o := evidence.NewOrder(a, sealOfLinks(1, requests, others), new(wire.Draw), "tap-00")
			if o.Counts != [wire.BasisCount]uint8{each, each} {
				t.Errorf("%d requests beside %d have a reserve of %v", requests, others, o.Counts)
			}
		}
	}
	agents := sealOfLinks(1, perLink)
	agents.Cut[0].Head.Counters.Work = 9 * perLink
	if o := evidence.NewOrder(a, agents, new(wire.Draw), "tap-00"); o.Counts != [...]uint8{45, 45, 0, 38} {
		t.Errorf("a link of agents has a reserve of %v", o.Counts)
	}
}
