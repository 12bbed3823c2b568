package audit

import (
	"cmp"
	"math"
	"slices"
)

// Sampled is one half of one epoch's draw: by request, or by byte.
type Sampled struct {
	Population uint64 // exchanges with output, or bytes of output
	Samples    uint64 // challenges drawn from them
	Failures   uint64 // challenges whose verdict is not match, pending ones included
}

// Sampled returns one half of the epoch's draw.
func (s *Summary) Sampled(by Basis) Sampled {
	v := s.ByRequest
	if by == ByByte {
		v = s.ByByte
	}
	return Sampled{by.of(s.Totals), uint64(v.Challenges), uint64(v.Challenges - v.Match)}
}

// Assurance is the most bad output that is consistent with the verdicts.
type Assurance struct {
	Share  float64 `json:"share"`  // of the population, from 0 to 1
	Amount uint64  `json:"amount"` // in exchanges or bytes
}

// Bounds are the assurances of both halves of the draw, at one confidence.
type Bounds struct {
	Confidence float64   `json:"confidence"`
	Requests   Assurance `json:"requests"`
	Bytes      Assurance `json:"bytes"`
}

// Worse returns the larger of the two shares. It is the only share that may be shown alone:
// an operator can hide a few huge answers among requests, or many small ones among bytes.
func (b Bounds) Worse() float64 { return max(b.Requests.Share, b.Bytes.Share) }

// Bound bounds the bad requests and bytes of some epochs. Every challenge that is not a match counts as bad.
func Bound(confidence float64, epochs ...*Summary) Bounds {
	requests, bytes := make([]Sampled, len(epochs)), make([]Sampled, len(epochs))
	for i, e := range epochs {
		requests[i], bytes[i] = e.Sampled(ByRequest), e.Sampled(ByByte)
	}
	return Bounds{confidence, Assure(confidence, requests...), Assure(confidence, bytes...)}
}

// Assure bounds the bad part of some epochs' output: had there been more,
// the draws would have found more failures with the given confidence.
//
// Epochs get samples by their length and not by their traffic, so the samples
// cannot simply be pooled: a cheat would hide in the busiest epoch. The
// verdicts bound the expected number of failures, however unevenly they are
// spread (Hoeffding, 1956). Assure spends that allowance where it buys most,
// in the most thinly sampled epochs. An epoch with no samples counts as all bad.
func Assure(confidence float64, epochs ...Sampled) Assurance {
	var total Sampled
	for _, e := range epochs {
		total.Population += e.Population
		total.Samples += e.Samples
		total.Failures += e.Failures
	}
	if total.Population == 0 {
		return Assurance{}
	}
	allowance := float64(total.Samples) * UpperBound(total.Failures, total.Samples, confidence)
	allowance = max(allowance, float64(total.Failures+1)) // Hoeffding's theorem holds only from here

	density := func(e Sampled) float64 { return float64(e.Samples) / float64(max(e.Population, 1)) }
	thinnestFirst := slices.SortedFunc(slices.Values(epochs), func(a, b Sampled) int {
		return cmp.Compare(density(a), density(b))
	})
	bad := 0.0
	for _, e := range thinnestFirst {
		if float64(e.Samples) > allowance {
			bad += allowance / density(e)
			break
		}
		allowance -= float64(e.Samples)
		bad += float64(e.Population)
	}
	return Assurance{Share: bad / float64(total.Population), Amount: uint64(math.Ceil(bad))}
}

// Odds returns the chance that at least one of n independent samples lands in
// a given share of the output.
func Odds(share float64, n uint64) float64 {
	if n == 0 {
		return 0
	}
	return -math.Expm1(float64(n) * math.Log1p(-share))
}

// SamplesFor returns the fewest samples whose Odds against a share reach a
// confidence. Both must be above 0, and the confidence below 1.
func SamplesFor(share, confidence float64) uint64 {
	return max(1, uint64(math.Ceil(math.Log1p(-confidence)/math.Log1p(-share))))
}

// UpperBound returns the largest rate under which n trials give k hits or fewer
// with a chance of at least 1-confidence: the one-sided Clopper-Pearson bound.
// The confidence must be at least one half.
func UpperBound(k, n uint64, confidence float64) float64 {
	if k >= n {
		return 1
	}
	low, high := float64(k)/float64(n), 1.0
	for high-low > high*1e-12 {
		if p := (low + high) / 2; binomialAtMost(k, n, p) > 1-confidence {
			low = p
		} else {
			high = p
		}
	}
	return high
}

// Interval returns the two-sided Clopper-Pearson interval for k hits in n trials.
func Interval(k, n uint64, confidence float64) (low, high float64) {
	oneSided := (1 + confidence) / 2
	return 1 - UpperBound(n-k, n, oneSided), UpperBound(k, n, oneSided)
}

// binomialAtMost returns the chance of at most k hits in n trials of chance p,
// for k/n ≤ p < 1. The terms then shrink from the k-th down, so few are needed.
func binomialAtMost(k, n uint64, p float64) float64 {
	logFactorial := func(x uint64) float64 {
		l, _ := math.Lgamma(float64(x) + 1)
		return l
	}
	term := math.Exp(logFactorial(n) - logFactorial(k) - logFactorial(n-k) +
		float64(k)*math.Log(p) + float64(n-k)*math.Log1p(-p))
	sum := term
	for ; k > 0 && term > sum*1e-16; k-- {
		term *= float64(k) / float64(n-k+1) * (1 - p) / p
		sum += term
	}
	return sum
}
