package standing_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

// The checkers hear of no seal from epoch 2 until epoch 4 is half over, so their reports of epoch 2 go on until then.
func TestCheckersThatHearOfSealsLateAreNotTakenToBeAbsent(t *testing.T) {
	const epoch = 200 * time.Second
	for name, c := range map[string]struct {
		length, quiet time.Duration
		laterRun      uint64
		want          standing.ClaimState
	}{
		"they went on probing":     {5 * epoch / 2, 0, 0, standing.Holds},
		"their probes got nothing": {5 * epoch / 2, epoch, 0, standing.Unconfirmed},
		"they did not run":         {3 * epoch / 2, 0, 1, standing.Unconfirmed},
	} {
		in := newInspection(t, 4)
		for _, length := range []time.Duration{epoch, c.length, 0, epoch / 2, epoch} {
			before := len(in.Reports)
			in.run(int(epoch / time.Second))
			for _, r := range in.Reports[before:] {
				r.Length = length
				if r.Epoch > 2 {
					r.Run = c.laterRun
				}
				if r.Epoch == 2 && c.quiet > 0 {
					r.Doubts = []evidence.LinkDoubt{{Tap: "tap-0", Quiet: c.quiet}}
				}
			}
			if length == 0 {
				in.Reports = in.Reports[:before]
			}
		}
		if got := in.coverage(); got.State != c.want {
			t.Errorf("%s: coverage is %s: %s", name, got.State, got.Because)
		}
	}
}
