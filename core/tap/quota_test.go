package tap

import (
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// The only link may add 1,000 requests and a megabyte to an epoch of a second. It is offered far more.
func TestALinkUsesMostOfItsQuotaAndNoMore(t *testing.T) {
	a := nodetest.New(t, map[wire.Role]int{wire.Tap: 1}, func(terms *wire.Terms) {
		p := &terms.Policy
		p.Epoch.Duration, p.VolumeRequests, p.VolumeBytes, p.MaxSamples = time.Second, 100, 1e5, 10*p.Samples
	}).Accord
	request := func(q *quota, now time.Time, each wire.Totals) bool {
		admitted := q.admitsRequest(now, room.Ordinary)
		if admitted {
			q.add(now, each)
		}
		return admitted
	}
	for name, c := range map[string]struct {
		takes func(*quota, time.Time, wire.Totals) bool
		each  wire.Totals
	}{
		"tiny answers":                     {request, wire.Totals{Exchanges: 1, Bytes: 32}},
		"large answers":                    {request, wire.Totals{Exchanges: 1, Bytes: 1e4}},
		"frames of answers begun long ago": {(*quota).takeFrame, wire.Totals{Bytes: 256}},
	} {
		var q quota
		q.set(a, "tap-0", nil, 1)
		now := time.Now()
		for epoch := range 3 {
			var used float64
			for range 100_000 {
				now = now.Add(10 * time.Microsecond)
				if c.takes(&q, now, c.each) {
					used += max(float64(c.each.Exchanges)/1e3, float64(c.each.Bytes)/1e6)
				}
			}
			if used < 0.89 || used > 1.001 {
				t.Errorf("%s used %.3f of the quota in epoch %d", name, used, epoch+1)
			}
		}
	}
}

// Clients choose how large frames get, by ending many long answers at once. Wherever an epoch begins, it must not
// get more than the quota of a megabyte, or the claim about answers would be unconfirmed (P7).
func TestNoMixOfFramesOvershootsTheQuota(t *testing.T) {
	a := nodetest.New(t, map[wire.Role]int{wire.Tap: 1}, func(terms *wire.Terms) {
		p := &terms.Policy
		p.Epoch.Duration, p.VolumeRequests, p.VolumeBytes, p.MaxSamples = time.Second, 100, 1e5, 10*p.Samples
	}).Accord
	var q quota
	q.set(a, "tap-0", nil, 1)
	type frame struct {
		at   time.Time
		size uint64
	}
	var taken []frame
	random, now := rand.New(rand.NewPCG(1, 2)), time.Now()
	for range 2000 {
		size := 1 + random.Uint64N([]uint64{1e3, 1e5, 1e6}[random.IntN(3)])
		for !q.takeFrame(now, wire.Totals{Bytes: size}) {
			if q.admitsRequest(now, room.Ordinary) {
				t.Fatal("a request was admitted while a frame waited")
			}
			now = now.Add(quotaRecheck)
		}
		taken = append(taken, frame{now, size})
		var sum uint64
		for i := len(taken) - 1; i >= 0 && now.Sub(taken[i].at) <= time.Second; i-- {
			sum += taken[i].size
		}
		if sum > 1e6 {
			t.Fatalf("one second has %d bytes", sum)
		}
	}
}

func TestNothingIsLimitedUnlessAVolumeIsDeclared(t *testing.T) {
	var q quota
	q.set(nodetest.New(t, nil).Accord, "tap-0", nil, 1)
	q.add(time.Now(), wire.Totals{Exchanges: 1e12, Bytes: 1e15})
	if !q.admitsRequest(time.Now(), room.Ordinary) {
		t.Error("a request was refused")
	}
}

func TestASmallerVolumeLimitsALinkOnlyFromTheEpochBeforeItApplies(t *testing.T) {
	nodes := nodetest.New(t, nil)
	for range 10 {
		nodes.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ })
	}
	a := nodes.Amend(func(terms *wire.Terms) {
		p := &terms.Policy
		p.VolumeRequests, p.VolumeBytes, p.MaxSamples = 100, 1e5, p.Samples
	})
	from := a.LastAmendment().From
	for _, c := range []struct {
		sealed, open uint64 // as far as the tap knows
		limited      bool
	}{{1, 2, false}, {from - 3, from - 2, false}, {from - 2, 1, true}, {1, from - 1, true}, {from, from + 1, true}} {
		var q quota
		q.set(a, "tap-0", &wire.Seal{Epoch: c.sealed}, c.open)
		q.add(time.Now(), wire.Totals{Exchanges: 1e9})
		if q.admitsRequest(time.Now(), room.Ordinary) == c.limited {
			t.Errorf("with a volume from epoch %d, want %+v", from, c)
		}
	}
}

// minuteQuota lets the only link add 60,000 requests and 6 MB to an epoch of a minute.
func minuteQuota(t *testing.T) *quota {
	q := new(quota)
	q.set(nodetest.New(t, map[wire.Role]int{wire.Tap: 1}, func(terms *wire.Terms) {
		p := &terms.Policy
		p.Epoch.Duration, p.VolumeRequests, p.VolumeBytes, p.MaxSamples = time.Minute, 6000, 6e5, 10*p.Samples
	}).Accord, "tap-0", nil, 1)
	return q
}

func TestAFloodLeavesAModestClientItsPartOfTheQuotaAndOfTheRate(t *testing.T) {
	q, limited := minuteQuota(t), &tap{limiter: rate.NewLimiter(900, 226)}
	for name, admits := range map[string]func(time.Time, room.Modesty) bool{
		"the rate": limited.withinRate,
		"the quota": func(now time.Time, m room.Modesty) bool {
			return q.admitsRequest(now, m) && q.add(now, wire.Totals{Exchanges: 1}) > 0
		},
	} {
		now, admitted := time.Now(), map[room.Modesty]int{}
		for i := range 200_000 { // in ten seconds
			now = now.Add(50 * time.Microsecond)
			m := room.Ordinary
			if i%100 == 99 {
				m = room.ModestKey
			}
			if admits(now, m) {
				admitted[m]++
			}
		}
		if all := admitted[room.Ordinary] + admitted[room.ModestKey]; admitted[room.ModestKey] != 2000 || all < 9000 || all > 12_100 {
			t.Errorf("%s admitted %v", name, admitted)
		}
	}
}

// A hundred streams begin in each second, and each gives 400 bytes a second. The link carries 225 of those for good.
func TestABurstOfLongStreamsIsRefusedBeforeItFillsTheQuotaAndOneOfShortStreamsIsNot(t *testing.T) {
	for limit, want := range map[int64][2]int{10_000: {225, 300}, 50: {500, 500}} {
		q, now, open := minuteQuota(t), time.Now(), 0
		for range 500 {
			now = now.Add(10 * time.Millisecond)
			if q.admitsRequest(now, room.Ordinary) {
				open++
				q.tokens.Add(limit)
			}
			if limit == 50 { // These end after a second, but they come at three times the size.
				q.tokens.Store(limit * int64(min(open, 100)))
				q.add(now, wire.Totals{Bytes: 12 * uint64(min(open, 100))})
			} else {
				q.add(now, wire.Totals{Bytes: 4 * uint64(open)})
			}
		}
		if open < want[0] || open > want[1] {
			t.Errorf("%d streams of %d tokens were admitted", open, limit)
		}
	}
}

func TestAFullQuotaStillAdmitsAFewRequestsOfModestClients(t *testing.T) {
	q, now, admitted := minuteQuota(t), time.Now(), 0
	q.add(now, wire.Totals{Bytes: 1e7})
	for range 10_000 {
		now = now.Add(time.Millisecond)
		if q.admitsRequest(now, room.Ordinary) {
			t.Fatal("an ordinary request was admitted")
		} else if q.admitsRequest(now, room.ModestGroup) {
			admitted++
		}
	}
	if admitted < 550 || admitted > 630 {
		t.Errorf("%d were admitted, where the link has 9,000", admitted)
	}
}
