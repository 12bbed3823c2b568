package standing

import (
	"cmp"
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file has the statistics. From the verdicts on a few thousand samples, it computes how much of the
// output that was not sampled could be bad. Start at [Bound].

// Sampled gives the statistics for one part of an epoch's draw: the samples by request, by byte, by work or by credit.
type Sampled struct {
	Population uint64 // exchanges with output, padded bytes of output, work, or credit
	Samples    uint64 // challenges drawn from them
	Failures   uint64 // challenges whose verdict is not match, pending ones included
}

// SampledIn returns the statistics for the epoch's samples that were drawn on the given basis.
func SampledIn(s *evidence.Summary, by wire.Basis) Sampled {
	v := s.By(by)
	return Sampled{by.Population(s.Totals), uint64(v.Challenges), uint64(v.Challenges - v.Match)}
}

// An Assurance is an upper confidence bound on bad output, which is output that a replay would not match.
// For example, if 3,000 samples all match, then with 95% confidence the bad share is at most about 0.12%.
type Assurance struct {
	Share  float64 `json:"share"`  // from 0 to 1; see [Bound] for what it is a share of
	Amount uint64  `json:"amount"` // in exchanges, padded bytes or units of work
}

// Bounds are the assurances of each part of the draw, at one confidence.
type Bounds struct {
	Confidence float64   `json:"confidence"`
	Requests   Assurance `json:"requests"`
	Bytes      Assurance `json:"bytes"`
	Work       Assurance `json:"work,omitzero"` // of long prompts, as a share of [wire.Totals.AllWork]
}

// Worse returns the larger of the shares of requests and bytes. It is the only share that may be shown alone:
// an operator can hide a few huge answers among requests, or many small ones among bytes.
func (b Bounds) Worse() float64 { return max(b.Requests.Share, b.Bytes.Share) }

// Bound returns upper bounds on the bad requests and the bad bytes in the given consecutive epochs. Every challenge
// whose verdict is not a match counts as bad, even if it is still pending. So does every answer that is [Undrawable].
//
// The amount of bytes is padded, since the draw is. Its share is of the bytes that were delivered, and not of the padded
// ones, which the operator can multiply at no cost by sending many small frames.
func Bound(confidence float64, epochs ...*evidence.Summary) Bounds {
	return bound(confidence, epochs, Undrawable(epochs...), undrawableWork(epochs))
}

// bound is like [Bound], for epochs that may be those of several sites.
func bound(confidence float64, epochs []*evidence.Summary, undrawable, undrawableWork uint64) Bounds {
	requests, bytes := make([]Sampled, len(epochs)), make([]Sampled, len(epochs))
	work := make([]Sampled, len(epochs))
	var drawable, delivered, allWork uint64
	for i, e := range epochs {
		work[i], allWork = SampledIn(e, wire.ByWork), allWork+e.Totals.AllWork()
		requests[i], bytes[i] = SampledIn(e, wire.ByRequest), SampledIn(e, wire.ByByte)
		drawable, delivered = drawable+e.Totals.Exchanges, delivered+e.Service.Delivered
	}
	b := Bounds{
		confidence, AssureAlways(confidence, requests...), AssureAlways(confidence, bytes...),
		AssureAlways(confidence, work...),
	}
	b.Work.Amount += undrawableWork
	b.Work.Share = float64(b.Work.Amount) / float64(max(allWork+undrawableWork, 1))
	uncounted := func(e *evidence.Summary) bool { return e.Rules == wire.Format3Rules && e.Totals.HasOutput() }
	if slices.ContainsFunc(epochs, uncounted) { // Nothing bounds the work of their prompts.
		b.Work.Share = 1
	}
	if undrawable > 0 {
		b.Requests.Amount += undrawable
		b.Requests.Share = min(1, float64(b.Requests.Amount)/float64(drawable+undrawable))
	}
	b.Bytes.Share = min(1, float64(b.Bytes.Amount)/float64(max(delivered, 1)))
	return b
}

// Undrawable returns how many answers had output in the given consecutive epochs, and could not be drawn by request in
// any of them: those whose lane ended before they did, and those that were still open at the last seal. The latter
// are drawn in the epoch in which they end, but an operator need never end them.
func Undrawable(epochs ...*evidence.Summary) (n uint64) {
	for _, e := range epochs {
		n += e.Unfinished.Unended
	}
	if len(epochs) > 0 {
		n += epochs[len(epochs)-1].Unfinished.Open
	}
	return n
}

// undrawableWork returns the work of the prompts of the [Undrawable] answers.
func undrawableWork(epochs []*evidence.Summary) (n uint64) {
	for _, e := range epochs {
		n += e.Unfinished.UnendedWork
	}
	if len(epochs) > 0 {
		n += epochs[len(epochs)-1].Unfinished.OpenWork
	}
	return n
}

// Assure returns an upper bound on the bad output in the given epochs. Had there been more bad output,
// the draws would have found more failures than they did, with the given confidence.
//
// It holds for one look at epochs that were fixed in advance. For a period that grows, use [AssureAlways].
func Assure(confidence float64, epochs ...Sampled) Assurance {
	return assure(epochs, func(total Sampled) float64 {
		// This is valid however unevenly the bad output is spread, if it exceeds the failures by one (Hoeffding, 1956).
		allowance := float64(total.Samples) * UpperBound(total.Failures, total.Samples, confidence)
		return max(allowance, float64(total.Failures+1))
	})
}

// AssureAlways is like [Assure], but may be asked again after every epoch. With the given confidence, all its bounds
// from one first epoch hold together, even against a cheat who adapts to the verdicts.
func AssureAlways(confidence float64, epochs ...Sampled) Assurance {
	return assure(epochs, func(total Sampled) float64 {
		low, high := 0.0, float64(total.Samples)
		for high-low > high*1e-12 {
			if expected := (low + high) / 2; winnings(total.Failures, expected) < 1/(1-confidence) {
				low = expected
			} else {
				high = expected
			}
		}
		return high
	})
}

// bets are the stakes of [winnings], with weights that add up to 1. Large stakes give the tightest bound when few
// samples fail, and small ones when many do.
var bets = []struct{ stake, weight float64 }{
	{1, 1. / 3}, {0.8, 1. / 3},
	{0.4, 1. / 21}, {0.2, 1. / 21}, {0.1, 1. / 21}, {0.05, 1. / 21},
	{0.025, 1. / 21}, {0.0125, 1. / 21}, {0.00625, 1. / 21},
}

// winnings returns what a unit has become by betting that fewer samples fail than expected.
//
// An epoch's bad share p is fixed before its n samples, and (1 - stake·p)^n ≤ exp(-stake·n·p). So for the true
// expected number the winnings are a supermartingale, and ever reach x with a chance of at most 1/x (Ville, 1939).
func winnings(failures uint64, expected float64) (sum float64) {
	for _, b := range bets {
		exponent := b.stake * expected
		if failures > 0 {
			exponent += float64(failures) * math.Log1p(-b.stake)
		}
		sum += b.weight * math.Exp(exponent)
	}
	return sum
}

// assure finds the most bad output that an allowance permits. The function allow computes that allowance, which is an
// upper bound on the expected number of failed samples.
//
// The samples of several epochs cannot simply be pooled. Up to the declared volume, an epoch's number of samples does
// not depend on its traffic, so a cheat would do best to hide in the busiest epoch. So assure takes the most thinly
// sampled epochs to be the bad ones. An epoch with no samples counts as entirely bad.
func assure(epochs []Sampled, allow func(total Sampled) float64) Assurance {
	var total Sampled
	for _, e := range epochs {
		total.Population += e.Population
		total.Samples += e.Samples
		total.Failures += e.Failures
	}
	if total.Population == 0 {
		return Assurance{}
	}
	allowance := allow(total)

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

// Odds returns the probability that at least one of n independent samples lands in a given share of the
// output. For example, Odds(0.01, 300) is about 0.95.
func Odds(share float64, n uint64) float64 {
	if n == 0 {
		return 0
	}
	return -math.Expm1(float64(n) * math.Log1p(-share))
}

// SamplesFor returns the smallest n for which Odds(share, n) reaches the given confidence. Both
// arguments must be above 0, and the confidence must be below 1.
func SamplesFor(share, confidence float64) uint64 {
	return max(1, uint64(math.Ceil(math.Log1p(-confidence)/math.Log1p(-share))))
}

// UpperBound returns the one-sided Clopper-Pearson bound for k hits in n trials. That is the largest
// rate at which k hits or fewer still have a probability of at least 1-confidence. The confidence must
// be at least one half.
func UpperBound(k, n uint64, confidence float64) float64 {
	if k >= n {
		return 1
	}
	if k == 0 { // as for nearly every epoch
		return -math.Expm1(math.Log1p(-confidence) / float64(n))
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

// binomialAtMost returns the probability of at most k hits in n trials that each hit with probability
// p. It requires k/n ≤ p < 1. The k-th term of the sum is then the largest, so it adds terms from there
// downwards and stops once they are negligible.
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
