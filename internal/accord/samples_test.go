package accord_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
)

func TestARateOfSamplesBeyondTheMeasuredOneIsRefusedUnlessItIsNotNew(t *testing.T) {
	policy := func(samples, most uint32, epoch time.Duration) *wire.Policy {
		p := accord.DefaultPolicy(epoch, samples, time.Second)
		if most > 0 {
			p.VolumeRequests, p.VolumeBytes, p.MaxSamples = 1, 1, most
		}
		return &p
	}
	tooMany := policy(3000, 0, 2*time.Second)
	for name, c := range map[string]struct {
		before, now *wire.Policy
		refused     bool
	}{
		"too many":              {nil, tooMany, true},
		"at the limit":          {nil, policy(1000, 0, 2*time.Second), false},
		"too many in a surge":   {nil, policy(10, 1001, 2*time.Second), true},
		"a shorter epoch":       {policy(3000, 0, time.Hour), tooMany, true},
		"as many as there were": {tooMany, tooMany, false},
	} {
		if err := accord.CheckSampleRate(c.before, c.now); (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAQuotaOfFollowUpsThatCouldStopServiceIsRefused(t *testing.T) {
	p := accord.DefaultPolicy(2*time.Second, 10, time.Second)
	before := p
	p.Hold = 12
	if accord.CheckSampleRate(&before, &p) == nil {
		t.Error("24 reserves in 2 s are allowed")
	}
	p.FollowUps = 7
	if err := accord.CheckSampleRate(&before, &p); err != nil {
		t.Error(err)
	}
}
