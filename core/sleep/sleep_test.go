package sleep

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestAPreciseSleepNeverEndsEarly(t *testing.T) {
	var sleepers sync.WaitGroup
	for i := range 20 {
		sleepers.Go(func() {
			for range 20 {
				d, began := time.Duration(i-1)*100*time.Microsecond, time.Now()
				Precisely(d)
				if time.Since(began) < d {
					t.Errorf("%v took %v", d, time.Since(began))
				}
			}
		})
	}
	sleepers.Wait()
}

func TestLinuxHasTheTimerForIt(t *testing.T) {
	if withKernelTimer(time.Microsecond) != (runtime.GOOS == "linux") {
		t.Fail()
	}
}
