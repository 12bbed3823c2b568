package accord

import (
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// SampleRate is the most samples a second that a deployment may ask for. Eight cores kept up with about so many of the
// stand-in's (journal/long-runs.md). Links stop while an audit is far behind, since a cheat would look the same.
const SampleRate = 500

// MostSamples returns the most samples that a deployment may ask of an epoch.
func MostSamples(epoch time.Duration) uint32 { return uint32(min(SampleRate*epoch.Seconds(), 1<<20)) }

// MostFollowUps returns the highest quota of reserves that a deployment may have, so that no order stops its service.
func MostFollowUps(epoch time.Duration) int { return int(MostSamples(epoch)) / evidence.MaxReserve }

// CheckSampleRate refuses a policy that asks for more than [MostSamples] or [MostFollowUps], unless the one before it
// asked for as high a rate. before may be nil.
func CheckSampleRate(before, p *wire.Policy) error {
	asked := func(p *wire.Policy) uint32 {
		if p.DeclaresVolume() {
			return max(p.Samples, p.MaxSamples)
		}
		return p.Samples
	}
	rate := func(p *wire.Policy) float64 { return float64(asked(p)) / p.Epoch.Seconds() }
	if most := MostSamples(p.Epoch.Duration); asked(p) > most && (before == nil || rate(p) > rate(before)) {
		return fmt.Errorf("the audit may not keep up with %d samples in %v, and links would then refuse requests: "+
			"lengthen the epoch, or make samples and max_samples at most %d", asked(p), p.Epoch.Duration, most)
	}
	reserves := func(p *wire.Policy) int { return int(min(p.Hold, 1)) * evidence.FollowUpQuota(*p) }
	rate = func(p *wire.Policy) float64 { return float64(reserves(p)) / p.Epoch.Seconds() }
	if most := MostFollowUps(p.Epoch.Duration); reserves(p) > most && (before == nil || rate(p) > rate(before)) {
		return fmt.Errorf("the audit may not keep up with %d reserves in %v, so orders could make links refuse requests: "+
			"lengthen the epoch, or make follow_ups at most %d", reserves(p), p.Epoch.Duration, most)
	}
	return nil
}

// describeVolume says how far a new policy lowers the traffic that is declared for each second, or returns "".
func describeVolume(was, is *wire.Policy) string {
	if !was.DeclaresVolume() || !is.DeclaresVolume() {
		return ""
	}
	perEpoch := min(float64(is.VolumeRequests)/float64(was.VolumeRequests), float64(is.VolumeBytes)/float64(was.VolumeBytes))
	share := perEpoch * was.Epoch.Seconds() / is.Epoch.Seconds()
	if share > 0.99 {
		return ""
	}
	return fmt.Sprintf("The declared volume for each second falls to %.2g%% of the present one, so links may refuse "+
		"today's traffic with 429. Volume and samples count per epoch, so scale them with its length.", 100*share)
}
