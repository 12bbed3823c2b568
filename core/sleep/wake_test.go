package sleep

import (
	"math"
	"testing"
	"time"
)

func TestABroadcastWakesOnlyThoseWhoWaitedBeforeIt(t *testing.T) {
	var s Signal
	s.Broadcast()
	first, second := s.Next(), s.Next()
	s.Broadcast()
	<-first
	<-second
	select {
	case <-s.Next():
		t.Error("a later waiter was woken")
	default:
	}
}

func TestBackoffDoublesUpToItsLimitAndNeverOverflows(t *testing.T) {
	for failures, want := range map[int]time.Duration{0: 1, 1: 2, 5: 32, 6: 60, 34: 60, 64: 60, math.MaxInt: 60} {
		if got := Backoff(time.Second, time.Minute, failures); got != want*time.Second {
			t.Errorf("after %d failures: got %v, want %v", failures, got, want*time.Second)
		}
	}
}
