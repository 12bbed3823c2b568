package accord

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

func TestADefaultSchedulePromisesNoMoreThanTheAcceleratorsCanDo(t *testing.T) {
	models := []wire.Model{{Profile: wire.Profile{TokenWork: 1000}}, {Profile: wire.Profile{TokenWork: 10}}}
	for accelerators, want := range map[uint32]uint32{0: 2048, 1: 25, 2: 50, 1000: 2048} {
		p := &wire.Policy{
			Schedule: DefaultSchedule(100*time.Millisecond, 100, time.Minute), // which promises 90 tokens a second
			Compute:  wire.Compute{Accelerators: accelerators, Rate: 9e6},
		}
		if got := StreamsWithinCapacity(p, models, 4); got != want {
			t.Errorf("with %d accelerators, each of 4 links is promised %d streams, want %d", accelerators, got, want)
		}
	}
}
