package tap

import (
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// A worstCrash keeps [wire.Extra.Crash]. One crash of a gateway in an hour is excused, and only the tap knows how much
// was open on it. Many small losses add up to no more than the largest.
type worstCrash struct {
	since time.Time // the first loss of this hour
	cost  wire.Crash
}

// count takes the counters from before a connection's exchanges were ended, and updates those from after.
func (w *worstCrash) count(before, after *wire.Counters) {
	const by = wire.ByOperator
	refused, aborted := after.Refused[by]-before.Refused[by], after.CutShort[by]-before.CutShort[by]
	if refused+aborted > 0 && time.Since(w.since) >= time.Hour {
		*w = worstCrash{since: time.Now()}
	}
	raise := func(total, worst *uint64, cost uint64) {
		*total += cost - min(cost, *worst)
		*worst = max(*worst, cost)
	}
	total := &after.Extra.Crash
	raise(&total.Refused, &w.cost.Refused, refused)
	raise(&total.Aborted, &w.cost.Aborted, aborted)
	raise(&total.AbortedBytes, &w.cost.AbortedBytes, after.AbortedBytes-before.AbortedBytes)
}
