package drill

import "github.com/tapseal/tapseal/standing"

// interval returns the two-sided Clopper-Pearson interval for k hits in n trials.
func interval(k, n uint64, confidence float64) (low, high float64) {
	oneSided := (1 + confidence) / 2
	return 1 - standing.UpperBound(n-k, n, oneSided), standing.UpperBound(k, n, oneSided)
}
