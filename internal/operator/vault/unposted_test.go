package vault

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// Full replicas refuse a later epoch's openings until the oldest is finished.
func TestOpeningsThatCannotBePostedHoldUpOnlyTheirOwnEpochAndLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &revealer{retries: make(chan struct{}, openers)}
		settled, settle := context.WithCancel(t.Context())
		release := r.unposted.hold(t.Context(), 8, unpostedBytes/2)
		r.unposted.hold(settled, 8, unpostedBytes/2)

		read := make(chan uint64, 100)
		start := func(epoch uint64, attempt int) {
			w := &epochWork{revealer: r, epoch: epoch}
			var first ticket
			if attempt == 0 {
				first = r.queue.enqueue(epoch)
			}
			go func() {
				endTurn := w.awaitTurn(t.Context(), attempt, first)
				read <- epoch
				endTurn()
			}()
		}
		want := func(n int, when string) {
			t.Helper()
			time.Sleep(time.Second) // This is synctest's fake clock.
			if len(read) != n {
				t.Fatalf("%s, %d openings have been read, want %d", when, len(read), n)
			}
		}
		for attempt := range 2 {
			for range openers {
				start(8, attempt)
				start(9, attempt)
			}
		}
		want(0, "with no room")
		start(7, 0)
		start(7, 1)
		want(2, "once an older epoch has work")
		release()
		want(2+4*openers, "once some are posted")
		settle()
		synctest.Wait()
		if held := r.unposted.bytes(9); held != 0 {
			t.Errorf("%d bytes are held after the epoch was settled", held)
		}
	})
}
