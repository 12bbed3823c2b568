package tap

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node/nodetest"
)

// The only link may add 1,000 requests and a megabyte to an epoch of a second. It is offered far more.
func TestALinkUsesMostOfItsQuotaAndNoMore(t *testing.T) {
	a := nodetest.New(t, map[audit.Role]int{audit.Tap: 1}, func(terms *audit.Terms) {
		p := &terms.Policy
		p.Epoch.Duration, p.VolumeRequests, p.VolumeBytes, p.MaxSamples = time.Second, 100, 1e5, 10*p.Samples
	}).Accord
	for name, c := range map[string]struct {
		admits func(*quota, time.Time) bool
		each   audit.Totals
	}{
		"tiny answers":                     {(*quota).admitsRequest, audit.Totals{Exchanges: 1, Bytes: 32}},
		"large answers":                    {(*quota).admitsRequest, audit.Totals{Exchanges: 1, Bytes: 1e4}},
		"frames of answers begun long ago": {(*quota).admitsFrame, audit.Totals{Bytes: 256}},
	} {
		var q quota
		q.set(a, "tap-0", nil)
		now := time.Now()
		for epoch := range 3 {
			var used float64
			for range 100_000 {
				now = now.Add(10 * time.Microsecond)
				if c.admits(&q, now) {
					q.add(now, c.each)
					used += max(float64(c.each.Exchanges)/1e3, float64(c.each.Bytes)/1e6)
				}
			}
			if used < 0.89 || used > 1.001 {
				t.Errorf("%s used %.3f of the quota in epoch %d", name, used, epoch+1)
			}
		}
	}
}

func TestNothingIsLimitedUnlessAVolumeIsDeclared(t *testing.T) {
	var q quota
	q.set(nodetest.New(t, nil).Accord, "tap-0", nil)
	q.add(time.Now(), audit.Totals{Exchanges: 1e12, Bytes: 1e15})
	if !q.admitsRequest(time.Now()) {
		t.Error("a request was refused")
	}
}
