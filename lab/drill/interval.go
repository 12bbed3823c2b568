package drill

import (
	"github.com/tapseal/tapseal/audit"
)

// interval returns the two-sided Clopper-Pearson interval for k hits in n trials.
func interval(k, n uint64, confidence float64) (low, high float64) {
	oneSided := (1 + confidence) / 2
	return 1 - audit.UpperBound(n-k, n, oneSided), audit.UpperBound(k, n, oneSided)
}
