package gateway

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/link"
)

func TestAnHonestGatewayStaysUnderTheTapsFrameRate(t *testing.T) {
	if perSecond := time.Second / shortRound; perSecond >= link.FrameRate {
		t.Errorf("a gateway may flush %d frames a second, and a tap would slow it down", perSecond)
	}
}

func TestBusyConnectionsFlushTogetherAndLessOftenWhenTheyAreMany(t *testing.T) {
	var r rounds
	start := time.Unix(1e9, 0) // of a round of either length
	for busy, want := range []time.Duration{4, 4, 4, 8, 8} {
		r.busy.Store(int32(busy))
		for _, flushed := range []time.Duration{0, time.Microsecond, 3 * time.Millisecond} {
			if next := r.after(start.Add(flushed)).Sub(start); next != want*time.Millisecond {
				t.Errorf("with %d busy, a connection that flushed at %v flushes again at %v", busy, flushed, next)
			}
		}
	}
}
