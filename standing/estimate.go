package standing

import (
	"cmp"
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// An Estimate says how large a violation is, from the samples that were drawn on one basis. It may be used to accuse,
// so unlike an [Assurance] it counts only mismatches, and reveals that the operator missed.
type Estimate struct {
	Checked uint64  `json:"checked"`  // samples that matched or failed
	Failed  uint64  `json:"failed"`   // one answer may be among them many times
	About   float64 `json:"about"`    // the share that would fail, with each epoch weighed by its size
	AtLeast float64 `json:"at_least"` // a lower bound on that share, however often it is looked at; by byte, unpadded
}

// EstimateIn returns the estimate for some epochs, with its bound at [StandingConfidence].
func EstimateIn(epochs []*evidence.Summary, by wire.Basis) (e Estimate) {
	var sampled []Sampled
	var whole, checked, bad, known float64
	for _, epoch := range epochs {
		s, v := SampledIn(epoch, by), epoch.By(by)
		failed := uint64(v.Mismatch + v.Missed)
		n := failed + uint64(v.Match)
		e.Checked, e.Failed, whole = e.Checked+n, e.Failed+failed, whole+float64(s.Population)
		if n > 0 && s.Population > 0 {
			checked += float64(s.Population)
			bad += float64(s.Population) * float64(failed) / float64(n)
		}
		for _, f := range epoch.Where.Failed {
			if by == wire.ByRequest && f.NewAnswer {
				known++
			}
		}
		if s.Samples > 0 {
			sampled = append(sampled, s)
		}
	}
	if bad > 0 {
		e.AtLeast = max(known, leastBad(sampled, leastExpected(e.Failed))) / whole
		e.About = max(e.AtLeast, bad/checked)
	}
	if by == wire.ByByte {
		e.AtLeast = withoutPadding(e.AtLeast, epochs)
	}
	return e
}

// withoutPadding turns a lower bound on the bad share of the padded bytes into one of the delivered bytes. Samples fall
// on padded bytes, and all the padding may be in the bad answers.
func withoutPadding(share float64, epochs []*evidence.Summary) float64 {
	var padded, delivered float64
	for _, e := range epochs {
		padded, delivered = padded+float64(e.Totals.Bytes), delivered+float64(e.Service.Delivered)
	}
	if delivered >= padded {
		return share
	}
	return max(share*padded-(padded-delivered), 0) / max(delivered, 1)
}

// leastExpected returns a lower bound on the expected number of failed samples. It mirrors [winnings], with equal bets
// that more samples fail than expected: (1 + stake·p)^n ≤ exp(stake·n·p).
func leastExpected(failures uint64) float64 {
	stakes := []float64{16, 4, 2, 1, 0.5, 0.2, 0.05}
	low, high := 0.0, float64(failures)
	for range 60 {
		expected, won := (low+high)/2, 0.0
		for _, stake := range stakes {
			won += math.Exp(float64(failures)*math.Log1p(stake)-stake*expected) / float64(len(stakes))
		}
		if won >= 1/(1-StandingConfidence) {
			low = expected
		} else {
			high = expected
		}
	}
	return low
}

// leastBad returns the least bad output from which so many failures are expected. It mirrors [assure], and takes the
// most densely sampled epochs to be the bad ones.
func leastBad(epochs []Sampled, expected float64) (bad float64) {
	perSample := func(e Sampled) float64 { return float64(e.Population) / float64(e.Samples) }
	slices.SortFunc(epochs, func(x, y Sampled) int { return cmp.Compare(perSample(x), perSample(y)) })
	for _, e := range epochs {
		here := min(expected, float64(e.Samples))
		bad, expected = bad+here*perSample(e), expected-here
	}
	return bad
}

// failedAnswers returns the fewest different answers that the epochs' violations can be about. A link's failed bytes
// could all lie in one answer, which may also have been drawn by request.
func failedAnswers(epochs []*evidence.Summary) (n uint64) {
	whole, inAnswer := map[string]bool{}, map[string]bool{}
	for _, e := range epochs {
		for _, f := range e.Where.Failed {
			if f.NewAnswer {
				n, whole[f.Tap] = n+1, true
			}
			inAnswer[f.Tap] = inAnswer[f.Tap] || f.InAnswer
		}
	}
	for tap, failed := range inAnswer {
		if failed && !whole[tap] {
			n++
		}
	}
	return n
}
