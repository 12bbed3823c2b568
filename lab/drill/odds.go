package drill

import (
	"math"

	"github.com/tapseal/tapseal/audit"
)

// Odds returns the probability that at least one of n independent samples lands in a given share of the
// output. For example, Odds(0.01, 300) is about 0.95.
func Odds(share float64, n uint64) float64 {
	if n == 0 {
		return 0
	}
	return -math.Expm1(float64(n) * math.Log1p(-share))
}

// interval returns the two-sided Clopper-Pearson interval for k hits in n trials.
func interval(k, n uint64, confidence float64) (low, high float64) {
	oneSided := (1 + confidence) / 2
	return 1 - audit.UpperBound(n-k, n, oneSided), audit.UpperBound(k, n, oneSided)
}
