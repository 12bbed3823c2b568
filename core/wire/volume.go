package wire

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"
)

// This file keeps the draw from being diluted. With a fixed number of samples, an operator could record a mass of cheap,
// correct answers, so that few samples fell on its bad ones. So the accord declares the volume of traffic that its sample
// count is meant for. Beyond that volume the samples grow in proportion, up to a ceiling, and the taps keep the traffic
// within what the ceiling covers.

// DeclaresVolume reports whether the samples grow with the traffic.
func (p Policy) DeclaresVolume() bool { return p.VolumeRequests > 0 }

// maxSampleMultiple caps the samples of a long epoch, as a multiple of the policy's number. Only a wait for
// one of the inspection's nodes keeps the links in service for longer.
const maxSampleMultiple = 64

// SampleCount returns how many samples the epoch gets: those of its answers, of its credit, and of its orders.
func (s *Seal) SampleCount(a *Accord) int {
	n := s.answerSamples(a) + s.creditSamples(a)
	for i := range s.Orders {
		n += len(s.Orders[i].Bases())
	}
	return n
}

// answerSamples returns how many samples the epoch's answers get: none if it has no output, and otherwise the policy's
// number. They get more in proportion if it ran long, or if its requests or its padded bytes exceed the declared volume.
// See [Seal.baseSamples] for an epoch that ended early. With [Policy.VolumeSamples], only the traffic counts.
func (s *Seal) answerSamples(a *Accord) int {
	p, t := a.InForce(s.Epoch).Policy, s.Totals()
	switch {
	case !t.HasOutput():
		return 0
	case !p.DeclaresVolume():
		return int(s.baseSamples(p))
	case p.VolumeSamples > 0:
		return int(min(p.ForVolume(t)+s.forWork(p, nil), p.MostSamples(s.Length)))
	}
	n := s.forTraffic(p)
	if s.Rules.Since(Format5Rules) { // Samples by work are added, so that long prompts thin out neither those nor the others.
		n += min(max(t.WorkSamples(uint32(n)), p.ForWork(t)), p.MostSamples(s.Length)-n)
	}
	return int(n)
}

// forTraffic returns the samples that the requests and bytes get, under a volume with no [Policy.VolumeSamples].
func (s *Seal) forTraffic(p Policy) uint64 {
	return min(max(s.baseSamples(p), p.ForVolume(s.Totals())), p.MostSamples(s.Length))
}

// ForWork is like [Policy.ForVolume], for long prompts: each 192 KiB of them calls for as many samples as a request.
func (p Policy) ForWork(t Totals) uint64 {
	return Scale(p.SamplesPerVolume(), t.Work/48, p.VolumeRequests)
}

// creditSamples returns how many samples the epoch's credit gets: none if it has none, and otherwise the policy's number,
// or more if it ran long. Unlike traffic, credit cannot be diluted with filler, so its samples need not grow with it: the
// capacity limits real work, and any credit beyond that is false, and fails if it is drawn.
func (s *Seal) creditSamples(a *Accord) int {
	p := a.InForce(s.Epoch).Policy
	if s.Totals().Credit == 0 {
		return 0
	}
	return int(s.baseSamples(p))
}

// ForLength scales a number of samples up for an epoch that ran long.
func (p Policy) ForLength(samples uint32, length time.Duration) uint64 {
	n := Scale(samples, uint64(max(length, p.Epoch.Duration)), uint64(p.Epoch.Duration))
	return min(n, maxSampleMultiple*uint64(samples))
}

// MostSamples returns the cap on the samples of an epoch's answers. It is looser than the ceiling that taps keep to,
// since they cannot divide one large answer among epochs.
func (p Policy) MostSamples(length time.Duration) uint64 {
	return p.ForLength(uint32(min(int64(p.MaxSamples)*max(p.Headroom, 1), 1<<20)), length)
}

// SamplesPerVolume returns how many samples of answers the declared volume gets, of which half are by request.
func (p Policy) SamplesPerVolume() uint32 { return cmp.Or(uint32(p.VolumeSamples), p.Samples) }

// ForVolume returns how many samples some traffic calls for, without [Seal.forWork]. The policy must declare a volume.
func (p Policy) ForVolume(t Totals) uint64 {
	if p.VolumeSamples == 0 {
		return max(Scale(p.Samples, t.Exchanges, p.VolumeRequests), Scale(p.Samples, t.Bytes, p.VolumeBytes))
	}
	// Each half is rounded up, so that no site is sampled more thinly than agreed.
	half := uint32(p.VolumeSamples / 2)
	each := max(scaleUp(half, t.Exchanges, p.VolumeRequests), scaleUp(half, t.Bytes, p.VolumeBytes))
	return 2 * min(each, maxSampleMultiple<<20)
}

// scaleUp is like [Scale], but rounds up.
func scaleUp(samples uint32, amount, per uint64) uint64 {
	n := Scale(samples, amount, per)
	if n < math.MaxUint64 && n*per != uint64(samples)*amount { // They differ by less than per, so they may wrap.
		n++
	}
	return n
}

// Scale returns samples × amount / per, rounded down, or the largest uint64 if that is more.
func Scale(samples uint32, amount, per uint64) uint64 {
	hi, lo := bits.Mul64(uint64(samples), amount)
	if hi >= per {
		return math.MaxUint64
	}
	n, _ := bits.Div64(hi, lo, per)
	return n
}

// Covered returns how many requests or padded bytes the ceiling on samples covers in an epoch. The policy must declare a volume.
func (p *Policy) Covered(by Basis) float64 {
	volume := by.Population(Totals{Exchanges: p.VolumeRequests, Bytes: p.VolumeBytes})
	return float64(volume) * float64(p.MaxSamples) / float64(p.SamplesPerVolume())
}

// VolumePolicy returns the policy that covers the least traffic in a second, among those of the epochs after a seal, or nil if
// none declares a volume. So an amendment that raises the volume lets in no more traffic until it applies. last may be nil.
func (a *Accord) VolumePolicy(by Basis, last *Seal) (least *Policy) {
	rate := func(p *Policy) float64 { return p.Covered(by) / p.Epoch.Seconds() }
	for terms, oldest := a, a.At(epochAfter(last)); ; terms = terms.previous {
		if p := &terms.terms.Policy; p.DeclaresVolume() && (least == nil || rate(p) < rate(least)) {
			least = p
		}
		if terms == oldest {
			return least
		}
	}
}

func epochAfter(last *Seal) uint64 {
	if last == nil {
		return 1
	}
	return last.Epoch + 1
}

// LinkQuota returns how many requests or padded bytes one link may add to an epoch of a policy, which must declare a
// volume. The links' quotas add up to the traffic that the ceiling on samples covers.
//
// Half of that traffic is divided equally, so that a link which was quiet has room to grow. The other half is divided in
// proportion to the links' recent traffic, so that a busy link is not starved. last is the latest published seal, or nil.
func (a *Accord) LinkQuota(p *Policy, tap string, by Basis, last *Seal) float64 {
	covered, taps := p.Covered(by), a.Directory().NamesSince(Tap, epochAfter(last))
	var own, all float64
	if last != nil {
		for i := range last.Cut {
			e := &last.Cut[i]
			added := float64(by.Population(e.Added()))
			if slices.Contains(taps, e.Head.Lane.Tap) {
				all += added
			}
			if e.Head.Lane.Tap == tap {
				own += added
			}
		}
	}
	equal := 1 / float64(len(taps))
	if all == 0 {
		return covered * equal
	}
	return covered * (equal + own/all) / 2
}
