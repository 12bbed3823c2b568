package explorer

import (
	"testing"

	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestNoFaultAmongBandsOfIdleWorkBreaksAPromise(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		// Faults stop the work, so the budget allows anything. No sample of what was claimed may fail.
		explore(t, seed, "--accelerators=1", "--policy=compute.budget=1.0", "--policy=compute.idle.bands=128",
			"--policy=compute.idle.rows=128", "--policy=compute.idle.width=64", "--policy=compute.idle.steps=1")
	})
}
