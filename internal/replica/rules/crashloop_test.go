package rules_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

func TestATapInACrashLoopPutsOffALapseOnlyIfThereIsNoOther(t *testing.T) {
	for _, steady := range []bool{true, false} {
		w := newTimed(t)
		w.pass(2*window, wire.StandbyEvery, func() {
			if w.now%(3*time.Second) == 0 {
				delete(w.nonces, "tap-1")
			}
			w.call("tap-1", offering)
			if steady {
				w.call("tap-0", offering)
			}
		})
		if signed := w.lapses() > 0; signed != steady {
			t.Errorf("beside a steady tap: %v; the replica signed: %v", steady, signed)
		}
	}
}
