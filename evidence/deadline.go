package evidence

import (
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// RevealWindow returns how long the operator may be silent about an epoch with the given number of samples. That is the
// policy's Deadline, or more in proportion if the epoch has more samples than usual.
func RevealWindow(p wire.Policy, samples int) time.Duration {
	stretch := max(1, float64(samples)/float64(p.Samples))
	return time.Duration(stretch * float64(p.Deadline.Duration))
}

// LongestPutOff is how long the vaults may put off an epoch's misses, by staying away or by neither opening its samples nor giving them up.
// The operator serves nothing for nearly all of that time, so it gains nothing by it, and a person has time to find the
// fault. The limit is there so that every challenge ends (P3).
const LongestPutOff = 24 * time.Hour
