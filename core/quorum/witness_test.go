package quorum_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestAProcessThatWasPausedIsNoWitness(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		m := quorum.LoadMemory(nodetest.New(t, nodetest.Counts{wire.Replica: 4}).Self("checker-0"))
		if m.KeptRunning() || !m.KeptRunning("replica-0", "replica-1", "replica-2") {
			t.Error("it is a witness too soon, or never")
		}
		time.Sleep(5 * time.Second)
		if m.KeptRunning() {
			t.Error("it is one after a pause")
		}
	})
}
