package ledgertime

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestTimeRunsOnlyWhileAMajorityIsFit(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		cluster := nodetest.New(t, nodetest.Counts{wire.Replica: 4})
		var clocks [4]*Clock
		var stops [4]func()
		var unfit [4]atomic.Bool
		start := func(i int) {
			self := cluster.Self(fmt.Sprint("replica-", i))
			clock, srv := New(self, func() error {
				if unfit[i].Load() {
					return errors.New("full")
				}
				return nil
			}, func(beyond time.Duration) time.Duration { return beyond }), self.RPC.Server(Access)
			clock.Register(srv)
			ctx, cancel := context.WithCancel(t.Context())
			var wg sync.WaitGroup
			wg.Go(func() { self.RPC.Serve(ctx, srv) })
			wg.Go(func() { clock.Run(ctx) })
			clocks[i], stops[i] = clock, func() { cancel(); wg.Wait(); self.Close() }
		}
		passes := func(i int, least, most time.Duration) {
			t.Helper()
			time.Sleep(3 * time.Second)
			before := clocks[i].Now()
			time.Sleep(10 * time.Second)
			if now, running := clocks[i].Running(); now-before < least || now-before > most || running != (least > 0) {
				t.Fatalf("in 10 s, replica %d went from %v to %v, and running is %v", i, before, now, running)
			}
		}
		for i := range clocks {
			start(i)
			defer func() { stops[i]() }()
		}
		passes(0, 10*time.Second-rules.TickEvery, 10*time.Second+rules.TickEvery)
		before := clocks[0].Now()
		for i := range clocks { // as a bad time server would
			cluster.Machine(fmt.Sprint("replica-", i)).(*sim.Process).SetSkew(24 * time.Hour)
		}
		passes(0, 10*time.Second-rules.TickEvery, 10*time.Second+rules.TickEvery)
		if passed := clocks[0].Now() - before; passed > 13*time.Second+rules.TickEvery {
			t.Fatalf("the wall clocks leapt, and %v passed in 13 s", passed)
		}
		unfit[0].Store(true)
		passes(0, 10*time.Second-rules.TickEvery, 10*time.Second+rules.TickEvery) // It follows the other three.
		stops[1]()
		passes(2, 0, 0)

		stood := clocks[2].Now()
		for _, i := range []int{0, 2, 3} {
			stops[i]()
		}
		cluster.Wipe("replica-3")
		unfit[0].Store(false)
		for _, i := range []int{0, 2, 3} {
			start(i)
		}
		passes(3, 10*time.Second-rules.TickEvery, 10*time.Second+rules.TickEvery)
		if now := clocks[3].Now(); now < stood+10*time.Second {
			t.Fatalf("the time stood at %v, and is %v after a restart and 13 s", stood, now)
		}
	})
}

func TestAStoredCountSurvivesEveryWriteFailure(t *testing.T) {
	disktest.EveryWriteFailure(t, func(d *disktest.Disk, losePower func()) error {
		f, stored := &file{disk: d}, uint64(0)
		for count := uint64(1); count < 6; count++ {
			if f.store(count) == nil {
				stored = count
			}
		}
		losePower()
		if count, err := (&file{disk: d}).load(); err != nil || count < stored {
			return fmt.Errorf("stored %d, and loaded %d: %v", stored, count, err)
		}
		if count, _ := (&file{disk: d, accord: wire.Hash{1}}).load(); count != 0 {
			return fmt.Errorf("another accord loaded %d", count)
		}
		return nil
	})
}
