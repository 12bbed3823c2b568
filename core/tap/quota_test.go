package tap

import (
	"math/rand/v2"
	"testing"
	"time"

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
		admitted := q.admitsRequest(now)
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
			if q.admitsRequest(now) {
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
	if !q.admitsRequest(time.Now()) {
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
		if q.admitsRequest(time.Now()) == c.limited {
			t.Errorf("with a volume from epoch %d, want %+v", from, c)
		}
	}
}
