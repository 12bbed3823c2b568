package tap

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

func TestManyFeignedCrashesExcuseNoMoreThanTheWorstOfTheirHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var worst worstCrash
		var counters wire.Counters
		for _, step := range [][2]uint64{{100, 100}, {100, 100}, {700, 700}, {50, 750}} {
			before := counters
			counters.CutShort[wire.ByOperator] += step[0]
			worst.count(&before, &counters)
			if got := counters.Extra.Crash.Aborted; got != step[1] {
				t.Errorf("%d answers are excused, and should be %d", got, step[1])
			}
			time.Sleep(20 * time.Minute)
		}
	})
}
