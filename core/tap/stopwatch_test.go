package tap

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/tap/schedule"
)

// A tap that stands still runs none of its heartbeats, while its clock goes on.
func TestOnlyTheTimeForWhichATapListensMakesAGatewayDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &conn{capacity: 1, drop: context.CancelCauseFunc(func(error) {})}
		s := &session{started: time.Now(), conns: []*conn{c}, stopwatch: stopwatch{beat: time.Now()}}
		time.Sleep(time.Minute)
		c.dropIfSilent()
		if s.pick(nil) != c || !s.dialling() || s.running(time.Now()) > lateBeat {
			t.Error("the tap's own pause counts against the gateway")
		}
		for range deadAfter / heartbeatInterval {
			c.dropIfSilent()
		}
		if s.pick(nil) != nil {
			t.Error("a silent gateway still gets requests")
		}
	})
}

func TestStallsAreTheOperatorsOwnOnlyIfTheTapWasOnTime(t *testing.T) {
	const tick = 100 * time.Millisecond
	for late, own := range map[time.Duration]bool{tick / 10: true, tick / 2: false} {
		s := &session{ticker: &ticker{Clock: schedule.Clock{Now: 7}}}
		s.ticker.Tick.Duration = tick
		s.nextTick(time.Now().Add(-late), 0)
		if got := s.ticker.Crowded == 0; got != own || s.counters.Choices.Stalls != 1 {
			t.Errorf("after a tick that is %v late, the clock is %+v", late, s.ticker.Clock)
		}
	}
}

// A gateway can make the tap late, so each tick that is left out is counted, and the schedule never stops.
func TestATapThatIsBehindItsFramesLeavesOutAtMostEverySecondTick(t *testing.T) {
	s := &session{ticker: new(ticker)}
	for i, behind := range []bool{false, true, true, true, true, false} {
		s.ticker.unread.Store(behind)
		if waits := s.waitsForFrames(); waits != (i == 1 || i == 3) {
			t.Errorf("at tick %d, waiting is %t", i, waits)
		}
	}
	if s.counters.Choices.Stalls != 2 {
		t.Errorf("the counts are %+v", s.counters.Choices)
	}
}
