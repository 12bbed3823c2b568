package replica

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestASourceThatAnswersAndCannotHelpKeepsNoReplicaOut(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 2)
		var ailing atomic.Bool
		usual := c.hooks.Service
		c.stops["replica-0"]()
		c.hooks.Service = beforeEachCall(func(method string) error {
			if ailing.Load() && strings.Contains(method, "Close") {
				return errors.New("it cannot dial")
			}
			return nil
		})
		c.start("replica-0")
		c.awaitReady()
		ailing.Store(true)
		c.stops["replica-1"]()
		c.hooks.Service = usual
		c.start("replica-1")
		c.awaitReady("replica-1")
	})
}

func TestOnlyTheFirstLookUpsWaitForASilentReplica(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newClusterOfFour(t)
		releases := []wire.Release{c.tap("tap-0").serve(1)}
		machine := c.replicas["replica-1"].self.Machine.(*sim.Process)
		machine.SetPaused(true)
		defer machine.SetPaused(false)
		for preferred := range uint32(2) {
			c.office.Preferred.Store(preferred)
			c.office.Passed.Store(0)
			var took time.Duration
			for range 2 {
				began := time.Now()
				_, err := c.office.Releases(c.ctx, releases)
				must(t, err)
				took = time.Since(began)
			}
			if took >= quorum.CheckEvery {
				t.Errorf("the second took %v", took)
			}
		}
	})
}

func TestAReplicaGivesWhatItHasSavedBeforeItHasCaughtUp(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 2)
		for name := range c.replicas {
			c.stops[name]()
		}
		c.start("replica-0")
		sleep.For(c.ctx, 3*time.Second)
		if epochs, err := c.office.Pinned("replica-0").Epochs(ledger.SavedOnly(c.ctx), 1, 2); len(epochs) != 2 {
			t.Errorf("it gives %d epochs: %v", len(epochs), err)
		}
	})
}
