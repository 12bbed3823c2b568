package rpc

import (
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// A call's timers must allow for the bytes that it carries. Otherwise, on a slow link, it is sent again while it is
// still under way, and then all the copies time out. Both rates are in bytes a second, and cover one call's share.
const (
	fairRate  = 256 << 10
	leastRate = fairRate / 8
)

// FairTime returns how long so many bytes may take before it is worth turning to another node.
func FairTime(bytes int) time.Duration { return timeAt(fairRate, bytes) }

// LongestTime returns how long they may take before the call is given up.
func LongestTime(bytes int) time.Duration { return timeAt(leastRate, bytes) }

// timeAt allows for no more than the largest opening, so that no stream holds a caller for ever.
func timeAt(rate time.Duration, bytes int) time.Duration {
	return time.Duration(min(bytes, wire.LargestOpening)) * time.Second / rate
}
