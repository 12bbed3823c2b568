package idle

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// Peak measures how many int8 multiply-adds each of so many cores can do in a second, from registers, while all are busy.
// It returns the best of many short trials within the given time, since other work on the machine can only slow one down.
//
// It knows only AVX-512 VNNI. A processor that also has a matrix unit, such as Intel's AMX, has a far higher peak.
func Peak(cores int, within time.Duration) (float64, error) {
	const trial = 100 * time.Millisecond
	if !Fast() {
		return 0, errors.New("this processor has no AVX-512 VNNI, so its peak cannot be measured, and the worker would be far below it")
	}
	var best float64
	for range max(1, within/trial) {
		var done atomic.Int64
		var busy sync.WaitGroup
		began := time.Now()
		for range cores {
			busy.Go(func() {
				for time.Since(began) < trial {
					done.Add(multiplyAtPeak())
				}
			})
		}
		busy.Wait()
		best = max(best, float64(done.Load())/time.Since(began).Seconds())
	}
	return best / float64(cores), nil
}
