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
	if !Fast() {
		return 0, errors.New("this processor has no AVX-512 VNNI, so its peak cannot be measured, and the worker would be far below it")
	}
	return peak(multiplyAtPeak, cores, within), nil
}

// FloatPeaks is like [Peak], for each floating-point format that it can measure on this processor. The keys are those
// of an accord's rates.
func FloatPeaks(cores int, within time.Duration) map[string]uint64 {
	peaks := map[string]uint64{}
	for format, multiply := range floatMultipliers() {
		peaks[format] = uint64(peak(multiply, cores, within))
	}
	if peaks["fp32"] > peaks["bf16"] { // Numbers in bf16 can be multiplied as fp32.
		peaks["bf16"] = peaks["fp32"]
	}
	return peaks
}

func peak(multiply func() (multiplyAdds int64), cores int, within time.Duration) float64 {
	const trial = 100 * time.Millisecond
	var best float64
	for range max(1, within/trial) {
		var done atomic.Int64
		var busy sync.WaitGroup
		began := time.Now()
		for range cores {
			busy.Go(func() {
				for time.Since(began) < trial {
					done.Add(multiply())
				}
			})
		}
		busy.Wait()
		best = max(best, float64(done.Load())/time.Since(began).Seconds())
	}
	return best / float64(cores)
}
