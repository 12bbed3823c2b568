package privacy

import (
	"testing"

	"github.com/tapseal/tapseal/test/bubble"
)

// A schedule's counts give the tokens to a power of two. If the bytes gave the frames to another, the two together
// would say more.
func TestUnderAScheduleAStreamsBytesFollowItsTokensHoweverTheyShareFrames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--pace=150", "--samples=10", "--policy=probe=1000h",
			"--epoch=10s", "--release-tick=100ms", "--policy=schedule.pace=50")
		sights := sightsOf(t, c, bubble.Request(patient(0), 66, true), bubble.Request(patient(0), 124, true))
		short, long := sights[0], sights[1]
		short.onTime, long.onTime, short.waits, long.waits = 0, 0, 0, 0 // Short tokens can stall a stream.
		if short != long {
			t.Errorf("66 tokens show as %+v, and 124 as %+v", short, long)
		}
	})
}
