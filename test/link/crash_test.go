package link

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
)

// A cheat that cuts single streams, by which it could signal, is still charged.
func TestACrashUnderAScheduleIsCountedButIsNotTheOperatorsOwn(t *testing.T) {
	for name, crash := range map[string]bool{"a crash": true, "a cut": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, withSchedule)
				client, x := r.askFor(1000, true)
				x.answer(strings.Repeat("a", 900), wire.Open)
				client.await(t, "a")
				time.Sleep(500 * time.Millisecond)
				if crash {
					r.closed.Store(true)
					x.lose()
				} else {
					x.answer("", wire.Aborted)
				}
				client.rest()
				got := r.sealedHead(func(c wire.Counters) bool { return c.Choices.Errors == 1 }).Counters.Choices
				if got.OwnBits == 0 != crash {
					t.Errorf("the counts are %+v", got)
				}
			})
		})
	}
}

func TestAnUnstreamedCallMovesAsAdmittedOnlyOnceAnEngineHasAcceptedIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t)
		_, accepted := r.ask(false)
		r.ask(false)
		accepted.conn.mu.Lock()
		_ = accepted.conn.stream.Send(&linkpb.Message{Accepted: []uint64{accepted.Number, 1 << 40}})
		accepted.conn.mu.Unlock()
		accepted.lose()
		for range 2 {
			if x := <-r.started; x.Admitted != (x.TextSalt == accepted.TextSalt) {
				t.Errorf("exchange %d has Admitted %v", x.Number, x.Admitted)
			}
		}
	})
}
